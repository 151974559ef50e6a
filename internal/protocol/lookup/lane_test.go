package lookup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestOnlySlowMembersReportsBypassDataLane(t *testing.T) {
	const healthy, slow = 1, 2
	clusterMap := &clustermap.Map{Members: []clustermap.Member{{Incarnation: healthy}, {Incarnation: slow, Demotion: clustermap.Slow}}}
	require.Equal(t, wire.BulkLane, ChooseLane(clusterMap, slow, healthy, new(Report)))
	require.Equal(t, wire.BulkLane, ChooseLane(clusterMap, healthy, slow, new(ReportAck)))
	require.Equal(t, wire.DataLane, ChooseLane(clusterMap, healthy, slow, new(Report)))
	require.Equal(t, wire.DataLane, ChooseLane(clusterMap, slow, healthy, new(Handover)))
}

func TestSlowMemberOfLargeClusterOpensNoConnectionToReport(t *testing.T) {
	const slow, healthy = 1, 2
	clusterMap := new(clustermap.Map)
	for incarnation := range clustermap.Incarnation(240) {
		clusterMap.Members = append(clusterMap.Members, clustermap.Member{Incarnation: incarnation + 1})
	}
	clusterMap.FindMember(slow).Demotion = clustermap.Slow
	require.Equal(t, wire.DataLane, ChooseLane(clusterMap, slow, healthy, new(Report)))
	require.Equal(t, wire.DataLane, ChooseLane(clusterMap, healthy, slow, new(ReportAck)))
}
