package node

import (
	"sync/atomic"
	"time"
)

// pauseDetector counts the intervals above maxCheckInterval in which the control loop has not run.
type pauseDetector struct {
	pauseCount atomic.Uint64
	checkedAt  atomic.Int64
}

func (d *pauseDetector) recordCheck(now time.Duration) {
	d.pauseCount.Store(d.countPauses(now))
	d.checkedAt.Store(int64(now))
}

// countPauses includes a pause that no check has followed yet.
func (d *pauseDetector) countPauses(now time.Duration) uint64 {
	if now-time.Duration(d.checkedAt.Load()) > maxCheckInterval {
		return d.pauseCount.Load() + 1
	}
	return d.pauseCount.Load()
}

// CountPauses returns a number that changes whenever the process has not run for 200 ms.
func (n *Node) CountPauses() uint64 { return n.watchdog.pauses.countPauses(n.clock.getElapsed()) }
