package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestReportOfSeveralPartitionsStaysWithinMaxKeys(t *testing.T) {
	const maxKeyCount = 8
	c := newTestCluster(t, func(config *Config) { config.MaxKeysPerMessage = maxKeyCount })
	c.runUntilIdle()
	sender := c.nodes[nodeA]
	for partition, claimCount := range []int{maxKeyCount - 1, maxKeyCount, 3, 0, 5, 1} {
		sender.reports = append(sender.reports, &pendingReport{
			nextPage: pageID{Partition: clustermap.PartitionID(partition)}, home: homeNode, claims: make([]claim, claimCount),
		})
	}

	sender.sendDueReports()

	var keyCounts []int
	for _, sent := range c.packets {
		var message report
		require.NoError(t, wire.Decode(sent.encoded, &message))
		keyCount := 0
		for _, page := range message.Pages {
			keyCount += len(page.Claims)
		}
		keyCounts = append(keyCounts, keyCount)
	}
	require.Equal(t, []int{7, 8, 8, 1}, keyCounts)
}
