package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// startClusterWithBootClocks returns a cluster without time daemons.
func startClusterWithBootClocks(t *testing.T, nodeCount int) *cluster {
	c := startSynchronizedCluster(t, nodeCount)
	for index, node := range c.nodes {
		node.bootID = uint64(index + 1)
	}
	c.run(3 * time.Second)
	return c
}

// T6: no host reboots.
func TestFullRestartDetectsJumpByBootClocks(t *testing.T) {
	for _, jump := range []time.Duration{2 * time.Hour, 3 * time.Second, -40 * time.Second} {
		for name, correctClocks := range map[string]func(*cluster){
			"daemons":  func(c *cluster) { synchronizeWallClocks(c.nodes) },
			"operator": func(c *cluster) { setWallErrors(c.nodes, 0) },
		} {
			t.Run(fmt.Sprintf("%v and %s", jump, name), func(t *testing.T) {
				c := startClusterWithBootClocks(t, 3)
				c.crashAllForOutage(time.Minute)
				setWallErrors(c.nodes, jump)
				c.startAll()
				c.requireWait(clustertime.AwaitsCorrection)
				correctClocks(c)
				c.requireStartWithError(0)
			})
		}
	}
}

// T6: all wall clocks jump, and only one host has not rebooted.
func TestOneBootClockRefutesWallClocks(t *testing.T) {
	for index := range 3 {
		c := startClusterWithBootClocks(t, 3)
		c.crashAllForOutage(time.Minute)
		setWallErrors(c.nodes, 2*time.Hour)
		c.nodes[(index+1)%3].bootID += 10
		c.nodes[(index+2)%3].bootID += 10
		c.startAll()
		c.requireWait(clustertime.AwaitsAgreement)
	}
}

// T6: at most one of three wall clocks jumps.
func TestFullRestartWithBootClocksNeedsNoOperator(t *testing.T) {
	for _, jump := range []time.Duration{0, 2 * time.Hour, -40 * time.Second} {
		for index := range 3 {
			c := startClusterWithBootClocks(t, 3)
			c.crashAllForOutage(time.Hour)
			c.nodes[index].wallError = jump
			c.startAll()
			c.requireStartWithError(0)
		}
	}
}

// T6: the clocks were 5 s behind, and time daemons step them during the outage.
func TestFullRestartAcceptsJumpByTimeDaemons(t *testing.T) {
	c := startClusterWithBootClocks(t, 3)
	setWallErrors(c.nodes, -5*time.Second)
	c.run(3 * time.Second)
	c.crashAllForOutage(time.Minute)
	synchronizeWallClocks(c.nodes)
	c.startAll()
	c.requireStartWithError(0)
}

// T6: the wall clock jumps before the outage, during it, or both.
func TestOneHostMeasuresOutageByBootClock(t *testing.T) {
	for _, wallErrors := range [][2]time.Duration{{0, 2 * time.Hour}, {0, -time.Hour}, {2 * time.Hour, 2 * time.Hour}, {2 * time.Hour, 0}, {-time.Hour, time.Hour}} {
		c := startClusterWithBootClocks(t, 1)
		setWallErrors(c.nodes, wallErrors[0])
		c.run(3 * time.Second)
		expected := c.nodes[0].getTimeError() // The slew has begun.
		c.crashAllForOutage(8 * time.Hour)
		setWallErrors(c.nodes, wallErrors[1])
		c.startAll()
		require.InDelta(t, expected, c.waitForFirstTime().getTimeError(), float64(100*time.Millisecond), "%v", wallErrors)
	}
}

// T6: the process is paused before its reading of the boot clock, or between its readings of the two clocks.
func TestRaceProcessIsPausedWhileReadingBootClock(t *testing.T) {
	c := startClusterWithBootClocks(t, 1)
	layer := c.nodes[0].layer
	expected, readBootClock, isPaused := layer.ReadBoot(), layer.Config.ReadBootClock, true
	layer.Config.ReadBootClock = func() (uint64, time.Duration) {
		if isPaused {
			c.now, isPaused = c.now+time.Minute, false
		}
		return readBootClock()
	}
	require.Equal(t, expected, layer.ReadBoot())
}

// startFormat5WithBootClocks returns a cluster whose nodes support the newest format once they restart.
func startFormat5WithBootClocks(t *testing.T) *cluster {
	maxVersion := uint32(wire.MinVersion)
	c := newCluster(t, 1, 3, func(config *Config) {
		config.MaxFormatVersion, config.FormatRaiseDelay, config.MaxLogEntries = maxVersion, time.Second, 2
	})
	c.usesMapFormat = true
	for index, node := range c.nodes {
		node.bootID = uint64(index + 1)
	}
	c.startAll()
	c.waitUntilPlacedAndStable()
	c.run(10 * time.Second)
	maxVersion = wire.Version
	return c
}

// T6: the wait outlasts the delay of the next format.
func TestFormat5DetectsJumpByBootClocks(t *testing.T) {
	c := startFormat5WithBootClocks(t)
	c.crashAllForOutage(time.Minute)
	setWallErrors(c.nodes, 2*time.Hour)
	c.startAll()
	c.requireWait(clustertime.AwaitsCorrection)
	require.EqualValues(t, wire.MinVersion, c.latestMap.GetFormatVersion())
	setWallErrors(c.nodes, 0)
	c.requireStartWithError(0)
	c.waitUntil("the format rises", func() bool { return c.latestMap.GetFormatVersion() == wire.Version })
}

// T6: the clocks are right, jump a little, or belong to hosts that have rebooted.
func TestFormat5StartsWithoutOperator(t *testing.T) {
	for _, test := range []struct {
		jump        time.Duration
		bootIDDelta uint64
	}{{0, 0}, {5 * time.Second, 0}, {0, 10}} {
		c := startFormat5WithBootClocks(t)
		c.crashAllForOutage(time.Hour)
		for _, node := range c.nodes {
			node.wallError, node.bootID = test.jump, node.bootID+test.bootIDDelta
		}
		c.startAll()
		c.requireStartWithError(0)
	}
}
