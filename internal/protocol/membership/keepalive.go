package membership

import "time"

// keepaliveCycleLeases is in how many lease durations a follower contacts every member.
const keepaliveCycleLeases = 10

// keepaliveCycle is a follower's position in its cycle through the members.
type keepaliveCycle struct {
	memberIndex int
	lastDueAt   time.Duration
}

// sendKeepalive keeps a follower connected to every member. A new leader could
// otherwise renew no lease before a TLS handshake with its holder, and a thousand
// of those can outlast a lease. See journal/measurements/scaling.md.
func (c *coordinator) sendKeepalive() {
	l, cycle := c.layer, &c.keepalive
	if c.leader != nil || !l.hasLeader() || l.maps.current == nil || len(l.maps.current.Members) == 0 {
		return
	}
	members := l.maps.current.Members
	interval := keepaliveCycleLeases * l.member.leaseDuration / time.Duration(len(members))
	if l.now.Monotonic < cycle.lastDueAt+interval {
		return
	}
	cycle.memberIndex, cycle.lastDueAt = (cycle.memberIndex+1)%len(members), max(cycle.lastDueAt+interval, l.now.Monotonic-interval)
	if address := members[cycle.memberIndex].Address; address != l.config.Address {
		l.host.Send(address, l.newDiscoveryMessage(false))
	}
}
