package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func startClusterWithCeiling(t *testing.T) *cluster {
	c := newCluster(t, 1, 3, nil)
	first := c.nodes[0]
	first.disk = nil
	settings := clustermap.Settings{ClusterID: testClusterID, PartitionCount: 8, InitialNodeCount: 3, FirstHomeTerm: 1000, CounterBits: clustermap.CounterBits}
	require.NoError(t, CreateCluster(first.newConfig(), settings, c.listFirstNames(3), first))
	c.startAll()
	c.waitUntilPlacedAndStable()
	return c
}

func TestTermsRiseNoFasterThanCeiling(t *testing.T) {
	c := startClusterWithCeiling(t)
	for range 2 {
		startTerm := c.latestMap.FindHighestHomeTerm()
		const duration = 10 * time.Second
		for endsAt := c.now + duration; c.now < endsAt; c.step() {
			ending := clustermap.HomeTermID{Term: c.latestMap.Partitions[0].HomeTerm}
			c.findLeader().layer.getLeader().Receive("", &messages.TermRequest{Terms: []clustermap.HomeTermID{ending}})
			require.Less(t, c.latestMap.FindHighestHomeTerm(), 1000+uint64(c.now/clustermap.TermInterval))
		}
		require.Greater(t, c.latestMap.FindHighestHomeTerm(), startTerm+uint64(duration/clustermap.TermInterval)*8/10)

		c.crashAll()
		c.startAll()
		c.waitUntilStable()
	}
}

func TestDelayedTermRequestEndsNoLaterTerm(t *testing.T) {
	c := startClusterWithCeiling(t)
	term := c.latestMap.Partitions[0].HomeTerm
	for range 2 {
		c.listFollowers()[0].layer.RequestNewTerms([]clustermap.HomeTermID{{Term: term}, {Partition: 99, Term: term}})
		c.run(time.Second)
		require.Equal(t, term+1, c.latestMap.Partitions[0].HomeTerm)
	}
}

// K1442
func TestTermIsRenewedWhileEveryPassChangesMap(t *testing.T) {
	c := newCluster(t, 1, 3, func(config *Config) {
		config.EpochIntervalPerMember, config.Placement.RebalanceDelay = 20*time.Millisecond, time.Hour
	})
	c.startAll()
	c.waitUntilPlacedAndStable()
	addJoiners := func(duration time.Duration) {
		for endsAt := c.now + duration; c.now < endsAt; c.run(50 * time.Millisecond) {
			c.addNode("zone0").start()
		}
	}
	addJoiners(200 * time.Millisecond)
	before := c.latestMap

	c.findLeader().layer.getLeader().Receive("", &messages.TermRequest{Terms: []clustermap.HomeTermID{{Term: before.Partitions[0].HomeTerm}}})
	addJoiners(time.Second)

	require.Equal(t, before.Partitions[0].Home, c.latestMap.Partitions[0].Home)
	require.Equal(t, before.Partitions[0].HomeTerm+1, c.latestMap.Partitions[0].HomeTerm)
}
