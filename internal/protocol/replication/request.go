package replication

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/support/collections"
)

type requestKind uint8

const (
	writeKind requestKind = iota
	loadKind
	// reloadKind is a write that waits for the repeat of its load (R18), or for a fence (R2).
	reloadKind
	confirmKind
	scanKind
)

// request is one outstanding operation of a Client.
type request struct {
	collections.SetIndex
	kind      requestKind
	partition clustermap.PartitionID
	key       string
	sequence  uint64
	// id identifies a confirmation or a scan.
	id uint64
	// copied is the copy to write or the highest one loaded so far.
	copied versioned.Copy
	// kept is the argument of Client.Load.
	kept *versioned.Copy
	// found is set once a load has a copy.
	found bool
	// patch, if not zero, is sent in place of copied.Value.
	patch   versioned.Patch
	options WriteOptions
	// sentWhole has the replicas that get copied, because they have refused the patch or probably would.
	sentWhole tally
	// reloaded is the highest header in the replies to a reload.
	reloaded versioned.Header
	scan     *scan

	// number is the configuration number under which replies count (R2).
	number  uint64
	replied tally
	// sources has the nodes that have answered a load, a reload or a scan.
	sources      []clustermap.Source
	sourceBuffer [1]clustermap.Source
	// soleSource is the one node that a load has asked for the value at first, or 0 if it has asked all.
	soleSource clustermap.Incarnation
	// slot and phase are those of a load.
	slot  loadSlot
	phase loadPhase
	// holders has the sources whose header has the version of copied (R22).
	holders []clustermap.Incarnation
	// hasMissedValue is set once the holders have failed to send the value.
	hasMissedValue bool
	// awaitsHedge is set while retransmitAt is the time at which a voter counts as late.
	awaitsHedge bool

	// retransmissions is nil until the request is overdue.
	retransmissions []retransmission
	retransmittedAt time.Duration

	sentAt       time.Duration
	timeout      time.Duration
	retransmitAt time.Duration
}

// readsSets reports whether r needs answers from closed sets too (R4).
func (r *request) readsSets() bool { return r.kind != writeKind && r.kind != confirmKind }

func (r *request) makeClaim() Claim {
	return Claim{ConfigNumber: r.number, Key: r.key, Sequence: r.sequence}
}

// requestTable has the outstanding requests. Nearly all complete before they are due, so it keeps no order:
// a heap would move several others for each. A tick reads only dueAt, which takes under 1 ns for each request.
type requestTable struct {
	all collections.IndexedSet[*request]
	// dueAt has the retransmitAt of each of all.
	dueAt []time.Duration
	// nextIndex is where the last search has ended, so that a limited tick delays no request for ever.
	nextIndex int
}

func (t *requestTable) add(added *request) {
	t.all.Add(added)
	t.dueAt = append(t.dueAt, added.retransmitAt)
}

func (t *requestTable) remove(removed *request) {
	last := len(t.dueAt) - 1
	t.dueAt[removed.Index], t.dueAt = t.dueAt[last], t.dueAt[:last]
	t.all.Remove(removed)
}

// reschedule follows a change of retransmitAt.
func (t *requestTable) reschedule(changed *request) { t.dueAt[changed.Index] = changed.retransmitAt }

// findDue returns the next request whose retransmitAt has passed, or nil.
func (t *requestTable) findDue(now time.Duration) *request {
	start := min(t.nextIndex, len(t.dueAt))
	for _, span := range [...][2]int{{start, len(t.dueAt)}, {0, start}} {
		for index := span[0]; index < span[1]; index++ {
			if t.dueAt[index] <= now {
				t.nextIndex = index + 1
				return t.all[index]
			}
		}
	}
	t.nextIndex = 0
	return nil
}
