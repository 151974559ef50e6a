package home

import (
	"slices"
	"testing"
	"time"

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

// backloggedNetwork delivers nothing, and has the lane of each message.
type backloggedNetwork struct{ lanes []wire.Lane }

func (n *backloggedNetwork) Send(to clustermap.Incarnation, message wire.Message) {
	n.lanes = append(n.lanes, lookup.ChooseLane(new(clustermap.Map), 0, to, message))
}

func (*backloggedNetwork) IsCongested(clustermap.Incarnation) bool { return true }

func (*backloggedNetwork) HasConsumed(clustermap.Incarnation, time.Duration) bool { return false }

// newBackloggedReporter returns incarnation 1 with an unsent report for each of homeCount homes, and a function that sends what is due.
func newBackloggedReporter(clusterMap *clustermap.Map, homeCount int) (sender *Reporter, takeLanesAt func(time.Duration) []wire.Lane) {
	var network backloggedNetwork
	sender = NewReporter(Config{MaxKeysPerMessage: 1, Backoff: lookup.Backoff{MinInterval: time.Second, MaxInterval: time.Second}}, 1, &network)
	sender.InstallMap(clusterMap, nil, nil, 0)
	for index := range homeCount {
		sender.reports = append(sender.reports, &pendingReport{nextPage: lookup.PageID{Partition: clustermap.PartitionID(index)}, home: clustermap.Incarnation(index + 2)})
	}
	return sender, func(now time.Duration) []wire.Lane {
		network.lanes = nil
		sender.SendDueReports(now)
		return network.lanes
	}
}

func TestLateReportIsHedgedOnceIfFewHomesAreLate(t *testing.T) {
	sender, takeLanesAt := newBackloggedReporter(new(clustermap.Map), maxHedgedHomes+1)

	require.Equal(t, slices.Repeat([]wire.Lane{wire.DataLane}, maxHedgedHomes+1), takeLanesAt(0))
	require.Empty(t, takeLanesAt(minHedgeDelay))
	sender.HandleReportAck(&lookup.ReportAck{Pages: []lookup.PageID{{Partition: 0}}}, minHedgeDelay)
	require.Empty(t, takeLanesAt(minHedgeDelay-1))
	require.Equal(t, slices.Repeat([]wire.Lane{wire.BulkLane}, maxHedgedHomes), takeLanesAt(minHedgeDelay))
	require.Empty(t, takeLanesAt(time.Minute))
}

func TestLateHomeOfLargeClusterGetsNoHandshakes(t *testing.T) {
	clusterMap := new(clustermap.Map)
	for incarnation := range clustermap.Incarnation(240) {
		clusterMap.Members = append(clusterMap.Members, clustermap.Member{Incarnation: incarnation + 1})
	}
	_, takeLanesAt := newBackloggedReporter(clusterMap, 1)

	require.Equal(t, []wire.Lane{wire.DataLane}, takeLanesAt(0))
	require.Empty(t, takeLanesAt(time.Minute))
}
