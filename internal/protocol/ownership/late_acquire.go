package ownership

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file keeps an acquire that its client may have abandoned from fencing that client's retry (H24).

var errLateAcquire = fmt.Errorf("%w: the acquire has waited in this node, and the record has been acquired since", clientapi.ErrUnavailable)

// getArrivalCutoff returns the cluster time, in Unix milliseconds, after which an acquire that
// arrived anywhere may be the retry of t. It is 0 if t need not yield to any.
func (l *Layer) getArrivalCutoff(t *task) int64 {
	request, maxWait := t.request, l.config.MaxAcquireWait
	cutoff := t.getArrivalTime()
	if request.MaxInputAge > maxWait {
		cutoff -= request.MaxInputAge
	}
	if request.Condition.Token != 0 || l.now.Monotonic-cutoff <= maxWait || !l.now.IsSynchronized() {
		return 0
	}
	if isStalled := t.submittedAt-cutoff > maxWait || request.AttemptCount > 1; !isStalled {
		// It has only waited for its turn, which contenders get roughly in the order of their arrival.
		if !request.AwaitsDelivery {
			return 0
		}
		cutoff += maxWait
	}
	return l.convertToClusterTime(cutoff)
}

// getArrivalTime returns the latest monotonic time at which the request of t can have reached the node.
func (t *task) getArrivalTime() time.Duration {
	if t.request.SubmittedAt != 0 {
		return t.request.SubmittedAt
	}
	return t.submittedAt
}

// convertToClusterTime returns Unix milliseconds.
func (l *Layer) convertToClusterTime(monotonic time.Duration) int64 {
	return (l.now.Cluster + monotonic - l.now.Monotonic).Milliseconds()
}

// isAcquiredAfter reports whether the live token of s is that of an acquire that arrived after cutoff.
// A higher generation states the order exactly, and overrules the times.
func (l *Layer) isAcquiredAfter(s *state, cutoff int64, generation uint64) bool {
	m := s.getMetadata()
	// A time far in the future was stored before cluster time was stepped back (T8).
	isLater := cutoff < m.Token.ArrivedAt && m.Token.ArrivedAt <= l.now.UnixMilli()+l.config.RequestTimeout.Milliseconds()
	return cutoff != 0 && isLater && m.Token.isLive() && generation <= m.Generation
}

// followsOwnAcquire reports whether token is that of an earlier acquire on the connection of request.
func (l *Layer) followsOwnAcquire(request *Request, token uint64) bool {
	var h *Handle
	if unverified := l.unverified.find(request.Key, token); unverified != nil {
		h = unverified.Handle
	} else if e := l.entries.find(request.Key); e != nil && e.hasHandle(token) {
		h = e.handle
	}
	return h != nil && request.ConnectionID != 0 && h.connectionID == request.ConnectionID
}

// isLateAcquire is the check of the new owner.
func (l *Layer) isLateAcquire(p *pipeline, t *task) bool {
	isLate := l.isAcquiredAfter(&p.latest, l.getArrivalCutoff(t), t.request.Generation) || l.mayBeLateInFormat5(p, t.request)
	return isLate && !l.followsOwnAcquire(t.request, p.latest.getToken().Token)
}

// isLateTransfer is the check of the current owner, which keeps the refusal from disturbing the holder.
func (l *Layer) isLateTransfer(committed *state, message *lookup.Transfer) bool {
	if !l.isAcquiredAfter(committed, message.ArrivalCutoff, message.Generation) {
		return false
	}
	o := l.origins.findOutstanding(message.Claim.Key, message.Attempt.ID)
	isLocal := message.Attempt.Origin == l.self && o != nil && !o.acquirer.isDone()
	return !isLocal || !l.followsOwnAcquire(o.acquirer.request, committed.getToken().Token)
}
