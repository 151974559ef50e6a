package history

import (
	"cmp"
	"slices"
)

// checkFencing checks that tokens are unique and rise, and that no call takes
// effect after an acquire has replaced its token. It narrows the bounds of the
// remaining calls to that rule, which sharpens the later checks.
func (c *Checker) checkFencing() {
	fences := c.sortAcquiresByToken()
	for index := 1; index < len(fences); index++ {
		if fences[index].Token == fences[index-1].Token {
			c.Verdict.addViolation(Forked, fences[index].Entry, "returned the same token as", fences[index-1].Entry)
		}
	}
	// earliest[index] is the first to return among fences[index:].
	earliest := make([]*call, len(fences))
	for index := len(fences) - 1; index >= 0; index-- {
		earliest[index] = &fences[index]
		if index+1 < len(fences) && earliest[index+1].end < fences[index].end {
			earliest[index] = earliest[index+1]
		}
	}
	for index := range c.calls {
		current := &c.calls[index]
		if current.Token == 0 || current.isRejected {
			continue
		}
		higherIndex, _ := slices.BinarySearchFunc(fences, current.Token+1, func(fence call, token uint64) int {
			return cmp.Compare(fence.Token, token)
		})
		if higherIndex < len(fences) {
			c.applyFence(current, earliest[higherIndex])
		}
	}
}

// applyFence requires current to take effect before fence, which has a higher token.
func (c *Checker) applyFence(current, fence *call) {
	switch {
	case current.start <= fence.end:
		current.end = min(current.end, fence.end)
	case current.Outcome != OutcomeOK:
		current.isRejected = true
	case current.Kind == KindAcquire:
		c.Verdict.addViolation(TokenRegressed, current.Entry, "began after", fence.Entry)
	case current.Kind == KindRead:
		c.Verdict.addViolation(Stale, current.Entry, "used a token that was replaced by", fence.Entry)
	default:
		c.Verdict.addViolation(AppliedThoughFenced, current.Entry, "used a token that was replaced by", fence.Entry)
	}
}

// checkGenerations checks that no delayed reconnect displaced a newer one.
func (c *Checker) checkGenerations() {
	acquires := c.sortAcquiresByToken()
	for index := 1; index < len(acquires); index++ {
		if acquires[index].Count < acquires[index-1].Count {
			c.Verdict.addViolation(Stale, acquires[index].Entry, "took the record from the newer generation of", acquires[index-1].Entry)
		}
	}
}

func (c *Checker) sortAcquiresByToken() []call {
	acquires := c.selectCalls(func(candidate *call) bool { return candidate.isAcknowledged(KindAcquire) })
	slices.SortFunc(acquires, func(a, b call) int { return cmp.Compare(a.Token, b.Token) })
	return acquires
}
