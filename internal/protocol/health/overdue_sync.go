package health

import (
	"sync/atomic"
	"time"
)

// overdueSync finds a sync that is holding up writes right now (D6).
type overdueSync struct {
	// The process has run without a pause from runningSince to tickedAt, which are monotonic times.
	runningSince, tickedAt atomic.Int64
	isOverdue              atomic.Bool
}

// excludePauses limits the delay of a sync to the time for which the process has run.
func (s *overdueSync) excludePauses(delay, now time.Duration) time.Duration {
	return min(delay, now-time.Duration(s.runningSince.Load()))
}

// SetPendingSync takes the age of the sync in progress, or 0, once in each tick of the data loop.
// Time in which the process was paused does not count, since that sync may have ended long ago.
func (m *Monitor) SetPendingSync(age time.Duration) {
	state, now, limit := &m.overdueSync, m.readClock(), m.config.OverdueSync
	if now-time.Duration(state.tickedAt.Swap(int64(now))) > limit/2 {
		state.runningSince.Store(int64(now))
	}
	state.isOverdue.Store(state.excludePauses(age, now) >= limit)
}
