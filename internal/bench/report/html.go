package report

import (
	_ "embed" // for htmlSource
	"fmt"
	"html/template"
	"io"
	"math"

	"github.com/dustin/go-humanize"
)

//go:embed report.html
var htmlSource string

// htmlPage is the data of report.html.
type htmlPage struct {
	*Report
	Problem   error
	Latencies []latencyRow
	Charts    []chart
	TimeTicks []tick
	// EventSpans are the events' windows. DegradedSpans and FailedSpans are the
	// times at which copies were missing and operations never succeeded.
	EventSpans, DegradedSpans, FailedSpans []span
	// RestartSpans are the windows in which the nodes of each event start again.
	RestartSpans []span
}

type latencyRow struct {
	Name                 string
	Latency, ServiceTime Latency
}

// WriteHTML writes the report as one page without scripts or external resources.
func (r *Report) WriteHTML(output io.Writer) error {
	page, err := template.New("report").Funcs(template.FuncMap{
		"describeEvent":      describeEvent,
		"formatFigure":       formatFigure,
		"formatMicroseconds": formatMicroseconds,
		"formatRate":         func(rate Figure) string { return humanize.Comma(int64(math.Round(float64(rate)))) },
		"formatCount":        humanize.Comma,
		"formatPercent":      func(fraction Figure) string { return formatFigure(100*fraction, 1) + "%" },
		"increment":          func(index int) int { return index + 1 },
	}).Parse(htmlSource)
	if err != nil {
		return err
	}
	return page.Execute(output, r.buildPage())
}

func (r *Report) buildPage() htmlPage {
	axis := newTimeAxis(r)
	page := htmlPage{
		Report: r, Problem: r.CheckCorrectness(), Charts: r.buildCharts(axis), TimeTicks: axis.listTicks(),
		DegradedSpans: axis.listSpans(r.Timeline, func(i *Interval) bool { return i.IsDegraded }),
		FailedSpans:   axis.listSpans(r.Timeline, func(i *Interval) bool { return i.FailedOps > 0 }),
	}
	for index, event := range r.Events {
		page.EventSpans = append(page.EventSpans, axis.newSpan(float64(event.AtSeconds), float64(event.WindowEndSeconds), fmt.Sprint(index+1)))
	}
	for index, event := range r.Events {
		if start, end := r.Workload.Events[event.Index].GetRestartWindow(); start < end && start.Seconds() < axis.endSeconds {
			page.RestartSpans = append(page.RestartSpans, axis.newSpan(start.Seconds(), end.Seconds(), fmt.Sprintf("%d. restart", index+1)))
		}
	}
	addActionLabels(page.EventSpans, r.Events)
	serviceTimes := listClasses(&r.Steady.ServiceTime)
	for index, class := range listClasses(&r.Steady.Latency) {
		if class.Count > 0 {
			page.Latencies = append(page.Latencies, latencyRow{class.name, class.Latency, serviceTimes[index].Latency})
		}
	}
	return page
}

func (r *Report) buildCharts(axis timeAxis) []chart {
	// An interval in which nothing was scheduled has no latency.
	newLatencySeries := func(name string, getLatency func(*Interval) Figure) series {
		return series{name, func(i *Interval) Figure {
			if i.OfferedOpsPerSecond == 0 {
				return Figure(math.NaN())
			}
			return getLatency(i)
		}}
	}
	return []chart{
		axis.buildLatencyChart("Latency from the scheduled time", r.Timeline,
			newLatencySeries("p50", func(i *Interval) Figure { return i.P50 }),
			newLatencySeries("p99", func(i *Interval) Figure { return i.P99 }),
			newLatencySeries("max", func(i *Interval) Figure { return i.Max })),
		axis.buildLinearChart("Operations per second", r.Timeline,
			series{"completed", func(i *Interval) Figure { return i.OpsPerSecond }},
			series{"moves", func(i *Interval) Figure { return i.MovesPerSecond }},
			series{"offered", func(i *Interval) Figure { return i.OfferedOpsPerSecond }}),
		axis.buildLinearChart("CPU of all processes", r.Timeline, series{"cores", func(i *Interval) Figure { return i.Cores }}),
	}
}
