package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/roamkv/roamkv/internal/bench/worker"
)

// The plot area of a chart, in SVG units. report.html has the margins.
const (
	plotWidth  = 1000
	plotHeight = 160
	// maxPointCount limits a line. A longer timeline is drawn with the worst
	// latency and the mean rate of each group of intervals.
	maxPointCount = 1000
)

type tick struct {
	Position float64
	Label    string
}

// span is a range of the time axis.
type span struct {
	X, Width float64
	Label    string
}

type line struct{ Name, Path string }

type chart struct {
	Title string
	Ticks []tick
	Lines []line
}

// series reads one figure from an interval. It returns NaN if there is no data.
type series struct {
	name     string
	getValue func(*Interval) Figure
}

// timeAxis maps seconds to horizontal positions.
type timeAxis struct{ endSeconds float64 }

func newTimeAxis(r *Report) timeAxis {
	return timeAxis{max(float64(r.Workload.Duration), float64(len(r.Timeline))*worker.SampleInterval.Seconds())}
}

func (a timeAxis) getPosition(seconds float64) float64 {
	return plotWidth * min(seconds/a.endSeconds, 1)
}

func (a timeAxis) newSpan(startSeconds, endSeconds float64, label string) span {
	return span{a.getPosition(startSeconds), a.getPosition(endSeconds) - a.getPosition(startSeconds), label}
}

func (a timeAxis) listTicks() (ticks []tick) {
	step := roundUpStep(a.endSeconds / 12)
	for index := 0.0; index*step <= a.endSeconds; index++ {
		ticks = append(ticks, tick{a.getPosition(index * step), humanize.FtoaWithDigits(index*step, 3) + " s"})
	}
	return ticks
}

// listSpans merges the adjacent intervals for which isIncluded holds.
func (a timeAxis) listSpans(timeline []Interval, isIncluded func(*Interval) bool) (spans []span) {
	for end := 0; end < len(timeline); end++ {
		start := end
		for end < len(timeline) && isIncluded(&timeline[end]) {
			end++
		}
		if end > start {
			spans = append(spans, a.newSpan(float64(timeline[start].AtSeconds), float64(timeline[end-1].AtSeconds)+worker.SampleInterval.Seconds(), ""))
		}
	}
	return spans
}

// roundUpStep returns the smallest of 1, 2 and 5 times a power of ten that is at least value.
func roundUpStep(value float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(value)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= value {
			return factor * power
		}
	}
	return 10 * power
}

// findRange returns the lowest positive and the highest finite value, or 1 and 1 if there is none.
func findRange(timeline []Interval, allSeries []series) (lowest, highest float64) {
	lowest = math.Inf(1)
	for _, s := range allSeries {
		for index := range timeline {
			if value := s.getValue(&timeline[index]); value > 0 && value != Never {
				lowest, highest = min(lowest, float64(value)), max(highest, float64(value))
			}
		}
	}
	if highest == 0 {
		return 1, 1
	}
	return lowest, highest
}

func (a timeAxis) buildLinearChart(title string, timeline []Interval, allSeries ...series) chart {
	_, highest := findRange(timeline, allSeries)
	step := roundUpStep(highest / 5)
	stepCount := math.Ceil(highest / step)
	scale := func(value float64) float64 { return value / (step * stepCount) }
	result := chart{Title: title, Lines: a.buildLines(timeline, allSeries, scale, computeMean)}
	for index := 0.0; index <= stepCount; index++ {
		result.Ticks = append(result.Ticks, tick{convertToY(index / stepCount), humanize.Commaf(math.Round(index*step*1e6) / 1e6)})
	}
	return result
}

// buildLatencyChart draws microseconds on a logarithmic scale, and Never at the top.
func (a timeAxis) buildLatencyChart(title string, timeline []Interval, allSeries ...series) chart {
	lowest, highest := findRange(timeline, allSeries)
	first, last := math.Floor(math.Log10(lowest)), math.Floor(math.Log10(highest))+1
	scale := func(value float64) float64 { return (math.Log10(value) - first) / (last - first) }
	result := chart{Title: title, Lines: a.buildLines(timeline, allSeries, scale, slices.Max[[]float64])}
	for exponent := first; exponent <= last; exponent++ {
		label := time.Duration(math.Pow(10, exponent+3)).String()
		result.Ticks = append(result.Ticks, tick{convertToY((exponent - first) / (last - first)), label})
	}
	return result
}

func convertToY(fraction float64) float64 { return plotHeight * (1 - min(max(fraction, 0), 1)) }

func (a timeAxis) buildLines(timeline []Interval, allSeries []series, scale func(float64) float64, combine func([]float64) float64) (lines []line) {
	groupSize := len(timeline)/maxPointCount + 1
	for _, s := range allSeries {
		var path strings.Builder
		format := "M%.1f,%.1fh0"
		for start := 0; start < len(timeline); start += groupSize {
			var values []float64
			for index := start; index < min(start+groupSize, len(timeline)); index++ {
				if value := float64(s.getValue(&timeline[index])); !math.IsNaN(value) {
					values = append(values, value)
				}
			}
			if len(values) == 0 {
				format = "M%.1f,%.1fh0"
				continue
			}
			middle := float64(timeline[start].AtSeconds) + float64(groupSize)*worker.SampleInterval.Seconds()/2
			fmt.Fprintf(&path, format, a.getPosition(middle), convertToY(scale(combine(values))))
			format = "L%.1f,%.1f"
		}
		lines = append(lines, line{s.name, path.String()})
	}
	return lines
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}
