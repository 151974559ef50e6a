package replicationtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

func TestCrashKeepsSyncedStateAndPrefix(t *testing.T) {
	store := NewStore()
	store.Put(1, "key", versioned.Copy{Value: "synced"})
	position := store.Position()
	store.Put(1, "key", versioned.Copy{Value: "unsynced"})
	store.SetSyncMark(1, 7)
	store.Remove(1, "key")
	store.SyncTo(position)
	require.Equal(t, 3, store.CountUnsynced())

	for keptCount, expected := range []struct {
		value    string
		syncMark uint64
	}{{"synced", 0}, {"unsynced", 0}, {"unsynced", 7}, {"", 7}} {
		crashed := store.Clone()
		crashed.Crash(keptCount)
		copied, found, err := crashed.Get(1, "key")
		require.NoError(t, err)
		require.Equal(t, expected.value != "", found)
		require.Equal(t, expected.value, copied.Value)
		require.Equal(t, expected.syncMark, crashed.GetSyncMark(1))
		require.Zero(t, crashed.Position())
	}
	require.Equal(t, uint64(4), store.Sync())
}
