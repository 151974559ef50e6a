package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A window of a slow node has rateLimitFactor times the most slots that completed in one of the
	// last ratePeriodCount periods of ratePeriod, plus minRateLimit. They drain in about 375 ms.
	ratePeriod, ratePeriodCount = 250 * time.Millisecond, 8
	rateLimitFactor             = 1.5
	minRateLimit                = 2
	// The usual windows suit a shard that completes maxLimitedPeak slots in a period, and its idle classes must not start slowly.
	maxLimitedPeak = 128
	// minLimitedSlotTimeout replaces Config.MinSlotTimeout meanwhile. Work that has waited for less is still in the node's queue.
	minLimitedSlotTimeout = time.Second
	// The limit begins once most peers have been congested for minOwnCongestion. Below minLongCongestion, which is
	// the round trip of D7, the cause may be a long link, so each window keeps an eighth of its slots.
	minOwnCongestion, minLongCongestion = 250 * time.Millisecond, 750 * time.Millisecond
	// It lasts for ownCongestionHold, in which the demotion arrives, and then until no work has waited for rateLimitHold.
	ownCongestionHold, rateLimitHold = 3 * time.Second, 10 * time.Second
)

// rateLimit bounds a window by what it has recently completed (B22). A narrow link
// takes many seconds for an eighth of a window, and its node would be expelled (D7).
type rateLimit struct {
	isActive, keepsNarrowestWindow bool
	// completedWeights is a ring whose entry at index is the current period.
	completedWeights [ratePeriodCount]int
	index            int
	// peakWeight is the highest of completedWeights.
	peakWeight int
}

func (r *rateLimit) recordCompletion(weight int) {
	r.completedWeights[r.index] += weight
	r.peakWeight = max(r.peakWeight, r.completedWeights[r.index])
}

func (r *rateLimit) startPeriod() {
	r.index = (r.index + 1) % ratePeriodCount
	r.completedWeights[r.index] = 0
	r.peakWeight = slices.Max(r.completedWeights[:])
}

func (w *window) limitByRate(limit int) int {
	if !w.rate.isActive {
		return limit
	}
	allowed := minRateLimit + int(rateLimitFactor*float64(w.rate.peakWeight))
	if w.rate.keepsNarrowestWindow {
		allowed = max(allowed, w.limit/maxNarrowing)
	}
	return min(limit, allowed)
}

// slowNode decides when the windows have a rateLimit.
type slowNode struct {
	periodEndsAt, limitedUntil time.Duration
	// congestedSince is 0 unless most peers are congested.
	congestedSince, slowUntil time.Duration
	// hasHadLongCongestion is cleared at the end of the limit.
	hasHadLongCongestion bool
}

// UpdateRateLimits runs on every tick, and before an incarnation's first work. isDemoted says whether the node
// is demoted as slow. areMostPeersCongested is called only while work waits for any.
func (s *Scheduler) UpdateRateLimits(isDemoted bool, areMostPeersCongested func() bool, now time.Duration) {
	n, hasBlockedWork, hasQueuedWork, peakWeight := &s.slowNode, false, false, 0
	for class := range classCount {
		hasBlockedWork, hasQueuedWork = hasBlockedWork || s.HasBlockedWork(class), hasQueuedWork || len(s.classes[class].groups) > 0
		peakWeight += s.classes[class].rate.peakWeight
	}
	if !hasBlockedWork || !areMostPeersCongested() {
		n.congestedSince = 0
	} else if n.congestedSince = cmp.Or(n.congestedSince, now); now-n.congestedSince >= minOwnCongestion {
		n.slowUntil = now + ownCongestionHold
	}
	// A node that rejoins demoted still has the backlog of its last incarnation.
	hasRejoined, isLimited := n.periodEndsAt == 0, now < n.limitedUntil
	switch {
	case now >= n.slowUntil && !isDemoted:
		n.limitedUntil = 0
	case now < n.slowUntil || hasRejoined || isLimited && (hasBlockedWork || hasQueuedWork):
		n.limitedUntil = now + rateLimitHold
	}
	isLong := hasRejoined || n.congestedSince != 0 && now-n.congestedSince >= minLongCongestion
	n.hasHadLongCongestion = now < n.limitedUntil && (n.hasHadLongCongestion || isLong)
	// The rate before the congestion says nothing. After a mere stall, the work in flight soon completes at once.
	isBeginning := !isLimited && now < n.limitedUntil
	isActive, isNewPeriod := now < n.limitedUntil && (isBeginning || peakWeight < maxLimitedPeak), now >= n.periodEndsAt
	if isNewPeriod {
		n.periodEndsAt = now + ratePeriod
	}
	for class := range classCount {
		rate := &s.classes[class].rate
		if isBeginning {
			*rate = rateLimit{}
		}
		if rate.isActive, rate.keepsNarrowestWindow = isActive, !n.hasHadLongCongestion; isNewPeriod {
			rate.startPeriod()
		}
	}
}
