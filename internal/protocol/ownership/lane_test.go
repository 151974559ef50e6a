package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestOnlySlowMembersReportsBypassDataLane(t *testing.T) {
	const healthy, slow = 1, 2
	clusterMap := &clustermap.Map{Members: []clustermap.Member{{Incarnation: healthy}, {Incarnation: slow, Demotion: clustermap.Slow}}}
	require.Equal(t, wire.BulkLane, ChooseLane(clusterMap, slow, healthy, new(report)))
	require.Equal(t, wire.BulkLane, ChooseLane(clusterMap, healthy, slow, new(reportAck)))
	require.Equal(t, wire.DataLane, ChooseLane(clusterMap, healthy, slow, new(report)))
	require.Equal(t, wire.DataLane, ChooseLane(clusterMap, slow, healthy, new(handover)))
}

func TestSlowMemberCompressesItsReport(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeB)
	delta, demoted := c.makeHomeChange(nodeC), *c.clusterMap.FindMember(nodeB)
	demoted.Demotion = clustermap.Slow
	delta.Members = []clustermap.Member{demoted}
	c.changeMap(delta)
	for _, sent := range c.packets {
		var decoded report
		require.NoError(t, wire.Decode(sent.encoded, &decoded))
		require.Equal(t, sent.from == nodeB, decoded.IsCompressed)
	}
	c.acquire(nodeA)
	require.True(t, isLost(handle), "the new home has learnt the owner")
}
