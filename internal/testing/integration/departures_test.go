package integration

import (
	"context"
	"iter"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestDeparturesYieldsEachMemberThatLeaves(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	cluster.WaitUntilSettled()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Timeout)
	defer cancel()
	next, stop := iter.Pull(cluster.Node(0).Departures(ctx))
	defer stop()
	requireDeparture := func(index int, reason string) {
		config := cluster.Config(index)
		departure, isOpen := next()
		for isOpen && departure.Name != config.Name { // A stall of the machine may expel others.
			departure, isOpen = next()
		}
		require.Equal(t, roamkv.Departure{Name: config.Name, Zone: config.Zone, Address: config.ListenAddress, Reason: reason}, departure)
	}
	require.NoError(t, cluster.Node(3).Drain(ctx))
	requireDeparture(3, roamkv.DepartureLeft)
	cluster.Stop(2)
	requireDeparture(2, roamkv.DepartureSilent)

	cluster.Stop(0)
	for isOpen := true; isOpen; {
		_, isOpen = next()
	}
	require.NoError(t, ctx.Err(), "Close must end the sequence")
}

func TestIsolatedNodeSaysSoAndCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Timeout)
	defer cancel()
	nextChange, stop := iter.Pull(cluster.Node(3).IsolationChanges(ctx))
	defer stop()
	requireChange := func(expected bool) {
		isIsolated, isOpen := nextChange()
		require.True(t, isOpen)
		require.Equal(t, expected, isIsolated)
	}
	departures, events := cluster.Node(3).Departures(ctx), subscribeToEvents(t, cluster.Node(3))
	requireDeparture := func(matches func(roamkv.Departure) bool) {
		for departure := range departures {
			if matches(departure) {
				return
			}
		}
		t.Fatal("the sequence has ended without the expected departure")
	}

	cluster.Isolate(3)
	requireChange(true)
	requireDeparture(func(d roamkv.Departure) bool { return d == roamkv.Departure{Reason: roamkv.DepartureIsolated} })
	handle, err := cluster.Node(0).Acquire(ctx, "key", roamkv.WithHolderLossEvent("will"))
	require.NoError(t, err)
	require.NoError(t, handle.Abandon(ctx))
	// In an overload, the expulsion follows the isolation (M16).
	waitUntil(t, func(t *assert.CollectT) {
		require.Nil(t, cluster.Internal(0).Map().FindMemberByName(cluster.Config(3).Name))
	})

	cluster.Heal(3)
	requireChange(false)
	requireDeparture(func(d roamkv.Departure) bool { return d.Name == cluster.Config(3).Name })
	require.Equal(t, "key", receiveValue(t, events).Key)
}

// Three zones of three nodes have six coordinators, so neither half of those can elect a leader (N9).
func TestNodeThatReachesMostMembersWithoutLeaderIsNotIsolated(t *testing.T) {
	t.Parallel()
	nodeCount := 0
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 9, Configure: func(config *roamkv.Config) {
		config.Zone = "zone-" + strconv.Itoa(nodeCount%3)
		nodeCount++
	}})
	// A first coordinator that was slow to start may have been replaced.
	var coordinators, others []int
	waitUntil(t, func(t *assert.CollectT) {
		coordinators, others = nil, nil
		members := cluster.Node(0).Status().Members
		for index := range cluster.Len() {
			if slices.ContainsFunc(members, func(member roamkv.Member) bool {
				return member.Coordinator && member.Name == cluster.Config(index).Name
			}) {
				coordinators = append(coordinators, index)
			} else {
				others = append(others, index)
			}
		}
		require.Len(t, coordinators, 6)
		known := cluster.Internal(others[0]).Status().Coordinators
		require.Len(t, known, 6)
		for _, coordinator := range known {
			require.True(t, coordinator.IsRaftVoter)
		}
	})
	cluster.Stop(coordinators[:3]...)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for range cluster.Node(others[0]).IsolationChanges(ctx) {
		t.Fatal("the node is isolated")
	}
	require.False(t, cluster.Internal(others[0]).HasLease())
}

func TestDeparturesAtOutdatedNodeOmitEarlierOnes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Timeout)
	defer cancel()
	cluster.Isolate(3)
	require.True(t, cluster.Internal(3).WaitForIsolation(ctx, true))
	cluster.Stop(1)
	waitUntil(t, func(t *assert.CollectT) {
		require.Nil(t, cluster.Internal(0).Map().FindMemberByName(cluster.Config(1).Name))
	})
	cluster.StartNodes(1)

	next, stop := iter.Pull(cluster.Node(3).Departures(ctx))
	defer stop()
	departure, _ := next()
	require.Equal(t, roamkv.Departure{Reason: roamkv.DepartureIsolated}, departure)
	cluster.Heal(3)

	departure, _ = next()
	require.Equal(t, roamkv.Departure{Reason: roamkv.DepartureGap}, departure)
	cluster.WaitUntilSettled()
	cluster.Stop(2)
	for departure.Name != cluster.Config(2).Name {
		departure, _ = next()
		require.NoError(t, ctx.Err())
		require.NotEqual(t, roamkv.DepartureGap, departure.Reason)
	}
}
