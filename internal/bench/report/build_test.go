package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/history"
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
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 4, "records": 4, "duration_s": 10, "ops_per_s": 1,
		"events": [{"at_s": 4, "action": "kill", "nodes": [1]}]}`))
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
	require.EqualValues(t, 3, report.Events[0].RedundancyRestoredSeconds)
	require.Equal(t, 1, report.FalseExpulsions)
}

func TestKillOfNodeWithoutCopiesIgnoresLaterDegradation(t *testing.T) {
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 4, "records": 4, "duration_s": 10, "ops_per_s": 1,
		"events": [{"at_s": 1, "action": "kill", "nodes": [1]}, {"at_s": 4, "action": "kill", "nodes": [2]}]}`))
	require.NoError(t, err)
	totals := measure.NewTotals(load)
	node := measure.NewProcessMeter(load, totals, 0, 0)
	for at := time.Duration(0); at <= 10*time.Second; at += worker.SampleInterval {
		node.AddSample(worker.Sample{At: at, Health: target.Health{Epoch: 1, IsDegraded: 4500*time.Millisecond < at && at < 7*time.Second}})
	}
	events := Build(&target.Plan{Workload: load}, &schedule.Summary{EventKeys: make([][]uint32, 2)}, totals).Events
	require.Zero(t, events[0].RedundancyRestoredSeconds)
	require.EqualValues(t, 3, events[1].RedundancyRestoredSeconds)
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
