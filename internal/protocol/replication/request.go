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
	// soleSource is the one node that a load has asked at first, or 0 if it has asked all.
	soleSource clustermap.Incarnation
	// awaitsHedge is set while retransmitAt is the time at which a voter counts as late.
	awaitsHedge bool

	// retransmissions is nil until the request is overdue.
	retransmissions []retransmission
	retransmittedAt time.Duration

	sentAt       time.Duration
	timeout      time.Duration
	retransmitAt time.Duration
	queueIndex   int
}

// readsSets reports whether r needs answers from closed sets too (R4).
func (r *request) readsSets() bool { return r.kind != writeKind && r.kind != confirmKind }

func (r *request) makeClaim() Claim {
	return Claim{ConfigNumber: r.number, Key: r.key, Sequence: r.sequence}
}

// requestQueue is a heap.Interface ordered by retransmitAt.
type requestQueue []*request

func (q requestQueue) Len() int { return len(q) }

func (q requestQueue) Less(i, j int) bool { return q[i].retransmitAt < q[j].retransmitAt }

func (q requestQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *requestQueue) Push(element any) {
	added := element.(*request)
	added.queueIndex = len(*q)
	*q = append(*q, added)
}

func (q *requestQueue) Pop() any {
	last := len(*q) - 1
	removed := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return removed
}
