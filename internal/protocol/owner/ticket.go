package owner

import "sync/atomic"

// The values of claimState.
const (
	claimed int32 = iota
	unclaimed
	withdrawn
)

// claimState decides between the node, which claims a waiting request in order to start or
// to fail it, and its caller, which withdraws it. The zero value is claimed.
type claimState struct{ value atomic.Int32 }

func (s *claimState) claim() bool {
	return s.value.CompareAndSwap(unclaimed, claimed) || s.value.Load() == claimed
}

func (s *claimState) unclaim()          { s.value.Store(unclaimed) }
func (s *claimState) isWithdrawn() bool { return s.value.Load() == withdrawn }

// Ticket lets a caller withdraw its request while that waits, without any lock (B14).
type Ticket task

// IssueTicket precedes a submission of the request, whose Key must then be an immutable string.
// It returns nil for a cleanup, which must reach the shard.
func (r *Request) IssueTicket() *Ticket {
	if r.IsCleanup() {
		return nil
	}
	r.ticket = &Ticket{hasTicket: true}
	r.ticket.unclaim()
	return r.ticket
}

// Claim must precede any use of the request by the node. If it returns false, the request
// has been withdrawn, and must not be read. A nil ticket is always claimed.
func (t *Ticket) Claim() bool { return t == nil || t.claim() }

// Withdraw returns the error of the request if that has not started. It then never
// starts, its Done is not called, and its memory is the caller's again. Otherwise it returns nil.
func (t *Ticket) Withdraw() error {
	switch {
	case t == nil || !t.value.CompareAndSwap(unclaimed, withdrawn):
		return nil
	case t.waiting != nil && t.waiting.isBlocked.Load():
		return errPeersCongested
	default:
		return errOverloaded
	}
}
