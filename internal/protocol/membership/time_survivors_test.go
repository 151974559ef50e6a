package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// crashAllButSurvivors crashes the other nodes for a minute, during which the clocks of the first of survivors stop.
func (c *cluster) crashAllButSurvivors(survivors ...*testNode) (crashed []*testNode) {
	const outage = time.Minute
	crashed = c.filterNodes(func(node *testNode) bool { return !slices.Contains(survivors, node) })
	for _, node := range crashed {
		node.crash()
	}
	survivors[0].suspend(outage)
	survivors[0].wallError = -outage
	c.run(outage)
	return crashed
}

func (c *cluster) requireRightTime() {
	c.t.Helper()
	c.run(10 * time.Second)
	c.runWithTimeError(time.Second, 0, timeTolerance)
}

// T4: no host reboots.
func TestBootClocksRefuteEstimateOfPausedSurvivor(t *testing.T) {
	for _, nodeCount := range []int{3, 7} {
		c := startClusterWithBootClocks(t, nodeCount)
		c.crashAllButSurvivors(append(c.listPlainMembers(), c.listFollowers()...)[0])
		c.startAll()
		c.requireRightTime()
	}
}

// T4: the hosts have neither boot clocks nor time daemons.
func TestWallClocksSelectSurvivorThatWasNotPaused(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	c.crashAllButSurvivors(c.listPlainMembers()[0], c.listFollowers()[0])
	c.startAll()
	c.requireRightTime()
}

// T4: the hosts reboot, so nothing tells a pause of the survivor from a wrong source of their time daemons.
func TestSynchronizedClocksAwaitPausedSurvivor(t *testing.T) {
	for name, endWait := range map[string]func(*cluster, *testNode){
		"restart of the survivor": func(_ *cluster, survivor *testNode) {
			survivor.crash()
			survivor.start()
		},
		"operator": func(c *cluster, _ *testNode) {
			leader := c.findLeader().layer
			leader.RequestTimeStep(new(leader.GetTimeStatus().Wait).GetStep())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithTimeDaemons(t, 7)
			survivor := c.listPlainMembers()[0]
			crashed := c.crashAllButSurvivors(survivor)
			c.startAll()
			c.run(30 * time.Second)
			for _, node := range crashed {
				require.Equal(t, clustertime.AwaitsSurvivors, node.layer.GetTimeStatus().Wait.Reason, node.name)
			}
			endWait(c, survivor)
			c.requireRightTime()
		})
	}
}

// T4: the boot clocks show that the daemons are wrong.
func TestSurvivorOutweighsWallClocksThatHaveJumped(t *testing.T) {
	c := startClusterWithBootClocks(t, 7)
	synchronizeWallClocks(c.nodes)
	c.run(3 * time.Second)
	for _, node := range append(c.listFollowers(), c.findLeader()) {
		node.crash()
		node.wallError = time.Hour
	}
	c.run(time.Minute)
	c.startAll()
	c.waitUntilSynchronized()
	require.Less(t, c.findLeader().getTimeError().Abs(), time.Second)
}
