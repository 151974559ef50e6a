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

// The connections of an expelled node are usually gone, and no older member opens them.
func TestEachIncarnationConnectsToOlderMembersOnce(t *testing.T) {
	n := newTestNode(t)
	current := n.installed.Load()
	for _, self := range []clustermap.Incarnation{4, 5} {
		members := []clustermap.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}, {Incarnation: self}, {Incarnation: 6}}
		current = newView(&announcement{&clustermap.Map{Members: members}, self}, current)
		for range members {
			n.connectToPeers(current)
		}

		var receivers []uint64
		for _, frame := range n.frames.takeAll() {
			header, _, err := DecodeFrame(frame)
			require.NoError(t, err)
			receivers = append(receivers, header.To)
		}
		require.Equal(t, []uint64{1, 2, 3}, receivers, "incarnation %d", self)
	}
}
