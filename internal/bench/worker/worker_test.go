package worker

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

func TestPayloadVerificationCoversEveryByte(t *testing.T) {
	codec := payloadCodec{workload.ByteRange{Min: 20, Max: 300}}
	for key := range uint32(50) {
		payload := codec.generate(key, 77)
		require.InDelta(t, 160, len(payload), 140)
		writeID, isIntact := codec.verify(key, payload)
		require.True(t, isIntact)
		require.EqualValues(t, 77, writeID)

		invalid := []string{payload[1:], codec.generate(key+1, 77)}
		for index := range len(payload) {
			flipped := []byte(payload)
			flipped[index] ^= 1
			invalid = append(invalid, string(flipped))
		}
		for _, candidate := range invalid {
			_, isIntact := codec.verify(key, candidate)
			require.False(t, isIntact)
		}
	}
}

func TestPopulationDrawsConnectedDevicesByPopularity(t *testing.T) {
	const drawCount = 100_000
	connected := newPopulation(&workload.Workload{Records: 20, ZipfExponent: 1})
	connected.add(&session{key: 99}, 0)
	connected.deactivateAll()
	for rank := range uint32(20) {
		connected.add(&session{key: rank}, rank)
	}
	require.NotNil(t, connected.remove(99))
	require.NotNil(t, connected.remove(4))
	require.Nil(t, connected.remove(4))

	random, weight, counts := rand.New(rand.NewPCG(1, 2)), connected.getWeight(), map[uint32]float64{}
	for range drawCount {
		if drawn := connected.drawSession(random, random.Float64()*weight); drawn != nil {
			counts[drawn.key]++
		}
	}
	require.Len(t, counts, 19)
	for key, count := range counts {
		require.InEpsilon(t, connected.zipf.GetProbability(key), count/drawCount*weight, 0.1, key)
	}
}

func TestOneWayPartitionDropsOnlyWhatItsNodesSend(t *testing.T) {
	w := &worker{config: Config{Node: 1}, load: &workload.Workload{Events: []workload.Event{
		{At: 1, Duration: 1, Action: workload.Partition, Nodes: []int{0, 1}, OneWay: true},
		{At: 3, Duration: 1, Action: workload.Partition, Nodes: []int{1}},
	}}}
	shouldDrop := w.buildFilter(time.Second)
	require.True(t, shouldDrop(2, true))
	require.False(t, shouldDrop(2, false))
	require.False(t, shouldDrop(0, true))
	require.Nil(t, w.buildFilter(2*time.Second))
	require.True(t, w.buildFilter(3*time.Second)(0, false))
}

func TestPartitionDropsItsShareOfTheFramesOnChosenLinks(t *testing.T) {
	const frameCount = 10_000
	w := &worker{config: Config{Node: 1}, load: &workload.Workload{Events: []workload.Event{
		{Duration: 1, Action: workload.Partition, Nodes: []int{1}, Peers: []int{2}, InboundOnly: true, LossFraction: 0.25},
	}}}
	shouldDrop, droppedCount := w.buildFilter(0), 0
	for range frameCount {
		require.False(t, shouldDrop(2, true) || shouldDrop(3, false))
		if shouldDrop(2, false) {
			droppedCount++
		}
	}
	require.InEpsilon(t, frameCount/4, droppedCount, 0.2)
}

func TestSelectorSelectsItsFractionFromTheFirstElement(t *testing.T) {
	for fraction, expected := range map[float64][]int{0: nil, 0.01: {0}, 0.25: {0, 4}, 1: {0, 1, 2, 3, 4, 5}} {
		var s selector
		var selected []int
		for index := range 6 {
			if s.selectNext(fraction) {
				selected = append(selected, index)
			}
		}
		require.Equal(t, expected, selected, fraction)
	}
}

func TestDeviceQueueRunsOneOperationAtATimeInOrder(t *testing.T) {
	var queue deviceQueue
	for key := range uint32(3) {
		require.Equal(t, key > 0, queue.addIfBusy(&operation{key: key}))
	}
	var keys []uint32
	for op := new(operation); queue.takeNext(op); {
		keys = append(keys, op.key)
	}
	require.Equal(t, []uint32{1, 2}, keys)
	require.False(t, queue.addIfBusy(new(operation)))
}

// pacingClient has capacity once for each value on its channel.
type pacingClient struct {
	target.Client
	capacity chan struct{}
}

func (c pacingClient) WaitForCapacity(context.Context) error {
	<-c.capacity
	return nil
}

func newTestGenerator(load *workload.Workload, client target.Client, goroutineLimit int, run func(*operation)) *generator {
	return &generator{worker: &worker{load: load, client: client, connected: newPopulation(load), callers: newCallers(goroutineLimit, run)}}
}

func TestWaitingAcquiresDoNotHoldBackConnectedDevices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const goroutineLimit, acquireCount, connectedKey = 2, 5, 9
		canAcquire, started := make(chan struct{}), make(chan operation, 3*acquireCount)
		var g *generator
		g = newTestGenerator(&workload.Workload{Records: 10}, nil, goroutineLimit, func(op *operation) {
			if started <- *op; op.class == history.ClassTakeover {
				<-canAcquire
				g.submitParked(op.session)
			}
		})
		defer g.callers.close()
		for key := range uint32(acquireCount) {
			g.issueStep(t.Context(), schedule.Step{Action: schedule.Connect, Key: key, Rank: key})
			g.issueStep(t.Context(), schedule.Step{Action: schedule.Write, Key: key, Kind: history.KindUpdate})
		}
		synctest.Wait()
		require.Len(t, started, goroutineLimit)
		for range goroutineLimit {
			require.Equal(t, history.ClassTakeover, (<-started).class)
		}

		g.connectDevice(connectedKey, connectedKey, 1).handle.Store(new(target.Handle))
		require.NoError(t, g.waitUntil(t.Context(), 0))
		g.issueStep(t.Context(), schedule.Step{Action: schedule.Write, Key: connectedKey, Kind: history.KindUpdate})
		require.EqualValues(t, connectedKey, (<-started).key)

		close(canAcquire)
		synctest.Wait()
		require.Len(t, started, 2*acquireCount-goroutineLimit, "the other acquires and every parked write")
	})
}

func TestBulkConcurrencyFollowsThroughput(t *testing.T) {
	load := &workload.Workload{Nodes: 48, ValueBytes: workload.ByteRange{Max: 1024}}
	require.EqualValues(t, 128, computeBulkConcurrency(load, 0, 0))
	require.EqualValues(t, 256, computeBulkConcurrency(load, 128, 5000))
	require.EqualValues(t, 300, computeBulkConcurrency(load, 1024, 300))
	require.EqualValues(t, 2048, computeBulkConcurrency(load, 2048, 5000))
	load.ValueBytes.Max = 1 << 20
	require.EqualValues(t, 4, computeBulkConcurrency(load, 4, 5000))
}

func TestPacedConnectionAndItsOperationsWaitForCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deviceCount = 3
		load, client := &workload.Workload{Records: deviceCount, GoroutinePerDevice: true, PacedAccepts: true}, pacingClient{capacity: make(chan struct{})}
		startedKeys := make(chan uint32, 2*deviceCount)
		g := newTestGenerator(load, client, maxGoroutineCount, func(op *operation) { startedKeys <- op.key })
		defer g.callers.close()
		for key := range uint32(deviceCount) {
			g.issueStep(t.Context(), schedule.Step{Action: schedule.Connect, Key: key, Rank: key})
			g.submitToSession(&operation{key: key, session: g.connected.sessions[key]})
		}
		for key := range uint32(deviceCount) {
			synctest.Wait()
			require.Empty(t, startedKeys)
			client.capacity <- struct{}{}
			require.Equal(t, key, <-startedKeys)
		}
	})
}

func TestCallDeadlineAppliesOnlyToTheTraffic(t *testing.T) {
	hasDeadline := func(deadline workload.Seconds, class history.Class) bool {
		w := &worker{load: &workload.Workload{CallDeadline: deadline}}
		ctx, cancel := w.withCallDeadline(t.Context(), &operation{class: class})
		defer cancel()
		_, found := ctx.Deadline()
		return found
	}
	require.True(t, hasDeadline(0.25, history.ClassTakeover))
	require.False(t, hasDeadline(0.25, history.ClassLoad))
	require.False(t, hasDeadline(0, history.ClassTakeover))
}
