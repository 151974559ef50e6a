package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestLargeClusterProbesOnlyAfterSeveralUnansweredFrames(t *testing.T) {
	for memberCount, expected := range map[int]int{3: 1, 125: 1, 240: 2, 1000: 8} {
		clusterMap := &clustermap.Map{Members: make([]clustermap.Member, memberCount)}
		var target peer
		for range 2 {
			frameCount := 0
			for ; target.lanes[wire.DataLane].silence.Load() == 0; frameCount++ {
				target.expectFrame(clusterMap, wire.DataLane)
			}
			require.Equal(t, expected, frameCount, "%d members", memberCount)
			target.recordFrame(wire.DataLane)
		}
	}
}
