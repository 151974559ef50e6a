package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func TestSlowMemberCompressesItsReport(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeB)
	delta, demoted := c.makeHomeChange(nodeC), *c.clusterMap.FindMember(nodeB)
	demoted.Demotion = clustermap.Slow
	delta.Members = []clustermap.Member{demoted}
	c.changeMap(delta)
	for _, sent := range c.packets {
		var decoded lookup.Report
		require.NoError(t, wire.Decode(sent.encoded, &decoded))
		require.Equal(t, sent.from == nodeB, decoded.IsCompressed)
	}
	c.acquire(nodeA)
	require.True(t, isLost(handle), "the new home has learnt the owner")
}
