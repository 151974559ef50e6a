package main

import (
	"context"
	"maps"
	"net"
	"sync"
	"time"

	"github.com/roamkv/roamkv"
)

const (
	// minOutage is below the time after which a load balancer gives up on a silent broker,
	// and above the interval of its checks.
	minOutage = time.Second
	// outageCheckInterval is below the interval of the load balancer's checks.
	outageCheckInterval = minOutage / 10
	// maxProbeGap is the silence after which a load balancer is forgotten. The wills of its clients are due by then.
	maxProbeGap = 2 * gracePeriod
)

// heartbeat detects gaps in a periodic event.
type heartbeat struct{ beatAt, outageAt time.Time }

func (h *heartbeat) recordBeat() {
	now := time.Now()
	if h.isOverdue() {
		h.outageAt = now
	}
	h.beatAt = now
}

func (h *heartbeat) isOverdue() bool { return !h.beatAt.IsZero() && time.Since(h.beatAt) > minOutage }

func (h *heartbeat) hasRecentOutage() bool {
	return h.isOverdue() || time.Since(h.outageAt) < gracePeriod
}

// outageDetector knows whether the broker was recently paused, failed its probe, or missed the probes
// of a load balancer. That closes the connections of such a broker, although their devices are alive.
type outageDetector struct {
	node *roamkv.Node

	mutex  sync.Mutex
	broker heartbeat
	// balancers has the probes of each IP address.
	balancers map[string]*heartbeat
}

// watchBroker checks the process and its node until ctx ends.
func (d *outageDetector) watchBroker(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(outageCheckInterval) {
		d.mutex.Lock()
		d.checkBroker()
		maps.DeleteFunc(d.balancers, func(_ string, probes *heartbeat) bool { return time.Since(probes.beatAt) > maxProbeGap })
		d.mutex.Unlock()
	}
}

func (d *outageDetector) checkBroker() {
	const acceptingCount = 1 // The load balancer may have another broker.
	if d.broker.recordBeat(); d.node.ProbeState(acceptingCount) == roamkv.ProbeFailed {
		d.broker.outageAt = time.Now()
	}
}

func (d *outageDetector) recordProbe(balancerIP string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.balancers[balancerIP] == nil {
		d.balancers[balancerIP] = new(heartbeat)
	}
	d.balancers[balancerIP].recordBeat()
}

// checkForOutage reports whether a connection from peer, which has just closed, had an outage within gracePeriod.
// The crash of a load balancer closes its connections before a probe is overdue, so this
// waits for its next probe, unless the broker has closed a connection that isReplaced.
func (d *outageDetector) checkForOutage(peer net.Addr, isReplaced bool) bool {
	// A probe that arrives earlier may have been sent before the crash.
	for probeAfter := time.Now().Add(outageCheckInterval); ; time.Sleep(outageCheckInterval) {
		if hasOutage, probedAt := d.inspectPeer(peer); hasOutage || isReplaced || probedAt.IsZero() || probedAt.After(probeAfter) {
			return hasOutage
		}
	}
}

// inspectPeer returns the zero time unless peer is a load balancer.
func (d *outageDetector) inspectPeer(peer net.Addr) (hasOutage bool, probedAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkBroker()
	peerIP, _, _ := net.SplitHostPort(peer.String())
	probes := d.balancers[peerIP]
	if probes == nil {
		probes = new(heartbeat)
	}
	return d.broker.hasRecentOutage() || probes.hasRecentOutage(), probes.beatAt
}
