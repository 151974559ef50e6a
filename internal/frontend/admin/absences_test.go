package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// After a restart of all nodes, only the map remembers a holder that stores no partition.
func TestAwaitedHolderOfSealedLogIsAbsent(t *testing.T) {
	current := &clustermap.Map{
		Members: []clustermap.Member{{Incarnation: 4, Name: "restarted"}},
		Logs: []clustermap.Log{{ID: clustermap.LogID{Owner: 1}, Holders: []clustermap.Replica{
			{Incarnation: 1, Name: "restarted"},
			{Incarnation: 2, Name: "awaited"},
			{Incarnation: 3, Name: "declared", DiskLost: true},
		}}},
	}
	absences := listAbsences(nil, &monitor.ClusterView{Map: current}, nil)
	require.Len(t, absences, 1)
	require.Equal(t, "awaited", absences[0].Name)
}
