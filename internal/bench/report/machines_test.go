package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

func TestLowStealP99OmitsCallersOnMachinesWithHighSteal(t *testing.T) {
	var event *measure.Event
	buildReport(t, []history.Entry{
		newOperation(0, 0, history.ClassWrite, 4100, 4110),
		newOperation(1, 2, history.ClassTakeover, 4200, 4700),
		newOperation(2, 2, history.ClassWrite, 5000, 5030),
		newOperation(3, 3, history.ClassWrite, 5000, 8000),
	}, func(_ *workload.Workload, totals *measure.Totals) { event = &totals.Events[0] })

	effects, lowStealP99 := buildMachineEffects(event, []MachineSpeed{
		{Index: 0, Nodes: []int{0, 2}, Cores: 8, StolenCores: 1.5},
		{Index: 1, Nodes: []int{1, 3}, Cores: 8, StolenCores: 1.7},
		{Index: 2, Nodes: []int{4}, Cores: 8},
	})
	require.EqualValues(t, 30_000, lowStealP99)
	require.Equal(t, []MachineEffect{
		{Index: 0, ResumedDevices: 1, ResumeSeconds: 0.7, UnaffectedP99: 30_000},
		{Index: 1, UnaffectedP99: 3_000_000},
		{Index: 2},
	}, effects)
}
