package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkFivefoldOverload offers one node five times its peak. Each call has a goroutine, and none is retried.
func BenchmarkFivefoldOverload(b *testing.B) {
	const overloadTime, lightLoadTime, normalLatency = 6 * time.Second, 7 * time.Second, 250 * time.Millisecond
	for _, timeout := range []time.Duration{time.Second, 5 * time.Second} {
		b.Run(fmt.Sprint("timeout=", timeout), func(b *testing.B) {
			node := testcluster.Start(b, testcluster.Options{}).Node(0)
			load := &openLoop{call: acquireDevices(b, node, 4*deviceCount), deviceCount: 4 * deviceCount, timeout: timeout}
			peak := load.measurePeak()

			var keepCount, probeCount, maxGoroutineCount int
			load.offerCalls(5*peak, overloadTime, func() {
				if probeCount++; node.ProbeState(0) == roamkv.ProbeKeep {
					keepCount++
				}
				maxGoroutineCount = max(maxGoroutineCount, runtime.NumGoroutine())
			})
			goodput, offered := float64(load.successCount.Load())/overloadTime.Seconds(), float64(load.callCount)/overloadTime.Seconds()
			load.slowAfter, load.lightLoadStart = normalLatency, time.Now()
			load.offerCalls(peak/5, lightLoadTime, func() {})
			load.callers.Wait()

			b.ReportMetric(peak, "peak/s")
			b.ReportMetric(offered/peak, "offered-peaks")
			b.ReportMetric(100*goodput/peak, "goodput-%")
			b.ReportMetric(float64(maxGoroutineCount), "goroutines")
			b.ReportMetric(100*float64(keepCount)/float64(probeCount), "keep-%")
			b.ReportMetric(time.Duration(load.lastSlowStart.Load()).Seconds(), "recovery-s")
		})
	}
}

// BenchmarkStormOfAcquires starts all acquires at once, without WaitForCapacity, while connected devices write.
func BenchmarkStormOfAcquires(b *testing.B) {
	const acquireCount, writerCount, timeout = 300_000, 20, 4 * time.Second
	node := testcluster.Start(b, testcluster.Options{}).Node(0)
	increment, start := acquireDevices(b, node, writerCount), time.Now()
	var acquirers, writers sync.WaitGroup
	var failureCount atomic.Int64
	var isFinished atomic.Bool
	latencies := make([][]time.Duration, writerCount)
	for index := range writerCount {
		writers.Go(func() {
			for ; !isFinished.Load(); time.Sleep(10 * time.Millisecond) {
				startedAt := time.Now()
				_ = increment(b.Context(), index) // a failure counts as its timeout
				latencies[index] = append(latencies[index], time.Since(startedAt))
			}
		})
	}
	for index := range acquireCount {
		acquirers.Go(func() {
			for ; ; failureCount.Add(1) {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				_, err := node.Acquire(ctx, fmt.Sprint("storm", index))
				if cancel(); err == nil {
					return
				}
			}
		})
	}
	acquirers.Wait()
	b.ReportMetric(acquireCount/time.Since(start).Seconds(), "acquires/s")
	isFinished.Store(true)
	writers.Wait()

	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(float64(failureCount.Load()), "failures")
	b.ReportMetric(1000*sorted[len(sorted)/2].Seconds(), "write-p50-ms")
	b.ReportMetric(1000*sorted[len(sorted)*99/100].Seconds(), "write-p99-ms")
}

type openLoop struct {
	call        deviceCall
	deviceCount int
	timeout     time.Duration
	callers     sync.WaitGroup
	callCount   int
	// Unless slowAfter is 0, lastSlowStart is when the last slow or failed call began, from lightLoadStart.
	slowAfter                   time.Duration
	lightLoadStart              time.Time
	successCount, lastSlowStart atomic.Int64
}

// measurePeak returns the goodput of callers that wait for their results.
func (l *openLoop) measurePeak() float64 {
	const callerCount, duration = 2048, 3 * time.Second
	for end, index := time.Now().Add(duration), 0; index < callerCount; index++ {
		l.callers.Go(func() {
			for time.Now().Before(end) {
				l.makeCall()
			}
		})
	}
	l.callers.Wait()
	return float64(l.successCount.Swap(0)) / duration.Seconds()
}

func (l *openLoop) makeCall() (hasSucceeded bool) {
	ctx, cancel := context.WithTimeout(context.Background(), l.timeout)
	defer cancel()
	if hasSucceeded = l.call(ctx, rand.IntN(l.deviceCount)) == nil; hasSucceeded {
		l.successCount.Add(1)
	}
	return hasSucceeded
}

// offerCalls starts rate calls a second. Those for which it is over 10 ms late are lost, as in a full listen queue.
func (l *openLoop) offerCalls(rate float64, duration time.Duration, sample func()) {
	const maxDelay = 10 * time.Millisecond
	slowAfter, lightLoadStart := l.slowAfter, l.lightLoadStart
	for start, last := time.Now(), time.Now(); last.Sub(start) < duration; sample() {
		time.Sleep(time.Millisecond)
		now := time.Now()
		for range int(rate * min(now.Sub(last), maxDelay).Seconds()) {
			l.callCount++
			l.callers.Go(func() {
				if hasSucceeded := l.makeCall(); slowAfter != 0 && (!hasSucceeded || time.Since(now) > slowAfter) {
					l.lastSlowStart.Store(max(l.lastSlowStart.Load(), int64(now.Sub(lightLoadStart))))
				}
			})
		}
		last = now
	}
}
