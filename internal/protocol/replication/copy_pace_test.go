package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

// pacedCopy is a cluster in which d copies the set abc, after a crash of the named nodes.
type pacedCopy struct{ *testCluster }

const pacedKeyCount = 4000

func startPacedCopy(t *testing.T, crashed, nextSet string, holder uint64) pacedCopy {
	config := DefaultConfig()
	config.WorkPerTick, config.CopyWindow = 64, 1
	c := newEmptyCluster(t, config, clustermap.Settings{PartitionCount: 128, FormatVersion: wire.Version}, "abcdep")
	c.openSet("abc")
	c.finishReconfiguration()
	for index := range pacedKeyCount {
		key, copied := fmt.Sprint("device:", index), makeCopy(1, 1, "value")
		copied.Holder = holder
		for _, name := range []string{"a", "b", "c"} {
			c.getNode(name).store.Put(uint32(c.getMap().HashKey(key)), key, copied)
		}
	}
	c.crash(crashed)
	c.switchSet(nextSet)
	c.changeSets((*clustermap.Partition).StartCopy)
	c.installEverywhere()
	return pacedCopy{c}
}

// countCopiesDuring returns how many copies d fetches in 300 ticks, which each have loadCount loads.
func (c pacedCopy) countCopiesDuring(loadCount int) uint64 {
	fetchedCount := c.getNode("d").voter.Stats().FetchedCopies
	for range 300 {
		for index := range loadCount {
			c.getNode("p").client.Load(fmt.Sprint("device:", index), uint64(10+index), nil)
		}
		c.runFor(tickInterval, allPackets)
	}
	return c.getNode("d").voter.Stats().FetchedCopies - fetchedCount
}

var attachedHolder = versioned.EncodeHolderProcess(3, 30_000)

func TestCopyYieldsForAsLongAsItsSourcesServeTakeovers(t *testing.T) {
	fullCount := startPacedCopy(t, "c", "abd", attachedHolder).countCopiesDuring(0)
	c := startPacedCopy(t, "c", "abd", attachedHolder)
	c.countCopiesDuring(4)

	yieldingCount := c.countCopiesDuring(4)
	require.Positive(t, yieldingCount)
	require.Less(t, yieldingCount, fullCount/4)

	require.Greater(t, c.countCopiesDuring(0), fullCount/2, "the takeovers have ended")
}

func TestCopyDoesNotYieldWithoutNeedOrAtRisk(t *testing.T) {
	fullCount := startPacedCopy(t, "c", "abd", attachedHolder).countCopiesDuring(0)
	overdue := startPacedCopy(t, "c", "abd", attachedHolder)
	// The copy must count the last 100 ticks itself.
	overdue.getNode("d").voter.copies.pace.yieldTickCount = maxYieldTickCount - 100
	overdue.countCopiesDuring(4)
	for name, c := range map[string]pacedCopy{
		"loads of offline devices": startPacedCopy(t, "c", "abd", 0),
		"one running node":         startPacedCopy(t, "bc", "ade", attachedHolder),
		"past the limit":           overdue,
	} {
		require.Greater(t, c.countCopiesDuring(4), fullCount/2, name)
	}
}

// After a power cut, the first node to be ready would otherwise get all devices for a minute.
func TestCopyThatDelaysReadinessDoesNotYield(t *testing.T) {
	for name, expected := range map[string]struct {
		returnNode func(*testCluster)
		isUrgent   bool
	}{
		"restart":    {func(c *testCluster) { c.restart("c") }, true},
		"empty disk": {func(c *testCluster) { c.restartOn("c", replicationtest.NewStore()) }, false},
		"rejoin":     {func(c *testCluster) { c.expel("c"); c.rejoin("c") }, false},
	} {
		c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, FormatVersion: wire.Version}, "abcp")
		c.openSet("abc")
		c.finishReconfiguration()
		expected.returnNode(c)
		c.switchSet("abc")
		c.changeSets((*clustermap.Partition).StartCopy)
		c.installEverywhere()

		voter := c.getNode("c").voter
		require.Equal(t, expected.isUrgent, voter.isCopyUrgent(voter.newCopyTask(0)), name)
	}
}

// K1321: c is no voter, so only the copy of d ends its wait.
func TestCopyThatDelaysFormerVoterDoesNotYield(t *testing.T) {
	drain := func(c *testCluster) {
		member := *c.getMap().FindMemberByName("c")
		member.Draining = true
		c.applyDelta(clustermap.Delta{Members: []clustermap.Member{member}})
	}
	for name, expected := range map[string]struct {
		changeNode func(*testCluster)
		isUrgent   bool
	}{
		"restart": {func(c *testCluster) { c.restart("c") }, true},
		"drain":   {drain, true},
		"rejoin":  {func(c *testCluster) { c.expel("c"); c.rejoin("c") }, false},
		"move":    {func(*testCluster) {}, false},
	} {
		c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, FormatVersion: wire.Version}, "abcdp")
		c.openSet("abc")
		c.finishReconfiguration()
		expected.changeNode(c)
		c.switchSet("abd")
		c.changeSets((*clustermap.Partition).StartCopy)
		c.installEverywhere()

		voter := c.getNode("d").voter
		require.Equal(t, expected.isUrgent, voter.isCopyUrgent(voter.newCopyTask(0)), name)
	}
}

// One load in each tick of 10 ms leaves the voters idle.
func TestCopyDoesNotYieldToFewTakeovers(t *testing.T) {
	fullCount := startPacedCopy(t, "c", "abd", attachedHolder).countCopiesDuring(0)
	c := startPacedCopy(t, "c", "abd", attachedHolder)
	c.countCopiesDuring(1)

	require.Greater(t, c.countCopiesDuring(1), fullCount/2)
}

func TestVoterIsBusyOnlyWhileTakeoversWaitForItsReads(t *testing.T) {
	for readTime, isBusy := range map[time.Duration]bool{0: false, minLateReadTime: true} {
		c := newSetCluster(t)
		source, copied := c.getNode("a"), makeCopy(1, 1, "value")
		copied.Holder = attachedHolder
		for index := range 8 * minBusyLoadCount {
			key := fmt.Sprint("device:", index)
			source.store.Put(0, key, copied)
			source.voter.Receive(c.getNode("p").member.Incarnation, &LoadRequest{Claim: Claim{ConfigNumber: c.getMap().Partitions[0].ConfigNumber, Key: key, Sequence: 2}})
		}
		c.now += readTime
		source.finishReads()

		require.Equal(t, isBusy, source.voter.copies.pace.isBusy())
	}
}
