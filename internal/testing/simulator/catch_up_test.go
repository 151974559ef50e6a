package simulator

import (
	"fmt"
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
				s.cutPower(first, second)
				second.disk = secondDisk
				s.startNode(first)
				s.startNode(second)
				require.EqualValues(t, 1, s.readValue(client, key))
			})
		})
	}
}
