package report

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

const bytesPerMB = 1 << 20

type builder struct {
	load     *workload.Workload
	schedule *schedule.Summary
	totals   *measure.Totals
}

// Build returns the report of a run.
func Build(plan *target.Plan, summary *schedule.Summary, totals *measure.Totals) *Report {
	load, verdict, cluster := new(*plan.Workload), &totals.Verdict, &totals.Cluster
	if totals.Failure != nil {
		load.Duration = min(load.Duration, workload.Seconds(totals.Failure.At.Seconds()))
	}
	b := builder{load: load, schedule: summary, totals: totals}
	report := &Report{
		Name: load.Name, Target: plan.Target, TargetOptions: plan.Options, Interface: plan.Interface, Durability: plan.Durability,
		Machines: plan.CountNodeMachines(), Workload: plan.Workload, MachineSpeeds: buildMachineSpeeds(plan, totals.Machines),

		CheckedOps: verdict.CheckedCalls, Violations: verdict.CountViolations(),
		ViolationsByClass: verdict.Violations, ViolationExamples: verdict.Examples,
		UnreadableRecords: int64(summary.KeyCount) - verdict.FinalReads,
		UnknownWrites:     verdict.UnknownWrites, UntimedOps: totals.UntimedCount, CallErrors: totals.ErrorCount,
		StaleWrites: totals.StaleWrites.Offered, StaleWritesAccepted: totals.StaleWrites.Completed,
		UnservedCalls: totals.Service.ListUnserved(), LostHandlesByNode: map[int]int64{},

		Expulsions: len(cluster.Expulsions),
		MaxHops:    cluster.MaxHops, Lookups: cluster.Lookups, LookupRetries: cluster.LookupRetries,
		DiskMBPerNode: computeRatio(cluster.DiskBytes, load.CountAllNodes()) / bytesPerMB,
		PeakRSSMB:     computeRatio(cluster.PeakResidentBytes, bytesPerMB),

		Balancer: b.buildBalancer(), Steady: b.buildSteady(), Hot: b.buildHot(), Events: []Event{}, Timeline: b.buildTimeline(),
		Restarts: buildTraffic(&totals.Restarts, totals.Takeovers.GetSummary(workload.Restarting), b.measureWindow(workload.Restarting)),
	}
	for node, count := range totals.LostHandleCounts {
		if report.LostHandles += count; count > 0 {
			report.LostHandlesByNode[node] = count
		}
	}
	report.UnfinishedOps = report.Steady.FailedOps + report.Restarts.FailedOps
	report.SupersededOps = report.Steady.SupersededOps + report.Restarts.SupersededOps
	for index := range load.Events {
		built := b.buildEvent(index)
		built.ByMachine, built.LowStealUnaffectedP99 = buildMachineEffects(&totals.Events[index], report.MachineSpeeds)
		report.UnfinishedOps += built.FailedOps
		report.SupersededOps += built.SupersededOps
		if load.Events[index].At <= load.Duration {
			report.Events = append(report.Events, built)
		}
	}
	if failure := totals.Failure; failure != nil {
		report.Aborted, report.AbortedAtSeconds = failure.Reason, Figure(failure.At.Seconds())
	}
	report.classifyExpulsions(cluster)
	return report
}

func (r *Report) classifyExpulsions(cluster *measure.Cluster) {
	r.SlowOwnerExpulsions = len(cluster.SlowOwners)
	for _, expulsion := range cluster.Expulsions {
		if expulsion.HasFault || cluster.SlowOwners[expulsion.Incarnation] {
			continue
		}
		if r.FalseExpulsions++; expulsion.IsBeforeTraffic {
			r.SetupExpulsions++
		}
	}
}

func buildMachineSpeeds(plan *target.Plan, machines []measure.Machine) (speeds []MachineSpeed) {
	for _, machine := range machines {
		speeds = append(speeds, MachineSpeed{
			Index: machine.Index, Nodes: plan.ListNodes(machine.Index), Cores: machine.CoreCount,
			SHA256MBPerSecond: computeRatio(machine.HashedBytesPerSecond, bytesPerMB),
			BusyCores:         computeRatio(machine.BusyCPU, machine.SampledTime), StolenCores: computeRatio(machine.StolenCPU, machine.SampledTime),
		})
	}
	slices.SortFunc(speeds, func(a, b MachineSpeed) int { return a.Index - b.Index })
	return speeds
}

type number interface {
	~int | ~int64 | ~uint64 | ~float64
}

// computeRatio returns 0 if denominator is 0.
func computeRatio[Numerator, Denominator number](numerator Numerator, denominator Denominator) Figure {
	if denominator == 0 {
		return 0
	}
	return Figure(float64(numerator) / float64(denominator))
}

// computeCores returns the mean number of busy cores in sampleCount intervals.
func computeCores(cpu time.Duration, sampleCount int) Figure {
	return computeRatio(cpu, time.Duration(sampleCount)*worker.SampleInterval)
}

func convertDuration(duration, unit time.Duration) Figure {
	if duration == measure.Infinite {
		return Never
	}
	return computeRatio(duration, unit)
}

// measureWindow returns how much of the traffic's duration belongs to window.
func (b *builder) measureWindow(window int) (length time.Duration) {
	end := b.load.Duration.Duration()
	boundaries := []time.Duration{0, end}
	for _, event := range b.load.Events {
		restartAt, restartEnd := event.GetRestartWindow()
		boundaries = append(boundaries, min(event.At.Duration(), end), min(event.GetWindowEnd(), end), min(restartAt, end), min(restartEnd, end))
	}
	slices.Sort(boundaries)
	for index, boundary := range boundaries[1:] {
		if b.load.FindWindow(boundaries[index]) == window {
			length += boundary - boundaries[index]
		}
	}
	return length
}

func (b *builder) buildSteady() Steady {
	var sum measure.Interval
	intervalCount := 0
	for index, interval := range b.totals.Timeline {
		start := time.Duration(index) * worker.SampleInterval
		last := start + worker.SampleInterval - 1
		if last < b.load.Duration.Duration() && b.load.FindWindow(start) == workload.Steady && b.load.FindWindow(last) == workload.Steady {
			sum.Completed += interval.Completed
			sum.AddResources(&interval)
			intervalCount++
		}
	}
	length := b.measureWindow(workload.Steady)
	return Steady{
		Seconds:         Figure(length.Seconds()),
		OpsPerCPUSecond: computeRatio(sum.Completed, sum.CPU.Seconds()),
		LeaderCores:     computeCores(sum.LeaderCPU, intervalCount),
		CoresPerNode:    computeCores(sum.CPU, sum.WorkerCount),
		RSSMBPerNode:    computeRatio(sum.ResidentBytes, sum.WorkerCount) / bytesPerMB,
		CoresPerVoter:   computeCores(sum.VoterCPU, sum.VoterCount),
		RSSMBPerVoter:   computeRatio(sum.VoterResidentBytes, sum.VoterCount) / bytesPerMB,
		Traffic:         buildTraffic(&b.totals.Steady, b.totals.Takeovers.GetSummary(workload.Steady), length),

		BusyCoresPerMachine:   computeCores(sum.MachineCPU, sum.MachineCount),
		StolenCoresPerMachine: computeCores(sum.StolenCPU, sum.MachineCount),
	}
}

func buildTraffic(window *measure.Window, traces *worker.TakeoverSummary, length time.Duration) Traffic {
	all, takeovers, unlocks := window.SumClasses(), &window[history.ClassTakeover], &window[history.ClassUnlock]
	localCount := window[history.ClassRead].FirstAttempts + window[history.ClassWrite].FirstAttempts
	return Traffic{
		OfferedOpsPerSecond:        computeRatio(all.Offered, length.Seconds()),
		OpsPerSecond:               computeRatio(all.Completed, length.Seconds()),
		OfferedMovesPerSecond:      computeRatio(takeovers.Offered, length.Seconds()),
		MovesPerSecond:             computeRatio(takeovers.Completed, length.Seconds()),
		ConnectedOpsPerSecond:      computeRatio(window[measure.Connected].Completed, length.Seconds()),
		LocalFraction:              computeRatio(localCount, all.Offered-window[history.ClassHot].Offered),
		FailedOps:                  all.Latency.InfiniteCount + unlocks.Latency.InfiniteCount,
		SupersededOps:              all.Superseded,
		Retries:                    all.Retries + unlocks.Retries,
		OneAttemptTakeoverFraction: computeRatio(takeovers.FirstAttempts, takeovers.Offered),
		Latency:                    buildByClass(window, &all, func(class *measure.Class) Latency { return buildLatency(&class.Latency) }),
		ServiceTime:                buildByClass(window, &all, func(class *measure.Class) Latency { return buildLatency(&class.ServiceTime) }),
		StalledOps:                 buildByClass(window, &all, func(class *measure.Class) int64 { return class.Stalled }),
		MeanTakeover:               buildStages(&traces.Sum, traces.Count),
		SlowestTakeovers:           buildTakeovers(traces.Slowest),
	}
}

func buildByClass[Value any](window *measure.Window, all *measure.Class, build func(*measure.Class) Value) ByClass[Value] {
	return ByClass[Value]{
		All: build(all), Read: build(&window[history.ClassRead]), Write: build(&window[history.ClassWrite]),
		Takeover: build(&window[history.ClassTakeover]), Remote: build(&window[history.ClassRemote]),
		Create: build(&window[history.ClassCreate]), Hot: build(&window[history.ClassHot]),
		Lock: build(&window[measure.Locks]), Unlock: build(&window[history.ClassUnlock]),
		Connected: build(&window[measure.Connected]), OfflineTakeover: build(&window[measure.OfflineTakeovers]),
	}
}

func buildLatency(histogram *measure.Histogram) Latency {
	getQuantile := func(quantile float64) Figure {
		return convertDuration(histogram.GetQuantile(quantile), time.Microsecond)
	}
	return Latency{Count: histogram.CountAll(), P50: getQuantile(0.5), P99: getQuantile(0.99), P999: getQuantile(0.999), Max: getQuantile(1)}
}

func (b *builder) buildHot() Hot {
	hot := Hot{OfferedByNode: []int64{}, CompletedByNode: []int64{}}
	for _, counts := range b.totals.HotNodes {
		hot.OfferedOps += counts.Offered
		hot.CompletedOps += counts.Completed
		hot.OfferedByNode = append(hot.OfferedByNode, counts.Offered)
		hot.CompletedByNode = append(hot.CompletedByNode, counts.Completed)
	}
	if hot.OfferedOps > 0 {
		hot.MovesPerSecond = computeRatio(b.totals.Cluster.ImplicitMoves, b.load.Duration)
	}
	return hot
}

func (b *builder) buildTimeline() []Interval {
	seconds := worker.SampleInterval.Seconds()
	timeline := make([]Interval, len(b.totals.Timeline))
	var backlog int64
	for index := range timeline {
		interval := &b.totals.Timeline[index]
		backlog += getBacklogGrowth(interval)
		latency := buildLatency(&interval.Latency)
		timeline[index] = Interval{
			AtSeconds:           Figure(float64(index) * seconds),
			OfferedOpsPerSecond: computeRatio(interval.Offered, seconds),
			OpsPerSecond:        computeRatio(interval.Completed, seconds),
			MovesPerSecond:      computeRatio(interval.Takeovers, seconds),
			FailedOps:           interval.Latency.InfiniteCount,
			P50:                 latency.P50, P99: latency.P99, Max: latency.Max,
			TakeoverP99:  getP99(&interval.TakeoverLatency),
			BacklogOps:   backlog,
			Cores:        computeCores(interval.CPU, 1),
			RSSMBPerNode: computeRatio(interval.ResidentBytes, interval.WorkerCount) / bytesPerMB,
			Nodes:        interval.WorkerCount,
			IsDegraded:   interval.IsDegraded,

			ConnectedOpsPerSecond: computeRatio(interval.Connected, seconds),
			ConnectedP99:          getP99(&interval.ConnectedLatency),
			BusyCoresPerMachine:   computeCores(interval.MachineCPU, interval.MachineCount),
		}
	}
	return timeline
}
