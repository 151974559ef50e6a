package report

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

func renderHTML(t *testing.T, report *Report) string {
	t.Helper()
	var page strings.Builder
	require.NoError(t, report.WriteHTML(&page))
	for _, invalid := range []string{"NaN", "Inf", "ZgotmplZ", "<script"} {
		require.NotContains(t, page.String(), invalid)
	}
	return page.String()
}

func TestHTMLShowsFaultsAndFailures(t *testing.T) {
	report := buildReport(t, nil, nil)
	report.Name, report.Violations, report.Events[0].ResumeSeconds = "<script>", 2, Never
	report.Timeline = []Interval{
		{AtSeconds: 0, OfferedOpsPerSecond: 10, P50: 10, P99: 10, Max: 500},
		{AtSeconds: 0.1, OfferedOpsPerSecond: 10, P50: 100, P99: Never, Max: Never, FailedOps: 1, IsDegraded: true},
		{AtSeconds: 0.2, IsDegraded: true},
		{AtSeconds: 0.3, OfferedOpsPerSecond: 10, P50: 10, P99: 10, Max: 10},
	}
	page := renderHTML(t, report)
	for _, expected := range []string{
		"<h1>&lt;script&gt;</h1>", "Failed: the history has 2 violations", "<td>1. kill node 1", ">1. kill</text>", "<td>Resume</td>", "<td>never</td>",
		`<g class="event" transform="translate(400.0)"><rect width="200.0"`,
		`class="degraded" x="10.0" width="20.00"`, `class="failed" x="10.0" width="10.00"`,
		`d="M5.0,160.0h0L15.0,80.0M35.0,160.0h0"`, // p50, with a gap where nothing was scheduled
		`d="M5.0,160.0h0L15.0,0.0M35.0,160.0h0"`,  // p99, with Never at the top
	} {
		require.Contains(t, page, expected)
	}
}

func TestHTMLMarksRestart(t *testing.T) {
	report := buildReport(t, nil, nil)
	report.Workload.Events[0].RestartAfter = new(workload.Seconds(3))
	require.Regexp(t, `translate\(700.0\).*>1. restart<`, renderHTML(t, report))
}

func TestHTMLWithoutTimeline(t *testing.T) {
	report := buildReport(t, nil, nil)
	report.Timeline = nil
	require.Contains(t, renderHTML(t, report), "No violations.")
}

func TestLongTimelineKeepsLatencySpike(t *testing.T) {
	timeline := make([]Interval, 36_000)
	for index := range timeline {
		timeline[index] = Interval{AtSeconds: Figure(index) / 10, Max: 10}
	}
	timeline[12_345].Max = Never
	path := timeAxis{3600}.buildLatencyChart("", timeline, series{"max", func(i *Interval) Figure { return i.Max }}).Lines[0].Path
	require.LessOrEqual(t, strings.Count(path, ","), maxPointCount)
	require.Equal(t, 1, strings.Count(path, ",0.0"))
}
