package node

import (
	"fmt"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/support/wakeup"
)

func TestVoterQueueNeedsHighRateAndSpareProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var queue voterQueue
	isEnabledAfter := func(frameCount, processorCount int) bool {
		runtime.GOMAXPROCS(processorCount)
		for range frameCount {
			queue.offer("peer", []byte("frame"), nil)
		}
		queue.measureRate()
		return queue.isEnabled.Load()
	}
	require.False(t, isEnabledAfter(minQueuedFramesPerTick, minQueueProcessorCount-1))
	require.True(t, isEnabledAfter(minQueuedFramesPerTick, minQueueProcessorCount))
	require.False(t, isEnabledAfter(minQueuedFramesPerTick-1, minQueueProcessorCount))
}

func TestFullVoterQueueIsDeliveredByItsSender(t *testing.T) {
	var queue voterQueue
	queue.isEnabled.Store(true)
	var senders []string
	receive := func(fromAddress string, _ []byte) { senders = append(senders, fromAddress) }
	require.True(t, queue.offer("first", make([]byte, maxVoterQueueBytes/2), receive))
	require.Empty(t, senders)
	require.True(t, queue.offer("second", make([]byte, maxVoterQueueBytes/2), receive))
	require.Equal(t, []string{"first", "second"}, senders)
}

func TestNoFrameOvertakesOneThatIsBeingDelivered(t *testing.T) {
	var queue voterQueue
	queue.isEnabled.Store(true)
	require.True(t, queue.offer("peer", []byte("write"), nil))
	queue.isEnabled.Store(false)
	queue.deliver(func(string, []byte) { require.True(t, queue.offer("peer", []byte("probe"), nil)) })
	queue.deliver(func(_ string, frame []byte) { require.Equal(t, "probe", string(frame)) })
	require.False(t, queue.offer("peer", []byte("write"), nil))
}

func TestVoterQueueKeepsOrderWhileItIsSwitched(t *testing.T) {
	queue := voterQueue{signal: wakeup.NewSignal()}
	var expected, received []string
	receive := func(fromAddress string, frame []byte) { received = append(received, fromAddress+string(frame)) }
	var loop sync.WaitGroup
	loop.Go(func() {
		for range queue.signal {
			queue.deliver(receive)
		}
	})
	for number := range 20_000 {
		queue.isEnabled.Store(number%500 < 100)
		fromAddress, frame := fmt.Sprintf("peer%d:", number%3), []byte(strconv.Itoa(number))
		expected = append(expected, fromAddress+string(frame))
		if !queue.offer(fromAddress, frame, receive) {
			receive(fromAddress, frame)
		}
		clear(frame)
	}
	close(queue.signal)
	loop.Wait()
	require.Equal(t, expected, received)
}
