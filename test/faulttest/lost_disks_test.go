package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// The declarations accept the loss of the last writes, so the load begins after them.
func TestTwoEmptyDisksNeedDeclarations(t *testing.T) {
	c := createCluster(t, clusterOptions{nodeCount: 3})
	c.repairAll()
	emptied, survivor := c.nodes[:2], c.nodes[2]
	for _, n := range emptied {
		n.kill()
		n.wipeDisk()
	}
	c.startStopped()
	for _, n := range emptied {
		c.waitUntil("the status names "+n.name, func() bool {
			return strings.Contains(fmt.Sprint(survivor.getStatus().Health), "roamkv remove "+n.name+" --disk-lost")
		})
		require.False(t, n.getStatus().Self.IsReady)
		require.ErrorContains(t, survivor.runBinary("remove", n.name, "--disk-lost"), "can lose the coordinators' latest changes")
		c.removeNode(n, "--disk-lost", "--accept-data-loss")
	}
	c.waitUntil("the partitions have recovered", func() bool {
		status := survivor.getStatus()
		return status.Health.IsSettled && status.DataLoss.HasCoordinatorLog
	})
	c.killTogether(c.nodes...)
	c.startStopped()
	c.acknowledgeDataLoss()
	c.repairAll()
	c.runRound(func(*cluster) {})
}

// runBinary runs one roamkv command against the node's HTTP port.
func (n *node) runBinary(arguments ...string) error {
	return runBinary(append(arguments, "--address", n.process.Load().httpAddress)...)
}

// acknowledgeDataLoss requires that a cluster that is otherwise healthy reports a loss, until the operator acknowledges it.
func (c *cluster) acknowledgeDataLoss() {
	observer := c.pickNode()
	c.waitUntil("the status reports only the loss", func() bool {
		status := observer.getStatus()
		require.NotEqual(c.t, admin.StateHealthy, status.State)
		problems := slices.DeleteFunc(status.Problems, func(problem monitor.Problem) bool { return !problem.IsCritical })
		return status.Health.IsSettled && status.DataLoss != admin.DataLoss{} && len(problems) == 1 && strings.Contains(problems[0].Repair, "roamkv acknowledge-loss")
	})
	c.waitUntil("the acknowledgement succeeds", func() bool { return observer.runBinary("acknowledge-loss") == nil })
}
