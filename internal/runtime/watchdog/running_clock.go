package watchdog

import "time"

// MaxCheckInterval limits the time that one check counts. A longer interval is a pause of the whole process.
const MaxCheckInterval = 200 * time.Millisecond

// runningClock counts only the time for which the process has run. So a pause is not blamed on the
// calls that were in progress, and a node that wakes from one has the whole timeout to rejoin (N9).
type runningClock struct{ checkedAt, total time.Duration }

// advance returns the running time at now.
func (c *runningClock) advance(now time.Duration) time.Duration {
	c.total += min(now-c.checkedAt, MaxCheckInterval)
	c.checkedAt = now
	return c.total
}
