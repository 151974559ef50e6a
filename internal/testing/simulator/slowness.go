package simulator

import "time"

// This file has the faults that leave a node running, but slow. Each begin
// function returns the one that ends its fault.

// beginThrottling lets p run for a tenth of each period, as a CPU quota does.
func (p *process) beginThrottling(period time.Duration) (end func()) {
	isActive := true
	var pause func()
	pause = func() {
		if isActive && !p.isDead {
			p.cluster.schedule(period*9/10, p.beginStall(&p.paused))
			p.cluster.schedule(period, pause)
		}
	}
	pause()
	return func() { isActive = false }
}

// beginSlowLink delays the data frames to and from p, which queue while the few of its lease pass.
func (p *process) beginSlowLink(delay time.Duration) (end func()) {
	p.linkDelay += delay
	return func() { p.linkDelay -= delay }
}

// narrowLink queues the data frames of one process, in each direction. Its zero value has no limit.
type narrowLink struct {
	bytesPerSecond            int
	sendsUntil, receivesUntil time.Duration
}

// beginNarrowLink is a fault that small frames do not show while the link is idle.
func (p *process) beginNarrowLink(bytesPerSecond int) (end func()) {
	p.narrowLink.bytesPerSecond = bytesPerSecond
	return func() { p.narrowLink = narrowLink{} }
}

// queueFrame returns how long a frame of byteCount takes through the link of n.
func (n *node) queueFrame(byteCount int, isOutbound bool) time.Duration {
	if n == nil || n.process == nil {
		return 0
	}
	p := n.process
	link, now := &p.narrowLink, p.cluster.now
	if link.bytesPerSecond == 0 {
		return p.linkDelay
	}
	busyUntil := &link.receivesUntil
	if isOutbound {
		busyUntil = &link.sendsUntil
	}
	*busyUntil = max(*busyUntil, now) + time.Duration(byteCount)*time.Second/time.Duration(link.bytesPerSecond)
	return p.linkDelay + *busyUntil - now
}

func (p *process) beginSlowSyncs(delay time.Duration) (end func()) {
	p.syncDelay += delay
	return func() { p.syncDelay -= delay }
}

func (p *process) drawSyncTime() time.Duration {
	return p.syncDelay + p.cluster.drawSkewedDuration(p.cluster.settings.maxSyncTime)
}

func (j *injector) slowDown(n *node) {
	p, lease := n.process, j.settings.leaseDuration
	begin := drawOne(j.random, p.beginThrottling, p.beginSlowLink, p.beginSlowSyncs)
	j.scheduleRepairAfter(j.drawDuration(lease, 10*lease), begin(j.drawDuration(lease/5, lease)))
}
