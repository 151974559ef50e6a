package worker

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/history"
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

// lockLosingRecord grants every lock, and has lost it by the time of Unlock.
type lockLosingRecord struct{ target.Record }

func (lockLosingRecord) Lock(context.Context, string, time.Duration) (string, error) {
	return "token", nil
}
func (lockLosingRecord) Unlock(context.Context, string) (bool, error) { return false, nil }

func TestLockThatVanishesBeforeItsExpiryIsCorrupt(t *testing.T) {
	require.ErrorIs(t, new(worker).lockAndUnlock(t.Context(), lockLosingRecord{}, new(history.Entry)), target.ErrCorrupt)
}
