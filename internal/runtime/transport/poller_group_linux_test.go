//go:build !roamkv_portable

package transport

import (
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestConnectionsKeepTheirOrderWhileTheyChangePollers(t *testing.T) {
	const senderCount, pollerCount, frameCount = 6, 4, 3000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * pollerCount))
	var nextIndexes sync.Map
	var receivedCount, misorderedCount atomic.Int32
	directory := createCredentials(t)
	receiver := startPeer(t, directory, withFrameHandler(func(fromAddress string, frame []byte) error {
		stored, _ := nextIndexes.LoadOrStore(fromAddress, new(int))
		nextIndex := stored.(*int) // The race detector checks that one goroutine at a time has it.
		if string(frame) != strconv.Itoa(*nextIndex) {
			misorderedCount.Add(1)
		}
		*nextIndex++
		receivedCount.Add(1)
		return nil
	}))
	var senders []*testPeer
	for range senderCount {
		senders = append(senders, startPeer(t, directory))
	}
	for index := range frameCount {
		group := receiver.pollers[wire.DataLane]
		group.mutex.Lock()
		err := group.setActiveCount(1 << (index / 10 % 3))
		group.mutex.Unlock()
		require.NoError(t, err)
		for _, sender := range senders {
			sender.Send(receiver.Address(), wire.DataLane, []byte(strconv.Itoa(index)))
			sender.Flush()
		}
	}
	waitUntil(t, func() bool { return receivedCount.Load() == senderCount*frameCount })
	require.Zero(t, misorderedCount.Load())
}

func TestPollerCountFollowsBusyTime(t *testing.T) {
	g := &pollerGroup{pollers: []*poller{{}, {}, {}, {}}, busyTimes: make([]time.Duration, 4)}
	g.activeCount.Store(1)
	var now time.Duration
	applyLoad := func(busyProcessors float64, duration time.Duration) uint32 {
		for endsAt := now + duration; now < endsAt; now += time.Millisecond {
			count := int(g.activeCount.Load())
			for index := range count {
				g.recordBusyTime(index, time.Duration(min(busyProcessors/float64(count), 1)*float64(time.Millisecond)), now)
			}
		}
		return g.activeCount.Load()
	}
	require.EqualValues(t, 1, applyLoad(0.4, time.Second))
	require.EqualValues(t, 2, applyLoad(0.8, time.Second))
	require.EqualValues(t, 2, applyLoad(0.4, 3*minSpreadTime))
	require.EqualValues(t, 4, applyLoad(9, 4*measurementWindow))
	require.EqualValues(t, 4, applyLoad(0.1, minSpreadTime/2))
	require.EqualValues(t, 1, applyLoad(0.1, minSpreadTime))
}
