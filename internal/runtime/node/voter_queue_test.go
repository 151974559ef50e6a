package node

import (
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/core"
)

const testQueueShardCount = 3

// newTestVoterQueue returns a queue in which the first byte of a frame is its shard, or 'm' for a marker.
func newTestVoterQueue(receive func(fromAddress string, frame []byte)) *voterQueue {
	getIndex := func(frame []byte) (int, bool) { return int(frame[0]), frame[0] != 'm' }
	return newVoterQueue(testQueueShardCount, getIndex, func(frames []core.ReceivedFrame) {
		for _, received := range frames {
			receive(received.FromAddress, received.Frame)
		}
	})
}

func (q *voterQueue) runOneWorker() {
	<-q.wakeups
	q.serveReadyShards(func() {})
}

func TestVoterQueueNeedsHighRateAndSpareProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	queue := newTestVoterQueue(func(string, []byte) {})
	isEnabledAfter := func(frameCount, frameBytes, processorCount int) bool {
		runtime.GOMAXPROCS(processorCount)
		for range frameCount {
			queue.offer("peer", make([]byte, frameBytes))
		}
		queue.measureRate()
		return queue.isEnabled.Load()
	}
	require.False(t, isEnabledAfter(minQueuedFramesPerTick, 1, minQueueProcessorCount-1))
	require.True(t, isEnabledAfter(minQueuedFramesPerTick, 1, minQueueProcessorCount))
	for range queuedTickCount - 1 {
		require.True(t, isEnabledAfter(0, 1, minQueueProcessorCount))
	}
	require.False(t, isEnabledAfter(minQueuedFramesPerTick-1, 1, minQueueProcessorCount))
	require.True(t, isEnabledAfter(minQueuedFramesPerTick/2, bytesPerFrameCost, minQueueProcessorCount))
}

func TestFullVoterQueueIsDeliveredByItsSender(t *testing.T) {
	var senders []string
	queue := newTestVoterQueue(func(fromAddress string, _ []byte) { senders = append(senders, fromAddress) })
	queue.isEnabled.Store(true)
	require.True(t, queue.offer("first", make([]byte, maxVoterQueueBytes/2)))
	require.Empty(t, senders)
	require.True(t, queue.offer("second", make([]byte, maxVoterQueueBytes/2)))
	require.Equal(t, []string{"first", "second"}, senders)
}

func TestNoFrameOvertakesOneThatIsBeingDelivered(t *testing.T) {
	var queue *voterQueue
	var received []string
	queue = newTestVoterQueue(func(_ string, frame []byte) {
		if received = append(received, string(frame[1:])); len(received) == 1 {
			require.True(t, queue.offer("peer", []byte("mmarker")))
		}
	})
	queue.isEnabled.Store(true)
	require.True(t, queue.offer("peer", []byte("\x01write")))
	queue.isEnabled.Store(false)
	queue.runOneWorker()
	require.Equal(t, []string{"write", "marker"}, received)
	require.False(t, queue.offer("peer", []byte("\x01write")))
}

func TestVoterQueueWakesWorkersAsItsBacklogGrows(t *testing.T) {
	queue := newTestVoterQueue(func(string, []byte) {})
	queue.isEnabled.Store(true)
	queue.offer("peer", []byte{0})
	queue.offer("peer", []byte{1})
	require.Len(t, queue.wakeups, 1)
	for range costPerWorker {
		queue.offer("peer", []byte{0})
	}
	queue.offer("peer", []byte{2})
	require.Len(t, queue.wakeups, 2)
}

func TestVoterQueueKeepsOrderOfShardsAndMarkersWhileItIsSwitched(t *testing.T) {
	const frameCount, markerInterval = 20_000, 7
	var mutex sync.Mutex
	var lastNumbers [testQueueShardCount]int
	isReceived, firstMissing := make([]bool, frameCount+1), 0
	receive := func(number string, frame []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		index, _ := strconv.Atoi(number)
		if frame[0] != 'm' {
			if index < lastNumbers[frame[0]] {
				t.Errorf("frame %d follows frame %d of its shard", index, lastNumbers[frame[0]])
			}
			lastNumbers[frame[0]] = index
		}
		isReceived[index] = true
		for firstMissing < frameCount && (isReceived[firstMissing] || firstMissing%markerInterval == 0) {
			firstMissing++
		}
		if frame[0] == 'm' && firstMissing < index {
			t.Errorf("marker %d has overtaken frame %d", index, firstMissing)
		}
	}
	queue := newTestVoterQueue(receive)
	var workers sync.WaitGroup
	stop := make(chan struct{})
	for range testQueueShardCount {
		workers.Go(func() {
			for {
				select {
				case <-queue.wakeups:
					queue.serveReadyShards(func() {})
				case <-stop:
					return
				}
			}
		})
	}
	frame := make([]byte, maxVoterQueueBytes/16)
	for number := range frameCount {
		queue.isEnabled.Store(number%500 < 100)
		if frame[0] = byte(number % testQueueShardCount); number%markerInterval == 0 {
			frame[0] = 'm'
		}
		if sent := frame[:1+number%2*(len(frame)-1)]; !queue.offer(strconv.Itoa(number), sent) {
			receive(strconv.Itoa(number), sent)
		}
	}
	require.Eventually(t, func() bool { return queue.pendingCost.Load() == 0 }, time.Minute, time.Millisecond)
	close(stop)
	workers.Wait()
	require.NotContains(t, isReceived[:frameCount], false)
}
