package admission

import "time"

// recovery detects that an overload has ended while its backlog remains (B2). New work then starts at
// once, in additional slots. It would otherwise be slow until the whole backlog had run or timed out.
type recovery struct {
	isActive bool
	// emptyAt is when the queue was last seen empty.
	emptyAt time.Duration

	// These describe the current period.
	startedAt                                  time.Duration
	queuedCount, dequeuedCount, completedCount int
}

// tick keeps the recovery active only while the backlog gets half of the throughput, so nothing starves.
func (r *recovery) tick(now time.Duration, isEmpty bool) {
	if isEmpty {
		*r = recovery{emptyAt: now, startedAt: now}
	} else if now-r.startedAt >= recoveryPeriod {
		isActive := now-r.emptyAt >= minRecoveredBacklogAge && 2*r.queuedCount < r.completedCount && 2*r.dequeuedCount >= r.completedCount
		*r = recovery{isActive: isActive, emptyAt: r.emptyAt, startedAt: now}
	}
}
