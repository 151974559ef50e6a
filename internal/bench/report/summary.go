package report

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// CheckCorrectness returns an error if the run was aborted, broke a promise or left records unchecked.
func (r *Report) CheckCorrectness() error {
	var problems []error
	if r.Aborted != "" {
		problems = append(problems, fmt.Errorf("the run was aborted at %.1f s: %s", r.AbortedAtSeconds, r.Aborted))
	}
	if r.Violations > 0 {
		problems = append(problems, fmt.Errorf("the history has %d violations", r.Violations))
	}
	if r.UnreadableRecords > 0 {
		problems = append(problems, fmt.Errorf("%d records could not be read at the end", r.UnreadableRecords))
	}
	if len(r.UnservedCalls) > 0 {
		problems = append(problems, fmt.Errorf("no call of these types succeeded: %s", strings.Join(r.UnservedCalls, ", ")))
	}
	return errors.Join(problems...)
}

// WriteSummary writes the main figures as text.
func (r *Report) WriteSummary(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %d nodes, %d records, %v s (%s, %s, %s durability)\n\n",
		r.Name, r.Workload.Nodes, r.Workload.Records, r.Workload.Duration, r.Target, r.Interface, r.Durability)
	r.writeSteady(&text)
	r.writeEvents(&text)
	if r.Balancer != nil {
		r.Balancer.writeSummary(&text)
	}
	r.writeChecks(&text)
	_, err := io.WriteString(output, text.String())
	return err
}

func (r *Report) writeSteady(text *strings.Builder) {
	steady := &r.Steady
	fmt.Fprintf(text, "Steady state (%.1f s): %.0f of %.0f offered ops/s, %.0f moves/s, %.1f%% local, %d failed, %d retries\n",
		steady.Seconds, steady.OpsPerSecond, steady.OfferedOpsPerSecond, steady.MovesPerSecond, 100*steady.LocalFraction, steady.FailedOps, steady.Retries)
	fmt.Fprintf(text, "Cost: %.0f ops per CPU-second; per node %.3f cores (leader %.3f), %.0f MB of memory, %.0f MB of disk; per machine %.2f busy cores\n\n",
		steady.OpsPerCPUSecond, steady.CoresPerNode, steady.LeaderCores, steady.RSSMBPerNode, r.DiskMBPerNode, steady.BusyCoresPerMachine)

	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "latency (ms)\tcount\tp50\tp99\tp99.9\tmax\tservice p50\tservice p99\t")
	serviceTimes := listClasses(&steady.ServiceTime)
	for index, class := range listClasses(&steady.Latency) {
		if service := serviceTimes[index]; class.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t\n", class.name, class.Count,
				formatMicroseconds(class.P50), formatMicroseconds(class.P99), formatMicroseconds(class.P999), formatMicroseconds(class.Max),
				formatMicroseconds(service.P50), formatMicroseconds(service.P99))
		}
	}
	_ = table.Flush() // a strings.Builder does not fail
	if hot := &r.Hot; hot.OfferedOps > 0 {
		fmt.Fprintf(text, "\nHot keys: %d of %d ops, %d to %d per node, %.1f moves/s\n",
			hot.CompletedOps, hot.OfferedOps, slices.Min(hot.CompletedByNode), slices.Max(hot.CompletedByNode), hot.MovesPerSecond)
	}
}

type namedLatency struct {
	name string
	Latency
}

func listClasses(l *Latencies) []namedLatency {
	return []namedLatency{
		{"all", l.All}, {"read", l.Read}, {"write", l.Write}, {"takeover", l.Takeover},
		{"remote", l.Remote}, {"create", l.Create}, {"hot", l.Hot}, {"lock", l.Lock}, {"unlock", l.Unlock},
		{"connected", l.Connected}, {"offline takeover", l.OfflineTakeover},
	}
}

func (r *Report) writeEvents(text *strings.Builder) {
	if len(r.Events) == 0 {
		return
	}
	text.WriteByte('\n')
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "event\tat (s)\tdisplaced\tresume (s)\tslowest op (s)\tstalled\tothers' p99 (ms)\tcopies back (s)\ttakeovers/s\t")
	for _, event := range r.Events {
		action := string(event.Action)
		if event.HitsLeader {
			action += " (leader)"
		}
		fmt.Fprintf(table, "%s\t%v\t%d\t%s\t%s\t%.1f%%\t%s\t%s\t%.0f\t\n", action, event.AtSeconds, event.DisplacedDevices,
			formatFigure(event.ResumeSeconds, 2), formatFigure(event.MaxStallSeconds, 2), 100*event.StalledFraction,
			formatMicroseconds(event.UnaffectedP99), formatFigure(event.RedundancyRestoredSeconds, 1), event.TakeoversPerSecond)
	}
	_ = table.Flush() // a strings.Builder does not fail
	for index := range r.Events {
		r.Events[index].writeRecovery(text)
		r.Events[index].writeTakeovers(text)
	}
	if latency := r.Restarts.Latency.All; latency.Count > 0 {
		fmt.Fprintf(text, "after the restarts: p99 %s ms, slowest operation %s ms\n", formatMicroseconds(latency.P99), formatMicroseconds(latency.Max))
	}
}

func (e *Event) writeRecovery(text *strings.Builder) {
	if len(e.SlowestNodes) > 0 {
		fmt.Fprintf(text, "%s at %v s: half of the devices resumed after %s s and 99%% after %s s; the last one on node %d\n",
			e.Action, e.AtSeconds, formatFigure(e.ResumeP50Seconds, 2), formatFigure(e.ResumeP99Seconds, 2), e.SlowestNodes[0].Node)
	}
	fmt.Fprintf(text, "%s at %v s: connected devices completed %.0f ops/s with a p99 of %s ms\n",
		e.Action, e.AtSeconds, e.ConnectedGoodputPerSecond, formatMicroseconds(e.ConnectedP99))
	if e.ReadySeconds > 0 {
		fmt.Fprintf(text, "%s at %v s: seconds from the restart until ready: %s\n", e.Action, e.AtSeconds, formatFigure(e.ReadySeconds, 1))
	}
	switch e.Action {
	case workload.Rate, workload.ReconnectStorm:
		fmt.Fprintf(text, "%s at %v s: goodput %.0f ops/s; seconds from its end until the backlog drained: %s, until latency was normal: %s\n",
			e.Action, e.AtSeconds, e.GoodputPerSecond, formatFigure(e.BacklogDrainedSeconds, 1), formatFigure(e.LatencyNormalSeconds, 1))
	case workload.Slow:
		fmt.Fprintf(text, "%s at %v s: seconds until the records of other nodes had normal latency: %s\n",
			e.Action, e.AtSeconds, formatFigure(e.Unowned.NormalSeconds, 0))
	}
}

func (r *Report) writeChecks(text *strings.Builder) {
	fmt.Fprintf(text, "\nChecked %d calls: %d violations, %d false expulsions, %d errors other than fencing, at most %d hops per lookup\n",
		r.CheckedOps, r.Violations, r.FalseExpulsions, r.CallErrors, r.MaxHops)
	fmt.Fprintf(text, "Whole run: %d unfinished and %d superseded operations, %d lost handles, at most %.0f MB in one process\n",
		r.UnfinishedOps, r.SupersededOps, r.LostHandles, r.PeakRSSMB)
	if r.SlowOwnerExpulsions > 0 {
		fmt.Fprintf(text, "Expulsions of owners that were too slow to hand their records over: %d\n", r.SlowOwnerExpulsions)
	}
	if len(r.MachineSpeeds) > 0 {
		compareSpeeds := func(a, b MachineSpeed) int { return cmp.Compare(a.SHA256MBPerSecond, b.SHA256MBPerSecond) }
		slowest, fastest := slices.MinFunc(r.MachineSpeeds, compareSpeeds), slices.MaxFunc(r.MachineSpeeds, compareSpeeds)
		fmt.Fprintf(text, "The machines hash from %.0f MB/s (machine %d) to %.0f MB/s\n", slowest.SHA256MBPerSecond, slowest.Index, fastest.SHA256MBPerSecond)
	}
	if r.LostHandles > 0 {
		fmt.Fprintf(text, "The handles were lost on %s\n", formatNodeNumbers(slices.Sorted(maps.Keys(r.LostHandlesByNode))))
	}
	if len(r.MissingHistories) > 0 {
		fmt.Fprintf(text, "The calls of nodes %v are missing, so the check is partial\n", r.MissingHistories)
	}
	for _, example := range r.ViolationExamples {
		fmt.Fprintf(text, "  %s\n", example)
	}
	if r.EvidenceDirectory != "" {
		fmt.Fprintf(text, "The evidence is in %s\n", r.EvidenceDirectory)
	}
}

func formatMicroseconds(microseconds Figure) string { return formatFigure(microseconds/1000, 3) }

func formatFigure(figure Figure, decimalCount int) string {
	if figure == Never {
		return "never"
	}
	return fmt.Sprintf("%.*f", decimalCount, figure)
}
