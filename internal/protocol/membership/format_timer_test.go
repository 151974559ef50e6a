package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

const testRaiseDelay = 10 * time.Second

// startUpgrade upgrades all of seven nodes but last, a plain member. Nodes start with *release.
func startUpgrade(t *testing.T) (c *cluster, last *testNode, release *uint32) {
	release = new(uint32(wire.Version))
	c = newCluster(t, 1, 7, func(config *Config) { config.MaxFormatVersion, config.FormatRaiseDelay = *release, testRaiseDelay })
	c.startAll()
	c.waitUntilPlacedAndStable()
	*release++
	upgraded := append(c.listFollowers(), c.findLeader())
	for _, node := range append(upgraded, c.listPlainMembers()[0]) {
		node.restartWithDisk(node.disk)
		c.waitUntilStable()
	}
	return c, c.filterNodes(func(node *testNode) bool { return node.layer.Config.MaxFormatVersion == wire.Version })[0], release
}

func (c *cluster) requireFormatAfter(duration time.Duration, expected uint32) {
	c.t.Helper()
	c.run(duration)
	require.Equal(c.t, expected, c.latestMap.GetFormatVersion())
}

func TestFormatAwaitsAbsentNode(t *testing.T) {
	c, last, release := startUpgrade(t)
	last.crash()
	c.requireFormatAfter(3*testRaiseDelay, wire.Version)
	*release = wire.Version
	last.start()
	c.waitUntilStable()

	last.crash()
	c.requireFormatAfter(testRaiseDelay*3/2, wire.Version)
	*release++
	last.start()
	c.requireFormatAfter(testRaiseDelay*9/10, wire.Version)
	c.requireFormatAfter(testRaiseDelay/2, wire.Version+1)
}

func TestFormatRisesWithoutNodeThatWillNotReturn(t *testing.T) {
	for name, endAbsence := range map[string]func(*cluster, *testNode){
		"removed": func(c *cluster, last *testNode) {
			c.findLeader().layer.RemoveNode(last.name, clientapi.RemoveOnly, func(err error) { require.NoError(t, err) })
		},
		"absent for a day": func(c *cluster, _ *testNode) { setWallErrors(c.nodes, member.MaxAbsenceForFormat) },
	} {
		t.Run(name, func(t *testing.T) {
			c, last, _ := startUpgrade(t)
			last.crash()
			c.waitUntilExpelled(c.latestMap.FindMemberByName(last.name).Incarnation)
			endAbsence(c, last)
			c.requireFormatAfter(2*testRaiseDelay, wire.Version+1)
		})
	}
}

func TestFormatRisesUnderNextLeaderAfterRemoval(t *testing.T) {
	c, last, _ := startUpgrade(t)
	last.crash()
	c.waitUntilExpelled(c.latestMap.FindMemberByName(last.name).Incarnation)
	for _, node := range c.listRunning() {
		node.layer.ReportRemoval(last.name)
	}
	c.findLeader().pause(2 * time.Second)
	c.requireFormatAfter(2*testRaiseDelay, wire.Version+1)
}

func TestElectionsDoNotPostponeFormat(t *testing.T) {
	c, last, _ := startUpgrade(t)
	last.restartWithDisk(last.disk)
	for range 5 {
		c.run(testRaiseDelay / 3)
		c.waitUntilStable()
		c.findLeader().pause(500 * time.Millisecond)
	}
	c.requireFormatAfter(0, wire.Version+1)
}

// rollWithoutNode returns a cluster in which every node but absent has just been upgraded.
func rollWithoutNode(t *testing.T, stopNode func(*cluster, *testNode)) (c *cluster, absent *testNode) {
	release := uint32(wire.Version)
	c = newCluster(t, 1, 7, func(config *Config) { config.MaxFormatVersion, config.FormatRaiseDelay = release, testRaiseDelay })
	c.startAll()
	c.waitUntilPlacedAndStable()
	absent = c.listPlainMembers()[0]
	incarnation := absent.self
	stopNode(c, absent)
	c.waitUntilExpelled(incarnation)
	release++
	for _, node := range c.listRunning() {
		node.restartWithDisk(node.disk)
		c.waitUntilStable()
	}
	return c, absent
}

func TestFormatAwaitsReportedAbsence(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		c, absent := rollWithoutNode(t, func(_ *cluster, node *testNode) { node.crash() })
		for _, node := range c.listRunning() {
			node.layer.ReportAbsences(map[string]time.Time{absent.name: time.Unix(0, int64(node.Now().Wall))})
		}
		c.requireFormatAfter(3*testRaiseDelay, wire.Version)
		for _, node := range c.listRunning() {
			if isRemoved {
				node.layer.ReportAbsences(nil)
			} else {
				node.wallError = member.MaxAbsenceForFormat
			}
		}
		c.requireFormatAfter(2*testRaiseDelay, wire.Version+1)
	}
}

// Nodes without an HTTP port never call ReportAbsences.
func TestFormatAwaitsUnreportedCrashBeforeRoll(t *testing.T) {
	c, _ := rollWithoutNode(t, func(_ *cluster, node *testNode) { node.crash() })
	c.run(3 * testRaiseDelay)
	knownissue.ExpectFailure(t, "K561", func(t knownissue.T) { require.EqualValues(t, wire.Version, c.latestMap.GetFormatVersion()) })
}

func TestFormatAwaitsNodeThatStopsInOrderToGoBack(t *testing.T) {
	c, last, _ := startUpgrade(t)
	last.restartWithDisk(last.disk)
	c.waitUntilStable()
	last.layer.Drain()
	c.requireFormatAfter(2*testRaiseDelay, wire.Version)
	last.layer.Leave()
	c.waitUntil("the node has left", last.layer.HasLeft)
	last.crash()
	c.requireFormatAfter(2*testRaiseDelay, wire.Version)
	c.requireFormatAfter(10*testRaiseDelay, wire.Version+1)
}
