package simulator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// M9: one voter is absent while another crashes, and then drains before it has rejoined.
func TestDrainOfExpelledVoterAwaitsItsPartitions(t *testing.T) {
	for name, isRestarted := range map[string]bool{"cut off": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			chosen := newQuietSettings(7)
			separateVotersFromCoordinators(&chosen, nil)
			runOnHealthyCluster(t, chosen, func(s *script) {
				key := s.findKey()
				voters := s.getPartition(key).Voters
				draining, crashed, survivor := s.findNode(voters[0].Incarnation), s.findNode(voters[1].Incarnation), s.findNode(voters[2].Incarnation)
				s.acquireAndIncrement(survivor, key)
				heal := s.cutBothWays([]*node{draining}, s.nodes)
				s.stopNode(crashed, false)
				// One restarted disk is no source by itself.
				s.stopNode(survivor, false)
				s.startNode(survivor)
				s.runFor(5 * chosen.leaseDuration)
				if isRestarted {
					s.stopNode(draining, false)
					s.startNode(draining)
				}
				drainedCore := draining.process.core
				drainedCore.Drain(0)
				heal()
				s.await("the drain has finished", drainedCore.HasLeft)
				s.stopNode(draining, false)

				require.False(t, slices.ContainsFunc(s.getPartition(key).Voters, func(voter clustermap.Replica) bool { return voter.Name == draining.name }))
				s.acquireAndIncrement(survivor, key)
				require.EqualValues(t, 2, s.readValue(survivor, key))
			})
		})
	}
}

// M9: a voter restarts on an empty disk, and drains while the leader holds its join request.
func TestDrainAwaitsRequestedJoin(t *testing.T) {
	chosen := newQuietSettings(7)
	separateVotersFromCoordinators(&chosen, nil)
	runOnHealthyCluster(t, chosen, func(s *script) {
		draining := s.findNode(s.getPartition(s.findKey()).Voters[0].Incarnation)
		s.stopNode(draining, true)
		draining.disk = newEmptyDisk()
		s.startNode(draining)
		s.await("the join request", func() bool { return draining.process.core.Status().Leader != "" })
		s.runFor(chosen.leaseDuration / 2)
		drainedCore := draining.process.core
		require.Zero(t, drainedCore.Self())
		drainedCore.Drain(0)
		s.await("the drain has finished", drainedCore.HasLeft)

		require.Nil(t, s.invariants.newest.FindMemberByName(draining.name))
		newInjector(s.workload).checkDrained(draining.process)
	})
}

// M9: a write of the node's own client is slow when the node becomes ready to leave.
func TestDrainLeavesNoOutcomeUnknown(t *testing.T) {
	chosen := newQuietSettings(7)
	runOnHealthyCluster(t, chosen, func(s *script) {
		draining, key := s.nodes[0], s.findKey()
		s.acquireAndIncrement(s.nodes[1], key)
		drainedCore := draining.process.core
		drainedCore.SetAwaitsFrontEnds(true)
		drainedCore.Drain(0)
		s.runFor(2 * chosen.config.Ownership.RequestTimeout)
		require.True(t, drainedCore.IsReadyToLeave())
		answers := s.holdMessages("lookup.Answer")
		started := s.startOperation(draining, &operation{key: key, action: actionIncrement})

		drainedCore.SetAwaitsFrontEnds(false)
		s.runFor(chosen.leaseDuration)
		late := s.startOperation(draining, &operation{key: key, action: actionIncrement})
		s.releaseMessages(answers)

		require.NoError(t, s.awaitResult(started))
		require.ErrorIs(t, s.awaitResult(late), clientapi.ErrUnavailable)
		s.await("the drain has finished", drainedCore.HasLeft)
		require.EqualValues(t, 2, s.readValue(s.nodes[1], key))
	})
}
