package ownerlog

import "time"

// pacer decides when the open batch leaves. Waiting pays only if more writes arrive
// meanwhile. They do from many independent devices, but not from a few callers that each
// await their last write, nor from a hot key. So it waits only while recent waits have paid.
type pacer struct {
	interval time.Duration
	// lastSentAt is when the last batch left, or a later time if it joined a partner's.
	lastSentAt time.Duration
	// meanLatency runs from the departure of a batch to its commit. The last one that counted was at sampledAt.
	meanLatency, sampledAt time.Duration
	// credit is positive while batches wait for the interval.
	credit int
	// unpacedCount counts the batches that overlapped another since credit ran out.
	unpacedCount int

	// These describe the open batch.
	openedAt                 time.Duration
	hasLateEntry, hasOverlap bool
	// joinsPartner makes it due at once.
	joinsPartner bool
}

// recordEntry follows each addition to the open batch.
func (p *pacer) recordEntry(now time.Duration, isFirst, isAnotherInFlight bool) {
	p.hasOverlap = p.hasOverlap || isAnotherInFlight
	if isFirst {
		p.openedAt = now
	}
	// The callers that one acknowledgement releases arrive together.
	p.hasLateEntry = now >= p.openedAt+p.interval/lateEntryDivisor
}

// getSendTime returns when the open batch is due.
func (p *pacer) getSendTime(isAnotherInFlight bool) time.Duration {
	if p.credit == 0 && !isAnotherInFlight {
		return p.lastSentAt
	}
	if p.joinsPartner {
		return p.openedAt
	}
	return p.lastSentAt + p.getPeriod()
}

// getPeriod grows while commits are slow. The processors are then usually saturated, and fewer batches relieve them.
func (p *pacer) getPeriod() time.Duration { return max(p.interval, p.meanLatency*3/4) }

// recordPartnerBatch lets the open batch leave up to half a period early, so that the holders sync both at once.
func (p *pacer) recordPartnerBatch(now time.Duration) {
	p.joinsPartner = p.credit > 0 && now >= p.lastSentAt+p.getPeriod()/2
}

// recordCommit counts one batch for each round trip, and limits its latency, so that a pause does not delay the batches after it.
func (p *pacer) recordCommit(sentAt, now time.Duration) {
	if sentAt >= p.sampledAt {
		p.meanLatency, p.sampledAt = p.meanLatency+(min(now-sentAt, maxCountedLatency)-p.meanLatency)/latencySmoothing, now
	}
}

func (p *pacer) recordSend(now time.Duration) {
	switch {
	case p.credit > 0 && p.hasLateEntry:
		p.credit = min(p.credit+2, maxPacingCredit)
	case p.credit > 0:
		p.credit--
	case p.hasOverlap:
		if p.unpacedCount++; p.unpacedCount == pacingRetryBatches {
			p.credit, p.unpacedCount = 2, 0
		}
	}
	if p.joinsPartner {
		// If the phase moved at once, distant partners would advance each other's batches in turn, and double their rate.
		lead := max(p.lastSentAt+p.getPeriod()-now, 0)
		now += lead - lead/phaseStepDivisor
	}
	p.lastSentAt, p.hasLateEntry, p.hasOverlap, p.joinsPartner = now, false, false, false
}
