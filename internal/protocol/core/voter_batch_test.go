package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

func TestVoterBatchChecksEachFrameAsReceiveDoes(t *testing.T) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	current := n.Map()
	valid := wire.Header{Version: current.GetFormatVersion(), From: uint64(n.Self()), To: uint64(n.Self()), Epoch: current.Epoch}
	stranger, otherReceiver, laterEpoch := valid, valid, valid
	stranger.From, otherReceiver.To, laterEpoch.Epoch = valid.From+1, valid.To+1, valid.Epoch+1
	headers := []wire.Header{valid, valid, stranger, stranger, valid, otherReceiver, valid, laterEpoch}
	const frameCount = 6 * maxVoterBatch
	var frames []ReceivedFrame
	getHeader := func(index int) wire.Header { return headers[max(index-2*maxVoterBatch, 0)%len(headers)] }
	var keys []string
	for number := 0; len(keys) < frameCount; number++ {
		// The first keys fill whole batches of one shard.
		if key := fmt.Sprint("key", number); len(keys) >= 2*maxVoterBatch || current.HashKey(key)%testShardCount == 1 {
			keys = append(keys, key)
		}
	}
	for index, key := range keys {
		copied := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}, Value: key}
		write := &replication.WriteRequest{ConfigNumber: current.Partitions[current.HashKey(key)].ConfigNumber, Entry: replication.Entry{Key: key, Copy: copied}}
		frames = append(frames, ReceivedFrame{testAddress, wire.AppendFrame(nil, getHeader(index), write)})
		shardIndex, hasKey := n.GetVoterQueueIndex(frames[index].Frame)
		require.True(t, hasKey)
		require.EqualValues(t, current.HashKey(key)%testShardCount, shardIndex)
	}
	frames = append([]ReceivedFrame{{testAddress, frames[0].Frame[:len(frames[0].Frame)-1]}}, frames...)

	require.ErrorIs(t, n.ReceiveVoterFrames(frames), wire.ErrMalformed)

	for index, key := range keys {
		copied, found, err := n.store.Get(uint32(current.HashKey(key)), key)
		require.NoError(t, err)
		require.Equal(t, getHeader(index) == valid, found, "frame %d", index)
		require.True(t, !found || copied.Value == key)
	}
	require.True(t, n.AwaitsSync())
}
