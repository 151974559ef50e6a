package node

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestLoopbackDeliversCopiesInOrder(t *testing.T) {
	var queue loopback
	frame := []byte("first")
	queue.push(frame)
	copy(frame, "XXXXX")
	queue.push([]byte("second"))

	var received []string
	hasMore := queue.deliver(2, func(frame []byte) {
		received = append(received, string(frame))
		if string(frame) == "first" {
			queue.push([]byte("reply"))
		}
	})
	require.False(t, hasMore)
	require.Equal(t, []string{"first", "second", "reply"}, received)
}

func TestLoopbackLimitsRounds(t *testing.T) {
	var queue loopback
	queue.push([]byte("echo"))
	frameCount := 0
	require.True(t, queue.deliver(3, func(frame []byte) {
		frameCount++
		queue.push(frame)
	}))
	require.Equal(t, 3, frameCount)
}

func TestLoopbackDropsOverflow(t *testing.T) {
	var queue loopback
	frame := make([]byte, maxLoopbackBytes/2+1)
	require.True(t, queue.push(frame))
	require.False(t, queue.push(frame))
	frameCount := 0
	queue.deliver(1, func([]byte) { frameCount++ })
	require.Equal(t, 1, frameCount)
}

func TestLoopbackDeliversEveryFrameOfConcurrentSenders(t *testing.T) {
	const senderCount, framesPerSender = 4, 1000
	var queue loopback
	var frameCount atomic.Int64
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			for range framesPerSender {
				queue.push([]byte("frame"))
				for hasMore := true; hasMore; {
					hasMore = queue.deliver(1, func([]byte) { frameCount.Add(1) })
				}
			}
		})
	}
	senders.Wait()
	require.EqualValues(t, senderCount*framesPerSender, frameCount.Load())
}

func TestShardsDeliverTheirLoopbackFramesIndependently(t *testing.T) {
	data := dataLoopback{queues: make([]loopback, 3)}
	var received []string
	record := func(frame []byte) { received = append(received, string(frame)) }
	data.pushBatch(0, wire.AppendDelimited(wire.AppendDelimited(nil, []byte("first")), []byte("second")))

	hasMore := data.deliver(maxLoopbackRounds, func(frame []byte) {
		if record(frame); string(frame) != "first" {
			return
		}
		// Another goroutine runs while this one delivers the frames of shard 0.
		data.pushBatch(0, wire.AppendDelimited(nil, []byte("third")))
		data.pushBatch(1, wire.AppendDelimited(nil, []byte("other shard")))
		data.push([]byte("voter"))
		require.False(t, data.deliver(maxLoopbackRounds, record))
	})

	require.False(t, hasMore)
	require.Equal(t, []string{"first", "other shard", "voter", "second", "third"}, received)
}
