package simulator

import "slices"

// This file checks what outlasts a deletion. The specification checks the numbering of queues.

// checkIdleTimeout runs after the step in which p committed next, under the token of previous (Q1).
func (h *history) checkIdleTimeout(p *process, key string, previous, next *recordVersion) {
	before, after := getRecord(&previous.Copy), getRecord(&next.Copy)
	if next.getLiveToken() == 0 || before.IdleTimeout() == 0 {
		return
	}
	owned, _ := p.step.before.findOwned(key)
	mayBeDeleted := !before.Exists() || slices.ContainsFunc(h.operations[key], func(o *operation) bool {
		return o.action == actionDelete || o.action == actionSetExpiring
	})
	if after.IdleTimeout() == 0 && (owned.Token != 0 && previous.Version.Sequence == next.Version.Sequence || !mayBeDeleted) {
		p.failRule("H1", "removed the idle timeout of %q during a session", key)
	}
	if before.Exists() && !after.Exists() && before.IdleExpiresAt() != 0 && after.IdleExpiresAt() == before.IdleExpiresAt() {
		p.failRule("Q1", "deleted %q without a handle, and kept its idle timeout", key)
	}
}
