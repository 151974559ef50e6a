package history

import (
	"cmp"
	"slices"
)

// checkCounter checks that the counter is linearizable. Results dictate the
// only possible order: increment n, the reads of n, increment n+1. That order
// must agree with real time and with tokens, and increments of unknown outcome
// must account for the values that no acknowledged increment returned.
func (c *Checker) checkCounter() {
	var unknownIncrements []call
	for _, current := range c.calls {
		if current.Kind == KindIncrement && current.Outcome == OutcomeUnknown && !current.isRejected {
			unknownIncrements = append(unknownIncrements, current)
		}
	}
	calls := c.selectCalls(func(candidate *call) bool {
		return candidate.isAcknowledged(KindIncrement) || candidate.isAcknowledged(KindRead)
	})
	slices.SortFunc(calls, func(a, b call) int {
		return cmp.Or(cmp.Compare(a.Count, b.Count), cmp.Compare(b.Kind, a.Kind))
	})

	var order counterOrder
	explainedCount := 0
	for step := range splitRuns(calls, func(a, b *call) bool { return a.Count == b.Count && a.Kind == b.Kind }) {
		if step[0].Kind == KindIncrement {
			explainedCount++
			c.checkUniqueResult(step)
		}
		for index := range step {
			current := &step[index]
			order.checkCall(current, &c.Verdict)
			sentCount, _ := slices.BinarySearchFunc(unknownIncrements, current.end, compareStart)
			if excess := int(current.Count) - explainedCount - sentCount; excess > 0 && len(c.options.MissingNodes) == 0 {
				c.Verdict.addViolation(Duplicated, current.Entry, "exceeds the number of increments that may have been applied", nil)
				explainedCount += excess
			}
		}
		order.addStep(step)
	}
}

// checkUniqueResult checks the increments that returned one value.
func (c *Checker) checkUniqueResult(increments []call) {
	first := &increments[0]
	if first.Count == 0 {
		c.Verdict.addViolation(Corrupt, first.Entry, "returned 0", nil)
	}
	for _, other := range increments[1:] {
		violation := Forked
		if first.end < other.start || other.end < first.start {
			violation = Lost
		}
		c.Verdict.addViolation(violation, other.Entry, "returned the same count as", first.Entry)
	}
}

// counterOrder summarizes the calls that precede the current one in result order.
type counterOrder struct {
	lastStarted, highestToken *Entry
}

func (o *counterOrder) checkCall(current *call, verdict *Verdict) {
	switch {
	case o.lastStarted != nil && o.lastStarted.Invoked > current.end:
		verdict.addViolation(classifyOldState(o.lastStarted), o.lastStarted, "misses the count of the earlier", current.Entry)
		// One wrong result is one violation, however many calls it contradicts.
		*o = counterOrder{}
	case current.Token != 0 && o.highestToken != nil && o.highestToken.Token > current.Token:
		verdict.addViolation(Forked, o.highestToken, "does not continue from the earlier owner's", current.Entry)
		*o = counterOrder{}
	}
}

func (o *counterOrder) addStep(step []call) {
	for _, current := range step {
		if o.lastStarted == nil || current.Invoked > o.lastStarted.Invoked {
			o.lastStarted = current.Entry
		}
		if o.highestToken == nil || current.Token > o.highestToken.Token {
			o.highestToken = current.Entry
		}
	}
}
