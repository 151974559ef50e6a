package record

import (
	"fmt"
	"maps"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// owner runs steps as a record's owner does.
type owner struct {
	t       *testing.T
	record  Record
	context Context
}

func newOwner(t *testing.T) *owner {
	return &owner{t: t, context: Context{Now: 1000}}
}

func (o *owner) runStep(operations ...Operation) []Result {
	o.t.Helper()
	o.context.Version.Counter++
	o.record, _ = Expire(o.record, o.context)
	o.context.Version.Counter++
	results := make([]Result, len(operations))
	next, changed := Apply(o.record, operations, o.context, results)
	require.Equal(o.t, next != o.record, changed)
	require.NoError(o.t, next.Validate())
	o.record = next
	return results
}

func (o *owner) run(operation Operation) *Result {
	o.t.Helper()
	return &o.runStep(operation)[0]
}

func (o *owner) setSession(hasToken, hasHandle bool) {
	o.context.HasSession, o.context.Held, o.context.HasHandle = hasToken, hasHandle, hasHandle
}

func (o *owner) advanceTime(milliseconds int64) {
	o.context.Now += milliseconds
	o.runStep()
}

func TestStringOperations(t *testing.T) {
	o := newOwner(t)
	require.False(t, o.run(CompareAndSwap("", "a")).Applied)
	require.Equal(t, int64(-5), o.run(Increment(-5)).Number)
	require.Equal(t, int64(3), o.run(Append("0")).Number)
	require.False(t, o.run(CompareAndSwap("-5", "x")).Applied)
	require.True(t, o.run(CompareAndSwap("-50", "0.1")).Applied)
	require.Equal(t, "0.3", o.run(IncrementFloat("0.2")).Value)
	require.ErrorIs(t, o.run(Increment(1)).Err(), ErrNotInteger)
	require.ErrorIs(t, o.run(SetField("a", "b")).Err(), ErrWrongType)
	require.ErrorIs(t, o.run(IncrementFloat("1e99999")).Err(), ErrNotFloat)
	o.run(SetRange(4, "z"))
	require.Equal(t, "0.3\x00z", o.record.Value())

	o.run(Set(fmt.Sprint(math.MinInt64), 0))
	require.ErrorIs(t, o.run(Increment(-1)).Err(), ErrOverflow)
	require.Equal(t, int64(math.MinInt64), o.run(Increment(0)).Number)
}

func TestFieldsKeepInsertionOrder(t *testing.T) {
	for _, count := range []int{3, 10 * maxLinearSearchNames} {
		o := newOwner(t)
		o.run(SetField("1", "old"))
		pairs, names := []string{"0", "overwritten"}, []string{"1", "0"}
		for index := range count {
			pairs = append(pairs, fmt.Sprint(index), strings.Repeat("v", index))
			if index > 1 {
				names = append(names, fmt.Sprint(index))
			}
		}
		require.Equal(t, int64(count-1), o.run(SetFields(pairs...)).Number)
		var actualNames []string
		for name, value := range o.record.Fields() {
			require.Equal(t, name, fmt.Sprint(len(value)))
			actualNames = append(actualNames, name)
		}
		require.Equal(t, names, actualNames)
		require.Equal(t, int64(count), o.run(DeleteFields(append(names, "0", "missing")...)).Number)
		require.False(t, o.record.Exists())
	}
}

func TestFailedOperationDoesNotStopTheStep(t *testing.T) {
	o := newOwner(t)
	results := o.runStep(SetField("a", "x"), IncrementField("a", 1), Operation{Kind: 200}, IncrementField("b", 2))
	require.ErrorIs(t, results[1].Err(), ErrNotInteger)
	require.ErrorIs(t, results[2].Err(), ErrInvalidOperation)
	require.Equal(t, map[string]string{"a": "x", "b": "2"}, maps.Collect(o.record.Fields()))
}

func TestRequireRevisionSeesDeleteAndRecreate(t *testing.T) {
	o := newOwner(t)
	absent := o.run(GetRevision()).Revision()
	o.run(Set("a", 0))
	o.run(Delete())
	results := o.runStep(RequireRevision(absent), Set("b", 0))
	require.ErrorIs(t, results[0].Err(), ErrRevisionMismatch)
	require.ErrorIs(t, results[1].Err(), ErrRevisionMismatch)
	require.False(t, o.record.Exists())
	require.True(t, o.runStep(RequireRevision(o.run(GetRevision()).Revision()), Set("b", 0))[1].Applied)
}

func TestSizeLimits(t *testing.T) {
	o := newOwner(t)
	o.context.MaxBytes = 10
	require.True(t, o.run(Set("0123456789", 0)).Applied)
	for _, operation := range []Operation{Append("x"), SetRange(math.MaxInt64, "x"), Replace(newHash("name", "value"))} {
		require.ErrorIs(t, o.run(operation).Err(), ErrTooLarge)
	}
	o.context.MaxBytes = 5
	require.True(t, o.run(Set("01234567", 0)).Applied, "a record above a lowered limit must be able to shrink")

	o.context.MaxBytes = 0
	o.run(Set(strings.Repeat("x", DefaultMaxBytes), 0))
	results := o.runStep(Get(), Get(), Get(), Get(), Get(), Delete())
	require.ErrorIs(t, results[5].Err(), ErrTooLarge)
	require.True(t, o.record.Exists())
}

func TestExpiry(t *testing.T) {
	o := newOwner(t)
	require.False(t, o.run(SetExpiry(10)).Applied)
	o.run(Set("1", 100))
	o.runStep(Increment(1), CompareAndSwap("2", "3"), Replace(newHash("a", "b")))
	require.Equal(t, int64(1100), o.record.NextExpiry())
	require.ErrorIs(t, o.run(SetExpiry(math.MaxInt64).With(ReturnPrevious)).Err(), ErrInvalidExpiry)
	o.advanceTime(99)
	require.Equal(t, int64(1), o.run(GetExpiry()).Number)
	revision := o.record.Revision()
	o.advanceTime(1)
	require.False(t, o.record.Exists())
	require.NotEqual(t, revision, o.record.Revision())
	require.Zero(t, o.record.NextExpiry())
}

func TestIdleExpiryRunsOnlyWithoutAHandle(t *testing.T) {
	o := newOwner(t)
	o.context.Held = true
	o.runStep(Set("a", 0), SetIdleTimeout(100), Set("b", 0))
	revision := o.record.Revision()
	o.advanceTime(1000)
	require.Zero(t, o.record.ExpiresAt())

	for _, isHeld := range []bool{false, true, false} {
		o.context.Held = isHeld
		o.advanceTime(99)
		require.Equal(t, isHeld, o.record.ExpiresAt() == 0)
	}
	require.Equal(t, revision, o.record.Revision())
	o.context.Held = true
	o.advanceTime(100)
	require.False(t, o.record.Exists(), "a late acquire must not revive the record")
	require.Zero(t, o.record.IdleTimeout())
}

func TestIdleTimeoutOutlastsContentsDuringSession(t *testing.T) {
	for name, operations := range map[string][]Operation{
		"set before the contents": {SetIdleTimeout(100)},
		"last field deleted":      {SetField("a", "1"), SetIdleTimeout(100), DeleteFields("a")},
		"deleted":                 {Set("a", 0), SetIdleTimeout(100), Delete(), Delete()},
		"replaced with nothing":   {Set("a", 0), SetIdleTimeout(100), Replace("")},
		"expired":                 {Set("a", 10), SetIdleTimeout(100)},
	} {
		o := newOwner(t)
		o.setSession(true, true)
		o.runStep(operations...)
		o.advanceTime(1000)
		require.False(t, o.record.Exists(), name)
		o.run(SetField("b", "2"))

		o.setSession(false, false)
		o.advanceTime(0)
		o.advanceTime(99)
		require.True(t, o.record.Exists(), name)
		o.advanceTime(1)
		require.False(t, o.record.Exists(), name)
	}
}

func TestIdleTimeoutWithoutHandleEndsWithContents(t *testing.T) {
	for _, removal := range []Operation{Delete(), DeleteFields("a"), Replace(""), SetExpiry(0)} {
		o := newOwner(t)
		o.runStep(SetField("a", "1"), SetIdleTimeout(100), removal)
		require.Zero(t, o.record.IdleTimeout(), removal)
		require.False(t, o.run(SetIdleTimeout(100)).Applied)

		o.runStep(SetField("a", "1"), SetIdleTimeout(100))
		var draft Draft
		drafted, _ := draft.Apply(o.record, DeleteFields("a"), DefaultMaxBytes)
		drafted, _ = draft.Apply(drafted, SetField("b", "2"), DefaultMaxBytes)
		o.run(draft.BuildCommit(drafted, ""))
		require.Zero(t, o.record.IdleTimeout())
	}
}

func TestNextValueDoesNotInheritIdleTimeout(t *testing.T) {
	for name, removeContents := range map[string]func(*owner){
		"deleted after the handle ended":  func(o *owner) { o.setSession(true, false); o.run(Delete()) },
		"deleted and set in one step":     func(o *owner) { o.setSession(true, false); o.runStep(Delete(), Set("new", 0)) },
		"deleted before the handle ended": func(o *owner) { o.run(Delete()); o.setSession(true, false) },
		"expired after the handle ended":  func(o *owner) { o.setSession(true, false); o.advanceTime(10) },
	} {
		o := newOwner(t)
		o.setSession(true, true)
		o.runStep(Set("old", 10), SetIdleTimeout(100))
		removeContents(o)
		o.run(Set("new", 0))
		o.setSession(false, false)
		o.advanceTime(0)
		o.advanceTime(1000)
		require.Equal(t, "new", o.record.Value(), name)
	}
}

func TestLocks(t *testing.T) {
	o := newOwner(t)
	first := o.run(AcquireLock("upload", "alice", 100)).Lock()
	require.False(t, o.record.Exists())
	refused := o.run(AcquireLock("upload", "bob", 100))
	require.False(t, refused.Applied)
	require.Equal(t, first, refused.Lock())
	require.Equal(t, first.Token(), o.run(AcquireLock("upload", "alice", 200)).Lock().Token())
	require.False(t, o.run(ReleaseLock("upload", "bob", "")).Applied)
	require.ErrorIs(t, o.run(ReleaseLock("upload", "", "")).Err(), ErrInvalidOperation)

	o.runStep(AcquireLock("other", "alice", 500), Set("a", 0), Delete(), Set("b", 50))
	o.advanceTime(199)
	require.False(t, o.record.Exists())
	require.NoError(t, o.run(RequireLock("upload", first.Token())).Err(), "deletion and expiry must keep locks")
	require.Equal(t, []int64{1200, 1500}, []int64{o.record.NextExpiry(), o.record.RetainUntil()})

	o.advanceTime(1)
	second := o.run(AcquireLock("upload", "alice", 100)).Lock()
	require.Greater(t, second.Token(), first.Token())
	require.ErrorIs(t, o.runStep(RequireLock("upload", first.Token()), Set("c", 0))[1].Err(), ErrLockNotHeld)
	require.False(t, o.run(ReleaseLock("upload", "", first.Token())).Applied)
	require.True(t, o.run(ReleaseLock("upload", "", second.Token())).Applied)

	for index := range MaxLocks - 1 {
		require.True(t, o.run(AcquireLock(fmt.Sprint(index), "alice", 100)).Applied)
	}
	require.ErrorIs(t, o.run(AcquireLock("excess", "alice", 100)).Err(), ErrTooLarge)
}

func TestRestoreKeepsWhatHasNotExpired(t *testing.T) {
	source := newOwner(t)
	source.context.Held = true
	source.runStep(SetFields("a", "1"), SetIdleTimeout(300), AcquireLock("short", "h", 10), AcquireLock("long", "h", 500))

	o := newOwner(t)
	o.advanceTime(100)
	require.True(t, o.run(Restore(source.record)).Applied)
	require.Equal(t, map[string]string{"a": "1"}, maps.Collect(o.record.Fields()))
	require.Equal(t, []int64{1400, 1500}, []int64{o.record.NextExpiry(), o.record.RetainUntil()})
	require.False(t, o.run(Restore(Record("").WithValue("x")).With(IfAbsent)).Applied)
	require.Equal(t, map[string]string{"a": "1"}, maps.Collect(source.record.WithoutLocks().Fields()))
	require.Zero(t, source.record.WithoutLocks().RetainUntil())
	require.ErrorIs(t, o.run(Restore("garbage")).Err(), ErrInvalidOperation)
}

func TestWithValueReplacesHash(t *testing.T) {
	require.Equal(t, "text", newHash("a", "3", "b", "2").WithValue("text").Value())
}

func TestWritesAllocateOnceAndReadsNever(t *testing.T) {
	hash := newHash("count", "12345", "resume", strings.Repeat("x", 1000))
	countAllocations := func(current Record, operation Operation) float64 {
		var results [1]Result
		return testing.AllocsPerRun(10, func() { Apply(current, []Operation{operation}, Context{}, results[:]) })
	}
	for _, operation := range []Operation{Set("a", 10), IncrementField("count", 1), SetFields("a", "1", "count", "2"), DeleteFields("count")} {
		require.Equal(t, 1.0, countAllocations(hash, operation), "kind %d", operation.Kind)
	}
	require.Equal(t, 1.0, countAllocations(Record("").WithValue("12345"), Increment(1)))
	for _, operation := range []Operation{Read(), GetField("resume"), CountFields(), GetExpiry()} {
		require.Zero(t, countAllocations(hash, operation), "kind %d", operation.Kind)
	}
}
