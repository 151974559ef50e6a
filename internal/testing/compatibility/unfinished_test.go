package compatibility

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// This file covers the work that a stop leaves unfinished. The fixtures have it from format 5 on, but not their backups.

const (
	firstUnfinishedFormat = 5
	chainLength           = 3
	concurrentWriteCount  = 64
)

// writeUnfinishedState leaves the last node of a cluster of three stopped, and its copies outdated.
func writeUnfinishedState(t *testing.T, cluster *testcluster.Cluster) {
	ctx, writer, lastIndex := t.Context(), cluster.Node(0), cluster.Len()-1
	// No write confirms these acquires, so format 5 stores each token with those that it has replaced.
	for index := range chainLength {
		handle, err := cluster.Node(index%cluster.Len()).Acquire(ctx, "chain", roamkv.WithHolderLossEvent(binaryValue), roamkv.WithGracePeriod(century))
		require.NoError(t, err)
		require.NoError(t, writer.SetField(ctx, "chain tokens", strconv.Itoa(index), strconv.FormatUint(handle.Token(), 10)))
	}

	expiring, err := writer.Acquire(ctx, "expired", roamkv.WithExpiryEvent())
	require.NoError(t, err)
	require.NoError(t, writer.Set(ctx, "expired token", strconv.FormatUint(expiring.Token(), 10)))
	require.NoError(t, expiring.SetWithTTL(ctx, "value", time.Millisecond))
	require.NoError(t, expiring.Release(ctx))
	require.Eventually(t, func() bool {
		stored, err := writer.Get(ctx, "expired")
		return err == nil && !stored.Exists()
	}, testcluster.Timeout, testcluster.PollInterval)

	timedID := writer.NewRequestID()
	require.NoError(t, writer.Set(ctx, "timed id", fmt.Sprint(timedID)))
	_, err = writer.Increment(ctx, "timed counter", "count", 7, roamkv.WithRequestID(timedID))
	require.NoError(t, err)

	if lastIndex == 0 {
		writeConcurrently(t, writer, "logged")
		writeConcurrently(t, writer, "lagging")
		return
	}
	for index := range cluster.Len() {
		cluster.Internal(index).SetMinLogMemberCount(cluster.Len())
	}
	require.Eventually(t, func() bool {
		return len(cluster.Internal(0).Map().Logs) >= cluster.Len()
	}, testcluster.Timeout, testcluster.PollInterval)
	cluster.WaitUntilSettled()
	writeConcurrently(t, writer, "logged")
	cluster.Stop(lastIndex)
	writeConcurrently(t, writer, "lagging")
}

// writeConcurrently sets each key to itself. Only writes that overlap commit in an owner log (L2).
func writeConcurrently(t *testing.T, writer *roamkv.Node, prefix string) {
	var writes errgroup.Group
	for index := range concurrentWriteCount {
		key := fmt.Sprint(prefix, index)
		writes.Go(func() error {
			if err := writer.Set(t.Context(), key, "overwritten"); err != nil {
				return err
			}
			return writer.Set(t.Context(), key, key)
		})
	}
	require.NoError(t, writes.Wait())
}

func requireUnfinishedState(t *testing.T, reader *roamkv.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	getRecord := func(key string) roamkv.Record {
		stored, err := reader.Get(ctx, key)
		require.NoError(t, err)
		return stored
	}
	for index := range concurrentWriteCount {
		for _, key := range []string{fmt.Sprint("logged", index), fmt.Sprint("lagging", index)} {
			require.Equal(t, key, getRecord(key).Value())
		}
	}
	require.False(t, getRecord("expired").Exists())

	timedID, err := roamkv.ParseRequestID(getRecord("timed id").Value())
	require.NoError(t, err)
	count, err := reader.Increment(ctx, "timed counter", "count", 7, roamkv.WithRequestID(timedID))
	require.NoError(t, err)
	require.EqualValues(t, 7, count, "the request id must prevent a second increment")

	for index := chainLength - 1; index >= 0; index-- {
		text, _ := getRecord("chain tokens").Field(strconv.Itoa(index))
		_, err := reader.Acquire(ctx, "chain", roamkv.IfToken(parseToken(t, text)))
		if index < chainLength-1 {
			require.ErrorIs(t, err, roamkv.ErrFenced)
		} else {
			require.NoError(t, err)
		}
	}
}

func parseToken(t *testing.T, text string) uint64 {
	token, err := strconv.ParseUint(text, 10, 64)
	require.NoError(t, err)
	return token
}
