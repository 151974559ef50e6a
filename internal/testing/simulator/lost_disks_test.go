package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// emptyDiskScenario is a key whose last write is only on two disks that are not mounted.
type emptyDiskScenario struct {
	key       string
	emptied   []*node
	unmounted []*disk
	lagging   *node
}

// runWithTwoEmptyDisks runs steps once the emptied nodes have restarted. They are coordinators too,
// and have formed a set of two. The lagging node may also have missed its own expulsion.
func runWithTwoEmptyDisks(t *testing.T, steps func(s *script, scenario emptyDiskScenario)) {
	for _, isExpelled := range []bool{false, true} {
		t.Run(fmt.Sprint("isExpelled ", isExpelled), func(t *testing.T) {
			chosen := newQuietSettings(fullCopyCount)
			chosen.partitionCount = 32
			runOnHealthyCluster(t, chosen, func(s *script) { steps(s, s.restartOnTwoEmptyDisks(isExpelled)) })
		})
	}
}

func (s *script) restartOnTwoEmptyDisks(isExpelled bool) (scenario emptyDiskScenario) {
	lease := s.settings.leaseDuration
	s.runFor(5 * lease)
	voters := s.listVoters("key")
	scenario.key, scenario.emptied, scenario.lagging = "key", voters[:2], voters[2]
	owner := scenario.emptied[0]
	token := s.acquireAndIncrement(owner, scenario.key)
	s.runFor(lease)
	heal := s.cutBothWays([]*node{scenario.lagging}, s.nodes)
	if isExpelled {
		s.runFor(10 * lease)
	}
	s.execute(owner.process, &operation{key: scenario.key, action: actionIncrement, token: token})
	for _, n := range s.nodes {
		s.stopNode(n, false)
	}
	heal()
	clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
	for _, n := range scenario.emptied {
		scenario.unmounted, n.disk = append(scenario.unmounted, n.disk), newEmptyDisk()
	}
	s.startNodes()
	s.runFor(20 * lease)
	for _, n := range scenario.emptied {
		require.False(s.t, n.process.core.IsReady())
	}
	s.requireAwaitedDisks(scenario.lagging, scenario.emptied...)
	return scenario
}

func (s *script) requireAwaitedDisks(observer *node, expected ...*node) {
	names := observer.process.core.Status().EmptyCoordinators
	if current := observer.process.core.Map(); current != nil {
		for _, waiting := range placement.Diagnose(current).Waiting {
			names = append(names, waiting.Node)
		}
	}
	require.Len(s.t, names, len(expected))
	for _, n := range expected {
		require.Contains(s.t, names, n.name)
	}
}

func (s *script) declareDiskLost(caller, lost *node) error {
	var results []error
	caller.process.runDeclaration(lost.name, func(err error) { results = append(results, err) })
	s.await("the declaration", func() bool { return len(results) > 0 })
	return results[0]
}

func TestReturningDisksRecoverEveryWrite(t *testing.T) {
	runWithTwoEmptyDisks(t, func(s *script, scenario emptyDiskScenario) {
		for index, n := range scenario.emptied {
			s.stopNode(n, false)
			n.disk = scenario.unmounted[index]
			s.startNode(n)
			s.runFor(20 * s.settings.leaseDuration)
		}
		s.awaitHealth()
		require.EqualValues(s.t, 2, s.readValue(scenario.lagging, scenario.key))
	})
}

func TestEachEmptyDiskNeedsDeclaration(t *testing.T) {
	runWithTwoEmptyDisks(t, func(s *script, scenario emptyDiskScenario) {
		require.Error(s.t, s.declareDiskLost(scenario.emptied[0], scenario.lagging), "its disk is current")
		require.NoError(s.t, s.declareDiskLost(scenario.lagging, scenario.emptied[0]))
		s.runFor(20 * s.settings.leaseDuration)
		s.requireAwaitedDisks(scenario.lagging, scenario.emptied[1])

		if s.findLeader() == nil {
			s.invariants = newInvariants(s.cluster) // The operator accepts that the map may revert.
		}
		require.NoError(s.t, s.declareDiskLost(scenario.emptied[1], scenario.emptied[1]))
		s.await("every node to be ready", func() bool {
			return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.process.core.IsReady() })
		})
		require.ErrorIs(s.t, s.declareDiskLost(scenario.lagging, scenario.emptied[0]), clientapi.ErrNodeRunning)
	})
}

// runWithPlainVoters gives steps a key whose voters are no coordinators.
func runWithPlainVoters(t *testing.T, chosen settings, steps func(s *script, key string, voters []*node)) {
	chosen.partitionCount, chosen.nodesPerVoter, chosen.config.Membership.Placement.MinVoterNodeCount = 16, 4, fullCopyCount
	runOnHealthyCluster(t, chosen, func(s *script) {
		key := s.findKeyWhere(func(partition *clustermap.Partition) bool {
			return !slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool { return s.isCoordinator(s.findNode(voter.Incarnation)) })
		})
		steps(s, key, s.listVoters(key))
	})
}

func TestEmptiedNodeIsNotReadyWhileItsPartitionsWait(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, _ string, voters []*node) {
		emptied, absent := voters[0], voters[1]
		s.cutPower(voters...)
		emptied.disk = newEmptyDisk()
		s.startNode(emptied)
		s.startNode(voters[2])
		s.runFor(20 * s.settings.leaseDuration)
		require.True(t, emptied.process.core.HasLease())
		require.False(t, emptied.process.core.IsReady())
		s.startNode(absent)
		s.awaitHealth()
	})
}

func TestRestartedNodeIsReadyWithoutAbsentVoter(t *testing.T) {
	chosen := newStaticSettings(9)
	chosen.config.Membership.Placement.ReplacementDelay = time.Minute
	runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
		s.cutPower(voters...)
		s.startNode(voters[0])
		s.startNode(voters[1])
		s.runFor(10 * s.settings.leaseDuration)
		require.NotEmpty(t, s.getPartition(key).ClosedSets)
		require.True(t, voters[0].process.core.IsReady())
	})
}

func TestThreeEmptyDisksWaitForOneThatReturns(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, key string, voters []*node) {
		s.acquireAndIncrement(voters[0], key)
		s.cutPower(voters...)
		clear(s.invariants.commits) // The check of the voters' disks assumes that one has each write.
		unmounted := voters[0].disk
		for _, n := range voters {
			n.disk = newEmptyDisk()
		}
		s.startNodes()
		read := s.startOperation(s.findLeader(), &operation{key: key})
		s.runFor(20 * s.settings.leaseDuration)
		require.False(t, read.isDone)
		s.requireAwaitedDisks(s.findLeader(), voters...)

		s.stopNode(voters[0], false)
		voters[0].disk = unmounted
		s.startNodes()
		s.awaitHealth()
		require.EqualValues(t, 1, s.readValue(s.findLeader(), key))
	})
}

// The leader logs the join of an emptied node just before it notices the loss of its
// majority. That entry commits only after the declarations. In format 5, the partitions need them too (R7).
func TestRaceJoinIsLoggedBeforeDeclaration(t *testing.T) {
	for _, format := range []uint32{5, wire.Version} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { runJoinBeforeDeclaration(t, format) })
	}
}

func runJoinBeforeDeclaration(t *testing.T, format uint32) {
	chosen := newQuietSettings(3)
	chosen.config.Membership.MaxFormatVersion = format
	runOnHealthyCluster(t, chosen, func(s *script) {
		lease := s.settings.leaseDuration
		s.runFor(5 * lease)
		leader := s.findLeader()
		emptied := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == leader })
		s.stopNode(emptied[0], false)
		s.await("the expulsion", func() bool { return leader.process.core.Map().FindMemberByName(emptied[0].name) == nil })
		s.stopNode(emptied[1], false)
		for _, n := range emptied {
			n.disk = newEmptyDisk()
			s.startNode(n)
		}
		s.runFor(20 * lease)
		for _, n := range emptied {
			require.NoError(t, s.declareDiskLost(leader, n))
		}
		s.awaitHealth()
	})
}

// findKeyWithTwoPlainVoters also returns the key's voters that are no coordinators.
func (s *script) findKeyWithTwoPlainVoters() (key string, voters []*node) {
	key = s.findKeyWhere(func(partition *clustermap.Partition) bool {
		voters = s.shuffleNodes(func(n *node) bool {
			return s.isCoordinator(n) || !clustermap.HasReplica(partition.Voters, n.process.core.Self())
		})
		return len(voters) >= 2
	})
	return key, voters
}

func TestRecoveryWithoutCrashedVotersNeedsProcessThatKeptRunning(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the third voter restarts: ", restarts), func(t *testing.T) {
			runWithPlainVoters(t, newStaticSettings(9), func(s *script, key string, voters []*node) {
				crashed, third := voters[:2], voters[2]
				s.acquireAndIncrement(crashed[0], key)
				resumeCopies := s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindCompareReply})
				s.cutPower(crashed...)
				s.await("two expulsions", func() bool { return s.invariants.expulsionCount == 2 })
				resume := third.process.beginStall(&third.process.paused)
				s.awaitExpulsion(third)
				resumeCopies()
				if resume(); restarts {
					s.stopNode(third, false)
					s.startNode(third)
					s.runFor(10 * s.settings.leaseDuration)
					require.Contains(t, fmt.Sprint(placement.Diagnose(s.invariants.newest).Waiting), "start "+crashed[0].name)
					s.startNode(crashed[0])
				}
				require.EqualValues(t, 1, s.readValue(s.findLeader(), key))
			})
		})
	}
}

// R8: the first process has kept running, but its replacement was the voter.
func TestRaceReplacedVoterSeemsContinuous(t *testing.T) {
	chosen := newStaticSettings(7)
	chosen.partitionCount = 16
	runOnHealthyCluster(t, chosen, func(s *script) {
		key, voters := s.findKeyWithTwoPlainVoters()
		replaced, crashed := voters[0], voters[1]
		endReplacement := s.beginReplacement(replaced)
		s.awaitHealth()
		require.Subset(t, s.listVoters(key), voters)
		s.acquireAndIncrement(crashed, key)
		s.stopNode(crashed, true)
		endReplacement()
		s.runFor(10 * s.settings.leaseDuration)
		s.startNode(crashed)
		s.awaitHealth()
		require.EqualValues(t, 1, s.readValue(replaced, key))
	})
}

// K23: all voters restart, and one stays down.
func TestPartitionRecoversOnceTwoOfThreeVotersRun(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, key string, voters []*node) {
		s.acquireAndIncrement(voters[0], key)
		s.cutPower(voters...)
		s.runFor(10 * s.settings.leaseDuration)
		s.startNode(voters[1])
		s.startNode(voters[2])

		require.EqualValues(t, 1, s.readValue(s.findLeader(), key))
	})
}
