package simulator

import (
	"math/rand/v2"

	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// This file has the experiments in which a watcher's heartbeats tell a late member from a lost one (M14, M16).

var watcherExperiments = []experimentKind{
	{"lost machine in an overload", 4, 5, loseMachineInOverload},
	{"late renewals in an overload", 4, 5, loseRenewalsInOverload},
	{"lost renewals", 4, 5, loseRenewals},
}

func addWatchers(s *settings, _ *rand.Rand) { s.immediateNoticeRate = 1 }

func loseMachineInOverload(e *experiment) {
	e.runFor(health.HeartbeatInterval) // Until its first heartbeat, a member counts as having no watcher.
	e.beginCongestion(e.settings.config.Membership.Health.SlowRoundTrip / 4)
	e.expelByPause(e.shuffleNodes(e.isCoordinator)[0], 2*e.lease)
}

// dropRenewals drops those of a node that is no coordinator, on every path.
func (e *experiment) dropRenewals() (n *node, end func()) {
	n = e.shuffleNodes(e.isCoordinator)[0]
	e.network.intercept = func(sent *packet) bool {
		_, isRenewal := sent.message.(*membership.LeaseRequest)
		return isRenewal && sent.source == n
	}
	return n, func() { e.network.intercept = nil }
}

func loseRenewalsInOverload(e *experiment) {
	e.beginCongestion(e.settings.config.Membership.Health.SlowRoundTrip / 4)
	n, end := e.dropRenewals()
	defer end()
	e.excusable = []*node{n}
	e.runFor(e.drawDuration(2*e.lease, 3*e.lease))
}

func loseRenewals(e *experiment) {
	n, end := e.dropRenewals()
	defer end()
	e.expellable, e.demotable = []*node{n}, []*node{n}
	// The member still receives frames, which excuses it for as long as a queue would take to show.
	timeout := 2*e.lease + e.settings.config.Membership.Health.PeerTimeout
	e.expectWithin(timeout, "M14: the expulsion of a member that sends only heartbeats", e.watchExpulsion(n))
}
