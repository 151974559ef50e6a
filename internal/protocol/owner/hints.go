package owner

import "github.com/roamkv/roamkv/internal/protocol/admission"

// A hint is an empty call. It makes the record's owner, wherever that is, commit
// whatever has expired (H12).

// ExpireRecord hints at key, unless the node is busy with other hints, or the hint would
// hold its slot during an outage of the partition. The voter that calls it does so again in its next round.
func (shard *Shard) ExpireRecord(key string) {
	if shard.beginCall() && shard.scheduler.CountFreeSlots(admission.Hints) > 0 && shard.origins.byKey[key] == nil && shard.isPartitionAvailable(key) {
		shard.startHint(&Request{Key: key, Payload: &Execute{KeepsOwner: true}}, func(error) {})
	}
}

func (shard *Shard) startHint(request *Request, done func(error)) {
	shard.origins.dispatch(shard.admitter.holdUntilDone(shard.tasks.addInternal(request, done), admission.Hints))
}

// CountFreeHintSlots returns how many calls of ExpireRecord the shard can take now.
// While acquires wait, most hints would load a record just before its device takes it.
func (shard *Shard) CountFreeHintSlots() int {
	freeCount := max(0, shard.scheduler.CountFreeSlots(admission.Hints)-len(shard.process.detachQueue))
	if shard.scheduler.CountWaiting(admission.Acquires)+shard.scheduler.CountWaiting(admission.Loads) > 0 {
		return min(freeCount, 1)
	}
	return freeCount
}

// Hint gives key an owner that has committed it (L12), and then calls done.
func (shard *Shard) Hint(key string, done func(error)) {
	if shard.beginCall() {
		shard.startHint(&Request{Key: key, Payload: &Execute{}}, done)
	}
}
