package integration

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestAcquireAndApplyReturnsPreviousRecord(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	first, previous, err := cluster.Node(0).AcquireAndApply(ctx, "key", []roamkv.Change{
		roamkv.SetField("resume", "a"), roamkv.SetField("pending", "x"), roamkv.Increment("connects", 1), {},
	}, roamkv.WithGeneration(1))
	require.NoError(t, err)
	require.False(t, previous.Exists())

	second, previous, err := cluster.Node(1).AcquireAndApply(ctx, "key", []roamkv.Change{
		roamkv.SetField("resume", "b"), roamkv.DeleteField("pending"), roamkv.Increment("connects", 1), roamkv.ExpireWhenIdle(time.Hour),
	}, roamkv.WithGeneration(2))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"resume": "a", "pending": "x", "connects": "1"}, maps.Collect(previous.Fields()))
	require.Greater(t, second.Token(), first.Token())
	require.ErrorIs(t, first.SetField(ctx, "resume", "late"), roamkv.ErrFenced)

	_, _, err = cluster.Node(2).AcquireAndApply(ctx, "key", []roamkv.Change{roamkv.Set("stale")}, roamkv.WithGeneration(1))
	require.ErrorIs(t, err, roamkv.ErrStaleGeneration)
	current, err := second.Get(ctx)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"resume": "b", "connects": "2"}, maps.Collect(current.Fields()))
	require.Zero(t, current.ExpiresAt())

	require.NoError(t, second.Release(ctx))
	require.NotZero(t, getRecord(t, cluster.Node(2), "key").ExpiresAt())
}

func TestAcquireAndApplyIsAllOrNothing(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	require.NoError(t, cluster.Node(0).SetField(ctx, "key", "name", "text"))
	for expected, invalid := range map[error]roamkv.Change{
		roamkv.ErrNotInteger:    roamkv.Increment("name", 1),
		roamkv.ErrInvalidExpiry: roamkv.ExpireWhenIdle(0),
		roamkv.ErrTooLarge:      roamkv.SetField("large", string(make([]byte, 1<<20))),
	} {
		handle, _, err := cluster.Node(1).AcquireAndApply(ctx, "key", []roamkv.Change{roamkv.SetField("other", "value"), invalid})
		require.ErrorIs(t, err, expected)
		require.Nil(t, handle)
		require.Equal(t, 1, getRecord(t, cluster.Node(2), "key").FieldCount())
	}
}
