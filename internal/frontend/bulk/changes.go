package bulk

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// ChangeRequest asks for the next page of the change feed.
type ChangeRequest struct {
	// Cursor is the Next of the previous page. An empty one returns no changes, and a cursor for the present time.
	Cursor string
	Prefix string
	// Part, from 0, selects one of PartCount ranges of the partitions. A PartCount of 0 means 1.
	Part, PartCount int
	// Count limits the changes, up to node.MaxChangeCount. 0 means that.
	Count int
	// Wait is the time after which the page may be empty.
	Wait time.Duration
}

// ChangePage is one page of the change feed.
type ChangePage struct {
	// Changes has no key twice.
	Changes []Change
	Next    string
	// Watermark is the cluster time up to which the pages so far cover every commit.
	Watermark time.Time
	// IsCaughtUp is set if the page has ended a round of the feed.
	IsCaughtUp bool
}

// changeList is the encoding of the changes of a page between a node and a tool. No file stores it.
type changeList []Change

func (l *changeList) Code(c *wire.Codec) {
	c.SharePayloads()
	wire.Slice(c, (*[]Change)(l), func(c *wire.Codec, change *Change) {
		wire.String(c, &change.Key)
		wire.Payload(c, (*string)(&change.Record))
		change.Version.Code(c)
		wire.Int(c, &change.Time)
		wire.Uint(c, &change.Token)
		wire.Bool(c, &change.IsHeld)
		wire.String(c, &change.Holder)
	})
}

// MeasureChanges returns about the size of the result of EncodeChanges.
func MeasureChanges(changes []node.Change) (byteCount int) {
	const fixedBytes = 48
	for index := range changes {
		byteCount += len(changes[index].Key) + len(changes[index].Record) + len(changes[index].Holder) + fixedBytes
	}
	return byteCount
}

// EncodeChanges returns changes with their records as a backup stores them.
func EncodeChanges(changes []node.Change) []byte {
	list := make(changeList, len(changes))
	for index, change := range changes {
		list[index] = Change{
			Entry:   Entry{Key: change.Key, Record: change.Record.WithPortableQueue()},
			Version: change.Version, Time: change.Time, Token: change.Token, IsHeld: change.IsHeld, Holder: change.Holder,
		}
	}
	return wire.Append(make([]byte, 0, MeasureChanges(changes)), &list)
}

// DecodeChanges decodes a result of EncodeChanges, and validates its records.
func DecodeChanges(encoded []byte) ([]Change, error) {
	var list changeList
	if err := wire.Decode(encoded, &list); err != nil {
		return nil, err
	}
	for index := range list {
		if err := list[index].Record.Validate(); err != nil {
			return nil, fmt.Errorf("change %d of the page: %w", index, err)
		}
	}
	return list, nil
}
