package worker

import "context"

// submitConnection runs op, the first operation of a connection. With paced_accepts, it
// waits in listenQueue without a goroutine until the store has capacity. The device's later
// operations wait behind it, and all of that counts as latency.
func (g *generator) submitConnection(ctx context.Context, op operation) {
	op.session.inFlight.Add(1)
	op.session.queue.addIfBusy(&op)
	if !g.load.GoroutinePerDevice {
		op.session.parked.Store(new(parkedOperations))
	}
	if !g.load.PacedAccepts {
		g.callers.submit(&op)
		return
	}
	if !g.listenQueue.addIfBusy(&op) {
		first := new(op)
		g.callers.goroutines.Go(func() { g.acceptConnections(ctx, first) })
	}
}

// acceptConnections starts op and the rest of listenQueue.
func (g *generator) acceptConnections(ctx context.Context, op *operation) {
	for hasNext := true; hasNext; hasNext = g.listenQueue.takeNext(op) {
		_ = g.client.WaitForCapacity(ctx) // after an error, op fails too and records that
		g.callers.submit(op)
		g.callers.acquiring.waitForBacklog()
	}
}

// parkOperation holds op back, without a goroutine, while the first acquire of its session has not
// returned. It would otherwise wait for acquireMutex, so the store sees the same calls.
func (w *worker) parkOperation(op *operation) bool {
	parked := op.session.parked.Load()
	if parked == nil {
		return false
	}
	op.startedAt = w.clock.Now()
	return parked.addIfOpen(op)
}

// submitParked ends the parking of the operations of s.
func (w *worker) submitParked(s *session) {
	if s.parked.Load() == nil {
		return
	}
	if parked := s.parked.Swap(nil); parked != nil {
		for _, op := range parked.close() {
			w.callers.submit(&op)
		}
	}
}
