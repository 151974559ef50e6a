package command

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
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
	if c.prefersSubmission() {
		return "", false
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
		store.Prefetch(c.windowKeys) // Other connections have meanwhile evicted the first prefetch.
		if current, isRead := store.ReadConfirmed(key, options.token, reads.ticket); isRead {
			return current, true
		}
	}
	return "", false
}

// prefersSubmission reports whether a wait for a round would delay a later write by a round trip, which is worse than
// the cost of a call. A long pipeline or a busy server gains more from local reads. See journal/design/mixed-pipelines.md.
func (c *client) prefersSubmission() bool {
	if len(c.windowKeys) == clientapi.MaxPrefetchKeys || c.IsServerBusy() {
		return false
	}
	return slices.ContainsFunc(c.ListLaterCommands(), func(line []string) bool {
		found := findPrefixedCommand(line)
		return found != nil && found.hasFlag(isWrite)
	})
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
