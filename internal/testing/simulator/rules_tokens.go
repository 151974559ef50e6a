package simulator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file checks what may detach, end or replace a token (H16, H21, N6).

// absence is the time for which the newest map lacks one process.
type absence struct {
	// startedAt is 0 while the process is a member.
	startedAt, longestEnded time.Duration
}

// recordAbsences runs with every change of the newest map.
func (v *invariants) recordAbsences(previous *clustermap.Map) {
	now := v.cluster.now
	for _, member := range previous.Members {
		if id := member.GetProcess(); !v.newest.IsMember(member.Incarnation) {
			v.absences[id] = absence{now, v.absences[id].longestEnded}
		}
	}
	for _, member := range v.newest.Members {
		if id := member.GetProcess(); v.absences[id].startedAt != 0 {
			v.absences[id] = absence{longestEnded: v.getLongestAbsence(id)}
		}
	}
}

// findProcess returns nil for an absent process that was expelled before it knew its first incarnation.
func (v *invariants) findProcess(id clustermap.Incarnation) *process {
	if member := v.newest.FindMemberByProcess(id); member != nil {
		return cmp.Or(v.incarnations[id], v.incarnations[member.Incarnation])
	}
	return v.incarnations[id]
}

func (v *invariants) getLongestAbsence(process clustermap.Incarnation) time.Duration {
	a, now := v.absences[process], v.cluster.now
	return max(a.longestEnded, now-cmp.Or(a.startedAt, now))
}

// checkDetach asserts that only an absence of its limit detaches a token that has a handle (H16).
func (h *history) checkDetach(p *process, key string, previous, next *recordVersion) {
	v, token := h.cluster.invariants, &next.getMetadata().Token
	limit, holder := time.Duration(versioned.DecodeHolderLimit(previous.Holder))*time.Millisecond, v.findProcess(previous.getHolder())
	if limit == 0 || holder == nil || next.getHolder() != 0 || token.Token != previous.getLiveToken() || token.EndReason == clientapi.Released {
		return
	}
	if slices.ContainsFunc(h.operations[key], func(o *operation) bool { return o.action == actionSetIdleTimeout }) {
		limit = v.time.getDeadlineError() + 1
	}
	hasHandle := slices.ContainsFunc(holder.handles, func(handle *owner.Handle) bool {
		return handle.Key() == key && handle.Token() == token.Token && handle.LossReason() == clientapi.NotLost
	})
	if longest := v.getLongestAbsence(previous.getHolder()); hasHandle && !holder.isDead && longest < limit-v.time.getDeadlineError() {
		p.failRule("H16", "detached the token of %q after an absence of %v, expected %v", key, longest, limit)
	}
}

// checkRestartedPeriod asserts that a token has a whole period after all processes were stopped (N6).
// It runs when a voter first stores a version.
func (v *invariants) checkRestartedPeriod(key string, stored *recordVersion) {
	c, token := v.cluster, &stored.getMetadata().Token
	if token.EndReason != clientapi.Expired || storeIfAbsent(v.expiries, keyToken{key, token.Token}, stored) != stored {
		return
	}
	// A write of a stopped process may arrive late.
	if writer := v.owners[key]; writer == nil || writer.sequence != stored.Version.Sequence || writer.process.isDead {
		return
	}
	for _, acquire := range c.clients.history.operations[key] {
		// A discarded token has the grace period of its predecessor (H21).
		if acquire.result.token != token.Token || acquire.isUndelivered {
			continue
		}
		if period := c.clients.history.getShortestPeriod(acquire); c.now-v.restartedAt < period-v.time.getDeadlineError() {
			c.fail("N6: the token of %v ended %v after a restart of all nodes, expected %v", acquire, c.now-v.restartedAt, period)
		}
	}
}

// mayStoreToken reports whether a, an attempt of an acquire, has not been reported as not applied.
func (a *attempt) mayStoreToken() bool {
	return !a.isDone || a.err == nil || errors.Is(a.err, clientapi.ErrOutcomeUnknown)
}

// mayKeepToken is mayStoreToken, unless the attempt has failed and nothing prevents the discard of its token (H21).
func (a *attempt) mayKeepToken() bool {
	return a.mayStoreToken() && (a.err == nil && !a.operation.isUndelivered || !a.isIncarnationMember())
}

func (a *attempt) isIncarnationMember() bool {
	return a.history.cluster.invariants.newest.IsMember(a.incarnation)
}

// mayCauseInheritedEvent is mayStoreToken, unless the attempt has succeeded and nothing keeps the record from learning that (H22).
func (a *attempt) mayCauseInheritedEvent() bool {
	return a.mayStoreToken() && (a.err != nil || a.operation.isUndelivered || !a.isIncarnationMember())
}

// checkUnreturnedEvent asserts that an event of a token that no client has is that of an acquire
// whose process could not discard it (H21, H25).
func (h *history) checkUnreturnedEvent(event clientapi.Event) {
	if event.ID.Kind == clientapi.HolderLost && !slices.ContainsFunc(h.operations[event.Key], func(o *operation) bool {
		return o.options.LossData == event.Data && slices.ContainsFunc(o.attempts, func(a *attempt) bool {
			handle := a.request.GetHandle()
			// Format 5 has no proofs, so a later acquire that loads the record before the discard takes the token for delivered (K1440).
			lacksProof := a.beganInFormat5 && a.mayStoreToken() && h.cluster.invariants.loadedSequences[event.Key] > event.ID.Token
			return (a.mayKeepToken() || lacksProof) && (handle == nil || handle.Token() == event.ID.Token)
		})
	}) {
		h.cluster.fail("H21: the event %+v is that of a failed acquire", event)
	}
}
