package replication

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// In a large cluster, an owner of the previous release sends each write to one voter,
// which passes it on (R13). This release only serves such writes, during a roll:
//
//	owner --ProxyRequest--> proxy --ProxiedWrite--> partner and spare
//	owner <--WriteReply---- proxy <--ProxiedReply-- partner
//
// Each voter applies R1 and R2 to the owner, which counts the quorum. Delete this file
// and its messages together with format 3. See journal/design/proxied-writes.md.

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
