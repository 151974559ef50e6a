package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func (c *faultyCluster) isDemotedForSlowDisk() bool {
	member := c.Internal(0).Map().FindMemberByName(c.faultyNode.Name())
	return member != nil && member.Demotion.Has(clustermap.SlowDisk)
}

// Reads of 6 s also count as hung, which ends with each of them.
func TestDiskWithSlowReadsStaysDemotedUntilItIsRepaired(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 6 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			c := startFaultyCluster(t, 4)
			c.writeKeys("value")
			c.faults.readDelay.Store(int64(delay))
			defer c.faults.readDelay.Store(0)
			c.scanUntil(func() bool { return c.faults.pendingReadCount.Load() > 0 })
			waitUntil(t, c.isDemotedForSlowDisk)

			// No request reads from the disk meanwhile.
			isRestored := func() bool {
				member := c.Internal(0).Map().FindMemberByName(c.faultyNode.Name())
				return member != nil && !member.Demotion.Has(clustermap.SlowDisk)
			}
			// require.Never can return while its goroutine still reads the cluster, which the cleanup then stops.
			deadline := time.Now().Add(delay + 3*membership.DefaultConfig().DemotionBackoff/2)
			for ; time.Now().Before(deadline); time.Sleep(testcluster.PollInterval) {
				require.False(t, isRestored(), "the demotion ended although reads are still slow")
			}
			c.faults.readDelay.Store(0)
			// An overload of the machine would postpone the end of the demotion itself (D3).
			waitUntil(t, func() bool { return c.faultyNode.GetReadDelay() < health.SlowRead })
		})
	}
}
