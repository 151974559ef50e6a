package admin

import (
	"testing"
	"time"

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

// M27
func TestEphemeralNamesakeOfDrainedNodeCausesNoAbsence(t *testing.T) {
	alone := &clustermap.Map{Members: []clustermap.Member{{Incarnation: 1, Name: "stable"}}}
	withNamesake := &clustermap.Map{Members: append(alone.Members, clustermap.Member{Incarnation: 3, Name: "drained", Ephemeral: true})}
	newHistory := func() history {
		return history{Departures: []Departure{{Name: "drained", Reason: clustermap.ReasonLeft.String()}}, Removed: []string{"drained"}}
	}
	observer := historyLog{previous: alone, departures: newHistory().Departures, removed: newHistory().Removed}
	observer.recordDepartures(withNamesake, nil, time.Now())
	require.Empty(t, observer.getAbsenceTimes())

	successor := historyLog{previous: alone, startedAt: time.Now()}
	require.True(t, successor.adoptHistory(newHistory(), withNamesake))
	require.Empty(t, successor.getAbsenceTimes())
}

func TestProblemNamesStoppedNodeThatDelaysFormat(t *testing.T) {
	stopped := []Departure{{Name: "stopped"}}
	current := &clustermap.Map{Settings: clustermap.Settings{FormatVersion: 6}, Members: []clustermap.Member{{MaxFormatVersion: 7}, {MaxFormatVersion: 6}}}
	require.Empty(t, listFormatDelays(stopped, current))
	current.Members[1].MaxFormatVersion++
	require.Empty(t, listFormatDelays(nil, current))
	require.Equal(t, []string{"stopped"}, listFormatDelays(stopped, current)[0].Nodes)
}
