package simulator

import (
	"errors"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file has the experiments in which acquires fail after the voters have stored their
// tokens (H21, H22, H25). They run without logs, since a dirty record would not leave its acquirer.

var failedAcquireExperiments = []experimentKind{
	{"failed acquires", 4, 5, failAcquires},
	{"failed acquire of a node that pauses", 5, 6, refuseDuringPause},
	{"unsent replies of acquires", 4, 5, discardUnsentTokens},
	{"crash after a takeover", 5, 6, crashAfterTakeover},
}

const (
	contestedKey      = "contested"
	sessionGeneration = 5
)

// beginFailures keeps the acquirers from committing, and from discarding their tokens elsewhere.
func (e *experiment) beginFailures(acquirers []*node) (end func()) {
	e.network.intercept = func(sent *packet) bool {
		switch message := sent.message.(type) {
		case *replication.WriteReply:
			return slices.Contains(acquirers, e.network.listeners[sent.toAddress])
		case *lookup.Request:
			return slices.Contains(acquirers, sent.source) && message.Purpose != lookup.PurposeAcquire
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
	p, acquire := n.process, &operation{key: contestedKey, action: actionAcquire, options: clientapi.TokenOptions{ReportsLoss: e.drawChance(0.5)}}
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

// listReportedTokens returns the tokens that loss events of contestedKey have named.
func (e *experiment) listReportedTokens() (tokens []uint64) {
	for reported := range e.history.reportedAt {
		if reported.key == contestedKey {
			tokens = append(tokens, reported.token)
		}
	}
	return tokens
}

// expectOneEvent expects one loss event, which names token.
func (e *experiment) expectOneEvent(token uint64) {
	e.expectWithin(verificationTimeout, "H21: the event of the ended session", func() bool { return len(e.listReportedTokens()) > 0 })
	e.expectThroughout(4*e.lease, "H22: no second event", func() bool { return len(e.listReportedTokens()) == 1 })
	if reported := e.listReportedTokens()[0]; reported != token {
		e.fail("H25: the event names %#x, expected the last delivered token %#x", reported, token)
	}
}

// failAcquires expects any number of failed acquires to cause the event of the holder, unless none has committed.
func failAcquires(e *experiment) {
	nodes := e.shuffleNodes(func(*node) bool { return false })
	holder, acquirers := nodes[0], nodes[1:]
	token := e.startContestedSession(holder)
	endFailures := e.beginFailures(acquirers)
	for index := range drawOne(e.random, 1, 2, 3, 11) {
		e.failAcquire(acquirers[index%len(acquirers)])
	}
	endFailures()
	if err := e.tryOperation(holder, &operation{key: contestedKey, action: actionIncrement, token: token}); errors.Is(err, clientapi.ErrFenced) {
		e.expectOneEvent(token)
	}
}

// refuseDuringPause expects a refusal during the absence of a failed acquirer to be prompt and final.
func refuseDuringPause(e *experiment) {
	acquirer := e.shuffleNodes(e.isCoordinator)[0]
	others := e.shuffleNodes(func(n *node) bool { return n == acquirer })
	token := e.startContestedSession(others[0])
	endFailures := e.beginFailures([]*node{acquirer})
	e.failAcquire(acquirer)
	endPause := e.pauseUntilAbsent(acquirer, 5*e.lease)
	endFailures()
	expectRefusal := func() {
		err := e.tryOperation(others[1], &operation{key: contestedKey, action: actionAcquire, condition: clientapi.Condition{Token: token}})
		if !errors.Is(err, clientapi.ErrFenced) {
			e.fail("H21: the acquire of a replaced token returned %v", err)
		}
	}
	expectRefusal()
	endPause()
	e.awaitHealth()
	e.runFor(e.lease)
	expectRefusal()
}

// discardUnsentTokens replaces a chain of tokens while their replies are unsent. Each reply is then sent or
// discarded, in any order and after any delay, and the event must be that of the last that is sent.
func discardUnsentTokens(e *experiment) {
	nodes := e.shuffleNodes(func(*node) bool { return false })
	token := e.startContestedSession(nodes[0])
	var proofs []func()
	for remainingCount := drawOne(e.random, 1, 2, 3, 11); remainingCount > 0; remainingCount-- {
		p, isSent := drawOne(e.random, nodes...).process, remainingCount > 1 && e.drawChance(0.3)
		acquire := &operation{key: contestedKey, action: actionAcquire, isUndelivered: true}
		acquire.options = clientapi.TokenOptions{ReportsLoss: isSent || e.drawChance(0.5), GracePeriod: 2 * e.lease}
		held := keyToken{contestedKey, e.execute(p, acquire).token}
		handle := p.handles[len(p.handles)-1]
		if isSent {
			token = held.token
			proofs = append(proofs, func() {
				acquire.isUndelivered = false
				handle.MarkDelivered()
			})
			continue
		}
		proofs = append(proofs, func() {
			e.history.detached[held] = true
			p.runStep(func() { p.core.DiscardHandle(held.key, held.token) })
		})
	}
	for _, index := range e.random.Perm(len(proofs)) {
		e.runFor(drawOne(e.random, 0, 0, tickInterval, 3*e.lease))
		proofs[index]()
	}
	e.expectOneEvent(token)
}

// crashAfterTakeover expects no event if the successor of the holder has asked for none.
func crashAfterTakeover(e *experiment) {
	acquirer := e.shuffleNodes(e.isCoordinator)[0]
	e.startContestedSession(e.shuffleNodes(func(n *node) bool { return n == acquirer })[0])
	e.execute(acquirer.process, &operation{key: contestedKey, action: actionAcquire, options: clientapi.TokenOptions{GracePeriod: e.lease}})
	e.runFor(e.lease)
	endPause := e.pauseUntilAbsent(acquirer, 5*e.lease)
	e.expectThroughout(8*e.lease, "H22: no event after a takeover", func() bool { return len(e.listReportedTokens()) == 0 })
	endPause()
}
