package coordinator

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// A copy of a coordinator's disk, or an empty node with its name, can claim its Raft
// ID while it runs. M6 keeps that safe, but the two processes would exceed each
// other's start number for ever, and force an election each time. So every
// coordinator listens to only one address for each ID (M7).

// challengeTimeoutElections is for how many election timeouts the address of an ID may
// ignore challenges before another address replaces it.
const challengeTimeoutElections = 2

// AdmitSender reports whether the process at address may act as the coordinator id.
// If not, it challenges the process that does. Of two live processes, all coordinators
// choose the same: the one in the registry, or else the one with the lower address.
func (c *Coordinator) AdmitSender(id uint64, address string) bool {
	m, known := c.member, c.peers[id]
	listed := c.findCoordinator(id)
	if listed == nil {
		return true
	}
	if known.address == "" {
		known = peer{name: listed.Name, address: listed.Address, heardAt: m.Now.Monotonic - m.Config.ElectionTimeout}
	}
	if known.address == "" || address == known.address || address == listed.Address || known.address != listed.Address && address < known.address {
		return true
	}
	if !known.isChallenged {
		known.isChallenged, known.challengedAt = true, m.Now.Monotonic
		c.peers[id] = known
	}
	if m.Now.Monotonic-known.challengedAt >= challengeTimeoutElections*m.Config.ElectionTimeout {
		return true
	}
	if c.barrierCount == 0 {
		c.sendToAddress(id, known.address, messages.ChallengePayload, nil)
	}
	return false
}

// ResolveAddress prefers the address from which a coordinator was recently admitted
// to any that discovery has observed for its name.
func (c *Coordinator) ResolveAddress(recipient *clustermap.Coordinator) string {
	if known := c.peers[recipient.ID]; known.wasHeardWithin(c.member.Now.Monotonic, member.AddressLifetimeLeases*c.member.Config.LeaseDuration) {
		return known.address
	}
	return c.member.ResolveAddress(recipient)
}

func (p *peer) wasHeardWithin(now, duration time.Duration) bool {
	return p.address != "" && now-p.heardAt < duration
}
