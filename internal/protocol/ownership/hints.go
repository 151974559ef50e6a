package ownership

// A hint is an empty call. It makes the record's owner, wherever that is, commit
// whatever has expired (H12).

// ExpireRecord hints at key, unless the node is busy with other hints. The voter
// that calls it does so again in its next round.
func (l *Layer) ExpireRecord(key string) {
	if l.beginCall() && l.hints.hasFreeSlot() && l.origins[key] == nil {
		l.dispatch(l.addInternalTask(&Request{Key: key}, &l.hints, func(error) {}))
	}
}

// CountFreeHintSlots returns how many calls of ExpireRecord the layer can take now.
// While acquires wait, most hints would load a record just before its device takes it.
func (l *Layer) CountFreeHintSlots() int {
	freeCount := max(0, l.hints.getLimit()-l.hints.heldWeight-len(l.process.detachQueue))
	if len(l.admission.acquires.waiting) > 0 {
		return min(freeCount, 1)
	}
	return freeCount
}
