package membership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// A copy of a coordinator's disk, or an empty node with its name, can claim its Raft
// ID while it runs. M6 keeps that safe, but the two processes would exceed each
// other's start number for ever, and force an election each time. So every
// coordinator listens to only one address for each ID (M7).

// challengeTimeoutElections is for how many election timeouts the address of an ID may
// ignore challenges before another address replaces it.
const challengeTimeoutElections = 2

// admitSender reports whether the process at address may act as the coordinator id.
// If not, it challenges the process that does. Of two live processes, all coordinators
// choose the same: the one in the registry, or else the one with the lower address.
func (c *coordinator) admitSender(id uint64, address string) bool {
	l, known := c.layer, c.peers[id]
	listed := c.findCoordinator(id)
	if listed == nil {
		return true
	}
	if known.address == "" {
		known = peer{name: listed.Name, address: listed.Address, heardAt: l.now.Monotonic - l.config.ElectionTimeout}
	}
	if known.address == "" || address == known.address || address == listed.Address || known.address != listed.Address && address < known.address {
		return true
	}
	if !known.isChallenged {
		known.isChallenged, known.challengedAt = true, l.now.Monotonic
		c.peers[id] = known
	}
	if l.now.Monotonic-known.challengedAt >= challengeTimeoutElections*l.config.ElectionTimeout {
		return true
	}
	if c.barrierCount == 0 {
		c.sendToAddress(id, known.address, challengePayload, nil)
	}
	return false
}

// resolveAddress prefers the address from which a coordinator was recently admitted
// to any that discovery has observed for its name.
func (c *coordinator) resolveAddress(recipient *clustermap.Coordinator) string {
	if known := c.peers[recipient.ID]; known.wasHeardWithin(c.layer.now.Monotonic, addressLifetimeLeases*c.layer.config.LeaseDuration) {
		return known.address
	}
	return c.layer.resolveAddress(recipient)
}

func (p *peer) wasHeardWithin(now, duration time.Duration) bool {
	return p.address != "" && now-p.heardAt < duration
}
