package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestPollPeriodFollowsDurabilityAndHotKeys(t *testing.T) {
	onDisk, inMemory := clustermap.New(clustermap.Settings{}), clustermap.New(clustermap.Settings{MemoryDurability: true})
	require.Zero(t, choosePollPeriod(nil, 0))
	require.Equal(t, diskPollPeriod, choosePollPeriod(onDisk, maxPacedForwardsPerTick))
	require.Equal(t, memoryPollPeriod, choosePollPeriod(inMemory, 0))
	require.Zero(t, choosePollPeriod(onDisk, maxPacedForwardsPerTick+1))
}
