package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
)

// CollectQueue returns the values in the queue of record, by sequence number.
func CollectQueue(record roamkv.Record) map[uint64]string {
	values := map[uint64]string{}
	entries, _, _ := record.ReadQueue(roamkv.QueueCursor{}) // The zero cursor fits every queue.
	for cursor, value := range entries {
		values[cursor.Sequence()] = value
	}
	return values
}

// FindCursor returns the cursor of the entry of record that has sequence.
func FindCursor(t testing.TB, record roamkv.Record, sequence uint64) roamkv.QueueCursor {
	t.Helper()
	entries, _, _ := record.ReadQueue(roamkv.QueueCursor{})
	for cursor := range entries {
		if cursor.Sequence() == sequence {
			return cursor
		}
	}
	require.FailNow(t, "the queue lacks the entry", "sequence %d", sequence)
	return roamkv.QueueCursor{}
}
