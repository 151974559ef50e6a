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

// storeCopies gives only the first voter count copies with header, whose keys begin with prefix.
func (c *testCluster) storeCopies(prefix string, count int, header versioned.Header) {
	first := c.getNode("a")
	header.Version.Sequence = 1
	for index := range count {
		key := fmt.Sprint(prefix, index)
		first.store.Put(uint32(c.getMap().HashKey(key)), key, versioned.Copy{Header: header})
		first.voter.expiry.trackExpiry(c.getMap().HashKey(key), key, header)
	}
}

// runWithHintRate lets the first voter send hintsPerTick hints in each tick, each of which ends its key.
func (c *testCluster) runWithHintRate(duration time.Duration, hintsPerTick int) {
	first := c.getNode("a")
	first.voter.config.MaxExpiryHintsPerTick = hintsPerTick
	for range duration / tickInterval {
		hintCount := len(first.hints)
		c.tick()
		for _, key := range first.hints[hintCount:] {
			first.store.Put(uint32(c.getMap().HashKey(key)), key, makeTombstone(1, 2))
		}
	}
}

func TestBacklogOfHintsDelaysNoOtherCohort(t *testing.T) {
	const backlogCount, unrelatedCount = 2 * maxCohortKeys, 10
	makeHeaders := map[string]func(c *testCluster, offset time.Duration) versioned.Header{
		"deadline": func(c *testCluster, offset time.Duration) versioned.Header {
			return versioned.Header{Deadline: (c.now + offset).Milliseconds()}
		},
		"will": func(c *testCluster, _ time.Duration) versioned.Header {
			return versioned.Header{Holder: uint64(c.getNode("p").member.Incarnation) | versioned.HolderPreloadBit}
		},
		"detachment": func(c *testCluster, _ time.Duration) versioned.Header {
			return versioned.Header{Holder: uint64(c.getNode("p").member.Incarnation)}
		},
	}
	for backlogName, makeBacklog := range makeHeaders {
		for unrelatedName, makeUnrelated := range makeHeaders {
			if backlogName == unrelatedName && backlogName != "deadline" {
				continue
			}
			t.Run(unrelatedName+" beside "+backlogName, func(t *testing.T) {
				c := newCluster(t, DefaultConfig())
				interval := c.config.ExpiryInterval
				c.storeCopies("backlog", backlogCount, makeBacklog(c, 0))
				c.startAbsence()
				c.runWithHintRate(2*interval, 1)
				c.storeCopies("unrelated", unrelatedCount, makeUnrelated(c, interval/10))

				c.runWithHintRate(interval*3/2, 1)

				for index := range unrelatedCount {
					require.Contains(t, c.getNode("a").hints, fmt.Sprint("unrelated", index))
				}
				c.runWithHintRate(2*interval, 100)
				require.Len(t, c.getNode("a").hints, backlogCount+unrelatedCount)
			})
		}
	}
}

func TestFullCohortSearchesItsOtherKeysLater(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	header, interval := versioned.Header{Deadline: 1}, c.config.ExpiryInterval
	c.storeCopies("first", 2*maxCohortKeys, header)
	c.runWithHintRate(interval*3/2, 1)
	c.storeCopies("second", maxCohortKeys, header)
	c.runWithHintRate(2*interval, 1)
	require.LessOrEqual(t, len(c.getNode("a").voter.expiry.dueKeys), 2*maxCohortKeys)

	c.runWithHintRate(2*interval, 100)

	require.Len(t, c.getNode("a").hints, 3*maxCohortKeys)
	require.Empty(t, c.getNode("a").voter.expiry.dueKeys)
}

func TestWindowOfHintsGrowsOnlyWhileBacklogDoes(t *testing.T) {
	const keysPerRound = 500
	c := newCluster(t, DefaultConfig())
	voter, interval := c.getNode("a").voter, c.config.ExpiryInterval
	for round := range 20 {
		c.storeCopies(fmt.Sprint(round, ":"), keysPerRound, versioned.Header{Deadline: (c.now + interval).Milliseconds()})
		c.runWithHintRate(interval, voter.GetHintGrowth())
	}
	require.Less(t, 20*keysPerRound-len(c.getNode("a").hints), 5*keysPerRound)

	c.storeCopies("mass", 10*keysPerRound, versioned.Header{Deadline: (c.now + interval).Milliseconds()})
	c.runWithHintRate(8*interval, 1)
	require.Equal(t, 1, voter.GetHintGrowth())
}

func TestDepartureCausesNoSearchBeforeShortestLimit(t *testing.T) {
	const limit = 20 * time.Second
	c := newCluster(t, DefaultConfig())
	first := c.getNode("a")
	c.storeCopies("held", 1, versioned.Header{Holder: versioned.EncodeHolderProcess(uint64(c.getNode("p").member.Incarnation), limit.Milliseconds())})
	c.changePartitions(func(p *clustermap.Partition) { p.Home = c.getNode("f").member.Incarnation })
	timeline := presence.NewTimeline(time.Hour)
	confirmMap := func() {
		c.installEverywhere()
		timeline = timeline.WithMap(c.getMap()).WithGrant(presence.Grant{Epoch: c.getMap().Epoch, Time: first.Now().UnixMilli()})
		first.voter.SetTimeline(timeline)
	}
	confirmMap()
	c.runFor(2*c.config.ExpiryInterval, allPackets)
	confirmMap()
	first.store.VisitedKeyCount = 0

	c.expel("p")
	confirmMap()
	c.runFor(limit-c.config.ExpiryInterval, allPackets)

	require.Zero(t, first.store.VisitedKeyCount)
	c.runFor(c.config.ExpiryInterval*3/2, allPackets)
	require.Equal(t, []string{"held0"}, first.hints)
}
