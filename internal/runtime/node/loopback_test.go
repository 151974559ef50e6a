package node

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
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
