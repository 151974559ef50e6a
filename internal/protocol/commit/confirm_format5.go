package commit

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

// This file confirms the reads of one record, where the read barrier cannot (O25).

type outstandingConfirmation struct {
	ownerlog.Confirmation
	// isDirect is set once the Client has it, which then does the retransmissions.
	isDirect bool
}

// Confirm shares the open batch, whose commit proves ownership (L3). Without one it asks
// the voters, which need no sync. Without a lease or a quorum, it starts a batch instead, as for an unbatched write.
func (r *Router) Confirm(key string, sequence, id uint64) {
	requested := ownerlog.Confirmation{Key: key, Sequence: sequence, ID: id}
	r.confirmations[key] = outstandingConfirmation{Confirmation: requested}
	now := r.host.Now()
	if !r.HasOpenBatch() && (!r.appender.HasReserve() || r.host.HasLease(now) && !r.lacksQuorum(key) && !r.client.HasLateVoter(key)) {
		r.confirmDirectly(requested)
		return
	}
	r.appender.AppendConfirmation(requested, now.Monotonic)
}

// confirmDirectly gives requested to the voters, unless it is answered or they have it.
func (r *Router) confirmDirectly(requested ownerlog.Confirmation) {
	if outstanding := r.confirmations[requested.Key]; outstanding.Confirmation == requested && !outstanding.isDirect {
		r.confirmations[requested.Key] = outstandingConfirmation{requested, true}
		r.client.Confirm(requested.Key, requested.Sequence, requested.ID)
	}
}

// OnConfirmed implements replication.Listener. The voters also get the confirmations of
// a late batch, so this passes on only the first answer. The other request must not outlast the record.
func (r *Router) OnConfirmed(key string, id uint64) {
	if r.confirmations[key].ID == id {
		delete(r.confirmations, key)
		r.client.CancelConfirmation(key)
		r.Listener.OnConfirmed(key, id)
	}
}

// logBlockedConfirmations may repeat those that are in a batch already, since that may have been lost.
func (r *Router) logBlockedConfirmations() {
	for _, key := range slices.Sorted(maps.Keys(r.confirmations)) {
		if r.mayLackQuorum(key) {
			r.appender.AppendConfirmation(r.confirmations[key].Confirmation, r.host.Now().Monotonic)
		}
	}
}

func (l logListener) OnConfirmed(key string, id uint64) { l.router.OnConfirmed(key, id) }

func (l logListener) BypassConfirmation(requested ownerlog.Confirmation) {
	l.router.confirmDirectly(requested)
}
