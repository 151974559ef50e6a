package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

func TestDiskDurabilityNeedsTwoZones(t *testing.T) {
	for _, scenario := range []struct {
		zones, next, reachable string
		isCommitted            bool
	}{
		{"xxyz", "", "oab", false},
		{"xyyz", "", "oab", true},
		{"xxxz", "", "oab", true},
		{"xxxz", "", "oa", false},
		{"xyzx", "acd", "oabd", false},
	} {
		c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1}, "o")
		for index, name := range "abcd" {
			c.join(string(name), scenario.zones[index:index+1], replicationtest.NewStore())
		}
		c.reconfigure("abc")
		c.setNext(scenario.next)
		c.installEverywhere()
		owner := c.getNode("o")
		owner.client.Write("key", makeCopy(1, 1, "value"))
		c.runUntilIdle(matchNodes(scenario.reachable))
		require.Equal(t, scenario.isCommitted, len(owner.committed) == 1, "%+v", scenario)
		c.runUntilIdle(allPackets)
		require.Len(t, owner.committed, 1, "%+v", scenario)
	}
}
