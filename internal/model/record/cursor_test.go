package record

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

// readQueue returns the zero Queue after a reset.
func (o *owner) readQueue(read Operation) Queue {
	result := o.run(read)
	if result.Failure != NoFailure {
		return Queue{}
	}
	queue, _, err := read.DecodeQueue(result)
	require.NoError(o.t, err)
	return queue
}

func TestDecodeQueueAcceptsLoggedResultOfFormat4(t *testing.T) {
	read, logged := ReadQueue(Cursor{}, 2), &Result{Found: true, Number: 1, Value: "\x05short"}
	queue, missedCount, err := read.DecodeQueue(logged)
	require.NoError(t, err)
	require.Equal(t, map[uint64]string{2: "short"}, maps.Collect(queue.All()))
	require.EqualValues(t, 1, missedCount)

	read = read.WithQueueID()
	_, _, err = read.DecodeQueue(logged)
	require.ErrorIs(t, err, ErrInvalidOperation, "the result belongs to another read")
}

func TestOwnerRefusesPlainSequenceNumber(t *testing.T) {
	o := newOwner(t)
	o.setSession(true, true)
	o.runStep(Enqueue("first"), Enqueue("second"))
	for _, operation := range []Operation{ReadQueue(Cursor{Sequence: 1}, 1), TrimQueueThrough(Cursor{Sequence: 1})} {
		require.ErrorIs(t, o.run(operation).Err(), ErrQueueReset)
	}
}

func TestCursorOfEarlierQueueIsRefusedUnlessNumberingContinued(t *testing.T) {
	source := newOwner(t)
	source.run(Enqueue("new"))
	for name, steps := range map[string][]Operation{
		"enqueue": {Delete(), Enqueue("new")},
		"draft":   {Delete(), Replace(source.record)},
		"restore": {Restore(source.record)},
	} {
		for _, isFormat3 := range []bool{false, true} {
			for _, hasToken := range []bool{false, true} {
				o := newOwner(t)
				o.setSession(hasToken, false)
				o.runStep(Enqueue("old"), Enqueue("old"))
				if isFormat3 {
					o.record = o.record.WithPortableQueue()
				}
				cursor := o.record.Queue().GetCursor(2)
				for _, operation := range steps {
					o.run(operation)
				}
				o.runStep(Enqueue("new"), Enqueue("new"))

				readErr := o.run(ReadQueue(cursor, 1)).Err()
				trimErr := o.run(TrimQueueThrough(cursor)).Err()

				for _, err := range []error{readErr, trimErr} {
					if hasToken {
						require.NoError(t, err, name)
					} else {
						require.ErrorIs(t, err, ErrQueueReset, name)
					}
				}
				require.Equal(t, 3, o.record.Queue().Len(), name)
			}
		}
	}
}

func TestQueueIDOutlastsDraftAndIsNotPortable(t *testing.T) {
	o := newOwner(t)
	o.run(Enqueue("first"))
	require.Equal(t, "1@0.0", o.record.WithPortableQueue().Queue().GetCursor(1).String())

	cursor := o.record.Queue().GetCursor(1)
	var draft Draft
	drafted, _ := draft.Apply(o.record, Enqueue("second"), DefaultMaxBytes)
	o.run(draft.BuildCommit(drafted, ""))
	require.EqualValues(t, 1, o.run(TrimQueueThrough(cursor)).Number)
}

func TestParseCursor(t *testing.T) {
	for _, text := range []string{"0", "18446744073709551615", "7@0.0", "7@10000000001.a"} {
		cursor, err := ParseCursor(text)
		require.NoError(t, err, text)
		require.Equal(t, text, cursor.String())
	}
	for _, text := range []string{"", "1", "9223372036854775806", "-1", "7@", "@1.1", "7@1", "7@1.1x", "7@1.g", "18446744073709551615@1.1"} {
		_, err := ParseCursor(text)
		require.ErrorIs(t, err, ErrCursorRequired, text)
	}
}
