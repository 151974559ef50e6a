package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

const longLogEntryCount = 900

// startClusterWithLongLog returns three coordinators whose logs are almost due for compaction.
func startClusterWithLongLog(t *testing.T) *cluster {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	leading := c.findLeader().layer.coordinator
	for len(leading.Log.Entries) < longLogEntryCount {
		epoch := c.latestMap.Epoch
		c.findLeader().layer.getLeader().Propose(&messages.Command{Kind: messages.MapCommand, MapChange: messages.MapChange{Delta: clustermap.Delta{BaseEpoch: epoch}}})
		c.waitUntil("the change commits", func() bool { return c.latestMap.Epoch > epoch })
	}
	c.waitUntilStable()
	return c
}

// Decoding an entry allocates, so the allocations bound the entries that an attempt decodes.
func TestWaitingRecoveryDoesNotDecodeLogRepeatedly(t *testing.T) {
	c := startClusterWithLongLog(t)
	c.crashAll()
	c.nodes[0].start()
	config := DefaultConfig()
	allocationCount := testing.AllocsPerRun(10, func() { c.run(config.RetryInterval()) })
	require.Less(t, allocationCount, float64(longLogEntryCount/2))
	c.startAll()
	c.waitUntilStable()
}

func TestReportSizeDoesNotDependOnLogLength(t *testing.T) {
	for name, restartCount := range map[string]int{"running reporters": 1, "recovering reporters": 3} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLongLog(t)
			snapshotBytes, epoch := len(c.findLeader().layer.coordinator.State.EncodeSnapshot()), c.latestMap.Epoch
			reportCount := 0
			c.shouldDrop = func(sent *packet) bool {
				if message, isValid := sent.decode(t).(*messages.CoordinatorMessage); isValid && message.IsLogReport() {
					reportCount++
					require.Less(t, len(message.Payload), 2*snapshotBytes)
				}
				return false
			}
			for _, node := range c.nodes[:restartCount] {
				node.restartWithDisk(node.disk)
			}
			c.waitUntilStable()
			require.Positive(t, reportCount)
			require.Greater(t, c.latestMap.Epoch, epoch)
		})
	}
}

func TestLargeReportIsNotRepeatedWhileInTransit(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	settings := clustermap.Settings{ClusterID: testClusterID, PartitionCount: 4096, InitialNodeCount: 3, FirstHomeTerm: 1}
	require.NoError(t, CreateCluster(c.nodes[0].newConfig(), settings, c.listFirstNames(3), c.nodes[0]))
	c.startAll()
	c.waitUntilPlacedAndStable()
	restarted, reporter := c.listFollowers()[0], c.listFollowers()[1]
	var totalBytes, lastBytes int
	c.shouldDrop = func(sent *packet) bool {
		if sent.from != reporter || sent.kind != messages.CoordinatorKind || !sent.decode(t).(*messages.CoordinatorMessage).IsLogReport() {
			return false
		}
		totalBytes, lastBytes = totalBytes+len(sent.body), len(sent.body)
		return true
	}
	restarted.restartWithDisk(restarted.disk)
	const duration = 400 * time.Millisecond
	c.run(duration)
	require.Positive(t, totalBytes)
	require.LessOrEqual(t, totalBytes-lastBytes, int(coordinator.MinReportBytesPerSecond*duration.Seconds()))
	c.heal()
	c.waitUntilStable()
}
