package record

import (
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

func TestDecodeQueueRejectsResultOfOtherRead(t *testing.T) {
	o := newOwner(t)
	o.runStep(Enqueue("short"), Enqueue("other"))
	read := ReadQueueWithID(Cursor{}, 2)
	_, _, err := read.DecodeQueue(o.run(ReadQueue(0, 2)))
	require.ErrorIs(t, err, ErrInvalidOperation)
}

func TestCursorOfEarlierQueueIsRefusedUnlessNumberingContinued(t *testing.T) {
	source := newOwner(t)
	source.run(Enqueue("new"))
	for name, steps := range map[string][]Operation{
		"enqueue": {Delete(), Enqueue("new")},
		"draft":   {Delete(), Replace(source.record)},
		"restore": {Restore(source.record)},
	} {
		for _, firstFormat := range []uint32{queueFormatVersion - 1, queueFormatVersion} {
			for _, hasToken := range []bool{false, true} {
				o := newOwner(t)
				o.context.FormatVersion = firstFormat
				o.setSession(hasToken, false)
				o.runStep(Enqueue("old"), Enqueue("old"))
				cursor := o.record.Queue().GetCursor(2)
				o.context.FormatVersion = queueFormatVersion
				for _, operation := range steps {
					o.run(operation)
				}
				o.runStep(Enqueue("new"), Enqueue("new"))

				readErr := o.run(ReadQueueWithID(cursor, 1)).Err()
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
	o, format3 := newOwner(t), newOwner(t)
	format3.context.FormatVersion = queueFormatVersion - 1
	o.run(Enqueue("first"))
	format3.run(Enqueue("first"))
	require.Equal(t, format3.record, o.record.WithPortableQueue())

	cursor := o.record.Queue().GetCursor(1)
	var draft Draft
	drafted, _ := draft.Apply(o.record, Enqueue("second"), DefaultMaxBytes)
	o.run(draft.BuildCommit(drafted, ""))
	require.EqualValues(t, 1, o.run(TrimQueueThrough(cursor)).Number)
}

func TestParseCursor(t *testing.T) {
	for _, text := range []string{"0", "18446744073709551615", "7@0.0", "7@10000000001.a"} {
		cursor, isValid := ParseCursor(text)
		require.True(t, isValid, text)
		require.Equal(t, text, cursor.String())
	}
	for _, text := range []string{"", "-1", "7@", "@1.1", "7@1", "7@1.1x", "7@1.g", "18446744073709551615@1.1"} {
		_, isValid := ParseCursor(text)
		require.False(t, isValid, text)
	}
}
