package node

import (
	"sync/atomic"
	"time"
)

// resumeWindow is the time after a pause in which the process reads the input that has waited.
const resumeWindow = 500 * time.Millisecond

// pauseDetector counts the intervals above maxCheckInterval in which the control loop has not run.
type pauseDetector struct {
	pauseCount atomic.Uint64
	checkedAt  atomic.Int64
	// longest is the longest pause that has ended within resumeWindow, or else an earlier one.
	longest atomic.Pointer[pause]
	// latest can be shorter than longest, and still recent when that is not.
	latest atomic.Pointer[pause]
	// series spans the latest pause and the earlier ones that less than resumeWindow separates from their successors.
	series    atomic.Pointer[pause]
	pauseEnds broadcast
}

type pause struct{ duration, endedAt time.Duration }

func (d *pauseDetector) recordCheck(now time.Duration) {
	checkedAt := time.Duration(d.checkedAt.Load())
	if duration := now - checkedAt; checkedAt != 0 && duration > maxCheckInterval {
		if !d.longest.Load().isRecent(now, duration) {
			d.longest.Store(&pause{duration, now})
		}
		d.latest.Store(&pause{duration, now})
		d.series.Store(&pause{d.getPauseSeriesAge(now), now})
		defer d.pauseEnds.notify()
	}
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

// isRecent reports whether p, which may be nil, has lasted at least minPause and ended within resumeWindow.
func (p *pause) isRecent(now, minPause time.Duration) bool {
	return p != nil && p.duration >= minPause && now-p.endedAt < resumeWindow
}

func (d *pauseDetector) hasJustResumed(now, minPause time.Duration) bool {
	return now-time.Duration(d.checkedAt.Load()) >= minPause || d.longest.Load().isRecent(now, minPause) || d.latest.Load().isRecent(now, minPause)
}

func (d *pauseDetector) getRecentPauseAge(now time.Duration) (age time.Duration) {
	if uncheckedTime := now - time.Duration(d.checkedAt.Load()); uncheckedTime >= maxCheckInterval {
		age = uncheckedTime
	}
	for _, recorded := range [...]*pause{d.longest.Load(), d.latest.Load()} {
		if recorded.isRecent(now, 0) {
			age = max(age, now-recorded.endedAt+recorded.duration)
		}
	}
	return age
}

func (d *pauseDetector) getPauseSeriesAge(now time.Duration) time.Duration {
	startedAt := now
	if checkedAt := time.Duration(d.checkedAt.Load()); now-checkedAt >= maxCheckInterval {
		startedAt = checkedAt
	}
	if series := d.series.Load(); series != nil && startedAt-series.endedAt < resumeWindow {
		startedAt = min(startedAt, series.endedAt-series.duration)
	}
	return now - startedAt
}

// GetPauseSeriesAge is GetRecentPauseAge for a series of pauses that are less than resumeWindow apart.
// On starved cores a series need not end, so the result has no upper bound.
func (n *Node) GetPauseSeriesAge() time.Duration {
	return n.watchdog.pauses.getPauseSeriesAge(n.clock.getElapsed())
}

// SubscribeToPauseEnd returns a channel that is closed after the next pause of the process.
func (n *Node) SubscribeToPauseEnd() <-chan struct{} { return n.watchdog.pauses.pauseEnds.subscribe() }

// GetRecentPauseAge returns the time since the start of a pause of the process that has ended within resumeWindow, or 0.
func (n *Node) GetRecentPauseAge() time.Duration {
	return n.watchdog.pauses.getRecentPauseAge(n.clock.getElapsed())
}

// HasJustResumed reports whether a pause of the process that lasted at least minPause has ended within resumeWindow.
func (n *Node) HasJustResumed(minPause time.Duration) bool {
	return n.watchdog.pauses.hasJustResumed(n.clock.getElapsed(), minPause)
}

// CountPauses returns a number that changes whenever the process has not run for 200 ms.
func (n *Node) CountPauses() uint64 { return n.watchdog.pauses.countPauses(n.clock.getElapsed()) }
