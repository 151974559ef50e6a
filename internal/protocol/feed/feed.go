// Package feed reads the changes of all records (docs/protocol/feed.md).
//
// Every stored copy has the time of its write, so a reader's cursor is a time, and no node keeps anything for it.
// A reader works in rounds. Each closes the present time at all members, and then scans, page by page, for the
// keys that were written since the previous round.
//
//	Reader -> Read -> Poller -> members     close a time, and survey the partitions
//	               -> scans  -> voters      the changed keys of the other partitions
//
// The package does no I/O and starts no goroutine.
package feed

import (
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// The final errors of a Read. Any other allows a retry with the same cursor.
var (
	// ErrGap means that the changes since the cursor can no longer be listed.
	ErrGap = errors.New("the changes since the cursor are no longer known")
	// ErrInvalid wraps the errors of a malformed Request.
	ErrInvalid = errors.New("invalid request for changes")
	// ErrUnsupported means that the cluster has yet to adopt format 6.
	ErrUnsupported = clientapi.WrapUnavailable(errors.New("the change feed needs format 6, which the cluster adopts a minute after its last node is upgraded"))
)

// The limits of a Request and a Page.
const (
	MaxCount = 10_000
	// FullPageBytes of keys and records end a page.
	FullPageBytes = 4 << 20
)

// Request asks for the next page.
type Request struct {
	// Cursor is the Next of the previous page, or else satisfies IsNow.
	Cursor string
	// Only the keys that start with Prefix and are in Scope are returned.
	Prefix string
	Scope  clientapi.KeyScope
	// Part, from 0, selects one of PartCount equal ranges of the partitions. A PartCount of 0 means 1.
	Part, PartCount int
	// Count limits the changes. 0 or more than MaxCount means that.
	Count int
}

// Change is a committed state of one record.
type Change struct {
	Key string
	// Record does not exist after a deletion, but may still have locks.
	Record  record.Record
	Version versioned.Version
	// Time is the cluster time of the write in Unix milliseconds, or a later one.
	Time int64
	// Token is the record's last token, even if that has ended, or 0.
	Token uint64
	// IsHeld is set while Token is attached to a process. Holder is the name of its node, unless that had left before this one joined.
	IsHeld bool
	Holder string
}

// Page is the result of a Request.
type Page struct {
	// Changes has no key twice.
	Changes []Change
	Next    string
	// Watermark is the cluster time up to which the pages so far cover every commit.
	Watermark time.Time
	// IsCaughtUp is set if the page has ended a round.
	IsCaughtUp bool
}

// selectRange returns the partitions of the request's part, which must be within covered.
func (r *Request) selectRange(covered Range, partitionCount int) (Range, error) {
	if r.PartCount == 0 && r.Part == 0 {
		r.PartCount = 1
	}
	if r.PartCount < 1 || r.PartCount > partitionCount || r.Part < 0 || r.Part >= r.PartCount {
		return Range{}, fmt.Errorf("%w: part %d of %d does not exist; parts count from 0, and there can be 1 to %d", ErrInvalid, r.Part, r.PartCount, partitionCount)
	}
	part := Range{clustermap.PartitionID(r.Part * partitionCount / r.PartCount), clustermap.PartitionID((r.Part + 1) * partitionCount / r.PartCount)}
	if part.First < covered.First || part.End > covered.End {
		return Range{}, fmt.Errorf("%w: the cursor belongs to another part than %d of %d, and has skipped keys of that; pass its part", ErrInvalid, r.Part, r.PartCount)
	}
	return part, nil
}
