package faulttest

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A search is one encoding of a history for Porcupine. All accept the same histories, and differ only in their cost.
type search struct {
	model porcupine.Model
	// hasInstantCalls gives an indeterminate operation no duration. Otherwise it never returns.
	hasInstantCalls bool
}

var (
	// eagerSearch lets Porcupine order the indeterminate operations. That costs nothing while its first order is right,
	// but it tries every permutation of them before it corrects an earlier choice.
	eagerSearch = search{model: recordModel}
	// deferredSearch keeps them in the state. Each later step then costs the number of records that they can produce.
	deferredSearch = search{hasInstantCalls: true, model: porcupine.Model{
		Init: func() any { return candidates{{}: {nil}} },
		Step: func(state, input, _ any) (bool, any) { return state.(candidates).applyOperation(input.(*operation)) },
		Equal: func(a, b any) bool {
			return a.(candidates).covers(b.(candidates)) && b.(candidates).covers(a.(candidates))
		},
	}}
)

// checkOperations also returns the longest prefix that it could order, if the check fails.
func checkOperations(operations []*operation) (result porcupine.CheckResult, ordered map[*operation]bool) {
	for timeout := time.Second; timeout <= 3*waitTimeout; timeout *= 4 {
		for _, s := range []search{eagerSearch, deferredSearch} {
			if result, ordered = s.checkOperations(operations, timeout); result != porcupine.Unknown {
				return result, ordered
			}
		}
	}
	return result, ordered
}

func (s search) checkOperations(operations []*operation, timeout time.Duration) (result porcupine.CheckResult, ordered map[*operation]bool) {
	var checked []porcupine.Operation
	origin := operations[0].CalledAt
	for _, o := range operations {
		converted := porcupine.Operation{Input: o, Call: int64(o.CalledAt.Sub(origin)), Return: int64(o.ReturnedAt.Sub(origin))}
		if o.isIndeterminate() {
			if converted.Return = math.MaxInt64; s.hasInstantCalls {
				converted.Return = converted.Call
			}
		}
		if o.isRelevant() {
			checked = append(checked, converted)
		}
	}
	result, details := porcupine.CheckOperationsVerbose(s.model, checked, timeout)
	ordered = map[*operation]bool{}
	if prefixes := slices.Concat(details.PartialLinearizations()...); result != porcupine.Ok && len(prefixes) > 0 {
		for _, index := range slices.MaxFunc(prefixes, func(a, b []int) int { return len(a) - len(b) }) {
			ordered[checked[index].Input.(*operation)] = true
		}
	}
	return result, ordered
}

// pendingSet lists, in the order of their calls, the indeterminate operations that may still take effect.
type pendingSet []*operation

func (p pendingSet) includes(subset pendingSet) bool {
	for _, o := range p {
		if len(subset) > 0 && subset[0] == o {
			subset = subset[1:]
		}
	}
	return len(subset) == 0
}

// candidates has each possible record with its largest pending sets. A subset of one permits no further history.
type candidates map[recordState][]pendingSet

func (c candidates) contains(record recordState, pending pendingSet) bool {
	return slices.ContainsFunc(c[record], func(other pendingSet) bool { return other.includes(pending) })
}

func (c candidates) covers(other candidates) bool {
	for record, sets := range other {
		if slices.ContainsFunc(sets, func(pending pendingSet) bool { return !c.contains(record, pending) }) {
			return false
		}
	}
	return true
}

func (c candidates) addCandidate(record recordState, pending pendingSet) (isNew bool) {
	if isNew = !c.contains(record, pending); isNew {
		c[record] = append(slices.DeleteFunc(c[record], pending.includes), pending)
	}
	return isNew
}

// applyOperation makes an indeterminate operation pending, and runs any other after each sequence of pending ones.
func (c candidates) applyOperation(o *operation) (isLegal bool, next candidates) {
	if next = (candidates{}); !o.isIndeterminate() {
		c = c.applyPending()
	}
	for record, sets := range c {
		for _, pending := range sets {
			if o.isIndeterminate() {
				next.addCandidate(record, append(slices.Clip(pending), o))
				continue
			}
			for _, successor := range record.listSuccessors(o) {
				next.addCandidate(successor.(recordState), pending)
			}
		}
	}
	return len(next) > 0, next
}

// applyPending searches breadth first, so it reaches each record with the largest pending sets first.
func (c candidates) applyPending() candidates {
	type candidate struct {
		record  recordState
		pending pendingSet
	}
	var queue []candidate
	for record, sets := range c {
		for _, pending := range sets {
			queue = append(queue, candidate{record, pending})
		}
	}
	reached := candidates{}
	for ; len(queue) > 0; queue = queue[1:] {
		record, pending := queue[0].record, queue[0].pending
		if !reached.addCandidate(record, pending) {
			continue
		}
		for index, o := range pending {
			if slices.ContainsFunc(pending[:index], o.hasSameEffect) {
				continue
			}
			for _, successor := range record.listSuccessors(o) {
				if successor != any(record) {
					queue = append(queue, candidate{successor.(recordState), slices.Concat(pending[:index], pending[index+1:])})
				}
			}
		}
	}
	return reached
}

// hasSameEffect reports whether two indeterminate operations are interchangeable. A time to live counts from its own call.
func (o *operation) hasSameEffect(other *operation) bool {
	a, b := o.Request, other.Request
	a.RequestID, b.RequestID = "", ""
	return a == b && a.TimeToLive == 0
}
