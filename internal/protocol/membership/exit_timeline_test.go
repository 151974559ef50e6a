package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
)

func TestTimelineTellsExitFromSilence(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	observer, exited, silent := c.listFollowers()[0], c.listPlainMembers()[0], c.listPlainMembers()[1]
	exitedProcess, silentProcess := exited.layer.maps.self, silent.layer.maps.self
	c.measureExits(exited)
	silent.crash()
	c.waitUntilExpelled(silentProcess)

	require.True(t, observer.layer.GetTimeline().HasExited(exitedProcess))
	require.False(t, observer.layer.GetTimeline().HasExited(silentProcess))
}

func TestTimelineCountsOrderlyDepartureAsExit(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	observer, leaving := c.listFollowers()[0], c.listPlainMembers()[0]
	process := leaving.layer.maps.self

	leaving.layer.Leave()
	c.waitUntil("the observer sees the departure", func() bool { return !observer.layer.maps.current.IsMember(process) })

	require.True(t, observer.layer.GetTimeline().HasExited(process))
}

func TestRestartedNodeKnowsOfEarlierDeparture(t *testing.T) {
	for name, restartNodes := range map[string]func(*cluster){
		"member":    func(c *cluster) { n := c.listPlainMembers()[0]; n.restartWithDisk(n.disk) },
		"follower":  func(c *cluster) { n := c.listFollowers()[0]; n.restartWithDisk(n.disk) },
		"leader":    func(c *cluster) { n := c.findLeader(); n.restartWithDisk(n.disk) },
		"all nodes": func(c *cluster) { c.crashAll(); c.startAll() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 9)
			c.waitUntilPlacedAndStable()
			members := c.listPlainMembers()
			left, exited, silent := members[0].self, members[1].self, members[2].self
			members[0].layer.Leave()
			c.waitUntil("the node has left", members[0].layer.HasLeft)
			members[0].crash()
			c.measureExits(members[1])
			members[2].crash()
			c.waitUntilExpelled(silent)
			c.waitUntilStable()

			restartNodes(c)
			c.waitUntilStable()

			for _, n := range c.listRunning() {
				require.True(t, n.layer.GetTimeline().HasExited(left))
				require.True(t, n.layer.GetTimeline().HasExited(exited))
				require.False(t, n.layer.GetTimeline().HasExited(silent))
			}
		})
	}
}

func TestFullMapComesWithSkippedExits(t *testing.T) {
	c := newCluster(t, 1, 7, func(config *Config) { config.MaxHistoryChanges = 0 })
	c.startAll()
	c.waitUntilPlacedAndStable()
	lagging, leaving := c.listPlainMembers()[0], c.listPlainMembers()[1]
	process := leaving.self
	c.shouldDrop = func(sent *packet) bool { return sent.to == lagging && sent.kind == mapUpdateKind }
	leaving.layer.Leave()
	c.waitUntil("the node has left", leaving.layer.HasLeft)
	leaving.crash()

	c.heal()
	c.waitUntilStable()

	require.True(t, lagging.layer.GetTimeline().HasExited(process))
}

func TestPauseAfterFalseExitNoticeIsNoExit(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	paused, restarted := c.listPlainMembers()[0], c.listPlainMembers()[1]
	process := paused.self
	paused.expiresAt = clock.Instant{} // The watcher revokes the lease first.
	paused.Send(paused.layer.discovery.leader.Address, new(paused.layer.buildExitNotice()))
	c.waitUntilExpelled(process)
	c.waitUntilStable()
	require.Equal(t, process, c.latestMap.FindMember(paused.self).GetProcess())

	paused.pause(time.Minute)
	c.waitUntil("the paused member is expelled", func() bool { return !c.latestMap.IsMember(paused.self) })
	restarted.restartWithDisk(restarted.disk)
	c.waitUntil("the restarted node joins", restarted.hasLease)

	require.False(t, restarted.layer.GetTimeline().HasExited(process))
	require.False(t, c.findLeader().layer.GetTimeline().HasExited(process))
}
