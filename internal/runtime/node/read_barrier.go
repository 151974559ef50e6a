package node

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
)

type (
	// ReadTicket stands for the reads that began before it was taken (O24).
	ReadTicket = readbarrier.Ticket
	// ReadRound is closed when a read should try ReadConfirmed.
	ReadRound = readbarrier.Round
)

// MaxReadRoundTime is about the longest that a ReadRound lasts.
const MaxReadRoundTime = readbarrier.MaxRoundTime + tickInterval

// TakeReadTicket takes no lock.
func (n *Node) TakeReadTicket() ReadTicket { return n.core.TakeReadTicket() }

// FindReference returns the record of key if this node owns it. It takes no lock.
func (n *Node) FindReference(key string, token uint64) owner.Reference {
	return n.core.FindReference(key, token)
}

// ReadConfirmed returns the record if this node owns it, has the handle with token unless that is 0,
// and has confirmed ticket. It takes no lock. If it returns false, use JoinReadRound.
func (n *Node) ReadConfirmed(key string, token uint64, ticket ReadTicket) (record.Record, bool) {
	return n.core.ReadConfirmed(n.FindReference(key, token), ticket)
}

// JoinReadRound starts to confirm ticket for key, and for otherKeys. It returns nil if the read must be submitted.
func (n *Node) JoinReadRound(key string, token uint64, ticket ReadTicket, otherKeys []string) ReadRound {
	return n.joinReadRound(n.FindReference(key, token), ticket, otherKeys, false)
}

func (n *Node) joinReadRound(target owner.Reference, ticket ReadTicket, otherKeys []string, waitsIfLate bool) ReadRound {
	round := n.core.JoinReadRound(target, ticket, waitsIfLate)
	if round == nil {
		return nil
	}
	// While the transport paces, the requests leave with the next poll, in the packets of its echoes and appends.
	if n.core.PrepareReadRounds(otherKeys, ticket); !n.transport.IsPacing() {
		if len(otherKeys) == clientapi.MaxPrefetchKeys {
			n.core.SendReadRequests(readbarrier.BatchSpacing)
		}
		n.flushSoon()
	}
	n.expediteControl()
	return round
}

// ReadAfterRound is ReadConfirmed for one read, which waits for its round. If isRead is false, use Execute with timeout.
func (n *Node) ReadAfterRound(ctx context.Context, target owner.Reference) (current record.Record, timeout time.Duration, isRead bool) {
	for ticket, startedAt := n.TakeReadTicket(), n.clock.getElapsed(); ; {
		round := n.joinReadRound(target, ticket, nil, n.timeout > MaxReadRoundTime)
		if round == nil {
			return "", getRemainingTimeout(n.timeout, n.clock.getElapsed()-startedAt, int(n.callers.noDeadlineCount.Load())), false
		}
		select {
		case <-round:
		case <-n.sharedContexts.chooseOrAdd(ctx.Done(), n.closed):
			n.failures.waitForReturn(ctx)
			return "", 0, false
		}
		if current, isRead = n.core.ReadConfirmed(target, ticket); isRead {
			return current, 0, true
		}
	}
}
