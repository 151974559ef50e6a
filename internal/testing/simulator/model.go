package simulator

import (
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// recordState is the sequential specification's state of one record. It shares
// no code with package record.
type recordState struct {
	value int64
	queue queueState
	// isQueueRemoved is set while queue only keeps the numbering for a live token (Q2).
	isQueueRemoved bool
	// expiry, idleTimeout and lock are the operations that set them, or nil.
	expiry, idleTimeout, lock *operation
	lockVersion               versioned.Version
	// token is the highest token that an acquire has returned.
	token     uint64
	hasHandle bool
	// acquire made the last token, and is nil once that has ended.
	acquire    *operation
	generation uint64
}

// specification steps a recordState. Clocks make expiry nondeterministic: it
// may happen at any time that some clock within clockError allows, but it is
// observed by everyone or no one, and is never undone.
type specification struct {
	clockError time.Duration
}

func (s specification) buildModel() porcupine.Model {
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{recordState{}} },
		Step:  func(state, input, _ any) []any { return s.step(state.(recordState), input.(*operation)) },
		Equal: func(a, b any) bool { return a == b },
	}
	return model.ToModel()
}

func (s specification) step(state recordState, o *operation) []any {
	var successors []any
	for _, candidate := range s.listExpiries(state, o) {
		// A trim beyond the queue, or with the cursor of another, changes nothing (Q3).
		if isBeyond := o.getTrimmedSequence() > candidate.queue.lastSequence; o.action == actionTrimQueue && (isBeyond || o.mayTrimOtherQueue()) {
			read := *o
			read.action = actionRead
			if _, isLegal := candidate.apply(&read); isLegal || o.outcome == outcomeUnknown {
				successors = append(successors, candidate)
			}
			if isBeyond || o.outcome != outcomeUnknown {
				continue
			}
		}
		if next, isLegal := candidate.apply(o); isLegal {
			successors = append(successors, next)
		} else if o.outcome == outcomeUnknown {
			successors = append(successors, candidate)
		}
	}
	return successors
}

// listExpiries returns the states that o may find.
func (s specification) listExpiries(state recordState, o *operation) []recordState {
	candidates := make([]recordState, 0, 2)
	if !s.mustHaveExpired(state.expiry, o) {
		candidates = append(candidates, state)
	}
	if s.mayHaveExpired(state.expiry, o) {
		candidates = append(candidates, state.deleteContents(o))
	}
	if state.value != 0 && s.mayHaveExpired(state.idleTimeout, o) {
		// An idle expiry ends the token (H10).
		expired := state.deleteContents(o)
		expired.endToken()
		candidates = append(candidates, expired)
	}
	for _, candidate := range candidates {
		// The numbering can restart only if the token has ended.
		if candidate.isQueueRemoved {
			candidate.queue, candidate.isQueueRemoved = queueState{}, false
			candidate.endToken()
			candidates = append(candidates, candidate)
		}
	}
	if !s.mayHaveExpired(state.lock, o) {
		return candidates
	}
	lockedCount := len(candidates)
	for _, candidate := range candidates[:lockedCount] {
		candidate.lock = nil
		candidates = append(candidates, candidate)
	}
	if s.mustHaveExpired(state.lock, o) {
		return candidates[lockedCount:]
	}
	return candidates
}

func (s specification) mayHaveExpired(setter, o *operation) bool {
	return setter != nil && (o.outcome == outcomeUnknown || o.returnedAt >= setter.calledAt+setter.timeToLive-s.clockError)
}

func (s specification) mustHaveExpired(setter, o *operation) bool {
	return setter != nil && setter.outcome == outcomeSucceeded && o.calledAt > setter.returnedAt+setter.timeToLive+s.clockError
}

func (r *recordState) endToken() {
	r.hasHandle, r.acquire = false, nil
	if r.isQueueRemoved {
		r.queue, r.isQueueRemoved = queueState{}, false
	}
	if r.value == 0 {
		r.idleTimeout = nil
	}
}

// deleteContents keeps the idle timeout and the queue's numbering if the record may have a session.
func (r recordState) deleteContents(o *operation) recordState {
	r.value, r.expiry, r.queue.entries, r.isQueueRemoved = 0, nil, "", r.queue.lastSequence != 0
	if !o.followsAcquire {
		r.endToken()
	}
	return r
}

// holdsCondition is H3 and H5.
func (r recordState) holdsCondition(o *operation) bool {
	return o.condition.Token == 0 || r.hasHandle && o.condition.Token == r.token || o.isRetryOf(r.acquire)
}

func (r recordState) getSnapshot() snapshot {
	if r.lock == nil {
		return snapshot{value: r.value, queue: r.queue}
	}
	return snapshot{r.value, r.lock.id, r.queue}
}

// apply returns the state after o, and whether o can have run in state r.
func (r recordState) apply(o *operation) (recordState, bool) {
	if o.token != 0 && (o.token != r.token || !r.hasHandle) {
		return r, false
	}
	switch o.action {
	case actionAcquire:
		isKnown := o.outcome != outcomeUnknown
		isLegal := (!isKnown || o.result.token > r.token) && (o.generation == 0 || o.generation >= r.generation) && r.holdsCondition(o)
		r.acquire = o
		r.token, r.hasHandle, r.generation = max(r.token, o.result.token), isKnown, max(r.generation, o.generation)
		if !isLegal || !o.setsValue {
			return r, isLegal
		}
	case actionRelease:
		r.endToken()
		return r, true
	}
	if o.outcome == outcomeUnknown {
		next, _ := r.applyWrite(o)
		return next, true
	}
	if o.isScan {
		return r, o.result.observed.value == r.value
	}
	if o.result.observed != r.getSnapshot() {
		return r, false
	}
	if o.action == actionUpdate && !o.result.isApplied {
		// A revision may differ although the value is the same.
		return r, true
	}
	next, isApplied := r.applyWrite(o)
	if o.action == actionLock && isApplied {
		next.lockVersion = o.result.lockVersion
		return next, o.result.isApplied && next.lockVersion.Compare(r.lockVersion) > 0
	}
	return next, isApplied == o.result.isApplied
}

// applyWrite returns the state after o, and whether o's condition held.
func (r recordState) applyWrite(o *operation) (recordState, bool) {
	exists := r.value != 0
	switch {
	case o.action == actionSet, o.setsValue:
		if r.value = o.getValue(); !o.isHash {
			r.expiry = nil
		}
	case o.action == actionEnqueue:
		r.value, r.queue, r.isQueueRemoved = o.getValue(), r.queue.enqueue(o.getValue()), false
	case o.action == actionTrimQueue && r.queue.trim(o.getTrimmedSequence()) != r.queue:
		r.queue = r.queue.trim(o.getTrimmedSequence())
	case o.action == actionSetExpiring:
		r.value, r.expiry = o.getValue(), o
	case o.action == actionIncrement:
		r.value++
	case o.action == actionCompareAndSwap && exists && r.value == o.expected.value,
		o.action == actionUpdate && r.value == o.expected.value:
		r.value = o.getValue()
	case o.action == actionDelete && exists:
		r = r.deleteContents(o)
	case o.action == actionSetIdleTimeout && (exists || o.token != 0),
		// By key, the client cannot know whether a record without contents has a session.
		o.action == actionSetIdleTimeout && o.followsAcquire && (o.result.isApplied || o.outcome == outcomeUnknown):
		r.idleTimeout = o
	case o.action == actionLock && r.lock == nil:
		r.lock = o
	case o.action == actionUnlock && r.lock != nil && r.lock.id == o.expected.lockHolder:
		r.lock = nil
	default:
		return r, false
	}
	return r, true
}
