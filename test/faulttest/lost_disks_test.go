package faulttest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
		c.removeNode(n, "--disk-lost")
	}
	c.repairAll()
	c.runRound(func(*cluster) {})
}
