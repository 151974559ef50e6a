package promises

import (
	"slices"
	"time"
)

// step is a read, or a write that was applied, with its position in the order of its key's writes.
type step struct {
	*call
	// The operation took effect between start and end.
	start, end time.Duration
	// lengthBefore and lengthAfter are those of the queue.
	lengthBefore, lengthAfter int
	// token is that of the handle that it used or created.
	token uint64
}

// checkWrites checks the reads and writes of a key whose queue only grows.
func (k *checker) checkWrites(calls []*call) {
	finalCalls := filterCalls(calls, func(c *call) bool { return c.IsFinal && c.isOK() && c.Token == 0 && c.Notices == nil })
	isMoved := len(finalCalls) == 2 && finalCalls[0].Action == acquire && finalCalls[1].Action == read
	if k.expect(movable, isMoved, calls[0]); !isMoved {
		return
	}
	final := finalCalls[1]
	attemptsByValue := map[int64][]*call{}
	for _, c := range calls {
		if c.Value != 0 {
			attemptsByValue[c.Value] = append(attemptsByValue[c.Value], c)
		}
	}
	positions := map[int64]int{}
	for index, entry := range final.Entries {
		k.expect(queueKept, entry.Sequence == uint64(index+1) && attemptsByValue[entry.Value] != nil, final)
		k.expect(appliedOnce, positions[entry.Value] == 0, final)
		positions[entry.Value] = index + 1
	}

	var steps []step
	for value, attempts := range attemptsByValue {
		if write, isApplied := k.checkAttempts(attempts, positions[value], final); isApplied {
			steps = append(steps, write)
		}
	}
	for _, c := range filterCalls(calls, isRead) {
		length := len(c.Entries)
		s := step{call: c, start: c.Start, end: c.End, lengthBefore: length, lengthAfter: length, token: c.Token}
		if c.LacksEntries {
			s.lengthBefore = len(final.Entries)
		}
		isPrefix := length <= len(final.Entries) && (c.LacksEntries || slices.Equal(c.Entries, final.Entries[:length]))
		k.expect(getReadPromise(c, linearizable), isPrefix, c, final)
		steps = append(steps, s)
	}
	k.checkOrder(steps, filterCalls(calls, func(c *call) bool { return c.Action == acquire && c.isOK() }))
	k.checkReuses(calls)
}

// checkAttempts checks the attempts of one write, which is at position in final, or absent if that is 0.
func (k *checker) checkAttempts(attempts []*call, position int, final *call) (write step, isApplied bool) {
	write = step{start: never, end: never, lengthBefore: position - 1, lengthAfter: position}
	for _, c := range attempts {
		if c.mayHaveApplied() && c.Start < write.start {
			write.call, write.start, write.token = c, c.Start, c.Token
		}
		switch {
		case c.isOK():
			write.end = min(write.end, c.End)
			k.expect(noLostWrite, position > 0, c, final)
			switch {
			case c.Action == acquire:
				write.token = c.Number
			case position == 0:
			case len(attempts) > 1:
				k.expect(appliedOnce, c.Number == uint64(position), c, final)
			default:
				k.expect(linearizable, c.Number == uint64(position), c, final)
			}
		case c.Outcome == fenced && len(attempts) > 1:
			k.expect(appliedOnce, position == 0, c, final)
		case c.Outcome == idExpired:
			k.expect(appliedOnce, c.End >= k.findPeriodEnd(attempts[0].Start, idRetention), c)
		}
	}
	if write.call == nil {
		k.expect(truthfulError, position == 0, attempts[0], final)
	}
	return write, write.call != nil && position > 0
}

// checkOrder checks that the positions of steps agree with real time and with the order of tokens.
func (k *checker) checkOrder(steps []step, acquires []*call) {
	for _, later := range steps {
		latestToken := later.token
		for _, acquired := range acquires {
			if acquired.End < later.start {
				latestToken = max(latestToken, acquired.Number)
			}
		}
		if later.Token != 0 {
			k.expect(oneOwner, later.Token == latestToken, later.call)
		}
		for _, earlier := range steps {
			switch {
			case earlier.call == later.call || earlier.lengthAfter <= later.lengthBefore:
			case earlier.end < later.start:
				k.expect(getReadPromise(later.call, getReadPromise(earlier.call, linearizable)), false, later.call, earlier.call)
			case earlier.token != 0 && earlier.token < latestToken:
				k.expect(oneOwner, false, earlier.call, later.call)
			}
		}
	}
}

// checkReuses checks the calls that send another value under the request id of an acknowledged write.
func (k *checker) checkReuses(calls []*call) {
	firstCalls := map[string]*call{}
	for _, c := range calls {
		if first := firstCalls[c.RequestID]; first == nil && c.RequestID != "" {
			firstCalls[c.RequestID] = c
		} else if first != nil && first.Value != c.Value && !c.isRetryable() {
			k.expect(reuseRejected, c.Outcome == idReused || c.Outcome == idExpired, c, first)
		} else if c.Outcome == idReused {
			k.expect(appliedOnce, false, c)
		}
	}
}
