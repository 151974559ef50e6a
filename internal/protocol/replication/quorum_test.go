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
		{"xxxx", "", "oab", true},
		{"xxxx", "", "oa", false},
		{"xxxz", "abd", "oabc", false},
		{"xxxz", "abd", "oabd", true},
		{"xyzx", "acd", "oabd", false},
	} {
		c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1}, "")
		c.join("o", "x", replicationtest.NewStore())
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

func TestWriteWaitsWhileVotersAreInOneOfSeveralZones(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1}, "c")
	for _, name := range "abo" {
		c.join(string(name), "x", replicationtest.NewStore())
	}
	c.reconfigure("ab")
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(allPackets)
	require.Empty(t, owner.committed)

	c.applyDelta(clustermap.Delta{Removed: []clustermap.Incarnation{c.getMap().FindMemberByName("c").Incarnation}})
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	require.Len(t, owner.committed, 1, "the cluster has one zone now")
}
