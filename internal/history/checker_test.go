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
			newAcquire(6, 7, 2), newRead(8, 9, 7, 1).withToken(2), newUpdate(10, 11, 8).withToken(1).withOutcome(OutcomeFenced), newFinalRead(7, 1),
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
		"released lock returns": {Resurrected, []callBuilder{newCall(KindLock, 0, 1).withCount(1), newCall(KindLock, 2, 3)}},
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
