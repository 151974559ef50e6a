package home

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// directory is the home's state for one partition, in one home term (O1).
type directory struct {
	partition   clustermap.PartitionID
	term        uint64
	lastCounter uint64
	listings    listingTable
	// lastLookupIDs has the newest lookup of each origin. Those of other partitions may overtake it (S2).
	lastLookupIDs map[clustermap.Incarnation]uint64
	// queues holds the lookups that wait for a transfer or for the rebuild (O3).
	queues map[string]*lookupQueue
	// unreported maps each member that has yet to finish its report to the
	// index of its next page. The rebuild is complete when it is empty (O8).
	unreported map[clustermap.Incarnation]uint32
	// unlistedOwners were expelled without a finished report, so their logs may have any key (L10).
	unlistedOwners []clustermap.Incarnation
	// hasForgottenGrant is set once a listing with a sequence of this term has been removed (H27).
	hasForgottenGrant bool
}

// lookupQueue is the state of a key that cannot be served at once.
type lookupQueue struct {
	// transfer is nil, or points to transferBuffer.
	transfer       *pendingTransfer
	transferBuffer pendingTransfer
	waiting        []waitingLookup
	// generation is the highest that has been served from the queue.
	generation uint64
}

// takeNext removes the first lookup, or else an acquire with a higher generation
// that supersedes it. The superseded acquires are then denied without a move or
// a commit, so a device that reconnects faster than its record can move builds
// no backlog.
func (q *lookupQueue) takeNext() waitingLookup {
	selected := 0
	if q.waiting[0].message.Generation > q.generation {
		for index := range q.waiting {
			if q.waiting[index].message.Generation > q.waiting[selected].message.Generation {
				selected = index
			}
		}
	}
	request := q.waiting[selected]
	q.waiting[selected], q.waiting = q.waiting[0], q.waiting[1:]
	q.generation = max(q.generation, request.message.Generation)
	return request
}

type waitingLookup struct {
	from      clustermap.Incarnation
	message   *lookup.Request
	expiresAt time.Duration
}

func (w *waitingLookup) getAttempt() lookup.Attempt {
	return lookup.Attempt{Origin: w.from, ID: w.message.ID, Hops: 1}
}

func (w *waitingLookup) estimateSize() int {
	const overheadBytes = 256
	size := overheadBytes + len(w.message.Key)
	for _, forwarded := range w.message.Batch.Calls {
		size += record.MeasureOperations(forwarded.Operations)
	}
	return size
}

// pendingTransfer is the one transfer in flight for a key (O3).
type pendingTransfer struct {
	collections.SetIndex
	directory *directory
	owner     clustermap.Incarnation
	message   lookup.Transfer
	timer     lookup.RetryTimer
	// isReleased is set while the grant that ends the transfer waits for a tail (L10).
	isReleased bool
}
