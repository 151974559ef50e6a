package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// FuzzApply runs any operation that decodes on any record that is valid.
func FuzzApply(f *testing.F) {
	operations := []Operation{
		SetFields("a", "1", "b", "2.5"), SetExpiry(100), SetIdleTimeout(50), AcquireLock("lock", "holder", 20),
		Enqueue("first"), Enqueue(""), ReadQueue(Queue{}.GetCursor(1), 5), ReadQueue(Cursor{}, 5), TrimQueueThrough(Queue{}.GetCursor(1)), TrimQueueThrough(Cursor{Sequence: 1}), TrimQueueThrough(EndCursor), EnqueueWithLimit("third", 1, 9).With(DropOldest),
		IncrementField("a", 1), IncrementFieldFloat("b", "1e3"), DeleteFields("a"), Set("12", 0).With(KeepExpiry),
		Increment(1), SetRange(5, "x"), GetRange(-3, 9), ReleaseLock("lock", "holder", ""), Restore(newHash("a", "b")), Delete(),
	}
	var current Record
	for _, operation := range operations {
		f.Add(string(current), wire.Append(nil, &operation), uint8(10), false)
		current, _ = Apply(current, []Operation{operation}, Context{Now: 1, HasSession: true}, make([]Result, 1))
	}
	f.Fuzz(func(t *testing.T, encodedRecord string, encodedOperation []byte, now uint8, isHeld bool) {
		var operation Operation
		if Record(encodedRecord).Validate() != nil || wire.Decode(encodedOperation, &operation) != nil {
			return
		}
		context := Context{Now: int64(now), Version: versioned.Version{Sequence: 7, Counter: 9}, Held: isHeld, MaxBytes: 200}
		context.HasSession, context.HasHandle = isHeld, isHeld
		before, _ := Expire(Record(encodedRecord), context)
		require.NoError(t, before.Validate())

		var results [1]Result
		after, changed := Apply(before, []Operation{operation}, context, results[:])
		require.NoError(t, after.Validate())
		if changed {
			require.False(t, operation.IsReadOnly())
			require.NoError(t, results[0].Err())
			require.Equal(t, context.Version, after.Revision())
		} else {
			require.Equal(t, before, after)
		}
		_, isExpiryDue := Expire(after, context)
		require.False(t, isExpiryDue)

		var decoded Result
		encodedResult := wire.Append(nil, &results[0])
		require.NoError(t, wire.Decode(encodedResult, &decoded))
		require.Equal(t, results[0], decoded)
		require.LessOrEqual(t, len(encodedResult), decoded.Size())
	})
}
