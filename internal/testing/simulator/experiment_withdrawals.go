package simulator

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file has the experiments in which acquires fail after the voters have stored their
// tokens (H21, H22). They run without logs, since a dirty record would not leave its acquirer.

var withdrawalExperiments = []experimentKind{
	{"failed acquires", 4, 5, (*experiment).failAcquires},
	{"failed acquire of a node that pauses", 5, 6, (*experiment).refuseDuringPause},
	{"release after a failed acquire", 5, 6, (*experiment).releaseDuringPause},
}

var restoredTokenExperiments = []experimentKind{
	{"idle handle after failed acquires", 4, 5, (*experiment).failAcquiresOfIdleHandle},
	{"resume after a failed acquire", 5, 6, (*experiment).resumeDuringPause},
}

// prolongResumeWaits makes a resume await a report, or an absent process, for many leases, as in production.
func prolongResumeWaits(s *settings, random *rand.Rand) {
	disableLogs(s, random)
	s.config.Ownership.DeferredTransferTimeout = 12 * s.leaseDuration
}

const (
	contestedKey      = "contested"
	sessionGeneration = 5
)

// beginFailures keeps the acquirers from committing, and from withdrawing their tokens elsewhere.
func (e *experiment) beginFailures(acquirers []*node) (end func()) {
	e.network.intercept = func(sent *packet) bool {
		switch message := sent.message.(type) {
		case *replication.WriteReply:
			return slices.Contains(acquirers, e.network.listeners[sent.toAddress])
		case *ownership.Lookup:
			return slices.Contains(acquirers, sent.source) && message.Purpose != ownership.PurposeAcquire
		}
		return false
	}
	return func() { e.network.intercept = nil }
}

// tryOperation returns the error of o on n, which may wait for two transfers to time out.
func (e *experiment) tryOperation(n *node, o *operation) error {
	e.history.recordCall(o)
	pending := e.history.submit(n.process, o, 2*e.settings.config.Ownership.HandoverTimeout, func() {})
	e.expectWithin(verificationTimeout, "the end of an operation", func() bool { return pending.isDone })
	return pending.err
}

// failAcquire cancels an acquire of n once its token is on its way to the voters, or else after a timeout.
func (e *experiment) failAcquire(n *node) {
	p, acquire := n.process, &operation{key: contestedKey, action: actionAcquire, options: clientapi.TokenOptions{ReportsLoss: true}}
	e.history.recordCall(acquire)
	pending := e.history.submit(p, acquire, 2*e.settings.config.Ownership.HandoverTimeout, func() {})
	e.expectWithin(verificationTimeout, "the arrival of a record", func() bool {
		_, isOwned := p.step.before.findOwned(contestedKey)
		return isOwned || pending.isDone
	})
	e.runFor(tickInterval)
	p.runStep(func() { p.core.Cancel(&pending.request) })
}

func (e *experiment) startContestedSession(holder *node) (token uint64) {
	options := clientapi.TokenOptions{ReportsLoss: true, LossData: "session", GracePeriod: 2 * e.lease}
	e.stop()
	return e.execute(holder.process, &operation{key: contestedKey, action: actionAcquire, generation: sessionGeneration, options: options}).token
}

// failAcquires expects a handle to outlast any number of failed acquires, and of attempts to continue it meanwhile.
func (e *experiment) failAcquires() {
	nodes := e.shuffleNodes(func(*node) bool { return false })
	holder, observer, acquirers := nodes[0], nodes[1], nodes[2:]
	token := e.startContestedSession(holder)
	endFailures := e.beginFailures(acquirers)
	for index := range drawOne(e.random, 1, 2, 3, 11) {
		e.failAcquire(acquirers[index%len(acquirers)])
	}
	// Its generation is stale in any case, so it replaces no handle.
	late := &operation{key: contestedKey, action: actionAcquire, condition: clientapi.Condition{Token: token}, generation: sessionGeneration - 1}
	if e.drawChance(0.5) {
		_ = e.tryOperation(observer, late)
	}
	if e.drawChance(0.5) {
		_ = e.tryOperation(holder, &operation{key: contestedKey, token: token})
	}
	endFailures()
	e.execute(holder.process, &operation{key: contestedKey, action: actionIncrement, token: token})
}

// failAcquiresOfIdleHandle expects the report of the restored token to start a resume (H19).
func (e *experiment) failAcquiresOfIdleHandle() {
	nodes := e.shuffleNodes(func(*node) bool { return false })
	holder, acquirers := nodes[0], nodes[1:2+e.random.IntN(2)]
	token := e.startContestedSession(holder)
	endFailures := e.beginFailures(acquirers)
	for _, n := range acquirers {
		e.failAcquire(n)
	}
	endFailures()
	e.expectWithin(3*e.lease, "H19: the resume after a withdrawal", func() bool { return holder.process.findToken(contestedKey) == token })
}

// failAcquireAndPause leaves a provisional token whose process is absent. resume returns after its withdrawal.
func (e *experiment) failAcquireAndPause() (holder, observer *node, token uint64, resume func()) {
	acquirer := e.shuffleNodes(e.isCoordinator)[0]
	others := e.shuffleNodes(func(n *node) bool { return n == acquirer })
	token = e.startContestedSession(others[0])
	defer e.beginFailures([]*node{acquirer})()
	e.failAcquire(acquirer)
	endPause := e.pauseUntilAbsent(acquirer, 5*e.lease)
	return others[0], others[1], token, func() {
		endPause()
		e.awaitHealth()
		e.runFor(e.lease)
	}
}

// refuseDuringPause expects a refusal during a long absence of the acquirer to outlast its withdrawal.
func (e *experiment) refuseDuringPause() {
	_, observer, token, resume := e.failAcquireAndPause()
	expectRefusal := func() {
		err := e.tryOperation(observer, &operation{key: contestedKey, action: actionAcquire, condition: clientapi.Condition{Token: token}})
		if !errors.Is(err, clientapi.ErrFenced) {
			e.fail("H22: the acquire of a replaced token returned %v", err)
		}
	}
	e.runFor(e.settings.config.Ownership.DeferredTransferTimeout + e.lease)
	expectRefusal()
	resume()
	expectRefusal()
}

// releaseDuringPause expects no event for a session that its holder has tried to end.
func (e *experiment) releaseDuringPause() {
	holder, _, token, resume := e.failAcquireAndPause()
	_ = e.tryOperation(holder, &operation{key: contestedKey, action: actionRelease, token: token})
	resume()
	e.expectThroughout(4*e.lease, "H22: no event after a release", func() bool {
		_, isReported := e.history.reportedAt[keyToken{contestedKey, token}]
		return !isReported
	})
}

// resumeDuringPause expects a handle that is in use to outlast a short absence of the acquirer, and a client's acquire meanwhile.
func (e *experiment) resumeDuringPause() {
	holder, observer, token, resume := e.failAcquireAndPause()
	if err := e.tryOperation(observer, &operation{key: contestedKey, action: actionAcquire, condition: clientapi.Condition{Token: token}}); !errors.Is(err, clientapi.ErrUnavailable) {
		e.fail("H22: during a short pause, the acquire of a replaced token returned %v", err)
	}
	_ = e.tryOperation(holder, &operation{key: contestedKey, token: token})
	resume()
	e.execute(holder.process, &operation{key: contestedKey, action: actionIncrement, token: token})
}
