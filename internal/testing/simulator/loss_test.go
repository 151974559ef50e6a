package simulator

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file tests what follows a loss of acknowledged writes (R23, R24).

// allowLoss ends the checks of the writes so far.
func (s *script) allowLoss() {
	s.invariants.losableCommits = maps.Clone(s.invariants.commits)
	clear(s.history.operations)
}

// loseDisks is a power cut of nodes, whose disks the operator then declares lost.
func (s *script) loseDisks(nodes ...*node) {
	s.cutPower(nodes...)
	s.allowLoss()
	for _, n := range nodes {
		n.isRemoved = true
		require.NoError(s.t, s.declareDiskLost(s.findLeader(), n))
	}
}

// findNonVoter returns a running node that is neither the leader, nor the home or a voter of key.
func (s *script) findNonVoter(key string) *node {
	others := s.listOthers(append(s.listVoters(key), s.getHome(key))...)
	return others[slices.IndexFunc(others, func(n *node) bool { return n.process != nil })]
}

// writePadded gives n the key with the value 1, in a record that is large enough for patches.
func (s *script) writePadded(n *node, key string) {
	token := s.acquireAndIncrement(n, key)
	s.execute(n.process, &operation{key: key, action: actionLock, token: token, holderWidth: 120, timeToLive: time.Hour})
}

// countStoredCopies returns how many voters have the last commit of key.
func (s *script) countStoredCopies(key string) (count int) {
	for _, n := range s.listVoters(key) {
		if held, found := n.disk.getHeader(s.invariants.newest, key); found && held.Version == s.invariants.commits[key].Version {
			count++
		}
	}
	return count
}

func runInFormats(t *testing.T, formats []uint32, test func(t *testing.T, chosen settings)) {
	for _, format := range formats {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			chosen := newStaticSettings(9)
			chosen.config.Membership.MaxFormatVersion = format
			test(t, chosen)
		})
	}
}

// K1503: the record is idle, so only the background rewrite stores it.
func TestOwnerStoresItsRecordsAgainAfterLoss(t *testing.T) {
	runInFormats(t, []uint32{6, wire.Version}, func(t *testing.T, chosen settings) {
		runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
			owner := s.findNonVoter(key)
			s.acquireAndIncrement(owner, key)
			s.loseDisks(voters...)
			s.runFor(5 * s.settings.leaseDuration)
			s.cutPower(owner)
			require.EqualValues(t, 1, s.readValue(s.findLeader(), key))
			s.allowLoss()
		})
	})
}

// K1503
func TestRecordIsNotReadUntilItIsStoredAgain(t *testing.T) {
	chosen := newStaticSettings(9)
	chosen.config.Ownership.ConfirmReads = false
	runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
		owner := s.findNonVoter(key)
		s.acquireAndIncrement(owner, key)
		resumeWrites := s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindWriteRequest})
		s.loseDisks(voters...)
		s.runFor(s.settings.leaseDuration)

		_, isRead := owner.process.core.ReadLocal(key)
		require.False(t, isRead)
		read := s.startOperation(owner, &operation{key: key})
		s.runFor(s.settings.leaseDuration)
		require.False(t, read.isDone)
		resumeWrites()
		require.NoError(t, s.awaitResult(read))
		require.Equal(t, fullCopyCount, s.countStoredCopies(key))
		s.allowLoss()
	})
}

// runWithLoggingOwner gives steps an ephemeral node whose holders are not the voters of key, and that flushes late.
func runWithLoggingOwner(t *testing.T, chosen settings, steps func(s *script, key string, voters []*node, owner *node)) {
	chosen.config.OwnerLog.FlushInterval = 10 * chosen.leaseDuration
	runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
		steps(s, key, voters, s.joinEphemeralNodes(1)[0])
	})
}

// requireWriteSurvivesOwner logs a write of key, and crashes owner before its flush.
func (s *script) requireWriteSurvivesOwner(owner *node, key string) {
	s.await("a log", func() bool { return owner.process.core.Stats().OwnerLog.IsLogging })
	expected := s.execute(owner.process, &operation{key: key, action: actionIncrement}).observed.value + 1
	s.loseNodes([]*node{owner})
	require.Equal(s.t, expected, s.readValue(s.findLeader(), key))
	s.allowLoss()
}

// K1501
func TestLoggedWriteAfterAcceptedLossNeedsNoLostBase(t *testing.T) {
	runInFormats(t, []uint32{6, wire.Version}, func(t *testing.T, chosen settings) {
		runWithLoggingOwner(t, chosen, func(s *script, key string, voters []*node, owner *node) {
			s.writePadded(owner, key)
			s.runFor(20 * s.settings.leaseDuration)
			s.loseDisks(voters...)
			s.runFor(3 * s.settings.leaseDuration)
			s.requireWriteSurvivesOwner(owner, key)
		})
	})
}

// K1502: the voters return with disks that lack the last write which they have acknowledged.
func TestLoggedWriteAfterLossOfUnsyncedWritesNeedsNoLostBase(t *testing.T) {
	runInFormats(t, []uint32{6, wire.Version}, func(t *testing.T, chosen settings) {
		chosen.memoryDurability = true
		runWithLoggingOwner(t, chosen, func(s *script, key string, voters []*node, owner *node) {
			s.writePadded(owner, key)
			s.runFor(20 * s.settings.leaseDuration)
			var synced []*disk
			for _, n := range voters {
				synced = append(synced, n.disk.clone(0))
			}
			s.execute(owner.process, &operation{key: key, action: actionIncrement})
			s.await("the flush", func() bool { return owner.process.core.Stats().OwnerLog.DirtyRecords == 0 })
			s.cutPower(voters...)
			s.allowLoss()
			for index, n := range voters {
				n.disk.replicas = synced[index].replicas
				s.startNode(n)
			}
			s.awaitHealth()
			s.requireWriteSurvivesOwner(owner, key)
		})
	})
}

// findKeyWithPlainRoles returns a key whose voters are neither its home nor coordinators.
func (s *script) findKeyWithPlainRoles() string {
	return s.findKeyWhere(func(partition *clustermap.Partition) bool {
		return !clustermap.HasReplica(partition.Voters, partition.Home) &&
			!slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool { return s.isCoordinator(s.findNode(voter.Incarnation)) })
	})
}

// A handover that left its owner before the loss has a copy that the disks lack.
func TestRaceHandoverCrossesLoss(t *testing.T) {
	runWithLoggingOwner(t, newStaticSettings(9), func(s *script, _ string, _ []*node, owner *node) {
		key := s.findKeyWithPlainRoles()
		voters := s.listVoters(key)
		s.writePadded(s.findNonVoter(key), key)
		s.cutPower(voters[2])
		s.loseDisks(voters[:2]...)
		s.findLeader().process.runDeclaration(voters[2].name, func(error) {})
		s.runFor(s.settings.config.Membership.ContactTimeout)
		held := s.holdMessages("lookup.Handover")
		acquire := s.startOperation(owner, &operation{key: key, action: actionAcquire})
		s.await("the handover", func() bool { return len(*held) > 0 })
		require.Zero(t, s.invariants.newest.GetLossEpoch())
		s.await("the loss", func() bool {
			return owner.process.core.Map().GetLossEpoch() > 0 && !owner.process.core.HasUninstalledMap()
		})
		s.releaseMessages(held)

		require.NoError(t, s.awaitResult(acquire))
		require.EqualValues(t, 1, owner.process.core.Stats().Ownership.MovesIn)
		s.requireWriteSurvivesOwner(owner, key)
	})
}

// H27: the node's kept copy is on no disk.
func TestRecordIsNotReclaimedAcrossLoss(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, _ string, _ []*node) {
		key := s.findKeyWithPlainRoles()
		voters, owner := s.listVoters(key), s.findNonVoter(key)
		s.acquireAndIncrement(owner, key)
		_, heal := s.splitOff([]*node{owner})
		s.loseDisks(voters...)
		heal()
		s.runFor(5 * s.settings.leaseDuration)
		require.Zero(t, s.readValue(owner, key))
	})
}

// K1504. The disk returns after the copy, or in format 7 also before it.
func TestDeclaredDiskThatReturnsRevivesNoRecord(t *testing.T) {
	for _, variant := range []struct {
		format    uint32
		isCopying bool
	}{{6, false}, {wire.Version, false}, {wire.Version, true}} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			chosen := newStaticSettings(9)
			chosen.config.Membership.MaxFormatVersion = variant.format
			runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
				s.execute(voters[0].process, &operation{key: key, action: actionIncrement})
				resumeCopies := func() {}
				if variant.isCopying {
					resumeCopies = s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindCompareReply})
				}
				s.loseDisks(voters...)
				s.runFor(10 * s.settings.leaseDuration)
				require.Zero(t, s.scanValue(s.findLeader(), key))

				for _, n := range voters {
					n.isRemoved = false
					s.startNode(n)
				}
				s.runFor(10 * s.settings.leaseDuration)
				require.Zero(t, s.scanValue(s.findLeader(), key))
				resumeCopies()
				for s.awaitHealth(); !slices.ContainsFunc(s.listVoters(key), func(n *node) bool { return slices.Contains(voters, n) }); s.awaitHealth() {
					replaced := s.listVoters(key)[0]
					s.loseNodes([]*node{replaced})
					require.NoError(t, s.declareDiskLost(voters[0], replaced))
				}
				for _, n := range s.listVoters(key) {
					_, found := n.disk.getHeader(s.invariants.newest, key)
					require.False(t, found, n.name)
				}
			})
		})
	}
}

// K1509
func TestDeclarationBesideOneRestartedDiskIsRecordedAsPossibleLoss(t *testing.T) {
	runInFormats(t, []uint32{6, wire.Version}, func(t *testing.T, chosen settings) {
		runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
			s.cutPower(voters...)
			s.startNode(voters[0])
			s.runFor(5 * s.settings.leaseDuration)
			for _, n := range voters[1:] {
				require.Zero(t, s.invariants.newest.GetLossEpoch())
				require.NoError(t, s.declareDiskLost(s.findLeader(), n))
			}
			require.Zero(t, s.counters["declarations that accept a loss"])
			s.requireRecordedLoss(key)
		})
	})
}

// K1700
func TestOneRestartedDiskBesideTwoEmptyOnesIsRecordedAsPossibleLoss(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, key string, voters []*node) {
		s.acquireAndIncrement(voters[0], key)
		s.cutPower(voters...)
		voters[0].disk, voters[1].disk = newEmptyDisk(), newEmptyDisk()
		s.startNodes()
		require.EqualValues(t, 1, s.readValue(s.findLeader(), key))
		s.requireRecordedLoss(key)
	})
}

func (s *script) requireRecordedLoss(key string) {
	newest := s.invariants.newest
	require.True(s.t, newest.Settings.DataLoss.Partitions.Contains(newest.HashKey(key)))
	require.Equal(s.t, newest.Settings.DataLoss.Epoch, newest.GetLossEpoch())
}

func TestDeclarationBesideProcessThatKeptRunningIsNoLoss(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, key string, voters []*node) {
		s.acquireAndIncrement(voters[0], key)
		s.cutPower(voters[1:]...)
		_, heal := s.splitOff(voters[:1])
		for _, n := range voters[1:] {
			require.NoError(t, s.declareDiskLost(s.findLeader(), n))
		}
		heal()
		require.EqualValues(t, 1, s.readValue(s.findLeader(), key))
		require.Zero(t, s.invariants.newest.GetLossEpoch())
	})
}

// K1617: only two of three nodes had the write, and they return with an empty and an old disk.
func TestEmptyAndOldDiskInSetOfTwoAreRecordedAsPossibleLoss(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(fullCopyCount), func(s *script) {
		const key = "key"
		absent := s.listOthers()[0]
		s.execute(s.findLeader().process, &operation{key: key, action: actionIncrement})
		resume := absent.process.beginStall(&absent.process.paused)
		s.await("a set of two", func() bool { return len(s.getPartition(key).Voters) == 2 })
		s.runFor(10 * s.settings.leaseDuration)
		voters := s.listVoters(key)
		old := voters[1].disk.clone(0)
		s.execute(voters[0].process, &operation{key: key, action: actionIncrement})
		s.cutPower(voters...)
		s.allowLoss()
		voters[0].disk.replicas, voters[1].disk.replicas = newEmptyDisk().replicas, old.replicas
		resume()
		s.startNodes()

		require.EqualValues(t, 1, s.readValue(absent, key))
		s.requireRecordedLoss(key)
		s.allowLoss()
	})
}

// K1564, K1509. A leader that has not seen the acceptance asks for it again.
func TestPartitionThatLostItsDisksInFormat5ServesAgain(t *testing.T) {
	for _, restarted := range []string{"no nodes", "the coordinators", "all nodes"} {
		t.Run(restarted+" restart", func(t *testing.T) {
			chosen := newStaticSettings(9)
			chosen.partitionCount, chosen.nodesPerVoter, chosen.config.Membership.Placement.MinVoterNodeCount = 16, 4, fullCopyCount
			chosen.counterBits, chosen.config.Membership.MaxFormatVersion, chosen.config.Membership.FormatRaiseDelay = 0, 5, 2*time.Minute
			runOnHealthyCluster(t, chosen, func(s *script) {
				s.settings.config.Membership.MaxFormatVersion = wire.Version
				for _, n := range s.nodes {
					s.stopNode(n, false)
					s.startNode(n)
					s.awaitHealth()
				}
				key, _ := s.findKeyWithTwoPlainVoters()
				voters := s.listVoters(key)
				s.loseDisks(voters...)
				require.EqualValues(t, 5, s.invariants.newest.GetFormatVersion())
				require.True(t, s.findNonVoter(key).process.core.Status().Format5Loss.Partitions.Contains(s.invariants.newest.HashKey(key)))
				for _, p := range s.listProcesses() {
					if restarted == "all nodes" || restarted == "the coordinators" && s.isCoordinator(p.node) {
						s.stopNode(p.node, false)
						s.startNode(p.node)
					}
				}
				s.runFor(chosen.config.Membership.FormatRaiseDelay)
				s.await("the new format", func() bool { return s.getPartition(key).HasSets })
				if restarted == "the coordinators" {
					s.await("the record of the loss", func() bool { return s.invariants.newest.GetLossEpoch() > 0 })
				}
				if restarted != "no nodes" {
					for _, n := range voters {
						require.NoError(t, s.declareDiskLost(s.findLeader(), n))
					}
				}
				s.acquireAndIncrement(s.findLeader(), key)
				s.requireRecordedLoss(key)
				require.Zero(t, s.findLeader().process.core.Status().Format5Loss)
			})
		})
	}
}
