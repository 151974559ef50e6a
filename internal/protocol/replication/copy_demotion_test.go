package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestCopyLeavesSourceThatIsDemotedDuringPage(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.fillVoters(1000)
	c.setNext("abd")
	c.installEverywhere()
	c.deliver(func(p packet) bool { return p.kind != KindFetchRequest })
	source := c.getNode("d").voter.partitions[0].copy.page.fetches[0].source
	demoted := *c.getMap().FindMember(source)
	demoted.Demotion = clustermap.SlowDisk
	c.applyDelta(clustermap.Delta{Members: []clustermap.Member{demoted}})
	c.installEverywhere()

	fetchCount := 0
	c.runFor(time.Second, func(p packet) bool {
		if p.kind == KindFetchRequest && matchNodes("d"+demoted.Name)(p) {
			fetchCount++
		}
		return true
	})
	require.Equal(t, 1, fetchCount, "only the fetch that preceded the demotion")
	require.EqualValues(t, 1000, c.getNode("d").voter.Stats().FetchedCopies)
}
