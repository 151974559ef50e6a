package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// callBuilder describes one call. Times are in milliseconds.
type callBuilder struct{ Entry }

func newCall(kind Kind, invoked, returned int) callBuilder {
	return callBuilder{Entry{
		Kind: kind, Outcome: OutcomeOK, Invoked: time.Duration(invoked) * time.Millisecond, Returned: time.Duration(returned) * time.Millisecond,
	}}
}

func newAcquire(invoked, returned int, token uint64) callBuilder {
	return newCall(KindAcquire, invoked, returned).withToken(token)
}

func newUpdate(invoked, returned int, writeID uint64) callBuilder {
	built := newCall(KindUpdate, invoked, returned)
	built.WriteID = writeID
	return built
}

func newIncrement(invoked, returned int, count uint32) callBuilder {
	return newCall(KindIncrement, invoked, returned).withCount(count)
}

func newRead(invoked, returned int, writeID uint64, count uint32) callBuilder {
	built := newCall(KindRead, invoked, returned).withCount(count)
	built.WriteID = writeID
	return built
}

// newLock returns a lock call of holder. grantCount is 1 if it was granted, else 0.
func newLock(invoked, returned int, holder uint64, grantCount uint32) callBuilder {
	return newCall(KindLock, invoked, returned).withWriteID(holder).withCount(grantCount)
}

func newUnlock(invoked, returned int, holder uint64, releaseCount uint32) callBuilder {
	return newCall(KindUnlock, invoked, returned).withWriteID(holder).withCount(releaseCount)
}

// newFencedRead returns a refused read with token 1.
func newFencedRead(invoked, returned int) callBuilder {
	return newRead(invoked, returned, 0, 0).withToken(1).withOutcome(OutcomeFenced)
}

func newFailedAcquire(invoked, returned int, generation uint32, outcome Outcome) callBuilder {
	return newAcquire(invoked, returned, 0).withCount(generation).withOutcome(outcome)
}

// newRequest returns an increment with request id 9.
func newRequest(invoked, returned int, count uint32) callBuilder {
	return newIncrement(invoked, returned, count).withWriteID(9)
}

func (b callBuilder) withWriteID(writeID uint64) callBuilder {
	b.WriteID = writeID
	return b
}

func (b callBuilder) withNode(node uint16) callBuilder {
	b.Node = node
	return b
}

func newFinalRead(writeID uint64, count uint32) callBuilder {
	built := newRead(1000, 1001, writeID, count)
	built.Class = ClassFinalRead
	return built
}

func (b callBuilder) withToken(token uint64) callBuilder {
	b.Token = token
	return b
}

func (b callBuilder) withCount(count uint32) callBuilder {
	b.Count = count
	return b
}

func (b callBuilder) withOutcome(outcome Outcome) callBuilder {
	b.Outcome = outcome
	return b
}

func checkEntries(options Options, entries []Entry) Verdict {
	checker := NewChecker(options)
	for recordEntries := range GroupByKey(slices.Clone(entries)) {
		checker.CheckRecord(recordEntries)
	}
	return checker.Verdict
}

func checkCalls(options Options, calls ...callBuilder) Verdict {
	var entries []Entry
	for _, built := range calls {
		entries = append(entries, built.Entry)
	}
	return checkEntries(options, entries)
}

func TestCheckerAcceptsCorrectHistories(t *testing.T) {
	for name, calls := range map[string][]callBuilder{
		"takeover": {
			newAcquire(0, 1, 1), newUpdate(2, 3, 7).withToken(1), newIncrement(4, 5, 1).withToken(1),
			newAcquire(6, 7, 2).withCount(1), newRead(8, 9, 7, 1).withToken(2), newUpdate(10, 11, 8).withToken(1).withOutcome(OutcomeFenced), newFinalRead(7, 1),
		},
		"a write races the takeover": {
			newAcquire(0, 1, 1), newAcquire(2, 6, 2), newUpdate(3, 20, 7).withToken(1), newRead(7, 8, 7, 0).withToken(2),
		},
		"concurrent updates in either order": {newUpdate(0, 5, 7), newUpdate(1, 4, 8), newFinalRead(7, 0)},
		"unknown writes are applied late":    {newUpdate(0, 1, 7).withOutcome(OutcomeUnknown), newIncrement(0, 1, 0).withOutcome(OutcomeUnknown), newRead(2, 3, 0, 0), newFinalRead(7, 1)},
		"unknown writes are never applied":   {newUpdate(0, 1, 7).withOutcome(OutcomeUnknown), newIncrement(0, 1, 0).withOutcome(OutcomeUnknown), newFinalRead(0, 0)},
		"deletion":                           {newUpdate(0, 1, 7), newCall(KindDelete, 2, 6), newRead(3, 4, 7, 0), newRead(5, 7, 0, 0), newFinalRead(0, 0)},
		"unknown deletion":                   {newUpdate(0, 1, 7), newCall(KindDelete, 2, 3).withOutcome(OutcomeUnknown), newFinalRead(7, 0)},
		"a write recreates the record":       {newIncrement(0, 1, 1), newCall(KindDelete, 2, 3), newIncrement(4, 5, 1), newFinalRead(0, 1)},
		"concurrent locks":                   {newCall(KindLock, 0, 5).withCount(1), newCall(KindLock, 1, 2)},
		"a lock outlives its crashed holder": {newCall(KindLock, 0, 1).withOutcome(OutcomeUnknown), newCall(KindLock, 5, 6)},

		"locks take turns":             {newLock(0, 1, 1, 1), newUnlock(2, 5, 1, 1), newLock(1, 3, 2, 1), newUnlock(4, 6, 2, 1)},
		"a contender is refused":       {newLock(0, 1, 1, 1), newLock(2, 3, 2, 0), newUnlock(4, 5, 2, 0), newUnlock(6, 7, 1, 1)},
		"a lock expires 5% early":      {newLock(0, 1, 1, 1), newLock(4749, 4750, 2, 1), newUnlock(4751, 4752, 1, 0)},
		"a slow grant has expired":     {newLock(0, 6000, 1, 1), newLock(6001, 6002, 2, 1), newUnlock(6003, 6004, 1, 0)},
		"an unknown unlock is applied": {newLock(0, 1, 1, 1), newUnlock(2, 3, 1, 0).withOutcome(OutcomeUnknown), newLock(4, 5, 2, 1), newUnlock(6, 7, 1, 0)},
		"an unknown unlock is dropped": {newLock(0, 1, 1, 1), newUnlock(2, 3, 1, 0).withOutcome(OutcomeUnknown), newLock(4, 5, 2, 0)},

		"a repeat returns the first result": {newRequest(0, 1, 1), newIncrement(2, 3, 2), newRequest(4, 5, 1), newFinalRead(0, 2)},
		"a repeat is unavailable":           {newRequest(0, 1, 1), newRequest(2, 3, 0).withOutcome(OutcomeRefused)},
		"a late repeat is applied again":    {newRequest(0, 1, 1), newRequest(2, 40_000, 2), newRead(40_001, 40_002, 0, 2)},
		"a replaced handle repeats":         {newAcquire(0, 1, 1), newRequest(2, 3, 1).withToken(1), newAcquire(4, 5, 2), newRequest(6, 7, 1).withToken(1)},
		"a new handle retries": {
			newRequest(0, 1, 0).withToken(1).withOutcome(OutcomeUnknown), newIncrement(2, 3, 2).withToken(1), newAcquire(4, 5, 2), newRequest(6, 7, 1).withToken(2),
		},
		"a resumed handle drops its unknown write": {
			newAcquire(0, 1, 1), newIncrement(2, 3, 0).withToken(1).withOutcome(OutcomeUnknown), newIncrement(4, 900, 1).withToken(1), newFinalRead(0, 1),
		},

		"a delayed reconnect is refused": {newFailedAcquire(0, 3, 4, OutcomeFenced), newAcquire(2, 9, 1).withCount(5)},
		"a failed takeover fences":       {newAcquire(0, 1, 1).withCount(1), newFailedAcquire(2, 3, 2, OutcomeRefused), newFencedRead(4, 5)},
		"a takeover fences and then loses": {
			newAcquire(0, 1, 1).withCount(1), newFailedAcquire(2, 9, 2, OutcomeFenced), newFencedRead(4, 5), newAcquire(6, 7, 2).withCount(3),
		},
		"a deletion ends the handle": {newAcquire(0, 1, 1), newCall(KindDelete, 2, 3).withToken(1), newFencedRead(4, 5)},
		"an earlier attempt fences":  {newFailedAcquire(0, 1, 1, OutcomeUnknown), newAcquire(2, 3, 1).withCount(1), newFencedRead(4, 5)},
	} {
		t.Run(name, func(t *testing.T) {
			verdict := checkCalls(Options{}, calls...)
			require.Empty(t, verdict.Examples)
			require.EqualValues(t, len(calls), verdict.CheckedCalls)
		})
	}
}

func TestCheckerFindsViolations(t *testing.T) {
	for name, test := range map[string]struct {
		expected Violation
		calls    []callBuilder
	}{
		"update missing at the end":    {Lost, []callBuilder{newUpdate(0, 1, 7), newUpdate(2, 3, 8), newFinalRead(7, 0)}},
		"record missing at the end":    {Lost, []callBuilder{newUpdate(0, 1, 7), newFinalRead(0, 0)}},
		"increment missing at the end": {Lost, []callBuilder{newIncrement(0, 1, 1), newIncrement(2, 3, 2), newFinalRead(0, 1)}},
		"counter reverts":              {Lost, []callBuilder{newIncrement(0, 1, 1), newIncrement(2, 3, 1)}},
		"increment applied twice":      {Duplicated, []callBuilder{newIncrement(0, 1, 1), newFinalRead(0, 2)}},
		"unknown increment applied twice": {Duplicated, []callBuilder{
			newIncrement(0, 1, 0).withOutcome(OutcomeUnknown), newIncrement(2, 3, 3),
		}},
		"refused increment applied": {Duplicated, []callBuilder{newIncrement(0, 1, 0).withOutcome(OutcomeRefused), newFinalRead(0, 1)}},
		"old payload":               {Stale, []callBuilder{newUpdate(0, 1, 7), newUpdate(2, 3, 8), newRead(4, 5, 7, 0), newFinalRead(8, 0)}},
		"old count":                 {Stale, []callBuilder{newIncrement(0, 1, 1), newRead(2, 3, 0, 0)}},
		"reads go back":             {Stale, []callBuilder{newUpdate(0, 1, 7), newUpdate(2, 99, 8), newRead(3, 4, 8, 0), newRead(5, 6, 7, 0)}},
		"read through a replaced handle": {Stale, []callBuilder{
			newAcquire(0, 1, 1), newAcquire(2, 3, 2), newRead(4, 5, 0, 0).withToken(1),
		}},
		"older generation wins":  {Stale, []callBuilder{newAcquire(0, 1, 1).withCount(5), newAcquire(2, 3, 2).withCount(4)}},
		"one token, two owners":  {Forked, []callBuilder{newAcquire(0, 2, 1), newAcquire(1, 3, 1)}},
		"one count, two writers": {Forked, []callBuilder{newIncrement(0, 2, 1), newIncrement(1, 3, 1)}},
		"new owner misses a concurrent update": {Forked, []callBuilder{
			newUpdate(0, 9, 7).withToken(1), newRead(1, 2, 0, 0).withToken(2),
		}},
		"new owner misses a concurrent increment": {Forked, []callBuilder{
			newIncrement(0, 9, 1).withToken(1), newRead(1, 2, 0, 0).withToken(2),
		}},
		"record returns after its deletion": {Resurrected, []callBuilder{newUpdate(0, 1, 7), newCall(KindDelete, 2, 3), newFinalRead(7, 0)}},
		"record returns after it was seen absent": {Resurrected, []callBuilder{
			newUpdate(0, 1, 7), newCall(KindDelete, 2, 3).withOutcome(OutcomeUnknown), newRead(4, 5, 0, 0), newFinalRead(7, 0),
		}},
		"released lock returns": {Resurrected, []callBuilder{newLock(0, 1, 1, 1), newUnlock(2, 3, 1, 1), newLock(4, 5, 2, 0)}},
		"replaced handle writes": {AppliedThoughFenced, []callBuilder{
			newAcquire(0, 1, 1), newAcquire(2, 3, 2), newUpdate(4, 5, 7).withToken(1),
		}},
		"fenced write is visible": {AppliedThoughFenced, []callBuilder{newUpdate(0, 1, 7).withOutcome(OutcomeFenced), newFinalRead(7, 0)}},
		"unknown write after the takeover is visible": {AppliedThoughFenced, []callBuilder{
			newAcquire(0, 1, 2), newUpdate(2, 3, 7).withToken(1).withOutcome(OutcomeUnknown), newFinalRead(7, 0),
		}},
		"unknown write appears after the takeover": {Stale, []callBuilder{
			newUpdate(0, 1, 7).withToken(1).withOutcome(OutcomeUnknown), newAcquire(2, 3, 2), newRead(4, 5, 0, 0), newFinalRead(7, 0),
		}},
		"token falls":             {TokenRegressed, []callBuilder{newAcquire(0, 1, 2), newAcquire(2, 3, 1)}},
		"payload never written":   {Corrupt, []callBuilder{newFinalRead(7, 0)}},
		"payload from the future": {Corrupt, []callBuilder{newRead(0, 1, 7, 0), newUpdate(2, 3, 7)}},
		"malformed payload":       {Corrupt, []callBuilder{newRead(0, 1, 7, 0).withOutcome(OutcomeCorrupt)}},

		"two lock holders":      {LockNotExclusive, []callBuilder{newLock(0, 1, 1, 1), newLock(2, 3, 2, 1), newUnlock(4, 5, 2, 1), newUnlock(6, 7, 1, 1)}},
		"takeover drops a lock": {LockNotExclusive, []callBuilder{newLock(0, 1, 1, 1), newUnlock(2, 3, 1, 0).withOutcome(OutcomeFenced), newLock(3000, 3001, 2, 1).withNode(1)}},
		"unlock by a contender": {LockNotExclusive, []callBuilder{newLock(0, 1, 1, 1), newLock(2, 3, 2, 0), newUnlock(4, 5, 2, 1)}},
		"lock vanishes":         {LostLock, []callBuilder{newLock(0, 1, 1, 1), newUnlock(3000, 3001, 1, 0)}},
		"free lock is busy":     {Resurrected, []callBuilder{newLock(0, 1, 1, 0)}},
		"refused lock is held":  {Resurrected, []callBuilder{newLock(0, 1, 1, 0).withOutcome(OutcomeRefused), newLock(2, 3, 2, 0)}},
		"lock never expires":    {Resurrected, []callBuilder{newLock(0, 1, 1, 1), newLock(16_000, 16_001, 2, 0)}},

		"repeat is applied":      {RequestIDIgnored, []callBuilder{newRequest(0, 1, 1), newRequest(2, 3, 2)}},
		"repeat is fenced":       {RequestIDIgnored, []callBuilder{newRequest(0, 1, 1), newRequest(2, 3, 0).withOutcome(OutcomeFenced)}},
		"retry is applied twice": {Duplicated, []callBuilder{newRequest(0, 1, 0).withOutcome(OutcomeUnknown), newRequest(2, 3, 2)}},
		"id bypasses the token":  {AppliedThoughFenced, []callBuilder{newAcquire(0, 1, 2), newRequest(2, 3, 1).withToken(1)}},

		"newest generation is refused": {UnjustifiedRefusal, []callBuilder{newAcquire(0, 1, 1).withCount(4), newFailedAcquire(2, 3, 5, OutcomeFenced), newAcquire(4, 5, 2).withCount(6)}},
		"equal generation is refused":  {UnjustifiedRefusal, []callBuilder{newAcquire(0, 1, 1).withCount(4), newFailedAcquire(2, 3, 4, OutcomeFenced)}},
		"current handle is fenced":     {UnjustifiedRefusal, []callBuilder{newAcquire(0, 1, 1).withCount(1), newFencedRead(2, 5), newAcquire(4, 6, 2).withCount(1)}},
		"call by key is fenced":        {UnjustifiedRefusal, []callBuilder{newFinalRead(0, 0).withOutcome(OutcomeFenced)}},
	} {
		t.Run(name, func(t *testing.T) {
			verdict := checkCalls(Options{}, test.calls...)
			require.Equal(t, []Violation{test.expected}, slices.Collect(maps.Keys(verdict.Violations)), verdict.Examples)
		})
	}
}

func TestClockUncertaintyMakesCloseCallsConcurrent(t *testing.T) {
	calls := []callBuilder{newIncrement(0, 10, 1), newRead(15, 16, 0, 0)}
	require.Empty(t, checkCalls(Options{ClockUncertainty: 6 * time.Millisecond}, calls...).Violations)
	require.NotEmpty(t, checkCalls(Options{ClockUncertainty: 4 * time.Millisecond}, calls...).Violations)
}

func TestLockHoldersOfOneNodeAreComparedWithoutClockUncertainty(t *testing.T) {
	check := func(node uint16) Verdict {
		return checkCalls(Options{ClockUncertainty: 25 * time.Millisecond},
			newLock(0, 1, 1, 1), newLock(2, 3, 2, 1).withNode(node), newUnlock(4, 5, 2, 1).withNode(node), newUnlock(6, 7, 1, 1))
	}
	require.Equal(t, map[Violation]int64{LockNotExclusive: 1}, check(0).Violations)
	require.Empty(t, check(1).Violations)
}

func TestLostHandleIsAViolationUnlessItsNodeLeft(t *testing.T) {
	entries := []Entry{newAcquire(10, 11, 1).Entry, newFencedRead(20, 21).Entry, newFencedRead(22, 23).Entry}
	for departure, expectedCount := range map[time.Duration]int{5 * time.Millisecond: 1, 15 * time.Millisecond: 0} {
		findings := NewChecker(Options{LastDepartures: map[int]time.Duration{0: departure}}).CheckRecord(entries)
		require.Equal(t, []*Entry{&entries[1]}, findings.LostHandles)
		require.Len(t, findings.Violations, expectedCount)
	}
}

func TestMissingNodesExplainOnlyTheirOwnWrites(t *testing.T) {
	options := Options{MissingNodes: []int{3}, IsDeletable: func(uint32) bool { return false }}
	require.Empty(t, checkCalls(options, newUpdate(0, 1, 7), newFinalRead(MakeFirstWriteID(3, 0), 5)).Violations)
	require.Contains(t, checkCalls(options, newFinalRead(MakeFirstWriteID(4, 0), 0)).Violations, Corrupt)
	require.Contains(t, checkCalls(options, newIncrement(0, 1, 5), newFinalRead(0, 4)).Violations, Lost)
}

// BenchmarkCheckShard checks 500,000 calls, a fifth of them on one record.
func BenchmarkCheckShard(b *testing.B) {
	const callCount, keyCount = 500_000, 16_000
	var entries []Entry
	states := make([]Entry, keyCount)
	for index := range callCount {
		key := uint32(index*7919%keyCount) * uint32(min(1, index%5))
		state := &states[key]
		state.Kind = []Kind{KindRead, KindUpdate, KindIncrement}[index%3]
		switch state.Kind {
		case KindUpdate:
			state.WriteID = uint64(index)
		case KindIncrement:
			state.Count++
		}
		state.Key, state.Token, state.Outcome, state.Invoked, state.Returned = key, 1, OutcomeOK, time.Duration(index), time.Duration(index+9)
		entries = append(entries, *state)
	}
	for b.Loop() {
		require.Empty(b, checkEntries(Options{}, entries).Examples)
	}
}
