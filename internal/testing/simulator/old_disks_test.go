package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// requireReadAwaitsThirdDisk restarts two of voters on oldDisks, and the other stopped nodes but the third voter on their own.
func (s *script) requireReadAwaitsThirdDisk(key string, voters []*node, oldDisks []*disk, expected int64) {
	clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
	voters[0].disk, voters[1].disk = oldDisks[0], oldDisks[1]
	for _, n := range s.nodes {
		if n != voters[2] && n.process == nil {
			s.startNode(n)
		}
	}
	s.await("a lease", voters[0].process.core.HasLease)
	read := s.startOperation(voters[0], &operation{key: key})
	s.runFor(20 * s.settings.leaseDuration)
	require.False(s.t, read.isDone)
	s.startNode(voters[2])
	require.NoError(s.t, s.awaitResult(read))
	require.Equal(s.t, expected, read.operation.result.observed.value)
}

// K1510
func TestOldDisksAfterLongTimeWithoutLeaderAwaitThird(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		t.Run(fmt.Sprint("all nodes lose power: ", losesPower), func(t *testing.T) {
			chosen := newStaticSettings(9)
			chosen.config.Membership.MaxLeaderlessTime = 2 * chosen.config.Membership.ContactTimeout
			runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
				token := s.acquireAndIncrement(voters[0], key)
				s.runFor(5 * s.settings.leaseDuration)
				coordinators := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !s.isCoordinator(n) })
				s.cutPower(coordinators[:(len(coordinators)+1)/2]...)
				oldDisks := []*disk{voters[0].disk.clone(0), voters[1].disk.clone(0)}
				s.runFor(2 * chosen.config.Membership.MaxLeaderlessTime)
				s.execute(voters[0].process, &operation{key: key, action: actionIncrement, token: token})
				if s.cutPower(voters...); losesPower {
					s.cutPower(s.nodes...)
				}
				s.requireReadAwaitsThirdDisk(key, voters, oldDisks, 2)
			})
		})
	}
}

// K1802: no coordinator has run meanwhile, and the other nodes have no map when they ask to join.
func TestReplicasAreOverdueBeforeRestartedNodeJoins(t *testing.T) {
	chosen := newStaticSettings(13)
	chosen.config.Membership.MaxLeaderlessTime = 2 * chosen.config.Membership.ContactTimeout
	runWithPlainVoters(t, chosen, func(s *script, key string, _ []*node) {
		s.cutPower(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !s.isCoordinator(n) })...)
		s.runFor(2 * chosen.config.Membership.MaxLeaderlessTime)
		s.cutPower(s.nodes...)
		lastIncarnation := s.invariants.newest.LastIncarnation
		for _, n := range s.nodes {
			if !s.isCoordinator(n) {
				s.assignAddress(n) // The leader sends its maps to the earlier address.
			}
		}
		s.startNodes()

		s.await("a join", func() bool { return s.invariants.newest.LastIncarnation > lastIncarnation })
		require.True(t, s.getPartition(key).GetCopiedSet()[0].IsOverdue)
	})
}

// K1617: the first voters to finish have their sync marks long before the repair ends.
func TestDiskFromLongRepairIsDetectedAsOld(t *testing.T) {
	chosen := newStaticSettings(9)
	placement := &chosen.config.Membership.Placement
	placement.RepairInterval = 20 * chosen.leaseDuration
	runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
		resumeRepair := s.network.addCut(&cut{sources: s.nodes, targets: voters[2:], kind: replication.KindCompareReply})
		s.await("a repair", func() bool { return s.getPartition(key).IsRepairing() })
		s.runFor(s.settings.leaseDuration)
		oldDisks := []*disk{voters[0].disk.clone(0), voters[1].disk.clone(0)}
		s.runFor(3 * placement.RepairInterval)
		s.execute(voters[0].process, &operation{key: key, action: actionIncrement})
		resumeRepair()
		s.await("the end of the repair", func() bool { return !s.getPartition(key).IsRepairing() })
		s.cutPower(voters...)
		s.requireReadAwaitsThirdDisk(key, voters, oldDisks, 1)
	})
}

// The disks end exactly as after a power loss at the time of the old copy, with one empty disk.
func TestThreeCoordinatorsKeepWritesThatOnlyOldAndEmptyDiskHad(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(fullCopyCount), func(s *script) {
		const key = "key"
		leader, lagging, emptied := s.findLeader(), s.listOthers()[0], s.listOthers()[1]
		s.execute(leader.process, &operation{key: key, action: actionIncrement})
		s.runFor(5 * s.settings.leaseDuration)
		oldDisk := leader.disk.clone(0)
		_, heal := s.splitOff([]*node{lagging})
		s.execute(leader.process, &operation{key: key, action: actionIncrement})
		s.cutPower(s.nodes...)
		heal()
		s.allowLoss()
		s.invariants = newInvariants(s.cluster) // The map reverts too.
		leader.disk, emptied.disk = oldDisk, newEmptyDisk()
		s.startNodes()

		read := s.startOperation(lagging, &operation{key: key})
		isReverted := s.awaitResult(read) == nil && read.operation.result.observed.value != 2
		isReported := isReverted && !s.invariants.newest.Settings.DataLoss.IsZero()
		s.allowLoss()
		knownissue.ExpectFailure(t, "K1617", func(t knownissue.T) { require.Equal(t, isReverted, isReported) })
	})
}

// K1444
func TestPartitionRecoversFromPowerLossBeforeFirstSyncOfNewVoter(t *testing.T) {
	chosen := newStaticSettings(9)
	chosen.immediateNoticeRate = 1
	runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
		s.acquireAndIncrement(voters[0], key)
		s.runFor(5 * s.settings.leaseDuration)
		added := s.addNode()
		added.zone = voters[2].zone
		s.startNode(added)
		added.process.beginStall(&added.process.syncStall)
		s.await("the join", added.process.core.HasLease)
		s.stopNode(voters[2], false)
		s.await("a substitute", func() bool { return len(s.getPartition(key).ClosedSets) > 0 })
		syncedDisk := added.disk.clone(0)
		s.cutPower(s.nodes...)
		added.disk = syncedDisk
		for _, n := range s.nodes {
			if n != voters[1] {
				s.startNode(n)
			}
		}
		s.runFor(20 * s.settings.leaseDuration)

		require.NoError(t, s.awaitResult(s.startOperation(voters[0], &operation{key: key})))
	})
}

// K1559: the leader expels itself while the two other voters are dead, but still members.
func TestLeaderKeepsOnlyIntactVoterBesideDeadMembers(t *testing.T) {
	chosen := newStaticSettings(3)
	chosen.partitionCount = 1
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.runFor(5 * chosen.leaseDuration)
		intact, emptied := s.findLeader(), s.listOthers()
		s.acquireAndIncrement(intact, "key")
		s.cutPower(emptied...)
		clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
		controlLog := emptied[1].disk.controlLog
		emptied[0].disk, emptied[1].disk = newEmptyDisk(), newEmptyDisk()
		emptied[1].disk.controlLog = controlLog // Three coordinators survive only one bad log (M6).
		intact.process.reportExit()
		s.runFor(tickInterval)
		s.startNodes()
		s.runFor(30 * chosen.leaseDuration)

		require.NoError(t, s.awaitResult(s.startOperation(intact, &operation{key: "key"})))
	})
}

// K1510 in an owner log.
func TestOldHolderDisksAfterLongTimeWithoutLeaderAreNoTail(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.Membership.MaxLeaderlessTime = 2 * chosen.config.Membership.ContactTimeout
	chosen.config.OwnerLog.FlushInterval = time.Hour
	runLogScript(t, chosen, func(s *logScript) {
		s.acquirePadded(s.owner)
		oldDisks := []*disk{s.partners[0].disk.clone(0), s.partners[1].disk.clone(0)}
		healLeaders := s.network.addCut(&cut{sources: s.voters, targets: s.voters, kind: messages.CoordinatorKind})
		s.runFor(2 * chosen.config.Membership.MaxLeaderlessTime)
		s.incrementValue(s.owner)
		s.cutPower(s.holders...)
		healLeaders()
		for index, n := range s.partners {
			n.disk = oldDisks[index]
			s.startNode(n)
		}
		finishRead := s.startBlockedRead()
		s.startNode(s.owner)
		finishRead()
	})
}
