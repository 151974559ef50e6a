package record

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func newOwnerWithFormat(t *testing.T, formatVersion uint32) *owner {
	o := newOwner(t)
	o.context.FormatVersion = formatVersion
	return o
}

func (o *owner) buildDraft(operations ...Operation) Operation {
	draft, drafted := Draft{FormatVersion: o.context.FormatVersion}, o.record
	for _, operation := range operations {
		drafted, _ = draft.Apply(drafted, operation, DefaultMaxBytes)
	}
	return draft.BuildCommit(drafted, "")
}

func TestSequenceNumbersNeverRepeat(t *testing.T) {
	for _, formatVersion := range []uint32{queueFormatVersion, wire.Version} {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) { requireUniqueNumbers(t, formatVersion) })
	}
}

func requireUniqueNumbers(t *testing.T, formatVersion uint32) {
	source := newOwner(t)
	source.run(Enqueue("new"))
	removals := map[string]func(o *owner){
		"deletion": func(o *owner) { o.run(Delete()) },
		"string":   func(o *owner) { o.run(Set("value", 0)); o.run(Delete()) },
		"expiry":   func(o *owner) { o.run(SetExpiry(1)); o.context.Now += 2; o.run(GetType()) },
		"draft":    func(o *owner) { o.run(o.buildDraft(Delete())) },
		"session": func(o *owner) {
			o.setSession(true, true)
			o.run(Delete())
			o.setSession(false, false)
			o.run(GetType())
		},
	}
	creations := map[string]func(o *owner){
		"enqueue": func(o *owner) { o.run(Enqueue("new")) },
		"draft":   func(o *owner) { o.run(o.buildDraft(Enqueue("new"))) },
		"restore": func(o *owner) { o.run(Restore(source.record).With(IfAbsent)) },
		"session": func(o *owner) { o.setSession(true, true); o.run(Enqueue("new")); o.setSession(false, false) },
	}
	for removalName, removeQueue := range removals {
		for creationName, createQueue := range creations {
			t.Run(removalName+"/"+creationName, func(t *testing.T) {
				o := newOwnerWithFormat(t, formatVersion)
				require.EqualValues(t, 1, o.run(Enqueue("old")).Number)
				for range 3 {
					oldSequence := uint64(o.run(Enqueue("old")).Number)
					oldCursor := o.record.Queue().GetCursor(oldSequence)
					removeQueue(o)
					require.False(t, o.record.Exists())
					require.Equal(t, endOfTime, o.record.RetainUntil())
					nextSequence := o.record.Queue().LastSequence() + 1
					createQueue(o)

					for _, operation := range []Operation{ReadQueue(1, 9), ReadQueue(oldSequence, 9), TrimQueue(oldSequence), TrimQueueThrough(oldCursor)} {
						require.ErrorIs(t, o.run(operation).Err(), ErrQueueReset)
					}
					read := ReadQueueWithID(Cursor{}, 9)
					page, missedCount, err := read.DecodeQueue(o.run(read))
					require.NoError(t, err)
					require.Zero(t, missedCount)
					require.Equal(t, 1, page.Len())
					require.Equal(t, nextSequence, page.LastSequence())
					require.Greater(t, nextSequence, oldSequence)
					require.NoError(t, o.run(TrimQueue(nextSequence-1)).Err())
					require.EqualValues(t, 1, o.run(TrimQueueThrough(page.GetCursor(nextSequence))).Number)
				}
			})
		}
	}
}

func TestDraftConflictsWithEndOfNumbering(t *testing.T) {
	o := newOwnerWithFormat(t, wire.Version)
	o.setSession(true, true)
	o.runStep(Enqueue("old"), Delete())
	commit := o.buildDraft(Enqueue("new"))
	o.setSession(false, false)

	require.ErrorIs(t, o.run(commit).Err(), ErrRevisionMismatch)
	require.NoError(t, o.run(o.buildDraft(Enqueue("new"))).Err())
}

func TestOwnerWithOutdatedFormatKeepsBase(t *testing.T) {
	o := newOwnerWithFormat(t, wire.Version)
	o.runStep(Enqueue("old"), Delete())
	o.context.FormatVersion = queueFormatVersion - 1
	require.EqualValues(t, 3, o.run(Enqueue("new")).Number)
}

func TestRestoredClusterRefusesCursors(t *testing.T) {
	source := newOwnerWithFormat(t, wire.Version)
	for range 2 {
		sequence := uint64(source.run(Enqueue("saved")).Number)
		target := newOwnerWithFormat(t, wire.Version)
		target.context.Version.Sequence += 1 << 40
		target.run(Restore(source.record.WithRestorableQueue()))

		require.ErrorIs(t, target.run(TrimQueueThrough(source.record.Queue().GetCursor(sequence))).Err(), ErrQueueReset)
		require.EqualValues(t, 1, target.run(TrimQueue(sequence)).Number)
		source.run(Delete())
	}
}
