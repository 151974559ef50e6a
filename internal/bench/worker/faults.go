package worker

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// selectNode makes this node the target of an event with a role. Other workers need not know.
func (w *worker) selectNode(event *workload.Event) {
	if event.StopsProcess() {
		w.until.Store(min(w.until.Load(), int64(event.GetEnd())))
	}
	event.SelectNode(w.config.Node)
}

// injectFaults applies the faults that happen inside this node's process, until ctx ends.
// The nodes on the other side of a partition need no filter.
func (w *worker) injectFaults(ctx context.Context, start time.Duration) {
	for index := range w.load.Events {
		if event := &w.load.Events[index]; event.Action == workload.Partition || event.Action == workload.Slow {
			go w.injectFault(ctx, event, start)
		} else if event.Action == workload.PollStatus {
			go w.pollStatus(ctx, start+event.At.Duration(), start+event.GetEnd())
		}
	}
}

func (w *worker) injectFault(ctx context.Context, event *workload.Event, start time.Duration) {
	if event.WaitForSelection(ctx) != nil || !event.HasNode(w.config.Node) {
		return
	}
	for _, at := range []time.Duration{event.At.Duration(), event.GetEnd()} {
		_ = w.clock.SleepUntil(ctx, start+at)
		w.faultMutex.Lock()
		now := w.clock.Now() - start
		if ctx.Err() != nil {
			now = workload.Forever // No event is active then.
		}
		w.client.SetPartition(w.buildFilter(now))
		w.client.SetLimits(w.getLimits(now))
		w.faultMutex.Unlock()
	}
}

// pollStatus polls once a second between the cluster times from and until.
func (w *worker) pollStatus(ctx context.Context, from, until time.Duration) {
	const pollInterval = time.Second
	for at := max(from, w.clock.Now()); at < until && w.clock.SleepUntil(ctx, at) == nil; at = max(at+pollInterval, w.clock.Now()) {
		if err := w.client.PollStatus(ctx); err != nil && ctx.Err() == nil && w.drained.Err() == nil {
			w.abort(fmt.Errorf("poll the status: %w", err))
			return
		}
	}
}

// listActiveEvents returns the events with action that this node must apply at the given time.
func (w *worker) listActiveEvents(action workload.Action, at time.Duration) []*workload.Event {
	var active []*workload.Event
	for index := range w.load.Events {
		event := &w.load.Events[index]
		if event.Action == action && !event.External && event.HasNode(w.config.Node) && event.At.Duration() <= at && at < event.GetEnd() {
			active = append(active, event)
		}
	}
	return active
}

// getLimits returns the limits at the given time. Where events
// overlap, the one that is listed last decides.
func (w *worker) getLimits(at time.Duration) (limits target.Limits) {
	const bytesPerMegabit = 1e6 / 8
	for _, event := range w.listActiveEvents(workload.Slow, at) {
		limits.BytesPerSecond = cmp.Or(event.LinkMegabits*bytesPerMegabit, limits.BytesPerSecond)
		limits.SyncDelay, limits.IsDiskFull = cmp.Or(event.SyncDelay.Duration(), limits.SyncDelay), limits.IsDiskFull || event.FullDisk
	}
	return limits
}

// buildFilter returns the filter of the partitions that are active at the given time, or nil.
func (w *worker) buildFilter(at time.Duration) func(node int, outbound bool) bool {
	active := w.listActiveEvents(workload.Partition, at)
	if len(active) == 0 {
		return nil
	}
	return func(node int, outbound bool) bool {
		for _, event := range active {
			if rand.Float64() < event.GetLossFraction(node, outbound) {
				return true
			}
		}
		return false
	}
}
