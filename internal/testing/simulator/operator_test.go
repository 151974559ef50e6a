package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// R19: a zone also counts for a node that has drained without decommissioning, since it may only be restarting.
func TestOperatorDeclaresEveryNodeOfLostZone(t *testing.T) {
	chosen := newQuietSettings(5)
	chosen.zoneCount = 2
	chosen.keepThreeCoordinators()
	runOnHealthyCluster(t, chosen, func(s *script) {
		lease, drained, destroyed := chosen.leaseDuration, s.nodes[3], s.nodes[1]
		s.acquireAndIncrement(s.nodes[0], "key")
		drained.process.beginDrain(lease)
		s.await("the drain", drained.process.core.HasLeft)
		s.stopNode(drained, false)
		drained.isRemoved = true
		s.awaitHealth()

		s.stopNode(destroyed, true)
		destroyed.isRemoved, destroyed.disk = true, newEmptyDisk()
		s.await("the expulsion", func() bool { return s.invariants.newest.FindMemberByName(destroyed.name) == nil })
		require.ElementsMatch(t, []string{drained.name, destroyed.name}, s.invariants.newest.ListAbsentZoneNodes()[destroyed.zone])

		newInjector(s.workload).declareDiskLost(destroyed, s.now)
		s.awaitHealth()
		s.acquireAndIncrement(s.nodes[2], "key")
		require.EqualValues(t, 2, s.readValue(s.nodes[0], "key"))
	})
}
