package simulator

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// exitWatcher is the memory that a process shares with its watcher. It implements
// core.ExitWatcher.
type exitWatcher struct {
	plan        membership.ExitPlan
	lastRevoked clustermap.Incarnation
	heartbeatAt time.Duration
}

func (w *exitWatcher) SetPlan(plan membership.ExitPlan) { w.plan = plan }

func (w *exitWatcher) IsRevoked(incarnation clustermap.Incarnation) bool {
	return incarnation <= w.lastRevoked
}

// reportExit does what the watcher of p does when it believes that p has exited (M13).
func (p *process) reportExit() {
	c, plan := p.cluster, p.watcher.plan
	c.tracef("the watcher of %s reports the exit of incarnation %d", p.node.name, plan.Incarnation)
	c.counters["exit notices"]++
	p.watcher.lastRevoked = plan.Incarnation
	p.sendFromWatcher(plan.Notice)
}

// scheduleExitNotice follows the end of p with a prompt notice, a late one or none.
func (p *process) scheduleExitNotice() {
	switch c := p.cluster; {
	case c.settings.immediateNoticeRate == 0:
	case c.drawChance(c.settings.immediateNoticeRate):
		c.schedule(c.drawDuration(0, c.settings.maxLatency), p.reportExit)
	case c.drawChance(0.5):
		c.schedule(c.drawSkewedDuration(10*c.settings.leaseDuration), p.reportExit)
	}
}

// reportFalseExit makes the watcher of a running node revoke its lease. The node may be
// cut off, so that it does not learn of its expulsion, or the notice may never leave.
func (j *injector) reportFalseExit(n *node) {
	p := n.process
	if j.drawChance(0.2) {
		p.watcher.lastRevoked = p.watcher.plan.Incarnation
		return
	}
	p.reportExit()
	if j.drawChance(0.5) {
		j.addCut(j.nodes, []*node{n}, false)
	}
}

// reportForeignExit sends the notice of a cluster that had the same credentials and incarnations.
func (j *injector) reportForeignExit(n *node) {
	notice := &membership.ExitNotice{Incarnation: n.process.core.Self(), Token: j.random.Uint64()}
	n.process.sendFromWatcher(wire.AppendFrame(nil, wire.Header{Version: n.process.core.Map().GetFormatVersion()}, notice))
}

// reportStarvation repeats the watcher's notice while only membership is stalled (M14).
func (p *process) reportStarvation() {
	if p.isDead || p.controlStall.depth == 0 || p.paused.depth > 0 {
		return
	}
	p.cluster.counters["starvation notices"]++
	p.sendFromWatcher(p.watcher.plan.StarvationNotice)
	p.cluster.schedule(p.cluster.settings.leaseDuration/5, p.reportStarvation)
}

// sendHeartbeat follows a tick of membership with the watcher's heartbeat, if one is due (M14).
func (p *process) sendHeartbeat() {
	c, interval := p.cluster, health.HeartbeatInterval
	if rate := p.core.GetHeartbeatRate(); rate == health.NoHeartbeats {
		return
	} else if rate == health.FrequentHeartbeats {
		interval = max(c.settings.leaseDuration/5, p.watcher.plan.NoticeSpacing)
	}
	if c.settings.immediateNoticeRate > 0 && len(p.watcher.plan.Heartbeat) > 0 && c.now >= p.watcher.heartbeatAt+interval {
		p.watcher.heartbeatAt = c.now
		p.sendFromWatcher(p.watcher.plan.Heartbeat)
	}
}

func (p *process) sendFromWatcher(frame []byte) {
	for _, address := range p.watcher.plan.Coordinators {
		p.cluster.network.send(p.cluster.newPacket(p.node, "watcher-of-"+p.address, address, frame))
	}
}
