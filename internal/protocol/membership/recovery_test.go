package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// M6: the registry lists the node's name, but an earlier process may have voted
// under that Raft ID.
func TestWipedCoordinatorDoesNotSkipRecovery(t *testing.T) {
	c := startCluster(t, 6)
	node := c.listPlainMembers()[0]
	c.listFollowers()[0].crash()
	c.waitUntilPlacedAndStable()
	require.NotNil(t, node.layer.coordinator)
	known := *node.layer.GetRegistry()
	node.restartWithDisk(nil)
	node.layer.Receive(c.findLeader().address, &messages.DiscoveryMessage{Registry: known})
	require.Equal(t, known.Index, node.layer.GetRegistry().Index)
	require.Nil(t, node.layer.coordinator)
}

// M6, step 5: the registry can advance after every Raft voter has reported. If the
// others then need this coordinator for a majority, nobody can replace it.
func TestRecoveryRequestsReportsThatPrecedeItsRegistryAgain(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	c.startAll()
	firstLog := c.nodes[0].layer.coordinator.Log
	c.waitUntilPlacedAndStable()
	node := c.listFollowers()[0]
	node.restartWithDisk(node.disk)
	restarted := node.layer.coordinator
	restarted.Log = coordinator.RaftLog{}
	for _, raftVoter := range node.layer.GetRegistry().Coordinators {
		if raftVoter.ID != restarted.Identity.ID {
			restarted.SetRunningReport(raftVoter.ID, firstLog)
		}
	}
	c.waitUntil("the coordinator has recovered", func() bool { return restarted.Node != nil })
}
