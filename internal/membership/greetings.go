package membership

import "time"

// greetingCycleLeases is in how many lease durations a follower contacts every member.
const greetingCycleLeases = 10

// greetings is a follower's position in its cycle through the members.
type greetings struct {
	memberIndex int
	lastDueAt   time.Duration
}

// greetNextMember keeps a follower connected to every member. A new leader could
// otherwise renew no lease before a TLS handshake with its holder, and a thousand
// of those can outlast a lease. See journal/scaling.md.
func (c *coordinator) greetNextMember() {
	l, g := c.layer, &c.greetings
	if c.leader != nil || !l.hasLeader() || l.maps.current == nil || len(l.maps.current.Members) == 0 {
		return
	}
	members := l.maps.current.Members
	interval := greetingCycleLeases * l.member.leaseDuration / time.Duration(len(members))
	if l.now.Monotonic < g.lastDueAt+interval {
		return
	}
	g.memberIndex, g.lastDueAt = (g.memberIndex+1)%len(members), max(g.lastDueAt+interval, l.now.Monotonic-interval)
	if address := members[g.memberIndex].Address; address != l.config.Address {
		l.host.Send(address, l.newDiscoveryMessage(false))
	}
}
