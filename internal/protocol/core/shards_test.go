package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// findKeyOfShard returns a key of the shard at index of a test node.
func findKeyOfShard(index int) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint("key", number); int(clustermap.HashKey(key, testPartitionCount))%testShardCount == index {
			return key
		}
	}
}

// newBusyNode returns a ready node that queues every message, and the header of its own frames.
func newBusyNode(t *testing.T) (*testNode, wire.Header) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	n.deliverFrames(t)
	n.TakeShardsToWake()
	n.isBusy.Store(true)
	return n, wire.Header{Version: n.Map().GetFormatVersion(), From: uint64(n.Self()), To: uint64(n.Self()), Epoch: n.Map().Epoch}
}

// takeSent returns the messages of type M that n has sent since the last call, and drops the others.
func takeSent[M wire.Message](t *testing.T, n *testNode) (messages []M) {
	for _, frame := range n.frames.takeAll() {
		_, message, err := DecodeFrame(frame)
		require.NoError(t, err)
		if typed, matches := message.(M); matches {
			messages = append(messages, typed)
		}
	}
	return messages
}

func TestEveryMessageHasRoute(t *testing.T) {
	n, header := newBusyNode(t)
	for kind := wire.FirstReplicationKind; kind != 0; kind++ {
		if message := newMessage(kind); message != nil && n.selectPlane(message) == nil {
			require.NotPanics(t, func() { n.deliverToShards(delivery{header: header, message: message}) }, "kind %d", kind)
		}
	}
}

func TestItemsOfMessageReachOnlyTheirShards(t *testing.T) {
	n, header := newBusyNode(t)
	claims := []lookup.Claim{{Key: findKeyOfShard(1), Sequence: 1}, {Key: findKeyOfShard(0), Sequence: 2}, {Key: findKeyOfShard(1), Sequence: 3}}

	require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, &lookup.Audit{Claims: claims})))

	require.EqualValues(t, 0b11, n.TakeShardsToWake())
	for index, expected := range [][]lookup.Claim{{claims[1]}, {claims[0], claims[2]}} {
		require.True(t, n.HandleQueuedMessages(index))
		require.Equal(t, []*lookup.Disown{{Claims: expected}}, takeSent[*lookup.Disown](t, n))
		require.False(t, n.HandleQueuedMessages(index))
	}
}

// S2: the origin's shards may group partitions differently.
func TestLookupOfOtherPartitionMayOvertake(t *testing.T) {
	n := newTestNode(t)
	n.shards = n.shards[:1]
	n.runUntil(t, n.IsReady)
	header := wire.Header{Version: n.Map().GetFormatVersion(), From: uint64(n.Self()), To: uint64(n.Self()), Epoch: n.Map().Epoch}
	for _, sent := range []struct{ partition, id, expectedCount int }{{0, 9, 1}, {1, 8, 1}, {1, 8, 0}, {0, 7, 0}} {
		request := &lookup.Request{Key: findKeyOfShard(sent.partition), Purpose: lookup.PurposeLocate, ID: uint64(sent.id), Term: n.Map().Partitions[sent.partition].HomeTerm}
		require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, request)))
		require.Len(t, takeSent[*lookup.Answer](t, n), sent.expectedCount, "%+v", sent)
	}
}

func TestMarkerWaitsForQueuedMessages(t *testing.T) {
	n, header := newBusyNode(t)
	for index := range testShardCount {
		require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, &replication.Superseded{Claim: replication.Claim{Key: findKeyOfShard(index)}})))
	}

	require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, &health.Ping{Lane: wire.DataLane, SentAt: 1})))

	for index := range testShardCount {
		require.Empty(t, takeSent[*health.Ping](t, n))
		require.True(t, n.HandleQueuedMessages(index))
	}
	require.Len(t, takeSent[*health.Ping](t, n), 1)
}

func TestReportPassesQueuedMessages(t *testing.T) {
	n, header := newBusyNode(t)
	for range 2 * maxItemsPerLock {
		require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, &replication.StaleNumber{})))
	}
	require.True(t, n.HandleQueuedMessages(0))
	require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, &lookup.Report{Pages: make([]lookup.ReportPage, 1)})))

	require.True(t, n.HandleQueuedMessages(0))

	require.Len(t, takeSent[*lookup.ReportAck](t, n), 1)
	require.EqualValues(t, maxItemsPerLock, n.Stats().Client.StaleNumbers)
	n.handleQueues()
	require.EqualValues(t, 2*maxItemsPerLock, n.Stats().Client.StaleNumbers)
}

func TestReaderHandlesFullQueue(t *testing.T) {
	n, header := newBusyNode(t)
	frame := wire.AppendFrame(nil, header, &replication.StaleNumber{})
	for range 2 * maxQueuedBytes / deliveryOverheadBytes {
		require.NoError(t, n.Receive(testAddress, frame))
		require.LessOrEqual(t, n.shards[0].queue.pendingBytes.Load(), int64(maxQueuedBytes))
	}
	n.handleQueues()
	require.EqualValues(t, 2*maxQueuedBytes/deliveryOverheadBytes, n.Stats().Client.StaleNumbers)
}

func TestBlockedShardDelaysNoOther(t *testing.T) {
	n, header := newBusyNode(t)
	n.isBusy.Store(false)
	n.shards[0].mutex.Lock()
	defer n.shards[0].mutex.Unlock()

	for index := range testShardCount {
		require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, &lookup.Audit{Claims: []lookup.Claim{{Key: findKeyOfShard(index)}}})))
	}

	require.Len(t, takeSent[*lookup.Disown](t, n), testShardCount-1)
	require.EqualValues(t, 1, n.TakeShardsToWake())
}

func TestRequestsBeforeFirstJoinMoveToTheirShardsInOrder(t *testing.T) {
	n := newTestNode(t)
	first, second := newIncrement(), newIncrement()
	first.Key, second.Key = findKeyOfShard(1), findKeyOfShard(1)
	n.submit(first)

	n.runUntil(t, n.submit(second).Load)

	require.EqualValues(t, 1, first.GetResults()[0].Number)
	require.EqualValues(t, 2, second.GetResults()[0].Number)
	require.Len(t, n.shards[1].shard.ListOwned(), 1)
}

func TestStatsAndHotKeysCoverAllShards(t *testing.T) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	samples := n.SampleUses()
	for _, index := range []int{0, 1, 1} {
		request := newIncrement()
		request.Key = findKeyOfShard(index)
		n.runUntil(t, n.submit(request).Load)
	}

	stats, hottest := n.Stats().Ownership, n.FindHotKeys(samples, 1)

	require.Equal(t, 2, stats.OwnedRecords)
	require.Equal(t, 2, stats.DirectoryEntries)
	require.EqualValues(t, 3, stats.LocalOperations)
	require.Equal(t, n.config.Ownership.MaxMemoryBytes/100*90, stats.Memory.Limit)
	require.Len(t, hottest, 1)
	require.Equal(t, findKeyOfShard(1), hottest[0].Key)
}
