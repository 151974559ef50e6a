package peer

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
)

// queueCapacity bounds the calls that wait for a batch. Further callers block.
const queueCapacity = 1024

// Call is a request and, once its batch has run, its outcome.
type Call[Request, Reply any] struct {
	Request Request
	Reply   Reply
	Err     error
	done    chan struct{}
}

// Batcher pipelines automatically: the calls that arrive while every sender is
// busy form the next batch.
type Batcher[Request, Reply any] struct {
	queue       chan *Call[Request, Reply]
	closed      chan struct{}
	senders     sync.WaitGroup
	minInterval time.Duration
}

// NewBatcher returns a batcher without senders. A sender leaves minInterval between
// the starts of batches that are not full, which trades latency for CPU.
func NewBatcher[Request, Reply any](minInterval time.Duration) *Batcher[Request, Reply] {
	return &Batcher[Request, Reply]{
		queue: make(chan *Call[Request, Reply], queueCapacity), closed: make(chan struct{}), minInterval: minInterval,
	}
}

// StartSender adds a sender, which has one batch of up to maxBatchSize calls in
// flight at a time. send must set the Reply or Err of each call.
func (b *Batcher[Request, Reply]) StartSender(maxBatchSize int, send func([]*Call[Request, Reply])) {
	b.senders.Go(func() {
		var batch []*Call[Request, Reply]
		for {
			select {
			case <-b.closed:
				return
			case first := <-b.queue:
				// Callers that are already runnable join this batch.
				runtime.Gosched()
				batch = b.appendQueuedCalls(append(batch[:0], first), maxBatchSize)
			}
			sentAt := time.Now()
			send(batch)
			for _, call := range batch {
				close(call.done)
			}
			clear(batch)
			if len(batch) < maxBatchSize {
				time.Sleep(b.minInterval - time.Since(sentAt))
			}
		}
	})
}

func (b *Batcher[Request, Reply]) appendQueuedCalls(batch []*Call[Request, Reply], maxBatchSize int) []*Call[Request, Reply] {
	for len(batch) < maxBatchSize {
		select {
		case call := <-b.queue:
			batch = append(batch, call)
		default:
			return batch
		}
	}
	return batch
}

// Execute waits for the outcome of request, or for the end of ctx.
func (b *Batcher[Request, Reply]) Execute(ctx context.Context, request Request) (reply Reply, err error) {
	call := &Call[Request, Reply]{Request: request, done: make(chan struct{})}
	ctx, cancel, err := target.Enqueue(ctx, b.queue, call)
	defer cancel()
	if err != nil {
		return reply, fmt.Errorf("%w: %w", target.ErrUnavailable, err)
	}
	select {
	case <-call.done:
		return call.Reply, call.Err
	case <-ctx.Done():
		return reply, fmt.Errorf("%w: %w", target.ErrOutcomeUnknown, ctx.Err())
	}
}

// Close waits for the batches in flight. Queued calls end with their contexts.
func (b *Batcher[Request, Reply]) Close() {
	close(b.closed)
	b.senders.Wait()
}

// GetMaxBatchSize limits a batch to maxCount calls and to about 4 MiB of payloads.
func GetMaxBatchSize(plan *target.Plan, maxCount int) int {
	const maxBatchBytes = 4 << 20
	return max(1, min(maxCount, maxBatchBytes/plan.Workload.ValueBytes.Max))
}
