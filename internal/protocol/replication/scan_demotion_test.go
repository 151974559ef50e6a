package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestScanTakesNoValuesFromDemotedVoter(t *testing.T) {
	for _, name := range []string{"a", "b", "c"} {
		c := newCluster(t, DefaultConfig())
		committed := Entry{Key: "committed", Copy: makeCopy(1, 1, "value")}
		c.write("abc", committed.Key, committed.Copy)
		c.getNode("o").client.Write("uncommitted", makeCopy(1, 1, "value"))
		c.runUntilIdle(matchNodes("o" + name))
		c.takePackets()
		demoted := *c.getMap().FindMemberByName(name)
		demoted.Demotion = clustermap.SlowDisk
		c.applyDelta(clustermap.Delta{Members: []clustermap.Member{demoted}})
		c.installEverywhere()

		page := c.scan(name)
		require.Equal(t, []Entry{committed}, page.Entries, "although the first reply has no value")
		require.Equal(t, []Entry{{Key: "uncommitted", Copy: makeCopy(1, 1, "")}}, page.Doubtful)
	}
}
