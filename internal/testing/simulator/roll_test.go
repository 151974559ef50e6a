package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// K1320: the copy of the substitute never finishes.
func TestNodeThatRestartsAfterItsReservationIsReadyWithoutFullCopy(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, key string, voters []*node) {
		restarted := voters[0]
		s.acquireAndIncrement(voters[1], key)
		s.network.addCut(&cut{sources: s.nodes, targets: s.listOthers(voters...), kind: replication.KindFetchReply})
		s.drainAndStop(restarted)
		s.await("the start of the copy", func() bool { return s.getPartition(key).IsCopying })
		restarted.isRemoved = false
		s.startNode(restarted)
		s.await("readiness", restarted.process.core.IsReady)
		s.await("the end of the copy", func() bool { return len(s.getPartition(key).ClosedSets) == 0 })
		require.ElementsMatch(t, voters, s.listVoters(key))
	})
}

// K1322: a substitute replaces a member that runs, and never finishes its copy. The other two members
// restart on old disks, each as soon as the previous one is ready.
func TestOldDisksInTurnBesideReplacedVoterLoseNoWrite(t *testing.T) {
	chosen := newStaticSettings(9)
	chosen.config.Membership.Placement.ReplacementDelay = time.Minute
	runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
		replaced, first, second, client := voters[0], voters[1], voters[2], s.findLeader()
		s.runFor(s.settings.leaseDuration)
		firstDisk, secondDisk := first.disk.clone(0), second.disk.clone(0)
		s.execute(replaced.process, &operation{key: key, action: actionIncrement})
		clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
		resumeCopies := s.network.addCut(&cut{sources: s.nodes, targets: voters, kind: replication.KindFetchReply})
		s.network.addCut(&cut{sources: s.nodes, targets: s.listOthers(voters...), kind: replication.KindFetchReply})
		s.cutPower(first)
		s.awaitExpulsion(first)
		replaced.process.runStep(func() { replaced.process.core.Drain(0) })
		s.awaitRemovalFromSets(replaced)
		first.disk = firstDisk
		s.startNode(first)
		s.runFor(10 * s.settings.leaseDuration)
		require.True(t, first.process.core.HasLease())
		require.False(t, first.process.core.IsReady())

		resumeCopies()
		s.await("readiness", first.process.core.IsReady)
		require.True(t, replaced.process.core.HasLease())
		require.NotEmpty(t, s.getPartition(key).ClosedSets, "readiness must not wait for the substitute")
		s.cutPower(voters...)
		second.disk = secondDisk
		s.startNode(first)
		s.startNode(second)
		require.EqualValues(t, 1, s.readValue(client, key))
	})
}
