package main

import (
	"context"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/testing/simulator"
)

// garbageBytesPerWorker sets the pace of garbage collection. A run keeps so
// little memory alive that the default would collect constantly.
const garbageBytesPerWorker = 64 << 20

// seedSet is a list of seeds or, without one, a range.
type seedSet struct {
	first, count uint64
	listed       []uint64
}

// parseList replaces the range with arguments, unless that is empty.
func (s *seedSet) parseList(arguments []string) error {
	for _, argument := range arguments {
		seed, err := strconv.ParseUint(argument, 10, 64)
		if err != nil {
			return fmt.Errorf("expected only seeds after the flags: %w", err)
		}
		s.listed = append(s.listed, seed)
		s.first, s.count = s.listed[0], uint64(len(s.listed))
	}
	return nil
}

func (s *seedSet) getSeed(index uint64) uint64 {
	if s.listed != nil {
		return s.listed[index]
	}
	return s.first + index
}

// summary adds up the results of runs.
type summary struct {
	mutex                       sync.Mutex
	scheduleCount, failureCount int
	counters                    map[string]uint64
	slowestSeed                 uint64
	slowestTime                 time.Duration
}

// addResult prints a failure at once, and returns the number of failures so far.
func (s *summary) addResult(seed uint64, result simulator.Result, elapsed time.Duration) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduleCount++
	if elapsed > s.slowestTime {
		s.slowestSeed, s.slowestTime = seed, elapsed
	}
	for name, count := range result.Counters {
		s.counters[name] += count
	}
	if result.Err != nil {
		s.failureCount++
		firstLine, _, _ := strings.Cut(result.Err.Error(), "\n")
		fmt.Printf("seed %d: %s\n", seed, firstLine)
	}
	return s.failureCount
}

// runSeeds runs seeds until they or ctx end, and prints a summary.
func runSeeds(ctx context.Context, seeds seedSet, workerCount, maxFailures int) error {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(workerCount+1) * garbageBytesPerWorker)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt, total := time.Now(), summary{counters: map[string]uint64{}}
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < seeds.count && ctx.Err() == nil; offset = startedCount.Add(1) - 1 {
				seed, runStartedAt := seeds.getSeed(offset), time.Now()
				if result := simulator.Run(seed, nil); total.addResult(seed, result, time.Since(runStartedAt)) >= maxFailures {
					cancel()
				}
			}
		})
	}
	workers.Wait()

	for _, name := range slices.Sorted(maps.Keys(total.counters)) {
		fmt.Printf("%14d  %s\n", total.counters[name], name)
	}
	fmt.Printf("slowest: seed %d, %v\n", total.slowestSeed, total.slowestTime.Round(time.Millisecond))
	fmt.Printf("%d schedules in %v, %d failed\n", total.scheduleCount, time.Since(startedAt).Round(time.Millisecond), total.failureCount)
	if total.failureCount > 0 {
		return fmt.Errorf("%d schedules failed; rerun one with -seed SEED -trace", total.failureCount)
	}
	return ctx.Err()
}
