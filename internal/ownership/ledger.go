package ownership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/wire"
)

// ledger is what a record remembers besides its value. It is stored, replicated
// and moved with the record, as versioned.Copy.Metadata (O13).
type ledger struct {
	// Generation is the highest generation with which the record was acquired.
	Generation uint64
	// Floor is the newest creation time of a batch whose receipt was dropped.
	Floor int64
	// PurgedNumber is the newest configuration number under which an earlier
	// tombstone of the key may have been purged, with its receipts.
	PurgedNumber uint64
	// Requests is ordered by age.
	Requests []requestReceipt
	// Batches has the newest batch of each origin.
	Batches []batchReceipt
	Token   tokenState
	Events  pendingEvents
}

// requestReceipt is the outcome of a request with a client's id.
type requestReceipt struct {
	ID        string
	ExpiresAt int64
	Outcome   string
}

// batchReceipt is the outcomes of a forwarded batch. The outcome of a repeatable
// call is left empty.
type batchReceipt struct {
	Origin    clustermap.Incarnation
	ID        uint64
	CreatedAt int64
	ExpiresAt int64
	Outcomes  []string
}

func (g *ledger) Code(c *wire.Codec) {
	wire.Uint(c, &g.Generation)
	wire.Int(c, &g.Floor)
	wire.Uint(c, &g.PurgedNumber)
	wire.Slice(c, &g.Requests, wire.Struct)
	wire.Slice(c, &g.Batches, wire.Struct)
	// Format 2 ends here.
	if !c.Decoding() || c.HasInput() {
		g.Token.Code(c)
		g.Events.Code(c)
	}
}

func (r *requestReceipt) Code(c *wire.Codec) {
	wire.String(c, &r.ID)
	wire.Int(c, &r.ExpiresAt)
	wire.String(c, &r.Outcome)
}

func (r *batchReceipt) Code(c *wire.Codec) {
	wire.Uint(c, &r.Origin)
	wire.Uint(c, &r.ID)
	wire.Int(c, &r.CreatedAt)
	wire.Int(c, &r.ExpiresAt)
	wire.Slice(c, &r.Outcomes, wire.String)
}

// record replaces the receipt with that of a later batch of the same origin.
// CreatedAt never falls, because it will raise the floor for both batches.
func (r *batchReceipt) record(forwarded *batch, outcomes []string, expiresAt int64) {
	r.ID, r.CreatedAt, r.ExpiresAt = forwarded.ID, max(r.CreatedAt, forwarded.CreatedAt), expiresAt
	r.Outcomes = slices.Clone(outcomes)
	for index := range r.Outcomes {
		if forwarded.Calls[index].isRepeatable() {
			r.Outcomes[index] = ""
		}
	}
}

// receiptOverheadBytes approximates the fixed fields of a receipt.
const receiptOverheadBytes = 16

// findRequest returns the receipt of id or nil, and the size of the receipts
// that it passed over.
func (g *ledger) findRequest(id string) (receipt *requestReceipt, otherBytes int) {
	for index := range g.Requests {
		candidate := &g.Requests[index]
		if candidate.ID == id {
			return candidate, otherBytes
		}
		otherBytes += receiptOverheadBytes + len(candidate.ID) + len(candidate.Outcome)
	}
	return nil, otherBytes
}

// findBatch returns the receipt of origin or nil, and the size of the others.
func (g *ledger) findBatch(origin clustermap.Incarnation) (receipt *batchReceipt, otherBytes int) {
	for index := range g.Batches {
		candidate := &g.Batches[index]
		if candidate.Origin == origin {
			receipt = candidate
			continue
		}
		otherBytes += receiptOverheadBytes
		for _, encoded := range candidate.Outcomes {
			otherBytes += 1 + len(encoded)
		}
	}
	return receipt, otherBytes
}

// isBelowFloor reports whether the record may have run and forgotten forwarded.
func (g *ledger) isBelowFloor(forwarded *batch) bool {
	return forwarded.CreatedAt <= g.Floor || forwarded.Number <= g.PurgedNumber
}

// dropExpired forgets the receipts whose window ended by now, in Unix milliseconds.
func (g *ledger) dropExpired(now int64) {
	g.Requests = slices.DeleteFunc(g.Requests, func(r requestReceipt) bool { return r.ExpiresAt <= now })
	g.Batches = slices.DeleteFunc(g.Batches, func(r batchReceipt) bool {
		if r.ExpiresAt <= now {
			g.Floor = max(g.Floor, r.CreatedAt)
		}
		return r.ExpiresAt <= now
	})
}

// getLastExpiry returns when the last receipt expires, or 0 if there is none.
func (g *ledger) getLastExpiry() int64 {
	var last int64
	for _, r := range g.Requests {
		last = max(last, r.ExpiresAt)
	}
	for _, r := range g.Batches {
		last = max(last, r.ExpiresAt)
	}
	return last
}
