package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestEightNodesWithSmallZonesSurviveLossOfTwoCoordinators(t *testing.T) {
	c := startZonedCluster(t, "abcaaaaa")
	for _, node := range c.listFollowers()[:2] {
		node.crash()
	}
	c.run(10 * time.Second)
	knownissue.ExpectFailure(t, "K1560", func(t knownissue.T) { require.True(t, c.hasLeaderAndLeases()) })
}

func TestClusterRecoversFromSlowlyStaggeredPowerLossWithoutOneNode(t *testing.T) {
	c := startZonedCluster(t, "abcabcabc")
	for _, node := range c.nodes {
		node.crash()
		c.run(8 * time.Second)
	}
	for _, node := range c.nodes[:len(c.nodes)-1] {
		node.start()
	}
	c.run(10 * time.Second)
	knownissue.ExpectFailure(t, "K1852", func(t knownissue.T) { require.True(t, c.hasLeaderAndLeases()) })
}

// The step precedes the first purge cutoff.
func TestEarlyStepBackInFormat6RaisesWriteTimeBaseLater(t *testing.T) {
	maxVersion := uint32(6)
	c := newCluster(t, 1, 3, func(config *Config) { config.MaxFormatVersion, config.FormatRaiseDelay = maxVersion, time.Second })
	setWallErrors(c.nodes, time.Hour)
	c.startAll()
	c.waitUntilPlacedAndStable()
	setWallErrors(c.nodes, 0)
	c.run(time.Second)
	leader := c.findLeader().layer
	leader.RequestTimeStep(leader.GetTimeStatus().MedianOffset)
	c.run(time.Second)
	c.runWithTimeError(time.Second, 0, timeTolerance)

	maxVersion = wire.Version
	c.crashAll()
	c.startAll()
	c.waitUntil("format 7", func() bool { return c.latestMap.HasWriteTimeBase() })
	c.run(10 * time.Second)
	knownissue.ExpectFailure(t, "K1851", func(t knownissue.T) { require.NotZero(t, c.latestMap.GetWriteTimeBase()) })
}
