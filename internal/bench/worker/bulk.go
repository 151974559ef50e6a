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
)

// bulkTimeout is how long one operation of the load or the final read may take.
const bulkTimeout = time.Minute

func (w *worker) loadDevices(ctx context.Context) error {
	var sessions []*session
	for key := uint32(w.config.Node); int(key) < w.load.Records; key += uint32(w.load.Nodes) {
		sessions = append(sessions, w.connectDevice(key, key, schedule.FirstGeneration))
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
	// In a closed loop, the operations of the whole cluster end up waiting at its slowest machine.
	const maxConcurrency, maxClusterConcurrency, maxBytesInFlight = 128, 12_000, 4 << 20
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	for range min(maxConcurrency, max(1, maxClusterConcurrency/w.load.Nodes), maxBytesInFlight/w.load.ValueBytes.Max) {
		group.Go(func() {
			var currentKey atomic.Uint32
			timer := time.AfterFunc(bulkTimeout, func() {
				cancel(fmt.Errorf("%s got no answer in %v", w.load.FormatKey(currentKey.Load()), bulkTimeout))
			})
			defer timer.Stop()
			for index := int(nextIndex.Add(1) - 1); index < count && ctx.Err() == nil; index = int(nextIndex.Add(1) - 1) {
				op := build(index)
				op.scheduledAt = w.clock.Now()
				currentKey.Store(op.key)
				timer.Reset(bulkTimeout)
				run(ctx, &op)
				progress.Add(1)
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}
