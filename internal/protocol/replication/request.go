package replication

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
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
	// An acknowledgement that completes no quorum needs only the fields up to key, which share a cache line.
	// serial tells the request from the others that have had its index in the requestTable.
	serial uint64
	// number is the configuration number under which replies count (R2).
	number    uint64
	replied   tally
	partition clustermap.PartitionID
	kind      requestKind
	options   WriteOptions
	key       string

	index    int
	sequence uint64
	// id identifies a confirmation or a scan.
	id uint64
	// copied is the copy to write or the highest one loaded so far.
	copied versioned.Copy
	// kept is the argument of Client.Load.
	kept *versioned.Copy
	// found is set once a load has a copy.
	found bool
	// patch, if not zero, is sent in place of copied.Value.
	patch versioned.Patch
	// sentWhole has the replicas that get copied, because they have refused the patch or probably would.
	sentWhole tally
	// reloaded is the highest header in the replies to a reload.
	reloaded versioned.Header
	scan     *scan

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
	// all is nil at freeIndexes. A request keeps its index, by which its acknowledgements find it.
	all         []*request
	freeIndexes []int
	// dueAt has the retransmitAt of each of all, and never at freeIndexes.
	dueAt []time.Duration
	// nextIndex is where the last search has ended, so that a limited tick delays no request for ever.
	nextIndex  int
	lastSerial uint64
}

func (t *requestTable) countRequests() int { return len(t.all) - len(t.freeIndexes) }

// add sets the index and the serial of added, which must be rescheduled next.
func (t *requestTable) add(added *request) {
	t.lastSerial++
	added.serial = t.lastSerial
	if last := len(t.freeIndexes) - 1; last >= 0 {
		added.index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
		t.all[added.index] = added
	} else {
		added.index, t.all, t.dueAt = len(t.all), append(t.all, added), append(t.dueAt, 0)
	}
}

func (t *requestTable) remove(removed *request) {
	t.all[removed.index], t.dueAt[removed.index] = nil, never
	if t.freeIndexes = append(t.freeIndexes, removed.index); t.countRequests() == 0 {
		t.all, t.freeIndexes, t.dueAt = t.all[:0], t.freeIndexes[:0], t.dueAt[:0]
	}
}

// get returns the request at index, or nil.
func (t *requestTable) get(index uint64) *request {
	if index >= uint64(len(t.all)) {
		return nil
	}
	return t.all[index]
}

// reschedule follows a change of retransmitAt.
func (t *requestTable) reschedule(changed *request) { t.dueAt[changed.index] = changed.retransmitAt }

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
