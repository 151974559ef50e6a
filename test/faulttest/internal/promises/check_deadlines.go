package promises

import (
	"cmp"
	"slices"
	"time"
)

// absenceDelay is how long after the departure of its holder's node an idle timeout starts.
const absenceDelay = time.Second

// checkLifetime checks the reads that follow the last creation of a record, which has one sequential client.
func (k *checker) checkLifetime(calls []*call) {
	writes := filterCalls(calls, func(c *call) bool { return c.Action == enqueue })
	if len(writes) == 0 || !writes[len(writes)-1].isOK() {
		return
	}
	creation := writes[len(writes)-1]
	earliestEnd, latestEnd := k.findRecordEnd(calls, creation)
	reads := filterCalls(calls, func(c *call) bool { return isRead(c) && c.Start > creation.End })
	// A scan judges expiry at the voters, by their estimates of cluster time.
	_, goneAt := findFirst(reads, func(c *call) bool { return c.Action == read && len(c.Entries) == 0 })
	for _, c := range reads {
		if c.End < earliestEnd {
			k.expect(getReadPromise(c, noEarlyExpiry), len(c.Entries) > 0, c, creation)
		} else if c.Start > min(latestEnd, goneAt) {
			k.expect(getReadPromise(c, noLateExpiry), len(c.Entries) == 0, c, creation)
		}
	}
}

// findRecordEnd returns the bounds of the time at which the contents of creation are deleted.
func (k *checker) findRecordEnd(calls []*call, creation *call) (earliest, latest time.Duration) {
	earliest, latest = never, never
	for _, c := range filterCalls(calls, (*call).mayHaveApplied) {
		start, end := c.Start, never
		if c.isOK() {
			end = c.End
		}
		switch isLater := c.Start > creation.End; {
		case c.Action == remove && isLater:
		case c.Action == expire:
			start, end = addEarly(start, c.Duration), addLate(end, c.Duration)
		case c.Action == setIdle && (isLater || creation.Token != 0):
			start, end = k.findIdleEnd(calls, c)
		default:
			continue
		}
		earliest, latest = min(earliest, start), min(latest, end)
	}
	return earliest, latest
}

// findIdleEnd returns the bounds of the end of the idle timeout that a handle has set.
func (k *checker) findIdleEnd(calls []*call, setting *call) (earliest, latest time.Duration) {
	s, period := &session{calls: calls}, setting.Duration
	acquired := calls[slices.IndexFunc(calls, func(c *call) bool { return c.Action == acquire && c.Number == setting.Token })]
	earliest = min(addEarly(s.findEndingStart(acquired, release), period), k.findPeriodEnd(s.findEndingStart(acquired, detach), period))
	// Setting the timeout during an absence starts it at once.
	if absenceStart := k.findAbsenceStart(acquired, period); absenceStart < setting.End || k.hasFault(acquired.ProcessName, absenceStart, absenceStart, Drain) {
		earliest = min(earliest, k.findPeriodEnd(absenceStart, period))
	}
	earliest = min(earliest, k.findPeriodEnd(k.findAbsenceStart(acquired, absenceDelay+period), absenceDelay+period))
	_, releasedAt := findFirst(calls, func(c *call) bool { return c.Action == release && c.isOK() })
	return earliest, addLate(releasedAt, period)
}

func (k *checker) checkLock(calls []*call) {
	grants := filterCalls(calls, func(c *call) bool { return c.Action == lock && c.NextCursor != "" })
	slices.SortFunc(grants, func(a, b *call) int { return cmp.Compare(a.NextCursor, b.NextCursor) })
	for index := 1; index < len(grants); index++ {
		previous, next := grants[index-1], grants[index]
		unlockedAt, _ := findFirst(calls, func(c *call) bool { return c.Cursor == previous.NextCursor && c.mayHaveApplied() })
		k.expect(lockIsExclusive, next.NextCursor > previous.NextCursor && next.End >= min(unlockedAt, addEarly(previous.Start, previous.Duration)), next, previous)
	}
}
