package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/feed"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

const orphanKey = "key"

// runWithOrphan leaves a write on the disk of its crashed owner only, and lets the feed pass its time. After spread,
// which restarts that node, it calls compare with what a scan and the feed return.
func runWithOrphan(t *testing.T, repairLeaseCount time.Duration, spread func(s *script, writer *node), compare func(t *testing.T, scanned, changed any)) {
	for _, write := range []action{actionDelete, actionIncrement} {
		t.Run(actionNames[write], func(t *testing.T) {
			chosen := withLongRetention(newStaticSettings(3))
			chosen.config.Membership.Placement.RepairInterval = repairLeaseCount * chosen.leaseDuration
			runOnHealthyCluster(t, chosen, func(s *script) {
				writer, reader := s.listOthers()[0], s.findLeader()
				r := s.openFeed(reader)
				s.execute(writer.process, &operation{key: orphanKey, action: actionIncrement})
				require.EqualValues(t, 1, r.readValue(orphanKey))
				s.network.intercept = func(sent *packet) bool {
					return sent.getKind() == replication.KindWriteRequest && sent.getRecipient() != writer.process.core.Self()
				}
				s.startOperation(writer, &operation{key: orphanKey, action: write})
				s.runFor(chosen.leaseDuration / 4)
				s.cutPower(writer)
				s.network.intercept = nil
				s.awaitExpulsion(writer)
				s.runFor(3 * chosen.leaseDuration)
				require.EqualValues(t, 1, r.readValue(orphanKey))

				spread(s, writer)

				s.network.intercept = nil
				scanned := s.scanValue(reader, orphanKey)
				compare(t, scanned, r.readValue(orphanKey))
			})
		})
	}
}

func requireEqualValues(t *testing.T, scanned, changed any) { require.Equal(t, scanned, changed) }

// F8: the others would fetch the write among those that they missed, and could not tell it from a committed one.
func TestFeedAgreesWithScanAfterOrphanAndRoll(t *testing.T) {
	runWithOrphan(t, 0, func(s *script, writer *node) {
		s.startNode(writer)
		for _, restarted := range s.nodes {
			s.awaitHealth()
			s.runFor(3 * s.settings.leaseDuration)
			if restarted != writer {
				s.cutPower(restarted)
				s.awaitExpulsion(restarted)
				s.startNode(restarted)
			}
		}
		s.awaitHealth()
	}, requireEqualValues)
}

// F8: the hints of the restarted node reach no home, so the repair spreads the write.
func TestFeedReturnsOrphanThatRepairHasSpread(t *testing.T) {
	runWithOrphan(t, 20, func(s *script, writer *node) {
		s.startNode(writer)
		s.network.intercept = func(sent *packet) bool {
			return sent.getKind() == lookup.KindRequest && sent.getSender() == writer.process.core.Self()
		}
		s.await("a repair", func() bool { return s.haveEqualVersions(orphanKey) })
		s.runFor(30 * s.settings.leaseDuration)
	}, requireEqualValues)
}

func TestFeedReturnsOrphanWhoseHintsAreLost(t *testing.T) {
	runWithOrphan(t, 20, func(s *script, writer *node) {
		s.startNode(writer)
		s.dropLoads()
		s.await("a repair", func() bool { return s.haveEqualVersions(orphanKey) })
		s.runFor(60 * s.settings.leaseDuration)
	}, requireEqualValues)
}

// dropLoads makes every hint fail.
func (s *script) dropLoads() {
	s.network.intercept = func(sent *packet) bool { return sent.getKind() == replication.KindLoadRequest }
}

// K1420: the marks are on the disks, and hold back the purge of a tombstone.
func TestFeedReturnsOrphanAfterPowerLosses(t *testing.T) {
	runWithOrphan(t, 20, func(s *script, writer *node) {
		s.startNode(writer)
		s.dropLoads()
		s.await("a repair", func() bool { return s.haveEqualVersions(orphanKey) })
		for range 2 {
			s.runFor(5 * s.settings.leaseDuration)
			s.cutPower(s.nodes...)
			s.startNodes()
			s.awaitHealth()
		}
	}, requireEqualValues)
}

// K1420: the writer's disk is the only source of the later voters, which cannot tell the write from a committed one.
func TestFeedReturnsOrphanWhoseVoterIsOnlySource(t *testing.T) {
	runWithOrphan(t, 0, func(s *script, writer *node) {
		s.startNode(writer)
		s.dropLoads()
		s.awaitHealth()
		others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == writer })
		for _, n := range others {
			s.stopNode(n, false)
			n.disk.replicas = newEmptyDisk().replicas
		}
		s.startNodes()
		s.awaitHealth()
		s.runFor(60 * s.settings.leaseDuration)
	}, requireEqualValues)
}

// K1420: the voter that has the write keeps running. A round that asked only another voter would pass it.
func TestRoundFindsOrphanOnAnyVoter(t *testing.T) {
	for voterIndex := range fullCopyCount {
		t.Run(fmt.Sprint("voter ", voterIndex), func(t *testing.T) {
			runOnHealthyCluster(t, withLongRetention(newStaticSettings(7)), func(s *script) {
				voters, r := s.listVoters(orphanKey), s.openFeed(s.findLeader())
				writer := s.listOthers(voters...)[0]
				s.execute(writer.process, &operation{key: orphanKey, action: actionIncrement})
				require.EqualValues(t, 1, r.readValue(orphanKey))
				s.network.intercept = func(sent *packet) bool {
					return sent.getKind() == replication.KindWriteRequest && sent.source == writer && sent.getRecipient() != voters[voterIndex].process.core.Self()
				}
				s.startOperation(writer, &operation{key: orphanKey, action: actionIncrement})
				s.runFor(s.settings.leaseDuration / 4)
				s.cutPower(writer)
				s.awaitExpulsion(writer)
				changed := r.readValue(orphanKey)

				for _, n := range voters {
					held, _ := n.disk.getHeader(s.invariants.newest, orphanKey)
					require.Equal(t, s.invariants.commits[orphanKey].Version, held.Version)
				}
				require.Equal(t, s.scanValue(s.findLeader(), orphanKey), changed)
			})
		})
	}
}

// F8: an old disk makes a committed copy look like an orphan. Its owner ends the mark, or each round would return it.
func TestOwnerRewritesCopyThatIsMarkedAsUnconfirmed(t *testing.T) {
	runOnHealthyCluster(t, withLongRetention(newStaticSettings(7)), func(s *script) {
		voters, r := s.listVoters(orphanKey), s.openFeed(s.findLeader())
		s.acquireAndIncrement(s.listOthers(voters...)[0], orphanKey)
		require.EqualValues(t, 1, r.readValue(orphanKey))
		store, partition := voters[0].disk.replicas, uint32(s.invariants.newest.HashKey(orphanKey))
		marked, _, err := store.Get(partition, orphanKey)
		require.NoError(t, err)
		marked.Time = versioned.UnconfirmedTime
		store.Put(partition, orphanKey, marked)

		require.EqualValues(t, 1, r.readValue(orphanKey))
		require.Zero(t, store.GetSummary(partition).UnconfirmedCount)
	})
}

// F8: the only voter that a round could read is lost, and the others return with a write that it lacked.
func TestCopyWithoutDisksThatFeedHasReadIsGap(t *testing.T) {
	runWithPlainVoters(t, withLongRetention(newStaticSettings(9)), func(s *script, _ string, voters []*node) {
		r := s.openFeed(s.findLeader())
		resumeCopies := s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindCompareReply})
		s.cutPower(voters[:2]...)
		s.runFor(10 * s.settings.leaseDuration)
		require.NoError(t, r.readRound())
		s.loseNodes(voters[2:])
		s.awaitExpulsion(voters[2])
		s.startNode(voters[0])
		s.startNode(voters[1])
		resumeCopies()
		s.awaitHealth()
		s.runFor(s.settings.leaseDuration)

		require.ErrorIs(t, r.readRound(), feed.ErrGap)
		require.Zero(t, s.invariants.newest.GetLossEpoch())
	})
}

func (s *script) haveEqualVersions(key string) bool {
	partition := uint32(s.invariants.newest.HashKey(key))
	first, _ := s.nodes[0].disk.replicas.GetHeader(partition, key)
	for _, n := range s.nodes {
		if header, _ := n.disk.replicas.GetHeader(partition, key); header.Version != first.Version {
			return false
		}
	}
	return true
}
