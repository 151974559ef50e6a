package worker

import (
	"context"
	"fmt"
	"os"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

const (
	// bulkTimeout is how long one operation of the load or the final read may take,
	// and stoppedBulkTimeout how long after the action Stop.
	bulkTimeout        = time.Minute
	stoppedBulkTimeout = 10 * time.Second
	// bulkPeriod is the interval at which the concurrency of those operations changes. It is also their intended latency.
	bulkPeriod = 200 * time.Millisecond
)

// countOfflineShare returns the number of offline records that this node loads.
func (w *worker) countOfflineShare() int {
	return (w.load.OfflineRecords + w.load.Nodes - 1 - w.config.Node) / w.load.Nodes
}

// loadDevices begins with the offline records, so that they leave the memory while it connects the devices.
func (w *worker) loadDevices(ctx context.Context) error {
	if err := w.runBulk(ctx, w.countOfflineShare(), &w.loadedKeys, func(index int) operation {
		return operation{class: history.ClassLoad, kind: history.KindUpdate, key: w.load.GetOfflineKey(w.config.Node + index*w.load.Nodes)}
	}, w.runOperation); err != nil {
		return err
	}
	var sessions []*session
	for key := w.config.Node - w.load.StableNodes; key >= 0 && key < w.load.Records; key += w.load.CountDeviceNodes() {
		sessions = append(sessions, w.connectDevice(uint32(key), uint32(key), schedule.FirstGeneration))
	}
	if hot := &w.load.HotKeys; hot.Holder != nil && *hot.Holder == w.config.Node {
		for index := range hot.Count {
			sessions = append(sessions, &session{key: w.load.GetHotKey(index), generation: schedule.FirstGeneration})
		}
	}
	return w.runBulk(ctx, len(sessions), &w.loadedKeys, func(index int) operation {
		return operation{class: history.ClassLoad, kind: history.KindUpdate, key: sessions[index].key, session: sessions[index]}
	}, w.runOperation)
}

// waitForRelease waits until the node has at most 1% of its share of the offline records in memory.
func (w *worker) waitForRelease(ctx context.Context) error {
	const pollInterval, percent = 500 * time.Millisecond, 100
	for w.client.CountUnheldRecords() > w.countOfflineShare()/percent {
		if err := w.clock.SleepUntil(ctx, w.clock.Now()+pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// readFinalValues stops at the first record that cannot be read. The report
// counts the unread ones, and the log has the stacks at that moment.
func (w *worker) readFinalValues(ctx context.Context, firstKey, endKey uint32) {
	err := w.runBulk(ctx, int(endKey-firstKey), &w.readKeys, func(index int) operation {
		return operation{class: history.ClassFinalRead, kind: history.KindRead, key: firstKey + uint32(index)}
	}, w.runOperation)
	if err != nil {
		fmt.Fprintln(os.Stderr, "the final read stopped:", err)
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1) // only an aid
	}
}

// runBulk runs count operations in a closed loop, until one fails.
func (w *worker) runBulk(
	ctx context.Context, count int, progress *atomic.Int64, build func(index int) operation, run func(context.Context, *operation),
) error {
	timeout := bulkTimeout
	if w.stopped.Err() != nil {
		timeout = stoppedBulkTimeout
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var nextIndex, callerCount, callerLimit, completedCount atomic.Int64
	remaining, markExhausted := context.WithCancel(ctx)
	defer markExhausted()
	runCaller := func() {
		var currentKey atomic.Uint32
		timer := time.AfterFunc(timeout, func() {
			cancel(fmt.Errorf("%s got no answer in %v", w.load.FormatKey(currentKey.Load()), timeout))
		})
		defer timer.Stop()
		// With one context, all callers would contend for the lock of its channel.
		callerCtx, cancelCaller := context.WithCancel(ctx)
		defer cancelCaller()
		var op operation
		for index := int(nextIndex.Add(1) - 1); index < count && ctx.Err() == nil; index = int(nextIndex.Add(1) - 1) {
			op = build(index)
			op.scheduledAt = w.clock.Now()
			currentKey.Store(op.key)
			timer.Reset(timeout)
			run(callerCtx, &op)
			progress.Add(1)
			completedCount.Add(1)
			if running := callerCount.Load(); running > callerLimit.Load() && callerCount.CompareAndSwap(running, running-1) {
				return
			}
		}
		markExhausted()
	}
	var group sync.WaitGroup
	for remaining.Err() == nil {
		callerLimit.Store(computeBulkConcurrency(w.load, callerLimit.Load(), completedCount.Swap(0)))
		for range callerLimit.Load() - callerCount.Load() {
			callerCount.Add(1)
			group.Go(runCaller)
		}
		_ = w.clock.SleepUntil(remaining, w.clock.Now()+bulkPeriod)
	}
	group.Wait()
	return context.Cause(ctx)
}

// computeBulkConcurrency returns the number of callers for the next bulkPeriod, given that number and the
// completed operations of the last. By Little's law, the latter number of callers gives a latency of one period.
func computeBulkConcurrency(load *workload.Workload, callerCount, completedCount int64) int64 {
	// In a closed loop, the operations of the whole cluster end up waiting at its slowest machine.
	const firstCount, firstClusterCount, maxCount, maxBytesInFlight = 128, 12_000, 2048, 4 << 20
	lowest := int64(min(firstCount, max(1, firstClusterCount/load.Nodes)))
	return min(max(lowest, min(completedCount, 2*callerCount)), maxCount, int64(maxBytesInFlight/load.ValueBytes.Max))
}
