package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func TestOnlyBatchesOfOneKeyCountAsHot(t *testing.T) {
	var counter forwardCounter
	forward := func(key string) {
		counter.countFrame(wire.AppendFrame(nil, wire.Header{}, &lookup.ForwardedBatch{Claim: lookup.Claim{Key: key}}))
	}
	forwardOthers := func() {
		for index := range 1000 {
			forward(fmt.Sprint("device", index))
		}
	}

	forwardOthers()
	require.LessOrEqual(t, counter.takeHottestCount(), int32(maxPacedForwardsPerTick))

	for range maxPacedForwardsPerTick + 1 {
		forward("hot")
	}
	require.EqualValues(t, maxPacedForwardsPerTick+1, counter.takeHottestCount())

	forwardOthers()
	for range 3 * maxPacedForwardsPerTick {
		forward("hot")
	}
	require.Greater(t, counter.takeHottestCount(), int32(maxPacedForwardsPerTick))
	require.Zero(t, counter.takeHottestCount())
}
