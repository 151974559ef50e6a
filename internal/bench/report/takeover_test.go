package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

func TestEventListsSlowestTakeoverOfEachNode(t *testing.T) {
	report := buildReport(t, nil, func(load *workload.Workload, totals *measure.Totals) {
		for index, node := range []int{2, 0, 2} {
			times := worker.StageTimes{Total: time.Duration(index+1) * time.Second, Generator: 100 * time.Millisecond}
			times.Store[clientapi.StageLoad] = 700 * time.Millisecond
			summary := &worker.TakeoverSummary{Count: 1, Sum: times, Slowest: []worker.TakeoverTrace{{Node: node, Times: times, Home: "node-1"}}}
			machine := measure.NewTotals(load)
			measure.NewProcessMeter(load, machine, node, 0).AddSample(worker.Sample{Takeovers: worker.TakeoverSummaries{0: summary, workload.Restarting: summary}})
			totals.Merge(machine)
		}
	})

	event := report.Events[0]
	require.Equal(t, event.MeanTakeover, report.Restarts.MeanTakeover)
	require.Equal(t, Stages{Total: 2e6, Generator: 1e5, Load: 7e5, Other: 1.2e6}, event.MeanTakeover)
	require.Equal(t, []Takeover{
		{Node: 2, Home: "node-1", Stages: Stages{Total: 3e6, Generator: 1e5, Load: 7e5, Other: 2.2e6}},
		{Node: 0, Home: "node-1", Stages: Stages{Total: 2e6, Generator: 1e5, Load: 7e5, Other: 1.2e6}},
	}, event.SlowestTakeovers)
	var summary strings.Builder
	require.NoError(t, report.WriteSummary(&summary))
	require.Regexp(t, `node 2 at 0.00 s +3000 +100 +0 +0 +0 +700 +0 +0 +2200 +home node-1 +unfinished`, summary.String())
}
