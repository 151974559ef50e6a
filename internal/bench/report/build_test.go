package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// newOperation returns an operation that was called 1 ms late. Times are in milliseconds.
func newOperation(key uint32, node uint16, class history.Class, scheduledAt, endedAt time.Duration) history.Entry {
	return history.Entry{
		Key: key, Node: node, Class: class, Kind: history.KindUpdate, Token: 1, Outcome: history.OutcomeOK, Completion: history.Succeeded,
		ScheduledLag: 1000, Invoked: (scheduledAt + 1) * time.Millisecond, Returned: endedAt * time.Millisecond,
	}
}

// buildReport measures a run of 10 s in which node 1, with device 1, is killed at 4 s.
// The totals pass through JSON, as they do between machines.
func buildReport(t *testing.T, entries []history.Entry, addSamples func(*workload.Workload, *measure.Totals)) *Report {
	t.Helper()
	return buildEventReport(t, `{"at_s": 4, "action": "kill", "nodes": [1]}`, entries, addSamples)
}

// buildEventReport is buildReport with another event that hits device 1.
func buildEventReport(t *testing.T, event string, entries []history.Entry, addSamples func(*workload.Workload, *measure.Totals)) *Report {
	t.Helper()
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 4, "records": 4, "offline_records": 1, "duration_s": 10, "ops_per_s": 1,
		"events": [` + event + `]}`))
	require.NoError(t, err)
	summary, totals := &schedule.Summary{EventKeys: [][]uint32{{1}}}, measure.NewTotals(load)
	meter := measure.NewMeter(&measure.Run{Workload: load, Schedule: summary, Homes: []target.Homes{{0}}}, totals)
	for recordEntries := range history.GroupByKey(entries) {
		meter.AddRecord(recordEntries)
	}
	if addSamples != nil {
		addSamples(load, totals)
	}
	encoded, err := json.Marshal(totals)
	require.NoError(t, err)
	var decoded measure.Totals
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	merged := measure.NewTotals(load)
	merged.Merge(&decoded)
	return Build(&target.Plan{Workload: load}, summary, merged)
}

func TestRestartIsNotSteady(t *testing.T) {
	failed := newOperation(3, 3, history.ClassWrite, 7200, 9000)
	failed.Completion = history.Failed
	report := buildEventReport(t, `{"at_s": 4, "action": "kill", "nodes": [1], "restart_after_s": 3}`, []history.Entry{
		newOperation(0, 0, history.ClassWrite, 6500, 6502),
		newOperation(0, 0, history.ClassRead, 7100, 7400),
		newOperation(0, 0, history.ClassWrite, 9000, 9001),
		failed,
	}, nil)

	require.EqualValues(t, 6, report.Steady.Seconds)
	require.EqualValues(t, 2_000, report.Steady.Latency.All.Max)
	require.EqualValues(t, 300_000, report.Restarts.Latency.Read.Max)
	require.EqualValues(t, 1, report.Restarts.OfferedOpsPerSecond)
	require.EqualValues(t, 1, report.UnfinishedOps)
	require.Zero(t, report.Events[0].Latency.All.Count)
}

func TestOperationsBelongToTheWindowOfTheirScheduledTime(t *testing.T) {
	report := buildReport(t, []history.Entry{
		newOperation(0, 0, history.ClassWrite, 3990, 4010),
		newOperation(1, 1, history.ClassWrite, 3995, 4001), // in flight on the killed node
		newOperation(1, 2, history.ClassTakeover, 4200, 4700),
		newOperation(2, 2, history.ClassWrite, 5000, 5003),
	}, nil)

	require.EqualValues(t, 1, report.UntimedOps)
	require.EqualValues(t, 1.0/8, report.Steady.OpsPerSecond)
	require.EqualValues(t, 20_000, report.Steady.Latency.Write.Max)
	require.EqualValues(t, 19_000, report.Steady.ServiceTime.Write.Max)
	event := report.Events[0]
	require.EqualValues(t, 0.7, event.ResumeSeconds)
	require.EqualValues(t, 0.5, event.MaxStallSeconds)
	require.EqualValues(t, 0.25, event.StalledFraction)
	require.EqualValues(t, 3000, event.UnaffectedP99)
	require.EqualValues(t, 10, report.Timeline[47].MovesPerSecond)
}

func TestTailNamesItsNodes(t *testing.T) {
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 4, "records": 200, "duration_s": 10, "ops_per_s": 1,
		"events": [{"at_s": 4, "action": "kill", "nodes": [1]}]}`))
	require.NoError(t, err)
	summary, merged := &schedule.Summary{EventKeys: make([][]uint32, 1)}, measure.NewTotals(load)
	for key := range uint32(200) {
		summary.EventKeys[0] = append(summary.EventKeys[0], key)
		totals := measure.NewTotals(load)
		meter := measure.NewMeter(&measure.Run{Workload: load, Schedule: summary, Homes: []target.Homes{nil}}, totals)
		takeover := newOperation(key, uint16(2+key/150), history.ClassTakeover, 4000, time.Duration(4010+10*key))
		if meter.AddRecord([]history.Entry{takeover}); key < 2 {
			meter.AddLostHandles([]*history.Entry{&takeover})
		}
		merged.Merge(totals)
	}
	report := Build(&target.Plan{Workload: load}, summary, merged)
	event := report.Events[0]
	require.InEpsilon(t, 1, float64(event.ResumeP50Seconds), 0.01)
	require.InEpsilon(t, 1.98, float64(event.ResumeP99Seconds), 0.01)
	require.EqualValues(t, 2, event.ResumeSeconds)
	require.Equal(t, []NodeResumption{{Node: 3, Devices: 50, ResumeSeconds: 2}, {Node: 2, Devices: 150, ResumeSeconds: 1.5}}, event.SlowestNodes)
	require.Equal(t, map[int]int64{2: 2}, report.LostHandlesByNode)
}

func TestMachineSamplesGiveMeanOfBusyCores(t *testing.T) {
	report := buildReport(t, nil, func(_ *workload.Workload, totals *measure.Totals) {
		// The second machine misses four of five samples.
		for busyCores, interval := range map[time.Duration]time.Duration{1: worker.SampleInterval, 3: 5 * worker.SampleInterval} {
			meter := measure.NewMachineMeter(totals)
			for at := time.Duration(0); at <= 10*time.Second; at += interval {
				meter.AddSample(at, time.Hour+busyCores*at, time.Minute+at/2)
			}
		}
	})
	require.EqualValues(t, 2, report.Steady.BusyCoresPerMachine)
	require.EqualValues(t, 0.5, report.Steady.StolenCoresPerMachine)
	require.EqualValues(t, 2, report.Timeline[0].BusyCoresPerMachine)
}

func TestOperationThatNeverSucceedsIsNull(t *testing.T) {
	failed := newOperation(1, 2, history.ClassTakeover, 4200, 25_000)
	failed.Kind, failed.Completion = history.KindNone, history.Failed
	report := buildReport(t, []history.Entry{failed, newOperation(2, 2, history.ClassWrite, 5000, 5003)}, nil)

	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"resume_s":null,"max_stall_s":null`)
	require.Contains(t, string(encoded), `"all":{"count":2,"p50":3000,"p99":null`)
	var decoded Report
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, Never, decoded.Events[0].ResumeSeconds)
	require.EqualValues(t, 1, decoded.Events[0].OfferedOpsPerSecond)
	require.EqualValues(t, 0.5, decoded.Events[0].OpsPerSecond)
}

func TestSamplesGiveCostRedundancyAndExpulsions(t *testing.T) {
	report := buildReport(t, nil, func(load *workload.Workload, totals *measure.Totals) {
		node, server := measure.NewProcessMeter(load, totals, 0, 0), measure.NewProcessMeter(load, totals, measure.Server, 0)
		for at := time.Duration(0); at <= 10*time.Second; at += worker.SampleInterval {
			sample := worker.Sample{At: at, CPU: time.Minute + at/4, ResidentBytes: 10 * bytesPerMB}
			server.AddSample(sample)
			sample.Health = target.Health{
				IsLeader: true, Incarnation: 1 + uint64(at/(9*time.Second)), Epoch: uint64(at), IsDegraded: 4500*time.Millisecond < at && at < 7*time.Second,
			}
			node.AddSample(sample)
		}
	})
	require.EqualValues(t, 0.5, report.Steady.CoresPerNode)
	require.EqualValues(t, 0.25, report.Steady.LeaderCores)
	require.EqualValues(t, 20, report.Steady.RSSMBPerNode)
	require.EqualValues(t, 10, report.PeakRSSMB)
	require.EqualValues(t, 3, report.Events[0].RedundancyRestoredSeconds)
	require.Equal(t, 1, report.FalseExpulsions)
}

func TestKillOfNodeWithoutCopiesIgnoresLaterDegradation(t *testing.T) {
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 6, "records": 6, "duration_s": 30, "ops_per_s": 1, "events": [
		{"at_s": 1, "action": "kill", "nodes": [1]}, {"at_s": 4, "action": "kill", "nodes": [2]}, {"at_s": 10, "action": "kill", "nodes": [3]}]}`))
	require.NoError(t, err)
	totals := measure.NewTotals(load)
	node := measure.NewProcessMeter(load, totals, 0, 0)
	for at := time.Duration(0); at <= 30*time.Second; at += worker.SampleInterval {
		// The second period is the replacement of a slow voter.
		isDegraded := 4500*time.Millisecond < at && at < 7*time.Second || at > 25*time.Second
		node.AddSample(worker.Sample{At: at, Health: target.Health{Epoch: 1, IsDegraded: isDegraded}})
	}
	events := Build(&target.Plan{Workload: load}, &schedule.Summary{EventKeys: make([][]uint32, 3)}, totals).Events
	require.Zero(t, events[0].RedundancyRestoredSeconds)
	require.EqualValues(t, 3, events[1].RedundancyRestoredSeconds)
	require.Zero(t, events[2].RedundancyRestoredSeconds)
}

func TestTimeToHealthEndsWithLastUnhealthySample(t *testing.T) {
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 6, "stable_nodes": 3, "records": 6, "duration_s": 30, "ops_per_s": 1, "events": [
		{"at_s": 1, "action": "kill", "nodes": [3]}, {"at_s": 10, "action": "kill", "nodes": [4]}, {"at_s": 20, "action": "kill", "nodes": [5]}]}`))
	require.NoError(t, err)
	totals := measure.NewTotals(load)
	first, second := measure.NewProcessMeter(load, totals, 0, 0), measure.NewProcessMeter(load, totals, 1, 0)
	for at := time.Duration(0); at <= 30*time.Second; at += worker.SampleInterval {
		first.AddSample(worker.Sample{At: at, Health: target.Health{IsUnhealthy: at == 2*time.Second || at > 21*time.Second}})
		second.AddSample(worker.Sample{At: at, Health: target.Health{IsUnhealthy: at == 4*time.Second}})
	}
	events := Build(&target.Plan{Workload: load}, &schedule.Summary{EventKeys: make([][]uint32, 3)}, totals).Events
	require.EqualValues(t, 3, *events[0].HealthySeconds)
	require.Zero(t, *events[1].HealthySeconds)
	require.Equal(t, Never, *events[2].HealthySeconds)
}

func TestErrorsOtherThanFencingAreCounted(t *testing.T) {
	var entries []history.Entry
	for _, outcome := range []history.Outcome{history.OutcomeOK, history.OutcomeFenced, history.OutcomeRefused, history.OutcomeUnknown} {
		entry := newOperation(0, 0, history.ClassWrite, 1000, 1003)
		entry.Outcome = outcome
		entries = append(entries, entry)
	}
	require.EqualValues(t, 2, buildReport(t, entries, nil).CallErrors)
}

func TestEventHitsLeaderOnlyIfItsNodeLedJustBefore(t *testing.T) {
	hitsLeader := func(node int, at time.Duration) bool {
		return buildReport(t, nil, func(load *workload.Workload, totals *measure.Totals) {
			measure.NewProcessMeter(load, totals, node, 0).AddSample(worker.Sample{At: at, Health: target.Health{IsLeader: true}})
		}).Events[0].HitsLeader
	}
	require.True(t, hitsLeader(1, 3900*time.Millisecond))
	require.False(t, hitsLeader(1, 3*time.Second))
	require.False(t, hitsLeader(0, 3900*time.Millisecond))
}

func TestSupersededTakeoverIsNotCompleted(t *testing.T) {
	quick, stalled := newOperation(2, 2, history.ClassTakeover, 1000, 1002), newOperation(2, 3, history.ClassTakeover, 4100, 5100)
	quick.Completion, stalled.Completion = history.Superseded, history.Superseded
	report := buildReport(t, []history.Entry{quick, stalled, newOperation(0, 2, history.ClassTakeover, 1000, 1020)}, nil)

	require.EqualValues(t, 2, report.SupersededOps)
	require.EqualValues(t, 2.0/8, report.Steady.OfferedMovesPerSecond)
	require.EqualValues(t, 1.0/8, report.Steady.MovesPerSecond)
	require.EqualValues(t, 20_000, report.Steady.Latency.Takeover.P50)
	require.EqualValues(t, 10, report.Timeline[10].MovesPerSecond)
	require.Zero(t, report.Timeline[10].BacklogOps)
	require.Zero(t, report.Events[0].TakeoversPerSecond)
	require.EqualValues(t, 1, report.Events[0].MaxStallSeconds)
}

func TestLockAndUnlockAreTimedSeparatelyButAreOneOperation(t *testing.T) {
	lock, unlock := newOperation(0, 0, history.ClassWrite, 1000, 1005), newOperation(0, 0, history.ClassUnlock, 1005, 1012)
	lock.Kind, unlock.Kind = history.KindLock, history.KindUnlock
	steady := buildReport(t, []history.Entry{lock, unlock, newOperation(0, 0, history.ClassWrite, 2000, 2006)}, nil).Steady

	require.EqualValues(t, 2.0/8, steady.OpsPerSecond)
	require.Equal(t, []Figure{5000, 6000, 7000}, []Figure{steady.Latency.Lock.Max, steady.Latency.Write.Max, steady.Latency.Unlock.Max})
}

func TestStallsOfTakeoversAndOperationsByKeyAreCounted(t *testing.T) {
	entries := []history.Entry{newOperation(0, 2, history.ClassTakeover, 4100, 4600), newOperation(2, 3, history.ClassRemote, 4100, 4600)}
	for key := range uint32(minSliceSize - 2) {
		entries = append(entries, newOperation(3+key, 2, history.ClassRemote, 4100, 4102))
	}
	event := buildReport(t, entries, nil).Events[0]

	require.Equal(t, ByClass[int64]{All: 2, Takeover: 1, Remote: 1}, event.StalledOps)
	require.EqualValues(t, 0.5, event.StalledFraction)
	require.EqualValues(t, 0.02, event.StalledLookupFraction)
}

func TestBurstReportsGoodputAndRecovery(t *testing.T) {
	const burst = `{"at_s": 2, "action": "rate", "factor": 9, "duration_s": 1}`
	// One operation is scheduled every 100 ms. Those from 2.5 s wait until 4.45 s,
	// and latency then stays high until 6 s.
	var entries []history.Entry
	for at := time.Duration(0); at < 10_000; at += 100 {
		endedAt := at + 5
		if at >= 2500 && at < 6000 {
			endedAt = max(4450, at+50)
		}
		entries = append(entries, newOperation(0, 0, history.ClassWrite, at, endedAt))
	}
	report := buildEventReport(t, burst, entries, nil)
	require.EqualValues(t, 5, report.Events[0].GoodputPerSecond)
	require.EqualValues(t, 1.5, report.Events[0].BacklogDrainedSeconds)
	require.EqualValues(t, 3, report.Events[0].LatencyNormalSeconds)
	require.EqualValues(t, 19, report.Timeline[43].BacklogOps)
	require.Zero(t, report.UnfinishedOps)

	entries[26].Completion = history.Failed
	report = buildEventReport(t, burst, entries, nil)
	require.Equal(t, Never, report.Events[0].BacklogDrainedSeconds)
	require.EqualValues(t, 1, report.UnfinishedOps)
}

func TestSlowNodeReportsTheRecordsThatItDoesNotOwn(t *testing.T) {
	// Node 0 is the home of every record.
	event := buildEventReport(t, `{"at_s": 4, "action": "slow", "nodes": [0], "cpu_fraction": 0.1, "duration_s": 3}`, []history.Entry{
		newOperation(2, 2, history.ClassTakeover, 1000, 1010),
		newOperation(2, 3, history.ClassTakeover, 4100, 4900),
		newOperation(2, 3, history.ClassWrite, 5100, 5120),
		newOperation(1, 3, history.ClassTakeover, 5100, 9000), // from the slow node
		newOperation(3, 0, history.ClassTakeover, 5100, 9000), // to the slow node
	}, nil).Events[0]

	require.Zero(t, event.DisplacedDevices)
	require.Equal(t, &Unowned{
		NormalSeconds: 1, BaselineP99: 10_000, BaselineTakeoverP99: 10_000,
		P99BySecond: []Figure{800_000, 20_000}, TakeoverP99BySecond: []Figure{800_000, 0},
	}, event.Unowned)
}

func TestHandlesThatADrainEndsAreNotLost(t *testing.T) {
	report := buildEventReport(t, `{"at_s": 4, "action": "drain", "nodes": [1], "restart_after_s": 1}`, nil, func(load *workload.Workload, totals *measure.Totals) {
		measure.NewMeter(&measure.Run{Workload: load}, totals).AddLostHandles([]*history.Entry{
			new(newOperation(1, 1, history.ClassWrite, 3000, 3002)),
			new(newOperation(1, 1, history.ClassWrite, 3990, 4010)), // ended by the drain
			new(newOperation(1, 2, history.ClassWrite, 3990, 4010)),
			new(newOperation(1, 1, history.ClassWrite, 9000, 9002)),
		})
	})
	require.EqualValues(t, 3, report.LostHandles)
}

func TestTypeOfCallThatNeverSucceedsFailsTheRun(t *testing.T) {
	var entries []history.Entry
	for key := range uint32(10) {
		entries = append(entries, newOperation(key, 0, history.ClassRemote, 1000, 1002))
		entries[key].Outcome = history.OutcomeRefused
	}
	require.ErrorContains(t, buildReport(t, entries, nil).CheckCorrectness(), "remote/update")
	entries[0].Outcome = history.OutcomeOK
	require.NoError(t, buildReport(t, entries, nil).CheckCorrectness())
}
