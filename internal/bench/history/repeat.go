package history

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// RequestIDLifetime is how long after its first use a store must remember a
// request id. The promise is 30 s, by clocks that may differ by 10 s.
const RequestIDLifetime = 20 * time.Second

// HasRequestID reports whether the call was sent with a request id.
func (e *Entry) HasRequestID() bool { return e.Kind == KindIncrement && e.WriteID != 0 }

// groupByWriteID sorts calls, and yields those of each WriteID in their previous order.
func groupByWriteID(calls []call) iter.Seq[[]call] {
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.WriteID, b.WriteID) })
	return splitRuns(calls, func(a, b *call) bool { return a.WriteID == b.WriteID })
}

// mergeRepeats replaces the calls that share a request id with one, so that the
// other checks allow them one effect.
func (c *Checker) mergeRepeats() {
	attempts := c.selectCalls(func(candidate *call) bool { return candidate.HasRequestID() })
	if len(attempts) == 0 {
		return
	}
	c.calls = slices.DeleteFunc(c.calls, func(candidate call) bool { return candidate.HasRequestID() })
	for members := range groupByWriteID(attempts) {
		if first := slices.IndexFunc(members, func(candidate call) bool { return !candidate.isRejected }); first >= 0 {
			c.addRequest(members[first], members[first+1:])
		}
	}
	slices.SortStableFunc(c.calls, func(a, b call) int { return cmp.Compare(a.start, b.start) })
}

// addRequest adds a call that lasts from the start of merged until the first
// acknowledgement, and checks that later repeats return the same result.
func (c *Checker) addRequest(merged call, repeats []call) {
	merged.Entry = new(*merged.Entry)
	for _, repeat := range repeats {
		switch {
		case repeat.Returned > merged.start+RequestIDLifetime:
			// It either returned the first result or was applied again.
			repeat.demoteToUnknown()
			c.calls = append(c.calls, repeat)
		case merged.Outcome == OutcomeOK:
			if repeat.Outcome == OutcomeFenced || (repeat.Outcome == OutcomeOK && repeat.Count != merged.Count) {
				c.Verdict.addViolation(RequestIDIgnored, repeat.Entry, "did not return the result of", merged.Entry)
			}
		case !repeat.isRejected:
			merged.Outcome, merged.Count, merged.Returned, merged.end = repeat.Outcome, repeat.Count, repeat.Returned, repeat.end
			if repeat.Token != merged.Token {
				merged.Token = 0 // either handle may have applied it
			}
		}
	}
	c.calls = append(c.calls, merged)
}
