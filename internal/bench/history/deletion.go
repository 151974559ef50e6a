package history

import "slices"

// checkDeletion checks that a deleted record stays deleted, and removes the
// calls that may follow the deletion from the checks of payload and counter.
// It reports whether the record was certainly never deleted.
func (c *Checker) checkDeletion() (isUndeleted bool) {
	index := slices.IndexFunc(c.calls, func(candidate call) bool {
		return candidate.Kind == KindDelete && !candidate.isRejected
	})
	if len(c.options.MissingNodes) > 0 && len(c.calls) > 0 && c.options.IsDeletable(c.calls[0].Key) {
		// A missing node may have deleted or recreated the record at any time.
		c.calls = c.calls[:0]
		return false
	}
	if index < 0 {
		return true
	}
	deletion := c.calls[index]
	if c.mayBeRecreated(&deletion) {
		// The counter restarts, so only results from before the deletion compare.
		c.calls = slices.DeleteFunc(c.calls, func(candidate call) bool {
			return candidate.Kind == KindRead && candidate.end >= deletion.start
		})
		for index := range c.calls {
			if current := &c.calls[index]; current.Outcome == OutcomeOK && current.end >= deletion.start {
				current.demoteToUnknown()
			}
		}
		return false
	}

	isAbsent := func(candidate call) bool {
		return candidate.Kind == KindRead && candidate.WriteID == 0 && candidate.Count == 0 && candidate.end >= deletion.start
	}
	c.checkResurrection(isAbsent)
	c.calls = slices.DeleteFunc(c.calls, isAbsent)
	return false
}

// mayBeRecreated reports whether a write may have taken effect after deletion.
func (c *Checker) mayBeRecreated(deletion *call) bool {
	return slices.ContainsFunc(c.calls, func(candidate call) bool {
		if candidate.isRejected || (candidate.Kind != KindUpdate && candidate.Kind != KindIncrement) {
			return false
		}
		if candidate.Token != 0 && candidate.Token < deletion.Token {
			return false
		}
		if candidate.Outcome == OutcomeOK && candidate.Node == deletion.Node {
			// One node has one clock.
			return candidate.Returned > deletion.Invoked
		}
		return candidate.end >= deletion.start
	})
}

// checkResurrection checks that no read finds the record once it is known to be gone.
func (c *Checker) checkResurrection(isAbsent func(call) bool) {
	createdBy := Never
	for index := range c.calls {
		if current := &c.calls[index]; current.isAcknowledged(KindUpdate) || current.isAcknowledged(KindIncrement) {
			createdBy = min(createdBy, current.end)
		}
	}
	var proof *call
	for index := range c.calls {
		current := &c.calls[index]
		isProof := current.isAcknowledged(KindDelete) || (isAbsent(*current) && current.start > createdBy)
		if isProof && (proof == nil || current.end < proof.end) {
			proof = current
		}
	}
	if proof == nil {
		return
	}
	for _, current := range c.calls {
		if current.Kind == KindRead && current.start > proof.end && !isAbsent(current) {
			c.Verdict.addViolation(Resurrected, current.Entry, "found the record after", proof.Entry)
		}
	}
}

// demoteToUnknown discards the result of the call, leaving the history unchanged.
func (c *call) demoteToUnknown() {
	entry := *c.Entry
	entry.Outcome = OutcomeUnknown
	c.Entry, c.end = &entry, Never
}
