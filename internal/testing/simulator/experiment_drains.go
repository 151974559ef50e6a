package simulator

import (
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the experiments in which a drain does not end as planned (M9).

var drainExperiments = []experimentKind{
	{"expulsion during a drain", 4, 5, expelDuringDrain},
	{"drain without successors", 2, 2, drainWithoutSuccessors},
}

func makeDrainsAbrupt(s *settings, _ *rand.Rand) { s.config.Ownership.HandoverCost = time.Minute }

// expelDuringDrain expects the handles to end over the rest of the period, neither sooner nor later (H6).
func expelDuringDrain(e *experiment) {
	n, keys := e.shuffleNodes(e.isCoordinator)[0], e.listKeysOf(0, 3)
	e.stop()
	for _, key := range keys {
		e.takeOver(n.process, key)
	}
	period := 15 * e.lease
	periodEnd := e.now + period
	n.process.beginDrain(period)
	e.expelByPause(n, 5*e.lease)
	if e.runFor(2 * e.lease); !slices.ContainsFunc(keys, n.process.holdsKey) {
		e.fail("H6: an expulsion has ended all handles of a draining node at once")
	}
	e.expectWithin(periodEnd-e.now+e.lease, "H6: the end of a draining node's handles", func() bool { return !slices.ContainsFunc(keys, n.process.holdsKey) })
	e.stopNode(n, false)
	e.startNode(n)
}

// drainWithoutSuccessors expects a node that cannot leave to detach its tokens itself (H18).
func drainWithoutSuccessors(e *experiment) {
	p := e.drawIdleProcess()
	e.takeOver(p, graceKey)
	p.core.Drain(0)
	e.expectWithin(e.settings.config.Ownership.RequestTimeout+2*e.lease, "H18: the detach after a drain", func() bool { return e.getSession().getHolder() == 0 })
	e.expellable, e.demotable = e.nodes, e.nodes
	e.stopNode(p.node, false)
	e.startNode(p.node)
}
