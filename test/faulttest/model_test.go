package faulttest

import (
	"cmp"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// clockTolerance covers the rounding of expiry times to milliseconds, and the
// slewing of the wall clock against the history's monotonic one.
const clockTolerance = 20 * time.Millisecond

// recordState is one record in the sequential model, which is written from the
// documentation and shares no code with the product or the simulator.
type recordState struct {
	// value is 0 if the record does not exist.
	value int64
	// paddingID is 0 if the record has no padding.
	paddingID int64
	// expiry and lock are the operations that set them, or nil.
	expiry, lock  *operation
	lastLockToken string
	// lastToken is the highest that an acquire has returned. isHeld is set until
	// a client sees that handle end, and isValid until it sees the token end.
	lastToken  uint64
	isHeld     bool
	isValid    bool
	generation uint64
}

var recordModel = (&porcupine.NondeterministicModel{
	Init:  func() []any { return []any{recordState{}} },
	Step:  func(state, input, _ any) []any { return state.(recordState).listSuccessors(input.(*operation)) },
	Equal: func(a, b any) bool { return a == b },
}).ToModel()

// listSuccessors returns the states in which o can leave the record, given its reply.
func (s recordState) listSuccessors(o *operation) (successors []any) {
	if o.isIndeterminate() {
		successors = append(successors, s)
		if o.Request.Action.IsAcquire() {
			raised := s
			raised.generation = max(s.generation, o.Request.Generation)
			successors = append(successors, raised)
		}
	}
	for _, expiry := range listSurvivors(s.expiry, o) {
		for _, lock := range listSurvivors(s.lock, o) {
			found := s
			found.expiry, found.lock = expiry, lock
			if expiry != s.expiry {
				found.value, found.paddingID = 0, 0
			}
			if next, isLegal := found.applyOperation(o); isLegal {
				successors = append(successors, next)
			}
		}
	}
	return successors
}

// listSurvivors returns setter if its time to live may still run when o takes
// effect, and nil if it may have ended.
func listSurvivors(setter, o *operation) []*operation {
	switch {
	case setter == nil:
		return []*operation{nil}
	case !o.isIndeterminate() && o.ReturnedAt.Sub(setter.CalledAt) < setter.Request.TimeToLive-clockTolerance:
		return []*operation{setter}
	case !setter.isIndeterminate() && o.CalledAt.Sub(setter.ReturnedAt) > setter.Request.TimeToLive+clockTolerance:
		return []*operation{nil}
	}
	return []*operation{setter, nil}
}

func (s recordState) applyOperation(o *operation) (next recordState, isLegal bool) {
	request := o.Request
	isCurrent := s.isHeld && request.Token == s.lastToken
	switch {
	case request.Action.IsAcquire():
		return s.applyAcquire(o)
	case request.Action == call.Release, o.Reply.Outcome == call.Fenced:
		// checkFencingCauses decides whether the handle may have ended. It never returns.
		s.isValid = s.isValid && (request.Token != s.lastToken || o.Reply.Outcome != call.Succeeded)
		s.isHeld = s.isHeld && !isCurrent
		return s, request.Token != 0
	case request.Token != 0 && !isCurrent:
		return s, false
	}
	next, expected := s.applyToContents(o)
	if o.isIndeterminate() {
		return next, true
	}
	if request.Action == call.Lock && expected.IsApplied {
		next.lastLockToken = o.Reply.LockToken
		return next, o.Reply.IsApplied && o.Reply.LockToken > s.lastLockToken
	}
	return next, o.Reply.Value == expected.Value && o.Reply.PaddingID == expected.PaddingID && o.Reply.IsApplied == expected.IsApplied
}

func (s recordState) applyAcquire(o *operation) (next recordState, isLegal bool) {
	request := o.Request
	isStale := request.Generation != 0 && request.Generation < s.generation
	if o.Reply.Outcome == call.Fenced {
		if request.IfToken == s.lastToken && request.Generation == 0 {
			s.isHeld, s.isValid = false, false
		}
		return s, isStale || request.IfToken != 0
	}
	s.generation = max(s.generation, o.Request.Generation)
	isLegal = !isStale && (request.IfToken == 0 || request.IfToken == s.lastToken && s.isValid)
	if o.Request.Action == call.AcquireAndApply && o.Reply.Outcome != call.Unavailable {
		isLegal = isLegal && (o.isIndeterminate() || o.Reply.Value == s.value && o.Reply.PaddingID == s.paddingID)
		s.value, s.isHeld, s.isValid = request.Value+1, false, false
	}
	if o.isIndeterminate() {
		return s, isLegal
	}
	isLegal = isLegal && o.Reply.Token > s.lastToken
	s.lastToken, s.isHeld, s.isValid = o.Reply.Token, true, true
	return s, isLegal
}

func (s recordState) applyToContents(o *operation) (next recordState, expected call.Reply) {
	switch request, exists := o.Request, s.value != 0; request.Action {
	case call.Get:
		expected.Value, expected.PaddingID = s.value, s.paddingID
	case call.Set:
		s.value, s.paddingID = request.Value, cmp.Or(request.PaddingID, s.paddingID)
	case call.Increment, call.Update:
		s.value++
		expected.Value = s.value
	case call.CompareAndSwap:
		if expected.IsApplied = exists && s.value == request.Expected; expected.IsApplied {
			s.value = request.Value
		}
	case call.Delete:
		s.value, s.paddingID, s.expiry, expected.IsApplied = 0, 0, nil, exists
	case call.Expire:
		if expected.IsApplied = exists; exists {
			s.expiry = o
		}
	case call.Lock:
		if expected.IsApplied = s.lock == nil; expected.IsApplied {
			s.lock = o
		}
	case call.Unlock:
		if expected.IsApplied = s.lock != nil && s.lock.Reply.LockToken == request.LockToken; expected.IsApplied {
			s.lock = nil
		}
	}
	return s, expected
}
