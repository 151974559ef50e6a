package roamkv

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// idlePageInterval is the time after which [Node.Changes] yields an empty page.
const idlePageInterval = time.Second

// The final errors of [Node.Changes].
var (
	// ErrGap means that the changes since the cursor can no longer be listed: it is over an hour old, belongs to
	// another cluster, or precedes a loss of data. Take a new cursor, then [Node.Scan] all records, and continue from it.
	ErrGap = node.ErrChangeGap

	// ErrInvalidCursor reports a cursor that no [ChangePage] has had, or a part that does not exist or is outside the cursor's.
	ErrInvalidCursor = node.ErrInvalidChangeRequest
)

// RecordChange is a committed state of a record.
type RecordChange struct {
	Key string
	// Record does not exist if it was deleted or has expired.
	Record Record
	// Version sorts as a string after that of every earlier state of the key, also across a deletion.
	Version string
	// Time is the cluster time of the write. For a record that is being written, it may be that of the read instead.
	Time time.Time
	// Token is the record's last token, even if its session has ended, or 0.
	Token uint64
	// IsHeld is set from an acquire until its handle ends, or until its grace period runs out after a crash.
	IsHeld bool
	// Holder is the name of the node that holds the record, even if that has failed.
	// It is empty if there is none, or if it had left the cluster before this node joined.
	Holder string
}

// ChangePage is one element of [Node.Changes].
type ChangePage struct {
	// Changes has no key twice, and may be empty.
	Changes []RecordChange
	// Cursor continues after this page, on any node and through any interface. Store it once the page is processed.
	Cursor string
	// Watermark is the cluster time up to which this page and the earlier ones cover every write.
	Watermark time.Time
}

// ChangeFilter selects changes. The zero value selects all. A cursor covers only the keys of the filter that returned it,
// so a wider Prefix gets [ErrGap], and a wider or missing part [ErrInvalidCursor].
type ChangeFilter struct {
	// Prefix is the start of the key.
	Prefix string
	// Part, from 0, selects one of PartCount disjoint sets of keys, so that several readers can share the work.
	// Each may start from the same cursor. The cursors that it then gets cover only its part.
	Part, PartCount int
}

// Changes iterates over the changes of all records that follow cursor, and waits for further ones. The empty
// cursor means now, and first yields an empty page with a cursor. So does each second without a change.
//
// The changes of one key may be merged or repeated, but never go back, and its last one always arrives.
// Nothing is kept for a reader, and a slow one delays no write.
//
// An [ErrUnavailable] comes with the latest cursor, and the loop may continue. Any other
// error is the last element, as is the one that follows the end of ctx or [Node.Close].
func (n *Node) Changes(ctx context.Context, cursor string, filter ChangeFilter) iter.Seq2[ChangePage, error] {
	return func(yield func(ChangePage, error) bool) {
		request := node.ChangeRequest{Cursor: cursor, Prefix: filter.Prefix, Part: filter.Part, PartCount: filter.PartCount}
		for {
			page, err := n.internal.ReadChanges(ctx, node.ChangeQuery{Request: request, Wait: idlePageInterval})
			isFinal := err != nil && (!errors.Is(err, ErrUnavailable) || errors.Is(err, clientapi.ErrClosed) || ctx.Err() != nil)
			if !yield(convertChangePage(page), err) || isFinal {
				return
			}
			if request.Cursor = page.Next; errors.Is(err, node.ErrChangesUnsupported) {
				select { // This error comes at once.
				case <-ctx.Done():
				case <-time.After(idlePageInterval):
				}
			}
		}
	}
}

func convertChangePage(page node.ChangePage) ChangePage {
	converted := ChangePage{Changes: make([]RecordChange, len(page.Changes)), Cursor: page.Next, Watermark: page.Watermark}
	for index, change := range page.Changes {
		converted.Changes[index] = RecordChange{
			Key: change.Key, Record: Record{change.Record}, Version: change.Version.FormatHex(), Time: time.UnixMilli(change.Time),
			Token: change.Token, IsHeld: change.IsHeld, Holder: change.Holder,
		}
	}
	return converted
}
