package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestNewHomesOfLargeClusterAreNoNeighbours(t *testing.T) {
	const nodeCount, nodesPerHost = 400, 8
	c := newSettledCluster(t, nodeCount, 40, 2048)

	c.expel(listNames(makeJoiners(300, nodesPerHost, 40))...)

	homeCounts := map[clustermap.Incarnation]int{}
	for _, partition := range c.current.Partitions {
		if partition.HomeEpoch == c.current.Epoch {
			homeCounts[partition.Home/nodesPerHost]++
		}
	}
	require.Greater(t, len(homeCounts), 20, "of 50 hosts, for about 41 partitions")
	for _, homeCount := range homeCounts {
		require.LessOrEqual(t, homeCount, nodesPerHost/2)
	}
}

// applyWithSlowMembers returns how many of the first slowCount members are homes after duration.
func (c *testCluster) applyWithSlowMembers(slowCount int, duration time.Duration) (homeCount int) {
	names := listNames(makeJoiners(0, slowCount, 1))
	for end := c.now + duration; c.now < end; {
		c.apply(Input{SlowHolders: c.findIncarnations(names...)})
	}
	return len(slices.DeleteFunc(names, func(name string) bool { return !c.isHome(name) }))
}

// D14.
func TestSlowMemberIsNoHomeUntilItRecovers(t *testing.T) {
	c := newSettledCluster(t, 18, 6, 72)
	epoch := c.current.Epoch

	require.Zero(t, c.applyWithSlowMembers(2, tickInterval))
	require.Zero(t, c.applyWithSlowMembers(2, time.Minute))
	require.Equal(t, epoch+1, c.current.Epoch)

	c.run(3 * time.Second)
	require.Equal(t, 72/18, c.measureDistribution().minHomes)
}

func TestHalfOfMembersStayHomes(t *testing.T) {
	c := newSettledCluster(t, 18, 6, 72)
	c.setDemotion("n17", clustermap.Saturated)

	require.Equal(t, 9, c.applyWithSlowMembers(17, time.Second))
	epoch := c.current.Epoch
	require.Equal(t, 9, c.applyWithSlowMembers(17, time.Minute))
	require.False(t, c.isHome("n0"))
	require.Equal(t, epoch, c.current.Epoch)
}

func TestSlowMemberOfSmallClusterStaysHome(t *testing.T) {
	c := newSettledCluster(t, minSlowHomeMemberCount-1, 5, 60)
	require.Equal(t, 1, c.applyWithSlowMembers(1, time.Minute))
}

// L10: a new home would grant nothing.
func TestSlowMemberStaysHomeWhileLogIsBlocked(t *testing.T) {
	c := newLoggingCluster(t, makeZonedJoiners(8, 8, 8), 96)
	c.hasLogs = false // No member reports the sealed logs as obsolete.
	c.expel(listHolderNames(c.current.Logs[len(c.current.Logs)-1])...)
	require.Positive(t, c.current.CountBlockedLogs())
	require.Equal(t, 1, c.applyWithSlowMembers(1, time.Second))
}

func TestSlowMemberOfSmallClusterRegainsHomesAfterItsProbation(t *testing.T) {
	c := newSettledCluster(t, 6, 2, 60)
	c.setDemotion("n0", clustermap.Slow)
	c.setDemotion("n0", 0)
	require.Equal(t, 1, c.applyWithSlowMembers(1, 11*time.Second))
}
