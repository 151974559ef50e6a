package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// Probes are calls that ordinary traffic makes too rarely for the checker to see
// a store break its promises about them. They are neither timed nor retried.

// selector selects a fraction of a sequence at even intervals. It begins with
// the first element, so that even a short run has probes.
type selector struct{ credit float64 }

func (s *selector) selectNext(fraction float64) bool {
	if s.credit += fraction; s.credit <= 0 {
		return false
	}
	s.credit--
	return true
}

// selectForProbe decides operation.isProbed. It is not used for hot keys, whose
// rate would exceed a record's limit of request ids.
func (g *generator) selectForProbe(kind history.Kind) bool {
	return kind == history.KindIncrement && g.requestSelector.selectNext(g.load.RequestIDFraction) ||
		kind == history.KindLock && g.lockSelector.selectNext(g.load.ContendedLockFraction)
}

// request is a request id, with the cluster time of its first use.
type request struct {
	id          uint64
	firstUsedAt time.Duration
	// text is the id that the store gets.
	text string
}

// assignRequestID returns the same id for every attempt of op.
func (w *worker) assignRequestID(op *operation) uint64 {
	if op.request == nil {
		op.request = &request{id: w.nextWriteID.Add(1), firstUsedAt: w.clock.Now()}
		op.request.text = clientapi.FormatTimedRequestID(time.Now(), formatID(op.request.id))
	}
	return op.request.id
}

// runProbe makes one call of each kind on the record of op, in the way that op did.
func (w *worker) runProbe(ctx context.Context, op *operation, kinds ...history.Kind) {
	now := w.clock.Now()
	probe := operation{class: history.ClassProbe, key: op.key, scheduledAt: now, startedAt: now, isProbed: true, request: op.request}
	record, token := w.client.SelectKey(w.load.FormatKey(op.key)), uint64(0)
	if op.session != nil {
		handle := op.session.handle.Load()
		if handle == nil {
			return
		}
		record, token = *handle, (*handle).Token()
	}
	for _, kind := range kinds {
		if w.makeCall(ctx, &probe, kind, record, token) != nil {
			return
		}
	}
}

// repeatRequest sends the acknowledged request id of op again.
func (w *worker) repeatRequest(ctx context.Context, op *operation) {
	if op.session != nil {
		op.session.lastRequest.Store(op.request)
	}
	if w.clock.Now()-op.request.firstUsedAt < history.RequestIDLifetime {
		w.runProbe(ctx, op, history.KindIncrement)
	}
}

// contendForLock has another holder try to take and to release the lock that op holds.
func (w *worker) contendForLock(ctx context.Context, op *operation) {
	w.runProbe(ctx, op, history.KindLock, history.KindUnlock)
}

// probeHandles reads through each handle that is not evidently current, so that
// the history also shows the lost handles of idle devices.
func (w *worker) probeHandles(ctx context.Context) {
	var doubtful []*session
	for _, connected := range w.connected.sessions {
		if handle := connected.handle.Load(); handle != nil && connected.outageCount == w.outageCount.Load() {
			if _, isCurrent := (*handle).TryRead(); !isCurrent {
				doubtful = append(doubtful, connected)
			}
		}
	}
	// A handle that gives no answer is not known to be lost.
	_ = w.runBulk(ctx, len(doubtful), new(atomic.Int64), func(index int) operation {
		return operation{class: history.ClassProbe, kind: history.KindRead, key: doubtful[index].key, session: doubtful[index]}
	}, func(ctx context.Context, op *operation) { w.runProbe(ctx, op, op.kind) })
}
