package simulator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// The write reaches only its owner's disk, which the next round cannot read. A repair then copies it with its old time.
func TestFeedReturnsUncommittedWriteThatRepairHasSpread(t *testing.T) {
	for _, write := range []action{actionDelete, actionIncrement} {
		t.Run(actionNames[write], func(t *testing.T) {
			const key = "key"
			chosen := withLongRetention(newStaticSettings(3))
			chosen.config.Membership.Placement.RepairInterval = 20 * chosen.leaseDuration
			runOnHealthyCluster(t, chosen, func(s *script) {
				writer, reader := s.listOthers()[0], s.findLeader()
				r := s.openFeed(reader)
				s.execute(writer.process, &operation{key: key, action: actionIncrement})
				require.EqualValues(t, 1, r.readValue(key))
				s.network.intercept = func(sent *packet) bool {
					return sent.getKind() == replication.KindWriteRequest && sent.getRecipient() != writer.process.core.Self()
				}
				s.startOperation(writer, &operation{key: key, action: write})
				s.runFor(chosen.leaseDuration / 4)
				s.cutPower(writer)
				s.network.intercept = nil
				s.awaitExpulsion(writer)
				s.runFor(3 * chosen.leaseDuration)
				require.EqualValues(t, 1, r.readValue(key))
				s.startNode(writer)
				s.await("a repair that spreads the write", func() bool {
					return !slices.ContainsFunc(s.nodes, func(n *node) bool {
						header, _ := n.disk.replicas.GetHeader(uint32(s.invariants.newest.HashKey(key)), key)
						return header.Version == s.invariants.commits[key].Version
					})
				})
				s.runFor(chosen.leaseDuration)
				scanned := s.scanValue(reader, key)
				require.NotEqualValues(t, 1, scanned)
				changed := r.readValue(key)
				knownissue.ExpectFailure(t, "K1420", func(t knownissue.T) { require.Equal(t, scanned, changed) })
			})
		})
	}
}
