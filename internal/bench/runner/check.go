package runner

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/worker"
)

// shardEntryCount is the intended size of a shard, which is checked in memory.
const shardEntryCount = 500_000

// countShards returns the same number on every machine.
func (r *runner) countShards() int {
	const entriesPerRecord, entriesPerOfflineRecord, entriesPerMove = 4, 2, 2
	load := r.load
	rate := load.OpsPerSecond + entriesPerMove*(load.MovesPerSecond+load.DisconnectsPerSecond) + load.HotKeys.OpsPerSecond
	entryCount := float64(entriesPerRecord*load.Records+entriesPerOfflineRecord*load.OfflineRecords) + rate*float64(load.Duration)
	for _, event := range load.Events {
		entryCount += rate*event.Factor*float64(event.Duration) + entriesPerRecord*event.DeviceFraction*float64(load.Records)
	}
	return len(r.finalState.Machines) + int(entryCount/shardEntryCount)
}

func formatShardName(shard int) string { return fmt.Sprint("shard-", shard) }

// checkHistories splits the local histories into shards by key. It then checks
// and measures this machine's share of the shards, with every machine's entries.
func (r *runner) checkHistories(ctx context.Context) error {
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	position := slices.Index(r.finalState.Machines, r.plan.MachineIndex)
	if position < 0 {
		return fmt.Errorf("machine %d returned too late, and the others went on without it", r.plan.MachineIndex)
	}
	shardCount := r.countShards()
	shards := make(chan int, shardCount)
	for shard := position; shard < shardCount; shard += len(r.finalState.Machines) {
		shards <- shard
	}
	close(shards)

	var checkedCount atomic.Int64
	return r.showProgress("checking the history", int64(len(shards)), checkedCount.Load, func() error {
		if err := r.publishShards(shardCount); err != nil {
			return err
		}
		var mutex sync.Mutex
		group, ctx := errgroup.WithContext(ctx)
		for range min(runtime.GOMAXPROCS(0), len(shards)) {
			group.Go(func() error {
				totals, err := r.checkShards(ctx, shards, &checkedCount)
				mutex.Lock()
				defer mutex.Unlock()
				r.totals.Merge(totals)
				return err
			})
		}
		return group.Wait()
	})
}

func (r *runner) publishShards(shardCount int) error {
	var inputPaths []string
	for _, s := range r.supervisors {
		inputPaths = append(inputPaths, r.workspace.listHistories(s.node)...)
	}
	shardPaths := make([]string, shardCount)
	for shard := range shardPaths {
		shardPaths[shard] = r.workspace.getShardPath(shard)
	}
	if err := history.Split(inputPaths, shardPaths); err != nil {
		return err
	}
	for shard, path := range shardPaths {
		r.exchange.PublishFile(formatShardName(shard), path)
	}
	return nil
}

func (r *runner) checkShards(ctx context.Context, shards <-chan int, checkedCount *atomic.Int64) (*measure.Totals, error) {
	options := history.Options{
		ClockUncertainty: worker.LocalClockUncertainty,
		MissingNodes:     r.finalState.MissingNodes,
		LastDepartures:   r.finalState.LastDepartures,
		IsDeletable: func(key uint32) bool {
			_, found := slices.BinarySearch(r.schedule.DeletedKeys, key)
			return found
		},
	}
	if len(r.plan.Machines) > 1 {
		options.ClockUncertainty += r.config.ClockUncertainty
	}
	checker, totals := history.NewChecker(options), measure.NewTotals(r.load)
	meter := measure.NewMeter(&measure.Run{Workload: r.load, Schedule: r.schedule, Start: r.start, Homes: r.finalState.Homes}, totals)
	var entries []history.Entry
	for shard := range shards {
		var err error
		if entries, err = r.downloadShard(ctx, shard, entries[:0]); err != nil {
			return totals, err
		}
		for recordEntries := range history.GroupByKey(entries) {
			findings := checker.CheckRecord(recordEntries)
			if len(findings.Violations) > 0 {
				r.evidence.addRecord(r.load.FormatKey(recordEntries[0].Key), findings.Violations, recordEntries)
			}
			meter.AddLostHandles(findings.LostHandles)
			meter.AddRecord(recordEntries)
		}
		checkedCount.Add(1)
	}
	totals.Verdict = checker.Verdict
	return totals, nil
}

func (r *runner) downloadShard(ctx context.Context, shard int, entries []history.Entry) ([]history.Entry, error) {
	machines := r.finalState.Machines
	for offset := range machines {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		// Starting at different machines spreads the downloads.
		machine := machines[(shard+offset)%len(machines)]
		contents, err := r.exchange.Open(ctx, machine, formatShardName(shard))
		if err != nil {
			return nil, err
		}
		entries, err = history.AppendEntries(entries, contents)
		_ = contents.Close()
		if err != nil {
			return nil, fmt.Errorf("read shard %d of machine %d: %w", shard, machine, err)
		}
	}
	return entries, nil
}
