package node

import (
	"context"
	"sync"

	"github.com/roamkv/roamkv/internal/ownership"
	"github.com/roamkv/roamkv/internal/wakeup"
)

const (
	// maxQueuedLosses bounds the queue of a node whose events nobody reads. An event
	// that does not fit is delivered again later (H11).
	maxQueuedLosses   = 1 << 16
	maxLossesPerBatch = 1024
)

// lossQueue holds the events that the node has delivered, each once, until a client takes them.
type lossQueue struct {
	isNotEmpty wakeup.Signal

	mutex  sync.Mutex
	losses map[ownership.HolderLoss]struct{}
}

func newLossQueue() *lossQueue {
	return &lossQueue{isNotEmpty: wakeup.NewSignal(), losses: map[ownership.HolderLoss]struct{}{}}
}

func (q *lossQueue) addLoss(loss ownership.HolderLoss) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.losses) < maxQueuedLosses {
		q.losses[loss] = struct{}{}
		q.isNotEmpty.Raise()
	}
}

func (q *lossQueue) takeBatch() (batch []ownership.HolderLoss) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for loss := range q.losses {
		if len(batch) == maxLossesPerBatch {
			q.isNotEmpty.Raise()
			break
		}
		batch = append(batch, loss)
		delete(q.losses, loss)
	}
	return batch
}

// ReceiveHolderLosses waits until the node has events, and takes some in no order.
func (n *Node) ReceiveHolderLosses(ctx context.Context) ([]ownership.HolderLoss, error) {
	for ctx.Err() == nil {
		if batch := n.losses.takeBatch(); batch != nil {
			return batch, nil
		}
		select {
		case <-n.losses.isNotEmpty:
		case <-ctx.Done():
		case <-n.closed:
			return nil, errClosed
		}
	}
	return nil, WrapUnavailable(ctx.Err())
}
