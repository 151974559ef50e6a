package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

func TestConnectedFiguresOmitOperationsThatAwaitTakeover(t *testing.T) {
	report := buildReport(t, []history.Entry{
		newOperation(1, 2, history.ClassTakeover, 4200, 8000),
		newOperation(1, 2, history.ClassWrite, 4300, 8001),
		newOperation(1, 2, history.ClassRead, 8100, 8102),
		newOperation(2, 2, history.ClassWrite, 5000, 5003),
		newOperation(2, 2, history.ClassWrite, 7000, 7040), // after the window, but before the resumption
		newOperation(2, 3, history.ClassRemote, 5000, 5900),
	}, nil)

	event := report.Events[0]
	require.EqualValues(t, 3000, event.Latency.Connected.Max)
	require.EqualValues(t, 40_000, event.ConnectedP99)
	require.EqualValues(t, 2.0/4, event.ConnectedGoodputPerSecond)
	require.EqualValues(t, 2.0/8, report.Steady.ConnectedOpsPerSecond)
	require.EqualValues(t, 10, report.Timeline[81].ConnectedOpsPerSecond)
}

func TestOnlyFirstTakeoverOfOfflineRecordCounts(t *testing.T) {
	const offlineKey = 4
	report := buildReport(t, []history.Entry{
		newOperation(0, 1, history.ClassTakeover, 1000, 1100),
		newOperation(offlineKey, 2, history.ClassTakeover, 1000, 1030),
		newOperation(offlineKey, 0, history.ClassTakeover, 2000, 2200),
	}, nil)
	require.Equal(t, Latency{Count: 1, P50: 30_000, P99: 30_000, P999: 30_000, Max: 30_000}, report.Steady.Latency.OfflineTakeover)
}

func TestWaitingDevicesResumeWithTheirWrite(t *testing.T) {
	const event = `{"at_s": 4, "action": "pause", "nodes": [1], "duration_s": 3, "devices_wait": true, "devices_write": true}`
	require.Equal(t, Never, buildEventReport(t, event, nil, nil).Events[0].ResumeSeconds)
	report := buildEventReport(t, event, []history.Entry{newOperation(1, 1, history.ClassWrite, 7100, 7500)}, nil)
	require.EqualValues(t, 3.5, report.Events[0].ResumeSeconds)
	require.Zero(t, report.Events[0].DisplacedDevices)
}

func TestReadyTimeCountsFromRestart(t *testing.T) {
	const event = `{"at_s": 4, "action": "kill", "nodes": [1], "restart_after_s": 1}`
	require.Equal(t, Never, buildEventReport(t, event, nil, nil).Events[0].ReadySeconds)
	report := buildEventReport(t, event, nil, func(load *workload.Workload, totals *measure.Totals) {
		measure.NewProcessMeter(load, totals, 1, -time.Second).AddSample(worker.Sample{At: time.Second, ReadyAt: -time.Second})
		meter := measure.NewProcessMeter(load, totals, 1, 5*time.Second)
		meter.AddSample(worker.Sample{At: 6 * time.Second})
		meter.AddSample(worker.Sample{At: 8 * time.Second, ReadyAt: 7500 * time.Millisecond})
	})
	require.EqualValues(t, 2.5, report.Events[0].ReadySeconds)
}

func TestExpulsionOfSlowOwnerIsNotFalse(t *testing.T) {
	report := buildReport(t, nil, func(load *workload.Workload, totals *measure.Totals) {
		for node, incarnation := range map[int]uint64{2: 12, 3: 13} {
			meter := measure.NewProcessMeter(load, totals, node, 0)
			meter.AddSample(worker.Sample{At: time.Second, Health: target.Health{Incarnation: incarnation}})
			meter.AddSample(worker.Sample{At: 2 * time.Second})
			meter.AddSample(worker.Sample{At: 3 * time.Second, Health: target.Health{SlowOwners: []uint64{12}}})
		}
	})
	require.Equal(t, []int{2, 1, 1}, []int{report.Expulsions, report.FalseExpulsions, report.SlowOwnerExpulsions})
}
