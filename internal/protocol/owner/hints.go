package owner

import "github.com/roamkv/roamkv/internal/protocol/admission"

// A hint is an empty call. It makes the record's owner, wherever that is, commit
// whatever has expired (H12).

// hintsPerTickInTakeovers is how many expiry hints a shard takes while its acquires wait, before any growth (B12).
const hintsPerTickInTakeovers = 2

// waitingHint is a hint of the node's voter that waits for a slot.
type waitingHint struct {
	scheduled
	key string
}

func (*waitingHint) IsAwaited() bool { return true }

// hinter starts the hints of a shard.
type hinter struct {
	*shardState
	tasks    *taskTable
	origins  *originTable
	admitter *admitter
	owner    hintedOwner
	// answeredCount counts the expiry hints since the last call of PaceExpiryHints.
	answeredCount int
}

// hintedOwner is what the hinter needs of its shard.
type hintedOwner interface {
	startPipeline(*entry) *pipeline
	runJob(*entry, job)
}

// ExpireRecord hints at key in the window of expiries, so that it waits for no other work (H28).
// The voter that calls it does so again in its next round.
func (shard *Shard) ExpireRecord(key string) {
	if !shard.beginCall() {
		return
	}
	hint := &waitingHint{key: key}
	hint.slot.Partition = shard.clusterMap.HashKey(key)
	if shard.scheduler.Admit(hint, admission.Expiries, shard.admitter.findGroupPeers(hint.slot.Partition, admission.Expiries), shard.now.Monotonic) {
		shard.hints.startExpiryHint(hint)
	}
}

// needsHint is false if key has a lookup already, or the hint would hold its slot during an outage of the partition.
func (h *hinter) needsHint(key string) bool {
	return h.origins.byKey[key] == nil && h.isPartitionAvailable(key)
}

// startExpiryHint passes the slot of hint to the lookup or the commit of its record.
func (h *hinter) startExpiryHint(hint *waitingHint) {
	defer hint.slot.Release()
	if !h.needsHint(hint.key) {
		return
	}
	t := h.tasks.addInternal(&Request{Key: hint.key, Payload: &Execute{KeepsOwner: true}, isExpiryHint: true}, func(err error) {
		if err == nil {
			h.answeredCount++
		}
	})
	e := h.admitter.entries.findServing(hint.key)
	if e == nil {
		hint.slot.MoveTo(&h.origins.get(hint.key).slot)
		h.origins.dispatch(t)
		return
	}
	if p := h.owner.startPipeline(e); !p.slot.IsHeld() && !p.slot.IsWaiting() {
		hint.slot.MoveTo(&p.slot)
	}
	h.owner.runJob(e, job{task: t})
}

// PaceExpiryHints widens the window of expiries by growth, and returns how many calls of ExpireRecord the shard can
// take at its next tick. That keeps the window full, while the backlog waits in the voter's order. Call it once in each tick.
func (shard *Shard) PaceExpiryHints(growth int) (hintCount int) {
	limit := shard.config.MaxHints * growth
	shard.scheduler.SetLimit(admission.Expiries, limit)
	hintCount, shard.hints.answeredCount = max(0, limit+shard.hints.answeredCount-shard.scheduler.CountWaiting(admission.Expiries)), 0
	if shard.admitter.hasWaitingAcquires() {
		return min(hintCount, hintsPerTickInTakeovers*growth)
	}
	return hintCount
}

// hasWaitingAcquires reports whether most hints would load a record just before its device takes it (B12).
func (a *admitter) hasWaitingAcquires() bool {
	return a.scheduler.CountWaiting(admission.Acquires)+a.scheduler.CountWaiting(admission.Loads) > 0
}

// startResultHint hints at key in the window of the shard's own hints.
func (h *hinter) startResultHint(key string) {
	if h.needsHint(key) {
		h.startHint(&Request{Key: key, Payload: &Execute{KeepsOwner: true}}, func(error) {})
	}
}

func (h *hinter) startHint(request *Request, done func(error)) {
	h.origins.dispatch(h.admitter.holdUntilDone(h.tasks.addInternal(request, done), admission.Hints))
}

// CountFreeHintSlots returns how many calls of Hint the shard can take now.
func (shard *Shard) CountFreeHintSlots() int {
	freeCount := max(0, shard.scheduler.CountFreeSlots(admission.Hints)-len(shard.process.detachQueue))
	if shard.admitter.hasWaitingAcquires() {
		return min(freeCount, 1)
	}
	return freeCount
}

// Hint gives key an owner that has committed it (L12), and then calls done.
func (shard *Shard) Hint(key string, done func(error)) {
	if shard.beginCall() {
		shard.hints.startHint(&Request{Key: key, Payload: &Execute{}}, done)
	}
}
