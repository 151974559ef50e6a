package core

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/commit"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
)

// barrierPlane is the read barrier of all shards, and the node's answer as a witness (O24). A shard may lock it under its own mutex.
type barrierPlane struct {
	endpoint
	core  *Core
	layer *readbarrier.Barrier
	// hasConfirmed is set from a message that has confirmed tickets until the next unlock.
	hasConfirmed bool
	// joinMutex precedes mutex for reads. A poller thus waits behind at most one of them, and not behind thousands that each need a processor.
	joinMutex sync.Mutex
}

func (c *Core) startBarrier() {
	c.barrier.core, c.barrier.layer = c, readbarrier.New(barrierHost{c.host, &c.barrier.endpoint})
}

func (p *barrierPlane) handleMessage(from clustermap.Incarnation, message wire.Message) {
	p.hasConfirmed = p.layer.Receive(from, message.(*readbarrier.Exchange))
}

// unlock follows a message, so its caller holds no shard.
func (p *barrierPlane) unlock() {
	hasConfirmed := p.hasConfirmed
	p.hasConfirmed = false
	if p.mutex.Unlock(); hasConfirmed {
		p.core.visitConfirmingShards(finishVisit)
	}
}

// installInBarrier precedes the other planes, so that no frame of this one has an older epoch than their actions (O25).
func (c *Core) installInBarrier(next *view) {
	c.barrier.mutex.Lock()
	defer c.barrier.mutex.Unlock()
	if c.barrier.view = next; next.self == 0 {
		c.barrier.view = nil
	}
	c.barrier.layer.InstallMap(next.clusterMap, next.self)
}

func (c *Core) tickBarrier() {
	c.barrier.mutex.Lock()
	c.barrier.layer.Tick()
	c.barrier.mutex.Unlock()
	c.visitConfirmingShards(renewVisit)
}

// barrierHost implements readbarrier.Host under the barrier's mutex.
type barrierHost struct {
	clock.Clock
	endpoint *endpoint
}

func (h barrierHost) SendExchange(to clustermap.Incarnation, message *readbarrier.Exchange) {
	h.endpoint.send(to, wire.DataLane, message, message.Request != 0)
}

// TakeReadTicket returns the ticket of the reads that have begun before the call. It takes no lock.
func (c *Core) TakeReadTicket() readbarrier.Ticket { return c.barrier.layer.TakeTicket() }

// FindReference is owner.Shard.FindReference. It takes no lock.
func (c *Core) FindReference(key string, token uint64) owner.Reference {
	if shard := c.findShardOfKey(key).published.Load(); shard != nil {
		return shard.FindReference(key, token)
	}
	return owner.Reference{}
}

// findCoveredPartition returns the partition of target, unless quorums cannot confirm its reads.
func findCoveredPartition(quorums *readbarrier.Quorums, target owner.Reference) (_ clustermap.PartitionID, isCovered bool) {
	incarnation, partition := target.GetOwner()
	return partition, incarnation == quorums.GetOwner() && quorums.CoversPartition(partition)
}

// ReadConfirmed is ReadFenced or ReadLocal, with a ticket in place of the lease. If it returns false, use JoinReadRound.
func (c *Core) ReadConfirmed(target owner.Reference, ticket readbarrier.Ticket) (record.Record, bool) {
	quorums := c.barrier.layer.GetQuorums()
	if partition, isCovered := findCoveredPartition(quorums, target); isCovered && quorums.IsConfirmed(partition, ticket) {
		return target.ReadCommitted()
	}
	return "", false
}

// JoinReadRound returns the round after which to try ReadConfirmed, or nil if the read must use Submit.
// With waitsIfLate it also joins late witnesses (O26).
func (c *Core) JoinReadRound(target owner.Reference, ticket readbarrier.Ticket, waitsIfLate bool) readbarrier.Round {
	quorums := c.barrier.layer.GetQuorums()
	partition, isCovered := findCoveredPartition(quorums, target)
	if !isCovered || !target.CanReadCommitted() {
		return nil
	}
	if round := quorums.FindOpenRound(partition, ticket); round != nil {
		return round
	}
	c.barrier.joinMutex.Lock()
	defer c.barrier.joinMutex.Unlock()
	c.barrier.mutex.Lock()
	defer c.barrier.mutex.Unlock()
	round := c.barrier.layer.JoinRound(partition, ticket)
	if round == nil && waitsIfLate {
		return c.barrier.layer.JoinLateRound(partition, ticket)
	}
	return round
}

// SendReadRequests is readbarrier.Barrier.SendRequests. Call it after any other method.
// It therefore need not wait for the mutex, whose holder calls it next.
func (c *Core) SendReadRequests(spacing time.Duration) {
	if c.barrier.layer.HasUnsentRequests() && c.barrier.mutex.TryLock() {
		defer c.barrier.mutex.Unlock()
		c.barrier.layer.SendRequests(spacing)
	}
}

// PrepareReadRounds asks the witnesses of all keys at once, so that their reads do not wait for one round after another.
func (c *Core) PrepareReadRounds(keys []string, ticket readbarrier.Ticket) {
	if c.barrier.layer.GetQuorums().PrefersOneQuorum() {
		return
	}
	for _, key := range keys {
		c.JoinReadRound(c.FindReference(key, 0), ticket, false)
	}
}

// shardConfirmations has the pipelines of one shard that wait for the barrier.
type shardConfirmations struct {
	queue readbarrier.Queue
	// isAwaiting is set before a ticket is taken, so that its confirmation visits the shard.
	isAwaiting atomic.Bool
	// postedVisits has the kinds of visit that wait in the shard's queue.
	postedVisits atomic.Uint32
	confirmed    []readbarrier.Confirmation
	// isRequestDue is set until requestTickets has passed the queue to the barrier.
	isRequestDue bool
}

// barrierReplicator is the owner.Replicator of a shard. It leaves to the Router only the confirmations of format 5.
type barrierReplicator struct {
	*commit.Router
	plane *ownerPlane
}

func (r barrierReplicator) Confirm(key string, sequence, id uint64) {
	barrier, waiting := &r.plane.core.barrier, &r.plane.confirmations
	partition, isCovered := barrier.layer.GetQuorums().FindPartition(key)
	if !isCovered {
		r.Router.Confirm(key, sequence, id)
		return
	}
	storeIfChanged(&waiting.isAwaiting, true)
	ticket := barrier.layer.TakeTicket()
	waiting.queue.AddConfirmation(partition, readbarrier.Confirmation{Key: key, ID: id, Ticket: ticket})
	waiting.isRequestDue = true
}

// requestTickets precedes each unlock of the shard. While the barrier is locked, it leaves the requests to a later
// one, at the latest that of a tick. On a saturated node, the barrier's holder may wait long for a processor.
func (p *ownerPlane) requestTickets() {
	if waiting, barrier := &p.confirmations, &p.core.barrier; waiting.isRequestDue && barrier.mutex.TryLock() {
		defer barrier.mutex.Unlock()
		waiting.isRequestDue = false
		waiting.queue.RepeatRequests(barrier.layer)
	}
}

// The kinds of visit.
const (
	finishVisit = 1 << iota
	renewVisit
)

// visitConfirmingShards posts no visit to a shard in whose queue one waits. A visit checks every partition that has
// confirmations, so one for each echo would take a busy shard seconds, while its other messages stayed in the sockets.
func (c *Core) visitConfirmingShards(kind uint32) {
	for _, plane := range c.shards {
		if waiting := &plane.confirmations; waiting.isAwaiting.Load() && waiting.postedVisits.Or(kind) == 0 {
			c.postToShard(plane.index, (*ownerPlane).runPostedVisits)
		}
	}
}

func (p *ownerPlane) runPostedVisits() {
	if p.confirmations.postedVisits.Swap(0)&renewVisit != 0 {
		p.renewConfirmations()
	} else {
		p.finishConfirmations()
	}
}

// finishConfirmations returns the results that the barrier has confirmed for the shard's own incarnation.
func (p *ownerPlane) finishConfirmations() {
	waiting, quorums := &p.confirmations, p.core.barrier.layer.GetQuorums()
	if quorums.GetOwner() == p.getSelf() {
		waiting.confirmed = waiting.queue.TakeConfirmed(waiting.confirmed[:0], quorums)
		for _, confirmed := range waiting.confirmed {
			p.shard.OnConfirmed(confirmed.Key, confirmed.ID)
		}
		clear(waiting.confirmed)
	}
	storeIfChanged(&waiting.isAwaiting, !waiting.queue.IsEmpty())
}

// renewConfirmations follows a tick or a map, either of which may select other witnesses.
func (p *ownerPlane) renewConfirmations() {
	p.finishConfirmations()
	p.confirmations.isRequestDue = true
}
