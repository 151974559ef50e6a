package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file drives and checks the promises about handles (H1 to H13).

// keyToken names one token.
type keyToken struct {
	key   string
	token uint64
}

// drawCondition makes some acquires conditional on a recent token.
func (w *workload) drawCondition(k *key, o *operation) {
	if len(k.tokens) == 0 || !w.drawChance(0.35) {
		return
	}
	o.condition.Token = k.tokens[max(0, len(k.tokens)-drawOne(w.random, 1, 1, 1, 2))]
	if w.drawChance(0.5) {
		// If it starts with the last attempt, the earlier ones arrive after that.
		o.condition.ClientID, o.condition.Attempt = formatInteger(w.history.lastID+1), drawOne[uint64](w.random, 1, 1, maxAttempts)
	}
}

// runAcquire retries a conditional acquire that failed, or whose reply is taken as lost (H5).
func (w *workload) runAcquire(p *process, k *key, o *operation, attemptCount int) {
	retry := *o
	retry.condition.Attempt = o.condition.Attempt%maxAttempts + 1
	w.run(p, k, o, func() {
		if o.outcome == outcomeSucceeded {
			k.tokens = append(k.tokens, o.result.token)
			w.drawDetach(p, keyToken{o.key, o.result.token})
		}
		isFinal := o.condition.ClientID == "" || attemptCount == maxAttempts || o.err == nil && w.drawChance(0.7)
		if next := w.drawProcess(); !isFinal && !errors.Is(o.err, clientapi.ErrFenced) && next != nil {
			w.counters["retries of conditional acquires"]++
			w.runAcquire(next, k, &retry, attemptCount+1)
		}
	})
}

// drawDetach sometimes ends a handle as a closed connection would (H9).
func (w *workload) drawDetach(p *process, held keyToken) {
	if !w.drawChance(0.1) {
		return
	}
	w.schedule(w.drawSkewedDuration(w.settings.leaseDuration), func() {
		w.history.detached[held] = true
		p.runStep(func() { p.core.Detach(held.key, held.token) })
	})
}

// checkLoss asserts that a handle ends only for the reason that it gives.
func (a *attempt) checkLoss(lost *owner.Handle) {
	p, held, reason := a.process, keyToken{lost.Key(), lost.Token()}, lost.LossReason()
	if p.isDead {
		return
	}
	p.cluster.counters["handles lost by "+reason.String()]++
	select {
	case <-lost.Lost():
	default:
		p.failRule("O2", "ended the handle of %v without closing its channel", a.operation)
	}
	// Self is still 0 while a rejoin delivers the reports that awaited its map (H19).
	if reason == clientapi.Expired && p.core.Self() == 0 && !p.core.HasUninstalledMap() {
		p.checkUnverifiedTime(held)
	}
	if reason == clientapi.Expired && p.cluster.invariants.removedSequences[held.key] >= held.token &&
		(a.history.hasRelease(held) || a.history.mayHaveEnded(a.operation, held, clientapi.TakenOver)) {
		return // A purged record no longer has the reason for which its token ended.
	}
	if _, mayBeLost := p.cluster.invariants.losableCommits[held.key]; reason == clientapi.Expired && mayBeLost {
		return
	}
	if !a.history.mayHaveEnded(a.operation, held, reason) && (reason != clientapi.Drained || !p.core.IsDraining()) {
		p.cluster.fail("H6: a handle ended by %v without that cause: %v", reason, a.operation)
	}
}

// checkUnverifiedTime asserts that a handle waited for its node to rejoin for the grace
// period and the margin for drift (H6).
func (p *process) checkUnverifiedTime(held keyToken) {
	c, config := p.cluster, &p.cluster.settings.config
	measured := time.Duration(float64(c.now-c.invariants.lastHeldAt[held]) * (1 + p.node.clock.drift))
	if expected := time.Duration(float64(config.Ownership.GracePeriod) * (1 + config.Membership.MaxClockDrift)); measured < expected-time.Microsecond {
		p.failRule("H6", "ended %+v after %v, expected %v", held, measured, expected)
	}
}

// useHandles runs operations through the handles of p, whose incarnation has just changed (H7).
func (w *workload) useHandles(p *process) {
	for _, k := range w.keys {
		if p.holdsKey(k.name) && w.drawChance(0.5) {
			w.startBurst(p, k, 1+w.random.IntN(4))
		}
	}
}

// mayHaveEnded reports whether the token of acquire can have ended for reason by now.
func (h *history) mayHaveEnded(acquire *operation, held keyToken, reason clientapi.LossReason) bool {
	switch reason {
	case clientapi.TakenOver:
		return h.mayHaveSuccessor(acquire, held.token, (*attempt).mayStoreToken)
	case clientapi.Released:
		return h.detached[held] || h.hasRelease(held)
	case clientapi.Expired:
		c := h.cluster
		return c.now-cmp.Or(c.invariants.lastHeldAt[held], acquire.calledAt) >= h.getShortestPeriod(acquire)-c.invariants.time.getDeadlineError()
	}
	return false
}

// getShortestPeriod returns the least time for which the token of acquire outlasts its handle.
func (h *history) getShortestPeriod(acquire *operation) time.Duration {
	period := h.cluster.settings.config.Ownership.GracePeriod
	period = min(period, cmp.Or(acquire.options.GracePeriod, period))
	for _, other := range h.operations[acquire.key] {
		if other.action == actionSetIdleTimeout {
			period = min(period, other.timeToLive)
		}
	}
	return period
}

// mayHaveSuccessor reports whether an attempt for which hasEffect holds can have replaced the token of acquire.
// One that ended before the call of acquire cannot, whatever its outcome (H20).
func (h *history) mayHaveSuccessor(acquire *operation, token uint64, hasEffect func(*attempt) bool) bool {
	return slices.ContainsFunc(h.operations[acquire.key], func(other *operation) bool {
		return other.mayReplace(acquire, token) && slices.ContainsFunc(other.attempts, func(a *attempt) bool {
			return (!a.isDone || a.endIndex >= acquire.callIndex) && hasEffect(a)
		})
	})
}

func (h *history) hasRelease(held keyToken) bool {
	return slices.ContainsFunc(h.operations[held.key], func(o *operation) bool { return o.action == actionRelease && o.token == held.token })
}

// mayReplace reports whether o is an acquire that can have fenced the token of earlier.
func (o *operation) mayReplace(earlier *operation, token uint64) bool {
	isStale := o.generation != 0 && o.generation < earlier.generation
	holdsCondition := o.condition.Token == 0 || o.condition.Token == token || o.isRetryOf(earlier)
	return o.action == actionAcquire && o != earlier && !isStale && holdsCondition && (o.outcome != outcomeSucceeded || o.result.token > token)
}

func (o *operation) isRetryOf(earlier *operation) bool {
	return earlier != nil && o.condition.ClientID == earlier.condition.ClientID && o.condition.Attempt > earlier.condition.Attempt
}

// checkRefusal asserts that a conditional acquire is fenced only for a cause (H4).
func (h *history) checkRefusal(refused *operation) {
	held := keyToken{refused.key, refused.condition.Token}
	for _, acquire := range h.operations[held.key] {
		if acquire.result.token == held.token && !h.hasRelease(held) &&
			!h.mayHaveEnded(acquire, held, clientapi.TakenOver) && !h.mayHaveEnded(acquire, held, clientapi.Expired) {
			h.cluster.fail("H4: %v was fenced, but its token is valid", refused)
		}
	}
}

// checkEndedTokens asserts that no token works after a client was told that it
// has ended (H4, H10). Only the retry of an earlier attempt may still name it (H5).
func (h *history) checkEndedTokens(operations []*operation) {
	for _, ending := range operations {
		isFenced := errors.Is(ending.err, clientapi.ErrFenced)
		token := ending.condition.Token
		if ending.action == actionRelease {
			token, isFenced = ending.token, isFenced || ending.outcome == outcomeSucceeded
		}
		for _, o := range operations {
			usesToken := o.token == token || o.condition.Token == token && o.condition.Attempt <= 1
			if isFenced && token != 0 && usesToken && o.outcome == outcomeSucceeded && o.callIndex > ending.returnIndex {
				h.cluster.fail("H4: %v succeeded after %v", o, ending)
			}
		}
	}
}

// awaitResumes asserts that every handle either resumes or is told of its end (H6).
func (w *workload) awaitResumes() {
	const resumeTimeout = 5 * time.Second
	w.waitUntil(resumeTimeout, func() error {
		for _, p := range w.listProcesses() {
			if count := p.core.Stats().Ownership.UnverifiedHandles; count > 0 {
				return fmt.Errorf("a handle has not resumed: %d are unverified on %s", count, p.node.name)
			}
			for _, handle := range p.handles {
				if handle.LossReason() == clientapi.NotLost && p.findToken(handle.Key()) != handle.Token() {
					return fmt.Errorf("a handle has not resumed: %#x of %q on %s", handle.Token(), handle.Key(), p.node.name)
				}
			}
		}
		return nil
	})
}

// holdsKey reports whether p has a current or unverified handle of key.
func (p *process) holdsKey(key string) bool {
	return slices.ContainsFunc(p.handles, func(h *owner.Handle) bool { return h.Key() == key && h.LossReason() == clientapi.NotLost })
}

// findToken returns the token of the current handle that p has for key, or 0.
func (p *process) findToken(key string) uint64 {
	for _, owned := range p.core.ListOwned() {
		if owned.Key == key {
			return owned.Token
		}
	}
	return 0
}
