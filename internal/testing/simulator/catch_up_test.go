package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// K902: beside an absent voter, each of the other two restarts on an old disk as soon as the previous one is ready.
func TestOldDisksInTurnBesideAbsentVoterLoseNoWrite(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		t.Run(fmt.Sprint("losesPower ", losesPower), func(t *testing.T) {
			chosen := newStaticSettings(9)
			chosen.config.Membership.Placement.ReplacementDelay = time.Minute
			runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
				absent, first, second, client := voters[0], voters[1], voters[2], s.findLeader()
				s.runFor(s.settings.leaseDuration)
				firstDisk, secondDisk := first.disk.clone(0), second.disk.clone(0)
				s.execute(absent.process, &operation{key: key, action: actionIncrement})
				clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
				resumeCopies := s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindFetchReply})
				// The old disk makes the write look like an orphan, whose write-back would bring it to that disk too (F8).
				resumeLoads := s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindLoadRequest})
				if s.cutPower(absent, first); losesPower {
					s.cutPower(second)
					s.startNode(second)
				}
				first.disk = firstDisk
				s.startNode(first)
				s.runFor(10 * s.settings.leaseDuration)
				require.True(t, first.process.core.HasLease())
				require.False(t, first.process.core.IsReady())

				resumeCopies()
				s.await("readiness", first.process.core.IsReady)
				require.NotEmpty(t, s.getPartition(key).ClosedSets, "readiness must not wait for the substitute")
				resumeLoads()
				s.cutPower(first, second)
				second.disk = secondDisk
				s.startNode(first)
				s.startNode(second)
				require.EqualValues(t, 1, s.readValue(client, key))
			})
		})
	}
}

// K1180: no repair renews the sync marks of a partition whose copy is deferred.
func TestDiskFromDeferredCopyIsDetectedAsOld(t *testing.T) {
	chosen := newStaticSettings(9)
	placement := &chosen.config.Membership.Placement
	placement.ReplacementDelay, placement.RepairInterval = time.Hour, 10*chosen.leaseDuration
	runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
		absent, outdated, recent, client := voters[0], voters[1], voters[2], s.findLeader()
		s.cutPower(absent)
		s.awaitExpulsion(absent)
		s.runFor(s.settings.leaseDuration)
		outdatedDisk := outdated.disk.clone(0)
		s.runFor(3 * placement.RepairInterval)
		recentDisk := recent.disk.clone(0)
		s.execute(client.process, &operation{key: key, action: actionIncrement})
		require.NotEmpty(t, s.getPartition(key).ClosedSets)
		substitute := slices.DeleteFunc(s.listVoters(key), func(n *node) bool { return n == outdated || n == recent })[0]

		clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
		s.cutPower(outdated, recent, substitute, client)
		outdated.disk, recent.disk = outdatedDisk, recentDisk
		for _, n := range []*node{outdated, recent, client} {
			s.startNode(n)
		}
		s.runFor(20 * s.settings.leaseDuration)
		require.False(t, s.invariants.newest.CanRead(s.getPartition(key)))
		s.startNode(substitute)
		s.startNode(absent)
		s.awaitHealth()
		require.EqualValues(t, 1, s.readValue(client, key))
	})
}
