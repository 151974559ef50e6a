package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// L13: voter 2 was expelled before the announcement, and may still answer a scan that is cut off with it.
func TestLogsWaitForVotersOfEveryPartition(t *testing.T) {
	draft := &clustermap.Map{
		Settings:   clustermap.Settings{LogEpoch: 1},
		Members:    []clustermap.Member{{Incarnation: 1}},
		Partitions: []*clustermap.Partition{{Voters: []clustermap.Replica{{Incarnation: 1}}}, {Voters: []clustermap.Replica{{Incarnation: 2}}}},
	}
	planner := newLogPlanner(DefaultConfig())
	planner.recordReport(1, &clustermap.LogReport{LogEpoch: 1})
	require.False(t, planner.isAnnounced(draft))

	draft.Partitions[1] = draft.Partitions[0]
	require.True(t, planner.isAnnounced(draft))
}
