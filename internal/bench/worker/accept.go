package worker

import "context"

// submitConnection runs op, the first operation of a connection. With paced_accepts, it
// waits in listenQueue without a goroutine until the store has capacity. The device's later
// operations wait behind it, and all of that counts as latency.
func (g *generator) submitConnection(ctx context.Context, op operation) {
	if !g.load.PacedAccepts {
		g.submitToSession(&op)
		return
	}
	op.session.inFlight.Add(1)
	op.session.queue.addIfBusy(&op)
	if !g.listenQueue.addIfBusy(&op) {
		first := new(op)
		g.pool.goroutines.Go(func() { g.acceptConnections(ctx, first) })
	}
}

// acceptConnections starts op and the rest of listenQueue.
func (g *generator) acceptConnections(ctx context.Context, op *operation) {
	for hasNext := true; hasNext; hasNext = g.listenQueue.takeNext(op) {
		_ = g.client.WaitForCapacity(ctx) // after an error, op fails too and records that
		g.pool.submit(*op)
	}
}
