package replication

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// In a large cluster an owner's links are too quiet to batch, so each message of
// a write is a packet. A proxied write (R13) uses one of those links, and
// otherwise the links within a triple of voters (R15), which all owners share:
//
//	owner --ProxyRequest--> proxy --ProxiedWrite--> partner and spare
//	owner <--WriteReply---- proxy <--ProxiedReply-- partner
//
// This is routing only: each voter applies R1 and R2 to the owner, which counts
// the quorum. The proxy keeps no state for a write. See journal/proxied-writes.md.

// proxyRoute names the two voters that acknowledge a proxied write. It is zero
// for a direct write.
type proxyRoute struct{ proxy, partner clustermap.Incarnation }

// chooseRoute requires that write has its spare. A write that is alone in flight
// saves a round trip by going directly, as does that of a voter.
func (c *Client) chooseRoute(write *request) proxyRoute {
	voters := c.getConfiguration(write).Voters
	if len(c.clusterMap.Members) < c.config.MinProxyMemberCount || len(c.queue) < c.config.MinProxyRequestCount ||
		c.clusterMap.MayHaveLogs() || write.spare == 0 || clustermap.HasReplica(voters, c.self) {
		return proxyRoute{}
	}
	var route proxyRoute
	for index := range voters {
		if voter := voters[index].Incarnation; voter != write.spare {
			route = proxyRoute{proxy: voter, partner: route.proxy}
		}
	}
	// An owner has one proxy in each triple, and each proxy half of the owners.
	if (route.proxy < route.partner) == (c.self%2 == 0) {
		route.proxy, route.partner = route.partner, route.proxy
	}
	return route
}

// startProxiedWrite sends write now, or leaves it to Tick (B9).
func (c *Client) startProxiedWrite(write *request, now time.Duration) {
	write.retransmitAt, write.isHeld = c.proxyBatches.scheduleWrite(write.route.proxy, now), true
	if write.retransmitAt == now {
		c.sendToProxy(write, now)
	}
}

func (c *Client) sendToProxy(write *request, now time.Duration) {
	write.sentAt, write.isHeld = now, false
	c.stats.ProxiedWrites++
	write.retransmitAt = now + c.computeProxyTimeout()
	c.proxyRequest = ProxyRequest{Partner: write.route.partner, WriteRequest: write.makeWriteRequest()}
	c.sender.Send(write.route.proxy, wire.DataLane, &c.proxyRequest)
}

// computeProxyTimeout returns the time after which a proxied write is late. A high
// mean latency indicates overload, in which a hedge is no earlier than a retransmission.
func (c *Client) computeProxyTimeout() time.Duration {
	if lossTimeout := latencyMargin * c.meanLatency; lossTimeout > c.config.RetransmitTimeout {
		return min(lossTimeout, c.config.MaxRetransmitTimeout)
	}
	return 2*c.meanLatency + c.config.HedgeTimeout
}

// hedgeProxiedWrite sends a late write directly, once a quorum has answered
// markers (R14). Until then the cause may be overload, which a hedge would worsen.
func (c *Client) hedgeProxiedWrite(write *request, now time.Duration) {
	voters := c.getConfiguration(write).Voters
	var consumed replicaSet
	for index := range voters {
		if c.sender.HasConsumed(voters[index].Incarnation, write.sentAt) {
			consumed |= 1 << index
		}
	}
	if !consumed.isMajority(voters, true) {
		write.retransmitAt = now + min((now-write.sentAt)/markerPollDivisor, c.config.MaxRetransmitTimeout)
		return
	}
	c.stats.Hedges++
	for index := range voters {
		if voter := voters[index].Incarnation; consumed.contains(index) {
			c.sendHedge(write, voter, now)
		}
	}
	write.lateRoute, write.route = write.route, proxyRoute{}
	write.spare, write.retransmitAt = 0, now+write.timeout
}

// avoidLateRoute makes one voter of a committed write's late route the spare. If
// both have answered, the link between them may be at fault.
func (c *Client) avoidLateRoute(write *request) {
	lateIncarnation := write.lateRoute.partner
	if lateIncarnation == 0 {
		return
	}
	if write.replied.voters&findReplica(c.getConfiguration(write).Voters, lateIncarnation) != 0 {
		lateIncarnation = write.lateRoute.proxy
	}
	c.markLate(lateIncarnation, c.sender.Now().Monotonic)
}

// handleProxyRequest passes on only a write that this voter has accepted, so the
// partner's reply stands for both. It skips a congested peer (B5).
func (v *Voter) handleProxyRequest(owner clustermap.Incarnation, message *ProxyRequest) {
	position, isAccepted := v.acceptWrite(owner, &message.WriteRequest)
	if !isAccepted {
		return
	}
	v.proxiedWrite = ProxiedWrite{ProxyContext{Owner: owner, Position: position}, message.WriteRequest}
	for _, replica := range v.clusterMap.Partitions[v.clusterMap.HashKey(message.Key)].Voters {
		v.proxiedWrite.IsSpare = replica.Incarnation != message.Partner
		switch {
		case replica.Incarnation == v.self:
		case v.host.IsCongested(replica.Incarnation):
			v.stats.SkippedCopies++
		case v.proxiedWrite.IsSpare:
			v.host.Send(replica.Incarnation, wire.BackgroundLane, &v.proxiedWrite)
		default:
			v.host.Send(replica.Incarnation, wire.DataLane, &v.proxiedWrite)
		}
	}
	v.proxiedWrite = ProxiedWrite{} // Its value refers to a network buffer.
}

// handleProxiedWrite applies R1 to the owner, which also gets any refusal. The
// frame has the proxy's epoch, and that is at least the owner's (M1).
func (v *Voter) handleProxiedWrite(proxy clustermap.Incarnation, message *ProxiedWrite) {
	if !v.clusterMap.IsMember(message.Owner) {
		return
	}
	if position, isAccepted := v.acceptWrite(message.Owner, &message.WriteRequest); isAccepted && !message.IsSpare {
		v.proxyAcknowledgements.add(position, proxy, ProxiedAcknowledgement{message.ProxyContext, message.makeAcknowledgement()})
	}
}

// handleProxiedReply passes on each acknowledgement together with this voter's own.
func (v *Voter) handleProxiedReply(partner clustermap.Incarnation, reply *ProxiedReply) {
	for _, proxied := range reply.Acknowledgements {
		proxied.Partner = partner
		v.ownerAcknowledgements.add(proxied.Position, proxied.Owner, proxied.Acknowledgement)
	}
}
