package watchdog

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	runQueueProbeInterval = 50 * time.Millisecond
	// The process is starved from a probe that has waited for maxRunQueueDelay, until starvationHold after it.
	// A goroutine in a processor's local queue can wait several times as long as the probe.
	maxRunQueueDelay = 50 * time.Millisecond
	starvationHold   = 2 * time.Second
)

// runQueueProbe measures how long a runnable goroutine waits for a processor (M14). One that a timer wakes runs
// next, so the control loop can keep ticking while a preempted reader or writer of its connections waits for seconds.
type runQueueProbe struct {
	isWaiting               atomic.Bool
	startedAt, starvedUntil atomic.Int64
}

// IsStarved reports whether runnable goroutines have recently waited long, and starts the next probe if it is due.
func (w *Watchdog) IsStarved() bool {
	p, now := &w.runQueue, w.Host.GetElapsed()
	if p.isWaiting.Load() {
		p.recordWait(now)
	} else if now-time.Duration(p.startedAt.Load()) >= runQueueProbeInterval {
		p.startedAt.Store(int64(now))
		p.isWaiting.Store(true)
		go func() {
			runtime.Gosched() // It joins the global queue, as a preempted goroutine does.
			p.recordWait(w.Host.GetElapsed())
			p.isWaiting.Store(false)
		}()
	}
	return now < time.Duration(p.starvedUntil.Load())
}

func (p *runQueueProbe) recordWait(now time.Duration) {
	if now-time.Duration(p.startedAt.Load()) >= maxRunQueueDelay {
		p.starvedUntil.Store(int64(now + starvationHold))
	}
}
