package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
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
		s.network.intercept = func(sent *packet) bool { return sent.getKind() == replication.KindLoadRequest }
		s.await("a repair", func() bool { return s.haveEqualVersions(orphanKey) })
		s.runFor(60 * s.settings.leaseDuration)
	}, func(t *testing.T, scanned, changed any) {
		knownissue.ExpectFailure(t, "K1420", func(t knownissue.T) { require.Equal(t, scanned, changed) })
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
