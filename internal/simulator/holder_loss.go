package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/ownership"
)

// This file checks the events of lost holders (H11).

// receiveEvent asserts that the event was asked for and is not early, and usually
// acknowledges it. checkReportedTokens later asserts that it was final.
func (w *workload) receiveEvent(loss ownership.HolderLoss) {
	h, held := w.history, keyToken{loss.Key, loss.Token}
	w.counters["holder loss events"]++
	if _, isRepeat := h.reportedAt[held]; !isRepeat {
		h.reportedAt[held] = h.lastIndex
	}
	for _, acquire := range h.operations[held.key] {
		if acquire.result.token == held.token && (!acquire.reportsLoss || !h.mayHaveEnded(acquire, held, ownership.Expired)) {
			w.fail("H11: an event without a cause names %v", acquire)
		}
	}
	w.schedule(0, func() {
		if p := w.drawProcess(); p != nil && w.drawChance(0.7) {
			request := &ownership.Request{Key: held.key, AcknowledgedToken: held.token, Done: func(*ownership.Request) {}}
			p.runStep(func() { p.core.Submit(request) })
		}
	})
}

// checkReportedTokens asserts that a reported token neither works later nor was released.
func (h *history) checkReportedTokens(operations []*operation) {
	for _, o := range operations {
		reportedAt, isReported := h.reportedAt[keyToken{o.key, max(o.token, o.condition.Token)}]
		if isReported && o.outcome == outcomeSucceeded && (o.callIndex > reportedAt || o.action >= actionAcquire) {
			h.cluster.fail("H11: %v succeeded, although an event names its token", o)
		}
	}
}

// checkMissingEvents runs once no record has an event pending. The last acquire of a
// key must then have its handle, a release or its event.
func (w *workload) checkMissingEvents() {
	for _, k := range w.keys {
		for _, acquire := range w.history.operations[k.name] {
			held := keyToken{k.name, acquire.result.token}
			_, isReported := w.history.reportedAt[held]
			if !acquire.reportsLoss || held.token == 0 || isReported || w.history.hasRelease(held) || w.history.mayHaveEnded(acquire, held, ownership.TakenOver) {
				continue
			}
			if !slices.ContainsFunc(w.listProcesses(), func(p *process) bool { return p.findToken(held.key) == held.token }) {
				w.fail("H11: no event names %v", acquire)
			}
		}
	}
}
