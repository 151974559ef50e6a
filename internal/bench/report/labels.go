package report

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// describeEvent says in words what planned did, given the result of that event.
func describeEvent(planned workload.Event, result Event) string {
	var text strings.Builder
	addPhrase := func(applies bool, format string, arguments ...any) {
		if applies {
			fmt.Fprintf(&text, format, arguments...)
		}
	}
	text.WriteString(formatAction(planned.Action))
	addPhrase(len(result.Nodes) > 0, " %s", formatNodeNumbers(result.Nodes))
	addPhrase(result.HitsLeader, " (leader)")
	addPhrase(planned.Action == workload.ReconnectStorm, " of %.3g%% of the devices", 100*planned.DeviceFraction)
	addPhrase(planned.Action == workload.Rate, " × %g", planned.Factor)
	addPhrase(planned.Action == workload.AddNodes, ": %d", planned.Count)
	addPhrase(len(planned.Peers) > 0, " from %s", formatNodeNumbers(planned.Peers))
	addPhrase(planned.Duration > 0, " for %g s", float64(planned.Duration))
	addPhrase(planned.OneWay, ", one way")
	addPhrase(planned.InboundOnly, ", inbound only")
	addPhrase(planned.LossFraction > 0, ", %.3g%% of the frames", 100*planned.LossFraction)
	addPhrase(planned.CPUFraction > 0, ", %.3g%% CPU", 100*planned.CPUFraction)
	addPhrase(planned.LinkMegabits > 0, ", %g Mbit/s", planned.LinkMegabits)
	addPhrase(planned.SyncDelay > 0, ", syncs delayed by %g s", float64(planned.SyncDelay))
	addPhrase(planned.FullDisk, ", disk full")
	addPhrase(planned.DevicesWait, ", devices wait")
	addPhrase(planned.DevicesWrite, " and then write")
	if planned.RestartAfter != nil {
		fmt.Fprintf(&text, ", restart after %g s", float64(*planned.RestartAfter))
	}
	addPhrase(planned.Disk == workload.DiskWipe, " on an empty disk")
	addPhrase(planned.Disk == workload.DiskStale, " on an old disk")
	return text.String()
}

func formatAction(action workload.Action) string { return strings.ReplaceAll(string(action), "_", " ") }

func formatNodeNumbers(nodes []int) string {
	const maxListedCount = 4
	if len(nodes) > maxListedCount {
		return english.Plural(len(nodes), "node", "")
	}
	numbers := make([]string, len(nodes))
	for index, node := range nodes {
		numbers[index] = strconv.Itoa(node)
	}
	return english.PluralWord(len(nodes), "node", "") + " " + english.WordSeries(numbers, "and")
}

// addActionLabels appends each event's action to the number of its span, if it fits
// before the next span and the edge of the chart.
func addActionLabels(spans []span, events []Event) {
	const characterWidth = 7
	for index := range spans {
		label, limit := spans[index].Label+". "+formatAction(events[index].Action), float64(plotWidth)
		for other := range spans {
			if other != index && spans[other].X >= spans[index].X {
				limit = min(limit, spans[other].X)
			}
		}
		if spans[index].X+float64(characterWidth*len(label)) <= limit {
			spans[index].Label = label
		}
	}
}
