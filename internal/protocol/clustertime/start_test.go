package clustertime

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const trueBootTime, trueTime = 900 * time.Hour, 1000 * time.Hour

// listClockKinds returns every combination of a clock's error and synchronization, now and at the last commit.
// Each clock had the boot id 1 then, and has one of bootIDs now.
func listClockKinds(bootIDs ...uint64) (kinds []clockReading) {
	for _, wallError := range []time.Duration{0, 3 * time.Second, -40 * time.Second, 2 * time.Hour} {
		for _, formerError := range []time.Duration{0, 2 * time.Hour} {
			for flags := range 4 {
				former := ClockState{Offset: formerError, IsSynchronized: flags&2 != 0, Boot: Boot{1, trueBootTime + formerError}}
				for _, bootID := range bootIDs {
					kinds = append(kinds, clockReading{trueTime + wallError, flags&1 != 0, Boot{bootID, trueBootTime + wallError}, former})
				}
			}
		}
	}
	return kinds
}

// visitMultisets extends readings by every multiset of up to count of kinds.
func visitMultisets(readings, kinds []clockReading, count int, visit func([]clockReading)) {
	if visit(readings); count == 0 {
		return
	}
	for index, kind := range kinds {
		visitMultisets(append(readings, kind), kinds[index:], count-1, visit)
	}
}

// findBrokenPromise compares the result of chooseStart with the true time. It returns "" if T6 holds.
func findBrokenPromise(e startEvidence) string {
	startTime, reason := chooseStart(e)
	starts, startError := reason == NoWait, startTime-trueTime
	hasAny := func(matches func(clockReading) bool) bool { return slices.ContainsFunc(e.readings, matches) }
	hasMost := func(matches func(clockReading) bool) bool {
		count := 0
		for _, reading := range e.readings {
			if matches(reading) {
				count++
			}
		}
		return 2*count > e.voterCount
	}
	isRight := func(r clockReading) bool { return r.time == trueTime }
	wasRight := func(r clockReading) bool { return r.former.Offset == 0 }
	// A time daemon with a wrong source is undetectable if it was right, or had not run, at the last commit.
	hasDeceivingMajority := hasMost(func(r clockReading) bool {
		return r.isSynchronized && !isRight(r) && (wasRight(r) || !r.former.IsSynchronized)
	})
	isComplete := e.hasPollEnded && hasMost(func(clockReading) bool { return true })
	hasNotRebooted := func(r clockReading) bool { return r.boot.ID == 1 }
	// The boot clock of such a host shows the true time, whatever its wall clock does.
	hasTrueBootClock := func(r clockReading) bool { return hasNotRebooted(r) && !r.isSynchronized }
	hasVisibleJump := func(r clockReading) bool { return hasTrueBootClock(r) && r.time-trueTime != r.former.Offset }
	resumesOnOneHost := e.isOneHost && !e.hasTimeDaemons && startTime == e.earliest && !hasMost(hasNotRebooted)

	switch {
	case (starts || isComplete) && startTime < e.earliest:
		return "the time precedes the committed time"
	case starts && startTime != e.earliest && (startError != 0 || !hasMost(hasNotRebooted)) &&
		!hasAny(func(r clockReading) bool { return r.time == startTime }):
		return "the start is no clock's time"
	case starts && e.hasTimeDaemons && !hasDeceivingMajority && startError != 0:
		return "a cluster with time daemons starts at a wrong time"
	case starts && !hasDeceivingMajority && startError > MaxUnsynchronizedOffset && hasAny(func(r clockReading) bool {
		return wasRight(r) && (isRight(r) || hasTrueBootClock(r))
	}):
		return "deadlines pass early despite a right wall clock or boot clock"
	case starts && !resumesOnOneHost && hasMost(hasTrueBootClock) &&
		(startError.Abs() > MaxUnsynchronizedOffset || startError != 0 && !hasAny(func(r clockReading) bool { return !hasTrueBootClock(r) })):
		return "the start is wrong, although most boot clocks have measured the outage"
	case starts && !resumesOnOneHost && startError.Abs() > MaxUnsynchronizedOffset &&
		!hasMost(func(r clockReading) bool {
			return !isRight(r) && (wasRight(r) || r.isSynchronized && !r.former.IsSynchronized)
		}):
		return "a minority, or clocks that are known to be wrong, move the time"
	case (!starts || startError != 0) && hasMost(func(r clockReading) bool {
		return r.isSynchronized && isRight(r) && (wasRight(r) || !r.former.IsSynchronized)
	}):
		return "synchronized right clocks do not start the time at once"
	case !starts && isComplete && !e.hasTimeDaemons && e.isOneHost:
		return "one host without a time daemon waits"
	case !starts && isComplete && !e.hasTimeDaemons && hasMost(func(r clockReading) bool {
		return wasRight(r) && (r.time-trueTime).Abs() < 5*time.Second && !hasVisibleJump(r)
	}) &&
		!hasAny(func(r clockReading) bool {
			return r.time < trueTime && r.time > e.earliest && !hasVisibleJump(r) || r.isSynchronized && !isRight(r)
		}):
		return "right clocks without time daemons wait, although no clock refutes them"
	case !starts && isComplete == (reason == AwaitsReadings):
		return "the reason of the wait is wrong"
	}
	return ""
}

// T6
func TestStartKeepsItsPromisesForAllClocks(t *testing.T) {
	for voterCount := 1; voterCount <= 5; voterCount++ {
		for _, outage := range []time.Duration{10 * time.Second, 24 * time.Hour} {
			t.Run(fmt.Sprintf("%d voters after %v", voterCount, outage), func(t *testing.T) {
				if testing.Short() && voterCount == 5 {
					t.Skip("five voters have 6 million cases for each outage")
				}
				t.Parallel()
				kinds := listClockKinds(1, 2)
				if voterCount == 5 { // All 64 kinds would have 90 million cases.
					kinds = slices.DeleteFunc(kinds, func(r clockReading) bool {
						return r.hasSameBoot() && (r.isSynchronized || r.former.IsSynchronized || r.former.Offset != 0)
					})
				}
				visitMultisets(nil, kinds, voterCount, func(readings []clockReading) {
					for flags := range 8 {
						evidence := startEvidence{voterCount, readings, flags&1 != 0, trueTime - outage, flags&2 != 0, flags&4 != 0}
						if promise := findBrokenPromise(evidence); promise != "" {
							t.Fatalf("%s: %+v", promise, evidence)
						}
					}
				})
			})
		}
	}
}

// T6: no deadline exists yet, so no clocks cause a lasting wait.
func TestFirstStartNeedsOnlyReadings(t *testing.T) {
	visitMultisets(nil, listClockKinds(1, 2), 3, func(readings []clockReading) {
		_, reason := chooseStart(startEvidence{voterCount: 3, readings: readings, hasPollEnded: true})
		require.Equal(t, len(readings) >= 2, reason == NoWait, "%+v", readings)
	})
}
