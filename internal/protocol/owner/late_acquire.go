package owner

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file keeps an acquire that its client may have abandoned from fencing that client's retry (H24).

var errLateAcquire = fmt.Errorf("%w: the acquire has waited in this node, and the record may have been acquired since", clientapi.ErrUnavailable)

// getArrivalCutoff returns the cluster time, in Unix milliseconds, after which an acquire that
// arrived anywhere may be the retry of t. It is 0 if t need not yield to any.
func (n *shardState) getArrivalCutoff(t *task) int64 {
	waitCutoff, stallCutoff := n.getWaitCutoff(t), n.getStallCutoff(t)
	if waitCutoff == 0 || stallCutoff == 0 {
		return max(waitCutoff, stallCutoff)
	}
	return min(waitCutoff, stallCutoff)
}

// getStallCutoff is for a short pause, which only a lower bound on the input's age can tell from a fresh input.
// A Go caller cancels exactly, and so needs none.
func (n *shardState) getStallCutoff(t *task) int64 {
	acquire := t.request.AsAcquire()
	arrivedBy := t.getArrivalTime() - acquire.MinInputAge
	if !acquire.AwaitsDelivery || acquire.Condition.Token != 0 || t.submittedAt-arrivedBy <= n.config.MaxAcquireStall || !n.now.IsSynchronized() {
		return 0
	}
	return n.convertToClusterTime(arrivedBy + n.config.MaxAcquireStall)
}

// getWaitCutoff is for a wait of more than Config.MaxAcquireWait.
func (n *shardState) getWaitCutoff(t *task) int64 {
	acquire, maxWait := t.request.AsAcquire(), n.config.MaxAcquireWait
	cutoff := t.getArrivalTime()
	if acquire.MaxInputAge > maxWait {
		cutoff -= acquire.MaxInputAge
	}
	if acquire.Condition.Token != 0 || n.now.Monotonic-cutoff <= maxWait || !n.now.IsSynchronized() {
		return 0
	}
	if isStalled := t.submittedAt-cutoff > maxWait || t.request.AttemptCount > 1; !isStalled {
		// It has only waited for its turn, which contenders get roughly in the order of their arrival.
		if !acquire.AwaitsDelivery {
			return 0
		}
		cutoff += maxWait
	}
	return n.convertToClusterTime(cutoff)
}

// getArrivalTime returns the latest monotonic time at which the request of t can have reached the node.
func (t *task) getArrivalTime() time.Duration {
	if submittedAt := t.request.AsAcquire().SubmittedAt; submittedAt != 0 {
		return submittedAt
	}
	return t.submittedAt
}

// followsOwnAcquire reports whether token is that of an earlier acquire on the connection of request.
func (t *handleTable) followsOwnAcquire(request *Request, token uint64) bool {
	var h *Handle
	if unverified := t.unverified.find(request.Key, token); unverified != nil {
		h = unverified.Handle
	} else if e := t.entries.find(request.Key); e != nil && e.hasHandle(token) {
		h = e.handle
	}
	connectionID := request.AsAcquire().ConnectionID
	return h != nil && connectionID != 0 && h.connectionID == connectionID
}

// isLateAcquire is the check of the new owner.
func (shard *Shard) isLateAcquire(p *pipeline, t *task) bool {
	acquire := t.request.AsAcquire()
	isLate := p.latest.getMetadata().IsAcquiredAfter(shard.getArrivalCutoff(t), acquire.Generation, shard.now.UnixMilli()) || shard.mayBeLateInFormat5(p, t)
	return isLate && !shard.handles.followsOwnAcquire(t.request, p.latest.getToken().Token)
}

// isLateTransfer is the check of the current owner, which keeps the refusal from disturbing the holder.
func (shard *Shard) isLateTransfer(committed *recordMetadata, message *lookup.Transfer) bool {
	if !committed.IsAcquiredAfter(message.ArrivalCutoff, message.Generation, shard.now.UnixMilli()) {
		return false
	}
	o := shard.origins.findOutstanding(message.Claim.Key, message.Attempt.ID)
	isLocal := message.Attempt.Origin == shard.self && o != nil && !o.acquirer.isDone()
	return !isLocal || !shard.handles.followsOwnAcquire(o.acquirer.request, committed.Token.Token)
}
