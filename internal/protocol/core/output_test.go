package core

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

// batchRecorder is a BatchHost that passes each frame on to its node.
type batchRecorder struct {
	node        *testNode
	frameCounts []int
}

func (r *batchRecorder) SendBatch(address string, _ int, frames []byte, frameCount int) {
	r.frameCounts = append(r.frameCounts, frameCount)
	wire.VisitDelimited(frames, func(frame []byte) { r.node.Send(address, wire.DataLane, frame) })
}

func TestFramesOfOneLockShareBatchesInOrder(t *testing.T) {
	n, flow := newProbingNode(t)
	recorder, plane := &batchRecorder{node: n}, n.shards[0]
	plane.output = &shardOutput{host: recorder}
	keys := []string{"a", strings.Repeat("b", maxOutputBytes), "c", "d", "e"}

	plane.lock()
	for _, key := range keys {
		flow.send(n.Self(), wire.DataLane, &lookup.TransferAnswer{Key: key})
		flow.send(n.Self()+1, wire.DataLane, &lookup.TransferAnswer{Key: "for no member"})
	}
	require.Equal(t, []int{2}, recorder.frameCounts)
	plane.unlock()

	require.Equal(t, []int{2, 3}, recorder.frameCounts)
	require.True(t, slices.EqualFunc(keys, takeSent[*lookup.TransferAnswer](t, n), func(key string, sent *lookup.TransferAnswer) bool { return sent.Key == key }))
}

func TestLargeAppendBehindManyPeersKeepsItsBuffer(t *testing.T) {
	n, flow := newProbingNode(t)
	plane := n.shards[0]
	plane.output = &shardOutput{host: &batchRecorder{node: n}, batches: make([]peerBatch, largeBufferCount, maxOutputPeers)}
	payload := strings.Repeat("x", 8*maxOutputBytes)

	plane.lock()
	defer plane.unlock()
	flow.send(n.Self(), wire.DataLane, &ownerlog.Append{Batch: ownerlog.Batch{Payload: payload}})

	require.Greater(t, cap(plane.output.findBatch(plane.view, n.Self()).frames), len(payload))
}
