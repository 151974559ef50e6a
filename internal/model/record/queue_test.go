package record

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

func TestQueueMatchesModel(t *testing.T) {
	o, random := newOwner(t), rand.New(rand.NewPCG(1, 2))
	entries, fields, lastSequence := map[uint64]string{}, map[string]string{}, uint64(0)
	for range 20_000 {
		value, name := strings.Repeat("x", random.IntN(200)), fmt.Sprint(random.IntN(2))
		sequence := random.Uint64N(lastSequence + 3)
		switch choice := random.IntN(100); {
		case choice < 40:
			lastSequence++
			entries[lastSequence] = value
			require.EqualValues(t, lastSequence, o.run(Enqueue(value)).Number)
		case choice < 55 && sequence > lastSequence:
			require.ErrorIs(t, o.run(o.buildTrim(sequence)).Err(), ErrQueueReset)
		case choice < 55:
			previousCount := len(entries)
			maps.DeleteFunc(entries, func(candidate uint64, _ string) bool { return candidate <= sequence })
			require.EqualValues(t, previousCount-len(entries), o.run(o.buildTrim(sequence)).Number)
		case choice < 70:
			expected, maxCount := map[uint64]string{}, random.IntN(5)
			for next := sequence + 1; next <= lastSequence && len(expected) < maxCount; next++ {
				if value, found := entries[next]; found {
					expected[next] = value
				}
			}
			require.Equal(t, expected, maps.Collect(o.readQueue(ReadQueue(o.record.Queue().GetCursor(sequence), uint64(maxCount))).All()))
		case choice < 80:
			fields[name] = value
			o.runStep(SetFields(name, "first", name, "second"), SetField(name, value))
		case choice < 92:
			delete(fields, name)
			o.run(DeleteFields(name))
		case choice < 97:
			o.runStep(AcquireLock(name, "holder", 5), SetIdleTimeout(1000), Replace(o.record))
		default:
			o.run([]Operation{Delete(), SetExpiry(10), Set(value, 10)}[choice-97])
			o.advanceTime(10)
			entries, fields, lastSequence = map[uint64]string{}, map[string]string{}, 0
		}
		require.Equal(t, entries, maps.Collect(o.record.Queue().All()))
		require.Equal(t, fields, maps.Collect(o.record.Fields()))
		require.Equal(t, lastSequence > 0 || len(fields) > 0, o.record.Exists())
	}
}

func TestQueueSharesTypeAndSizeLimitWithFields(t *testing.T) {
	o, large := newOwner(t), strings.Repeat("x", 60)
	o.context.MaxBytes = 100
	o.run(Enqueue(large))
	for _, operation := range []Operation{Enqueue(large), SetField("a", large), SetFields("a", large, "b", "")} {
		require.ErrorIs(t, o.run(operation).Err(), ErrTooLarge)
	}
	require.Equal(t, 1, o.readQueue(ReadQueue(Cursor{}, math.MaxUint64)).Len())
	require.Zero(t, o.readQueue(ReadQueue(EndCursor, math.MaxUint64)).Len())
	for end := 1; end < len(o.record); end++ {
		require.ErrorIs(t, o.record[:end].Validate(), ErrMalformed)
	}

	require.NoError(t, o.run(Set(large, 0)).Err())
	require.Zero(t, o.record.Queue())
	for _, operation := range []Operation{Enqueue(""), o.buildTrim(1), ReadQueue(Cursor{}, 1)} {
		require.ErrorIs(t, o.run(operation).Err(), ErrWrongType)
	}
}

func TestQueueNumberingContinuesWhileTokenIsLive(t *testing.T) {
	source := newOwner(t)
	source.runStep(Enqueue("restored"), Enqueue("restored"))
	for name, step := range map[string][]Operation{
		"deletion":            {Delete()},
		"expiry":              {SetExpiry(1)},
		"string":              {Set("value", 1)},
		"last field":          {Delete(), SetField("a", ""), DeleteFields("a")},
		"empty replacement":   {Replace("")},
		"replacement":         {Replace(newHash("a", ""))},
		"replacement's queue": {Replace(source.record)},
		"restore":             {Delete(), Restore(newHash("a", ""))},
		"restored queue":      {Delete(), Restore(source.record).With(IfAbsent)},
	} {
		o := newOwner(t)
		o.setSession(true, false)
		o.runStep(Enqueue("old"), Enqueue("old"), Enqueue("old"))
		o.runStep(step...)
		o.advanceTime(1)
		expected := map[uint64]string{4: "new"}
		if strings.HasSuffix(name, "queue") {
			expected = map[uint64]string{4: "restored", 5: "restored", 6: "new"}
		}
		o.run(Enqueue("new"))
		require.Equal(t, expected, maps.Collect(o.record.Queue().All()), name)
	}
}

func TestRemovedQueueIsNoContentsAndEndsWithToken(t *testing.T) {
	o := newOwner(t)
	o.setSession(true, true)
	o.runStep(Enqueue("old"), Delete(), SetField("a", ""), DeleteFields("a"))
	require.False(t, o.record.Exists())
	require.NoError(t, o.run(o.buildTrim(1)).Err())

	o.setSession(false, false)
	require.ErrorIs(t, o.run(o.buildTrim(1)).Err(), ErrQueueReset)
	require.EqualValues(t, 1, o.run(Enqueue("new")).Number)
}

func TestQueueLimitRejectsNewestOrDropsOldest(t *testing.T) {
	for name, limited := range map[string]Operation{
		"count": EnqueueWithLimit("new", 2, 0), "bytes": EnqueueWithLimit("new", 0, 11), "record": EnqueueWithLimit("new", 0, 0),
	} {
		o := newOwner(t)
		if name == "record" {
			o.context.MaxBytes = 11
		}
		require.NoError(t, o.runStep(Enqueue("old"), limited)[1].Err(), name)
		full := o.record
		require.ErrorIs(t, o.runStep(SetExpiry(100), limited)[1].Err(), ErrQueueFull, name)
		require.ErrorIs(t, o.run(EnqueueWithLimit("oversized", 0, 5).With(DropOldest)).Err(), ErrTooLarge)
		require.Equal(t, full, o.record, name)

		o.run(limited.With(DropOldest))
		require.Equal(t, map[uint64]string{2: "new", 3: "new"}, maps.Collect(o.record.Queue().All()), name)
	}
}

func TestFullQueueLeavesSpaceForFields(t *testing.T) {
	o := newOwner(t)
	for size := DefaultMaxBytes / 2; size > 0; size /= 2 {
		o.run(Enqueue(strings.Repeat("x", size)))
	}
	require.ErrorIs(t, o.run(Enqueue("another")).Err(), ErrTooLarge)
	require.NoError(t, o.run(SetField("session", strings.Repeat("x", 16_000))).Err())
}

func TestQueueChangesAreSmallPatches(t *testing.T) {
	o, random := newOwner(t), rand.New(rand.NewPCG(1, 2))
	newEnqueue := func() Operation {
		return Enqueue(fmt.Sprintf(`{"topic":"devices/42/commands","id":%d}`, random.Uint64()))
	}
	o.runStep(SetField("state", fmt.Sprint(random.Perm(280))), SetIdleTimeout(1000))
	for range 1000 {
		o.run(newEnqueue())
	}
	for _, step := range [][]Operation{{newEnqueue()}, {o.buildTrim(100)}, {o.buildTrim(200), newEnqueue(), IncrementField("count", 1)}} {
		base := string(o.record)
		o.runStep(step...)
		next := string(o.record)
		baseOffset, nextOffset := AlignQueues(base, next)
		edits, _ := versioned.DiffAligned(base, next, baseOffset, nextOffset, math.MaxInt)
		unaligned, _ := versioned.Diff(base, next, math.MaxInt)
		t.Logf("record of %d bytes: edits of %d bytes, and %d without alignment", len(next), len(edits), len(unaligned))
		require.Less(t, len(edits), 200)
		patched, err := versioned.ApplyEdits(base, []versioned.Edits{edits}, versioned.ComputeChecksum(next))
		require.NoError(t, err)
		require.Equal(t, next, patched)
	}
}

func TestOneEntryLeavesSpaceForFields(t *testing.T) {
	const maxValueBytes = DefaultMaxBytes - DefaultMaxBytes/fieldReserveDivisor - 3
	for _, enqueue := range []func(string) Operation{Enqueue, func(value string) Operation { return EnqueueWithLimit(value, 0, 0).With(DropOldest) }} {
		o := newOwner(t)
		require.ErrorIs(t, o.run(enqueue(strings.Repeat("x", maxValueBytes+1))).Err(), ErrTooLarge)
		require.NoError(t, o.run(enqueue(strings.Repeat("x", maxValueBytes))).Err())
		require.ErrorIs(t, o.run(enqueue(strings.Repeat("x", maxValueBytes+1))).Err(), ErrTooLarge)
		require.NoError(t, o.run(SetField("session", strings.Repeat("x", 16_000))).Err())
	}
}

// buildTrim returns a trim through sequence in the present queue.
func (o *owner) buildTrim(sequence uint64) Operation {
	return TrimQueueThrough(o.record.Queue().GetCursor(sequence))
}
