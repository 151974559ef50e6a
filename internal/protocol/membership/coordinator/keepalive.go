package coordinator

import (
	"time"
)

// KeepaliveCycleLeases is in how many lease durations a follower contacts every member.
const KeepaliveCycleLeases = 10

// keepaliveCycle is a follower's position in its cycle through the members.
type keepaliveCycle struct {
	memberIndex int
	lastDueAt   time.Duration
}

// sendKeepalive keeps a follower connected to every member. A new leader could
// otherwise renew no lease before a TLS handshake with its holder, and a thousand
// of those can outlast a lease. See journal/measurements/scaling.md.
func (c *Coordinator) sendKeepalive() {
	m, cycle := c.member, &c.keepalive
	if c.leader != nil || !m.HasLeader() || m.GetMap() == nil || len(m.GetMap().Members) == 0 {
		return
	}
	members := m.GetMap().Members
	interval := KeepaliveCycleLeases * m.GetLeaseDuration() / time.Duration(len(members))
	if m.Now.Monotonic < cycle.lastDueAt+interval {
		return
	}
	cycle.memberIndex, cycle.lastDueAt = (cycle.memberIndex+1)%len(members), max(cycle.lastDueAt+interval, m.Now.Monotonic-interval)
	if address := members[cycle.memberIndex].Address; address != m.Config.Address {
		m.Host.Send(address, m.NewDiscoveryMessage(false))
	}
}
