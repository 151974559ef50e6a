package home

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file serves lookups, with one transfer of a key at a time (O2, O3).

// findDirectory returns the directory of key, or nil if this node is not its home.
func (h *Home) findDirectory(key string) *directory {
	return h.directories[h.clusterMap.HashKey(key)]
}

func (h *Home) handleLookup(from clustermap.Incarnation, message *lookup.Request) {
	d := h.findDirectory(message.Key)
	if d == nil || d.term != message.Term {
		return
	}
	// A duplicate must not fence a later owner, or run a batch that the origin
	// believes refused. A lookup that was overtaken counts as lost (O10).
	if message.ID <= d.lastLookupIDs[from] {
		return
	}
	d.lastLookupIDs[from] = message.ID
	request := waitingLookup{from: from, message: message, expiresAt: h.now + message.Timeout}
	if d.queues[message.Key] == nil && h.isResolved(d, message.Key) {
		h.serveLookup(d, request)
		return
	}
	h.enqueueLookup(d, request)
}

// isResolved reports whether the directory knows if key has an owner (O8), and if it has
// none, whether it may be granted.
func (h *Home) isResolved(d *directory, key string) bool {
	owner := d.listings.get(key).owner
	return h.clusterMap.IsMember(owner) || (owner != 0 || len(d.unreported) == 0) && !h.awaitsTail(d, owner)
}

func (h *Home) getQueue(d *directory, key string) *lookupQueue {
	queue := d.queues[key]
	if queue == nil {
		queue = h.freeQueues.Take()
		d.queues[key] = queue
	}
	return queue
}

// enqueueLookup keeps one lookup for each node, at the position of its first (O3).
func (h *Home) enqueueLookup(d *directory, request waitingLookup) {
	if h.queuedBytes+request.estimateSize() > h.config.MaxQueuedBytes {
		h.refusalCount++
		lookup.SendAnswer(h.network, request.getAttempt(), lookup.Answer{Key: request.message.Key, AnswerKind: lookup.AnswerOverloaded})
		return
	}
	h.queuedBytes += request.estimateSize()
	request.message = new(*request.message)
	queue := h.getQueue(d, request.message.Key)
	isLocate := request.message.Purpose == lookup.PurposeLocate
	index := slices.IndexFunc(queue.waiting, func(w waitingLookup) bool {
		return w.from == request.from && (w.message.Purpose == lookup.PurposeLocate) == isLocate
	})
	if index < 0 {
		queue.waiting = append(queue.waiting, request)
		return
	}
	h.queuedBytes -= queue.waiting[index].estimateSize()
	queue.waiting[index] = request
}

// serveQueue serves the lookups that wait for key, until one needs a transfer.
func (h *Home) serveQueue(d *directory, key string) {
	queue := d.queues[key]
	if queue == nil || !h.isResolved(d, key) {
		return
	}
	for queue.transfer == nil && len(queue.waiting) > 0 {
		request := queue.takeNext()
		h.queuedBytes -= request.estimateSize()
		if h.now < request.expiresAt && h.clusterMap.IsMember(request.from) {
			h.serveLookup(d, request)
		}
	}
	if queue.transfer == nil {
		delete(d.queues, key)
		h.freeQueues.Put(queue)
	}
}

// serveLookup handles a lookup of a resolved key with no transfer in flight.
func (h *Home) serveLookup(d *directory, request waitingLookup) {
	message, received := request.message, request.getAttempt()
	h.countLookup(message)
	current := d.listings.get(message.Key)
	if !h.clusterMap.IsMember(current.owner) {
		current = listing{}
	}
	switch {
	case message.Purpose == lookup.PurposeLocate:
		lookup.SendAnswer(h.network, received, lookup.Answer{Key: message.Key, AnswerKind: lookup.AnswerLocated, Owner: current.owner, Sequence: current.sequence})
	case d.lastCounter == h.clusterMap.Settings.GetMaxCounter() && (current.owner == 0 || message.Purpose != lookup.PurposeForward):
		// The origin repeats the lookup in the next term (M24).
	case current.owner == 0:
		sequence := h.allocateSequence(d)
		d.listings.put(message.Key, listing{owner: request.from, sequence: sequence, lookupID: message.ID})
		h.sendGrant(received, message.Key, sequence)
	case message.IsRepeat && h.network.IsCongested(current.owner):
		// The owner's answer to an earlier attempt ends the batch. Otherwise the origin repeats it again (B5).
	case message.Purpose == lookup.PurposeForward:
		h.network.Send(current.owner, &lookup.ForwardedBatch{
			Claim: current.makeClaim(message.Key), Attempt: received.AddHop(), Serial: h.config.AllocateSerial(), Batch: message.Batch,
		})
	default:
		queue := h.getQueue(d, message.Key)
		queue.transfer, queue.transferBuffer = &queue.transferBuffer, pendingTransfer{directory: d, owner: current.owner, message: lookup.Transfer{
			Claim: current.makeClaim(message.Key), Attempt: received.AddHop(), Purpose: message.Purpose,
			NewSequence: h.allocateSequence(d), Generation: message.Generation, Condition: message.Condition, ArrivalCutoff: message.ArrivalCutoff,
		}}
		h.transfers.Add(queue.transfer)
		h.sendTransfer(queue.transfer)
	}
}

func (h *Home) allocateSequence(d *directory) uint64 {
	settings := &h.clusterMap.Settings
	if d.lastCounter++; d.lastCounter == settings.GetMaxCounter()/2 {
		h.endingTerms = append(slices.Clip(h.endingTerms), clustermap.HomeTermID{Partition: d.partition, Term: d.term})
	}
	return settings.MakeSequence(d.term, d.lastCounter)
}

func (h *Home) sendTransfer(pending *pendingTransfer) {
	pending.timer.Schedule(h.now, h.config.Backoff)
	h.network.Send(pending.owner, &pending.message)
}

// RetransmitTransfers runs on each tick (O3).
func (h *Home) RetransmitTransfers(now time.Duration) {
	h.now = now
	for _, pending := range h.transfers {
		if !pending.isReleased && pending.timer.IsDue(h.now, h.network, pending.owner) {
			h.sendTransfer(pending)
		}
	}
}

func (h *Home) handleTransferAnswer(message *lookup.TransferAnswer) {
	d := h.findDirectory(message.Key)
	if d == nil {
		return
	}
	if pending := d.findTransfer(message.Key); pending != nil && pending.message.NewSequence == message.NewSequence {
		h.finishTransfer(pending, message.Result, message.Refusal, message.Hops)
	}
}

func (d *directory) findTransfer(key string) *pendingTransfer {
	if queue := d.queues[key]; queue != nil {
		return queue.transfer
	}
	return nil
}

// finishTransfer applies the owner's answer, which was the attempt's hop number hops.
func (h *Home) finishTransfer(pending *pendingTransfer, result lookup.TransferResult, refused lookup.Refusal, hops uint8) {
	d, key, sequence := pending.directory, pending.message.Claim.Key, pending.message.NewSequence
	if result == lookup.TransferReleased && h.awaitsTail(d, pending.owner) {
		pending.isReleased = true
		return
	}
	received := pending.message.Attempt
	received.Hops = hops
	if result != lookup.TransferRefused {
		d.listings.put(key, listing{owner: received.Origin, sequence: sequence, lookupID: received.ID})
	}
	switch result {
	case lookup.TransferRefused:
		lookup.SendAnswer(h.network, received, lookup.Answer{Key: key, AnswerKind: lookup.AnswerDenied, Refusal: refused})
	case lookup.TransferReleased:
		h.sendGrant(received, key, sequence)
	}
	d.queues[key].transfer = nil
	h.transfers.Remove(pending)
	h.serveQueue(d, key)
}
