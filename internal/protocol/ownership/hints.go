package ownership

import "github.com/roamkv/roamkv/internal/protocol/admission"

// A hint is an empty call. It makes the record's owner, wherever that is, commit
// whatever has expired (H12).

// ExpireRecord hints at key, unless the node is busy with other hints, or the hint would
// hold its slot during an outage of the partition. The voter that calls it does so again in its next round.
func (l *Layer) ExpireRecord(key string) {
	if l.beginCall() && l.scheduler.CountFreeSlots(admission.Hints) > 0 && l.origins.byKey[key] == nil && l.isPartitionAvailable(key) {
		l.startHint(&Request{Key: key, Payload: &Execute{KeepsOwner: true}}, func(error) {})
	}
}

func (l *Layer) startHint(request *Request, done func(error)) {
	l.origins.dispatch(l.admitter.holdUntilDone(l.tasks.addInternal(request, done), admission.Hints))
}

// CountFreeHintSlots returns how many calls of ExpireRecord the layer can take now.
// While acquires wait, most hints would load a record just before its device takes it.
func (l *Layer) CountFreeHintSlots() int {
	freeCount := max(0, l.scheduler.CountFreeSlots(admission.Hints)-len(l.process.detachQueue))
	if l.scheduler.CountWaiting(admission.Acquires)+l.scheduler.CountWaiting(admission.Loads) > 0 {
		return min(freeCount, 1)
	}
	return freeCount
}

// Hint gives key an owner that has committed it (L12), and then calls done.
func (l *Layer) Hint(key string, done func(error)) {
	if l.beginCall() {
		l.startHint(&Request{Key: key, Payload: &Execute{}}, done)
	}
}
