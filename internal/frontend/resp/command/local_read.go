package command

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// batchTicket is the ticket of the reads in one batch of input, all of which the client had sent when it was taken (O24).
type batchTicket struct {
	// ticket is 0 until a read of the batch has needed it.
	ticket     node.ReadTicket
	batchCount uint64
}

// readLocal returns the record if the node may answer from its memory, under its lease or after a round of the read barrier.
func (c *client) readLocal(key string, options requestOptions) (record.Record, bool) {
	store, reads := c.service.node, &c.batchTicket
	if reads.batchCount != c.GetBatchCount() {
		*reads = batchTicket{batchCount: c.GetBatchCount()}
	}
	if reads.ticket != 0 {
		if current, isRead := store.ReadConfirmed(key, options.token, reads.ticket); isRead {
			return current, true
		}
	}
	if current, isRead := c.readUnderLease(key, options); isRead {
		return current, true
	}
	if reads.ticket == 0 {
		reads.ticket = store.TakeReadTicket()
	}
	for c.MayAwaitReadRound() {
		round := store.JoinReadRound(key, options.token, reads.ticket, c.windowKeys)
		if round == nil {
			break
		}
		startedAt := time.Now()
		c.WaitForReadRound(round)
		c.Running.BarrierWait += time.Since(startedAt)
		if current, isRead := store.ReadConfirmed(key, options.token, reads.ticket); isRead {
			return current, true
		}
	}
	return "", false
}

func (c *client) readUnderLease(key string, options requestOptions) (record.Record, bool) {
	switch {
	case options.confirmRead:
		return "", false
	case options.token != 0:
		return c.service.node.ReadFenced(key, options.token)
	default:
		return c.service.node.ReadLocal(key)
	}
}
