package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

func TestPurgeWaitsForCommitAndDeadline(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	tombstone := makeTombstone(1, 1)
	tombstone.Deadline = (c.now + time.Second).Milliseconds()
	c.changePartitions(func(p *clustermap.Partition) { p.PurgeCutoff = tombstone.Deadline })
	c.installEverywhere()
	c.write("ab", "key", tombstone)
	c.reconfigure("abc")
	c.requireHeld("abc", "key", tombstone)

	c.runFor(time.Second, allPackets)
	for _, next := range []string{"abc", ""} {
		c.setNext(next)
		c.installEverywhere()
		c.runFor(time.Second, allPackets)
		c.requireHeld("abc", "key", tombstone)
	}
	c.reconfigure("abc")
	c.requireHeld("abc", "key", noCopy)
}

func TestPurgeStopsAtCutoff(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	tombstone := makeTombstone(1, 1)
	tombstone.Deadline = c.now.Milliseconds()
	c.write("abc", "key", tombstone)
	for index, expected := range []versioned.Copy{tombstone, noCopy} {
		c.changePartitions(func(p *clustermap.Partition) { p.PurgeCutoff = tombstone.Deadline - 1 + int64(index) })
		c.reconfigure("abc")
		c.requireHeld("abc", "key", expected)
	}
}

func TestPurgeNeedsExactVersionInEveryList(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "purged", makeTombstone(1, 1))
	c.write("abc", "recreated", makeTombstone(2, 1))
	c.write("abc", "unlisted", makeCopy(3, 1, "value"))
	c.write("abc", "rewritten", makeTombstone(4, 1))
	c.setNext("abc")
	c.install("c")
	c.runUntilIdle(func(p packet) bool {
		return p.from.member.Name == "c" && p.kind == KindCompareRequest || p.to.member.Name == "c"
	})
	require.Equal(t, c.getMap().Partitions[0].ConfigNumber, c.getNode("c").reports[0].number)

	// Node c has fixed its list, and a and b have not.
	delayed := c.takePackets()
	c.write("ab", "unlisted", makeTombstone(3, 2))
	c.write("ab", "rewritten", makeTombstone(4, 2))
	c.packets = delayed
	c.runUntilIdle(allPackets)
	c.write("abc", "recreated", makeCopy(2, 2, "value"))
	c.finishReconfiguration()
	c.requireHeld("abc", "purged", noCopy)
	c.requireHeld("abc", "recreated", makeCopy(2, 2, "value"))
	c.requireHeld("ab", "unlisted", makeTombstone(3, 2))
	c.requireHeld("ab", "rewritten", makeTombstone(4, 2))
}

func TestLostTombstoneListPostponesPurge(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeTombstone(1, 1))
	c.setNext("abc")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	c.commit()
	c.installEverywhere()
	c.runFor(2*c.config.PurgeTimeout, matchNodes("ab"))
	c.requireHeld("abc", "key", makeTombstone(1, 1))
	require.Empty(t, c.getNode("a").voter.purges)
	c.reconfigure("abc")
	c.requireHeld("abc", "key", noCopy)
}

func TestDiscardRemovesMarkFirstAfterDelay(t *testing.T) {
	config := DefaultConfig()
	config.DiscardDelay, config.WorkPerTick = time.Second, 10*mutationCost
	c := newCluster(t, config)
	c.fillVoters(50)
	c.reconfigure("bc")
	former := c.getNode("a")
	c.runFor(config.DiscardDelay/2, allPackets)
	require.NotZero(t, former.store.GetSyncMark(0))

	for range config.DiscardDelay / tickInterval {
		c.tick()
	}
	require.Equal(t, uint64(50), former.voter.Stats().DiscardedCopies)
	former.store.Crash(1)
	require.Zero(t, former.store.GetSyncMark(0))
	c.requireHeld("a", "device:0", makeCopy(1, 1, kilobyteValue))
}

func TestDataIsKeptWhileNameHasReplica(t *testing.T) {
	config := DefaultConfig()
	config.DiscardDelay = time.Second
	c := newCluster(t, config)
	c.fillVoters(1)
	c.reconfigure("bc")
	c.reconfigure("abc")
	c.restart("b")
	c.runFor(3*config.DiscardDelay, allPackets)
	c.requireHeld("abc", "device:0", makeCopy(1, 1, kilobyteValue))
}

// startAbsence expels the node p, and gives every voter a timeline that confirms that.
func (c *testCluster) startAbsence() {
	c.expel("p")
	c.changePartitions(func(p *clustermap.Partition) { p.Home = c.getNode("f").member.Incarnation })
	c.installEverywhere()
	unconfirmed := presence.NewTimeline(time.Hour).WithMap(c.getMap())
	for _, node := range c.nodes {
		node.voter.SetTimeline(unconfirmed)
		node.voter.SetTimeline(unconfirmed.WithGrant(presence.Grant{Epoch: c.getMap().Epoch, Time: node.Now().UnixMilli()}))
	}
}

func TestVoterHintsWhenAbsenceReachesLimit(t *testing.T) {
	const limit = 20 * time.Second
	for preloadBit, leadRounds := range map[uint64]time.Duration{0: 0, versioned.HolderPreloadBit: preloadRounds} {
		c := newCluster(t, DefaultConfig())
		held, interval := makeTombstone(1, 1), c.config.ExpiryInterval
		held.Holder = versioned.EncodeHolderProcess(uint64(c.getNode("p").member.Incarnation), limit.Milliseconds()) | preloadBit
		c.write("abc", "held", held)
		c.startAbsence()

		c.runFor(limit-leadRounds*interval-interval/2, allPackets)
		require.Empty(t, c.getNode("a").hints)
		c.runFor(interval, allPackets)
		require.Equal(t, []string{"held"}, c.getNode("a").hints)
		require.Empty(t, c.getNode("b").hints)
		c.runFor(crashFallbackRounds*interval, allPackets)
		require.Equal(t, []string{"held"}, c.getNode("b").hints)
	}
}

func TestVoterHintsForEventsOfAbsentHolder(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	held := makeTombstone(1, 1)
	held.Holder = versioned.EncodeHolderProcess(uint64(c.getNode("p").member.Incarnation), time.Hour.Milliseconds()) | versioned.HolderEventsBit
	c.write("abc", "held", held)
	c.runFor(3*c.config.ExpiryInterval, allPackets)
	require.Empty(t, c.getNode("a").hints)

	c.startAbsence()
	c.runFor(c.config.ExpiryInterval*3/2, allPackets)

	require.Equal(t, []string{"held"}, c.getNode("a").hints)
}

func TestFirstLiveVoterHintsAtExpiredCopies(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	interval := c.config.ExpiryInterval
	expiring, tombstone, held := makeCopy(1, 1, "value"), makeTombstone(2, 1), makeCopy(3, 1, "value")
	expiring.Deadline, tombstone.Deadline = (c.now + 3*interval).Milliseconds(), 1
	held.Holder = uint64(c.getNode("p").member.Incarnation)
	c.write("abc", "expiring", expiring)
	c.write("abc", "tombstone", tombstone)
	c.write("abc", "held", held)
	c.runFor(2*interval, allPackets)
	require.Empty(t, c.getNode("a").hints)
	c.runFor(2*interval, allPackets)
	require.Equal(t, []string{"expiring"}, c.getNode("a").hints)
	require.Empty(t, c.getNode("b").hints)

	c.write("abc", "expiring", makeTombstone(1, 2))
	c.runFor(2*interval, allPackets)
	c.expel("a")
	c.startAbsence()
	c.runFor(interval/2, allPackets)
	require.Empty(t, c.getNode("b").hints, "the holder's devices reconnect first")
	c.runFor(interval, allPackets)
	require.Equal(t, []string{"held"}, c.getNode("b").hints)
	require.Empty(t, c.getNode("c").hints)
	c.runFor(interval, allPackets)
	require.Equal(t, []string{"held", "held"}, c.getNode("b").hints)
}

func TestOtherVotersHintIfFirstMissedWrite(t *testing.T) {
	for hasDeparted, delayRounds := range map[bool]time.Duration{true: departureDelayRounds + crashFallbackRounds, false: fallbackDelayRounds} {
		c := newCluster(t, DefaultConfig())
		held := makeTombstone(1, 1)
		if held.Holder = versioned.EncodeHolderDeadline(c.getNode("b").Now().UnixMilli()); hasDeparted {
			held.Holder = uint64(c.getNode("p").member.Incarnation)
		}
		if c.write("bc", "held", held); hasDeparted {
			c.startAbsence()
		}

		c.runFor(delayRounds*c.config.ExpiryInterval-c.config.ExpiryInterval/2, matchNodes("abc"))
		require.Empty(t, c.getNode("b").hints)
		c.runFor(c.config.ExpiryInterval*3/2, matchNodes("abc"))
		require.Empty(t, c.getNode("a").hints)
		require.Equal(t, []string{"held"}, c.getNode("b").hints)
	}
}

func TestTombstoneWithHolderIsHintedAndNotPurged(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	attached, detached := makeTombstone(1, 1), makeTombstone(2, 1)
	attached.Holder = uint64(c.getNode("p").member.Incarnation)
	detached.Holder = versioned.EncodeHolderDeadline((c.now + time.Minute).Milliseconds())
	c.write("abc", "attached", attached)
	c.write("abc", "detached", detached)

	c.reconfigure("abc")
	c.runFor(time.Minute/2, allPackets)
	c.requireHeld("abc", "attached", attached)
	c.requireHeld("abc", "detached", detached)
	require.Empty(t, c.getNode("a").hints)

	c.runFor(time.Minute, allPackets)
	require.Contains(t, c.getNode("a").hints, "detached")
	require.NotContains(t, c.getNode("a").hints, "attached")
}

func TestExpiryHintsArePaced(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	keyCount := 6 * c.config.MaxExpiryHintsPerTick
	for index := range keyCount {
		c.write("abc", fmt.Sprint(index), versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1}, Deadline: 1}})
	}
	voter := c.getNode("a")
	for range c.config.ExpiryInterval * 3 / 2 / tickInterval {
		hintCount := len(voter.hints)
		voter.refusesHints = !voter.refusesHints
		c.tick()
		require.LessOrEqual(t, len(voter.hints)-hintCount, c.config.MaxExpiryHintsPerTick)
	}
	require.Len(t, voter.hints, keyCount)
}
