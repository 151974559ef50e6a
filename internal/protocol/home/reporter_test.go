package home

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// keyCountingNetwork has the number of keys in each report that was sent.
type keyCountingNetwork struct {
	lookup.Network
	keyCounts []int
}

func (n *keyCountingNetwork) Send(_ clustermap.Incarnation, message wire.Message) {
	keyCount := 0
	for _, page := range message.(*lookup.Report).Pages {
		keyCount += len(page.Claims)
	}
	n.keyCounts = append(n.keyCounts, keyCount)
}

func TestReportOfSeveralPartitionsStaysWithinMaxKeys(t *testing.T) {
	const maxKeyCount, homeNode, self = 8, 1, 2
	var network keyCountingNetwork
	sender := NewReporter(Config{MaxKeysPerMessage: maxKeyCount}, self, &network)
	sender.InstallMap(new(clustermap.Map), nil, nil, 0)
	for partition, claimCount := range []int{maxKeyCount - 1, maxKeyCount, 3, 0, 5, 1} {
		sender.reports = append(sender.reports, &pendingReport{
			nextPage: lookup.PageID{Partition: clustermap.PartitionID(partition)}, home: homeNode, claims: make([]lookup.Claim, claimCount),
		})
	}

	sender.SendDueReports(0)

	require.Equal(t, []int{7, 8, 8, 1}, network.keyCounts)
}
