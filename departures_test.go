package roamkv_test

import (
	"context"
	"iter"
	"testing"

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
	requireDeparture(3, "left")
	cluster.Stop(2)
	requireDeparture(2, "silent")

	cluster.Stop(0)
	for isOpen := true; isOpen; {
		_, isOpen = next()
	}
	require.NoError(t, ctx.Err(), "Close must end the sequence")
}
