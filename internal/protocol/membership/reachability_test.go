package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// reportDelay is how long core takes to withdraw a report after the peer has answered.
const reportDelay = 350 * time.Millisecond

func TestPausesOfPeersAreNoBrokenLink(t *testing.T) {
	c := startCluster(t, 8)
	members := c.listPlainMembers()
	observer, paused := members[0], members[1:4]
	var silentPeers []clustermap.Incarnation
	for index, node := range paused {
		node.pause(800*time.Millisecond + time.Duration(index)*reportDelay)
		silentPeers = append(silentPeers, node.self)
	}
	c.run(800 * time.Millisecond)
	for index := range len(paused) + 1 {
		observer.layer.SetHealth(HealthReport{SilentPeers: silentPeers[index:]})
		c.run(reportDelay)
	}
	require.Zero(t, c.latestMap.FindMember(observer.self).Demotion)

	observer.layer.SetHealth(HealthReport{SilentPeers: silentPeers[2:]})
	c.run(2 * time.Second)
	require.Equal(t, clustermap.BrokenLink, c.latestMap.FindMember(observer.self).Demotion)
}

func TestReportFromPauseExpelsOnlyIfItOutlastsThePause(t *testing.T) {
	for _, isWithdrawn := range []bool{true, false} {
		c := startCluster(t, 8)
		observer, paused := c.listPlainMembers()[0], c.listPlainMembers()[1]
		incarnations := c.listIncarnations()
		paused.layer.SetBacklogged(true)
		c.run(2 * time.Second)
		paused.pause(3 * time.Second)
		c.run(1500 * time.Millisecond)
		observer.layer.SetUnreachable([]clustermap.Incarnation{paused.self})
		c.run(1500*time.Millisecond + reportDelay)
		if isWithdrawn {
			observer.layer.SetUnreachable(nil)
		}
		// These pauses begin after the report, and so do not explain it.
		for range 4 {
			paused.pause(600 * time.Millisecond)
			c.run(900 * time.Millisecond)
		}
		require.Equal(t, isWithdrawn, slices.Equal(incarnations, c.listIncarnations()))
	}
}

// An overloaded member hears from each peer in the end, but from some only after many seconds.
func TestReportsOfMemberWhoseSilencesEndExpelOnlyMuchLater(t *testing.T) {
	for _, isReporter := range []bool{true, false} {
		c := startCluster(t, 8)
		members, incarnations := c.listPlainMembers(), c.listIncarnations()
		setReports := func(peers ...*testNode) {
			var reported []clustermap.Incarnation
			for _, peer := range members[1:3] {
				peer.layer.SetUnreachable(nil)
			}
			for _, peer := range peers {
				if isReporter {
					reported = append(reported, peer.self)
				} else {
					peer.layer.SetUnreachable([]clustermap.Incarnation{members[0].self})
				}
			}
			members[0].layer.SetUnreachable(reported)
			c.run(300 * time.Millisecond)
		}
		setReports(members[2])
		startedAt := c.now
		for slices.Equal(incarnations, c.listIncarnations()) && c.now < startedAt+time.Minute {
			setReports(members[1])
			setReports(members[1], members[2])
		}
		require.InDelta(t, 40, (c.now - startedAt).Seconds(), 5)
	}
}

func TestRoundTripsOfCutOffMemberShowNoOverload(t *testing.T) {
	c := startCluster(t, 5)
	cutOff, observers := c.nodes[4], c.nodes[:2]
	incarnation := cutOff.self
	cutOff.layer.SetHealth(HealthReport{RoundTrips: []RoundTrip{{observers[0].self, time.Second}}})
	for _, observer := range observers {
		observer.layer.SetHealth(HealthReport{RoundTrips: []RoundTrip{{incarnation, time.Second}}})
		observer.layer.SetUnreachable([]clustermap.Incarnation{incarnation})
	}
	require.Less(t, c.waitUntilExpelled(incarnation), 4*DefaultConfig().LeaseDuration)
}
