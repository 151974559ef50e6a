package simulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file has the experiments in which a request id is repeated for longer than its record
// remembers it (O20, O22). The history shows whether the request ran twice.

var requestIDExperiments = []experimentKind{
	{"retries of a cut-off caller", 3, 5, retryWhileCutOff},
	{"repeat that waits at another node", 4, 5, repeatElsewhere},
	{"repeat after a restart of all nodes", 3, 5, repeatAfterOutage},
	{"repeat at a node without the handle", 3, 4, repeatAfterRefusal},
	{"repeat of a timed id after a step back", 3, 4, repeatAfterStepBack},
}

const repeatedKey = "repeated"

func shortenRetryWindow(s *settings, _ *rand.Rand) {
	ownership := &s.config.Ownership
	s.forgetsRequestIDs, ownership.RetryWindow = true, 2*s.leaseDuration
	ownership.BatchWindow = s.leaseDuration / 2
}

// prepareRepeat gives the record an owner, and returns its increment with the other nodes.
func (e *experiment) prepareRepeat() (increment *operation, owner *node, others []*node) {
	nodes := e.shuffleNodes(func(*node) bool { return false })
	e.takeOver(nodes[0].process, repeatedKey)
	return &operation{key: repeatedKey, action: actionIncrement, hasID: true}, nodes[0], nodes[1:]
}

// retryUntilFinal submits o to p for as long as its errors invite that.
func (e *experiment) retryUntilFinal(p *process, o *operation) (isFinal func() bool) {
	var last *attempt
	hasEnded := func() bool {
		return last.isDone && (last.err == nil || errors.Is(last.err, clientapi.ErrRequestIDExpired))
	}
	var retry func()
	retry = func() {
		if last == nil || !hasEnded() {
			last = e.history.submit(p, o, e.lease/4, func() { e.schedule(3*tickInterval, retry) })
		}
	}
	retry()
	return hasEnded
}

// expireRequestIDs makes the record drop the ids that it has, and perhaps move to successor unless that is nil.
func (e *experiment) expireRequestIDs(owner, successor *node) {
	e.runFor(2 * e.settings.config.Ownership.RetryWindow)
	e.execute(owner.process, &operation{key: repeatedKey, action: actionIncrement, hasID: true})
	if successor != nil && e.drawChance(0.7) {
		e.takeOver(successor.process, repeatedKey)
	}
}

// holdLookups drops the lookups of n.
func (e *experiment) holdLookups(n *node) (end func()) {
	e.network.intercept = func(sent *packet) bool {
		_, isLookup := sent.message.(*lookup.Request)
		return isLookup && sent.source == n
	}
	return func() { e.network.intercept = nil }
}

// retryWhileCutOff lets the first attempt run, and no other until its id has expired.
func retryWhileCutOff(e *experiment) {
	increment, owner, others := e.prepareRepeat()
	caller := others[0]
	e.stop()
	endCut := e.network.addCut(&cut{sources: e.nodes, targets: []*node{caller}, kind: new(lookup.Answer).Kind()})
	e.history.recordCall(increment)
	isFinal := e.retryUntilFinal(caller.process, increment)
	e.runFor(e.lease / 2)
	resumeLookups := e.holdLookups(caller)
	e.expireRequestIDs(owner, others[1])
	resumeLookups()
	endCut()
	e.expectWithin(5*e.lease, "O22: a final answer", isFinal)
}

// repeatElsewhere repeats a request in time, at a node that is paused or cannot reach the record.
func repeatElsewhere(e *experiment) {
	increment, owner, others := e.prepareRepeat()
	caller := others[0]
	e.stop()
	e.execute(others[1].process, increment)
	e.runFor(e.drawDuration(0, e.settings.config.Ownership.RetryWindow/2))
	var resume func()
	if e.drawChance(0.5) {
		e.expellable, e.demotable = others[:1], others[:1]
		resume = caller.process.beginStall(&caller.process.paused)
	} else {
		resume = e.holdLookups(caller)
	}
	isFinal := e.retryUntilFinal(caller.process, increment)
	e.expireRequestIDs(owner, others[1])
	resume()
	e.expectWithin(10*e.lease, "O22: a final answer", isFinal)
}

// repeatAfterRefusal expects the refusal of an id to be final for its token, and to apply to no other (O15).
func repeatAfterRefusal(e *experiment) {
	nodes := e.shuffleNodes(func(*node) bool { return false })
	holder, increment := nodes[0], &operation{key: repeatedKey, action: actionIncrement, hasID: true}
	acquire := func() uint64 {
		return e.execute(holder.process, &operation{key: repeatedKey, action: actionAcquire}).token
	}
	expectResult := func(n *node, expected error) {
		pending := e.history.submit(n.process, increment, e.lease, func() {})
		e.expectWithin(2*e.lease, fmt.Sprintf("O15: the result %v of %v", expected, increment), func() bool { return pending.isDone && errors.Is(pending.err, expected) })
	}
	increment.token = acquire()
	e.history.recordCall(increment)
	expectResult(nodes[1], clientapi.ErrFenced)
	if e.drawChance(0.5) {
		e.expireRequestIDs(holder, nil)
		expectResult(holder, clientapi.ErrRequestIDExpired)
		return
	}
	expectResult(holder, clientapi.ErrFenced)
	increment.token = acquire()
	expectResult(holder, nil)
}

// repeatAfterOutage expects the first result, since an outage does not count (O20).
func repeatAfterOutage(e *experiment) {
	write := &operation{key: repeatedKey, action: drawOne(e.random, actionIncrement, actionDelete), hasID: true}
	e.stop()
	e.execute(e.drawProcess(), &operation{key: repeatedKey, action: actionSet})
	e.execute(e.drawProcess(), write)
	e.expellable, e.demotable = e.nodes, e.nodes
	for _, n := range e.nodes {
		e.stopNode(n, true)
	}
	e.runFor(3 * e.settings.config.Ownership.RetryWindow)
	partition, restartedAt := e.invariants.newest.HashKey(repeatedKey), wallOrigin+e.now
	e.startNodes()
	e.takeOver(e.drawProcess(), e.listKeysOf(partition, 1)[0])
	e.runFor(e.lease)
	if cutoff := e.invariants.newest.Partitions[partition].PurgeCutoff; cutoff >= restartedAt.Milliseconds() {
		e.fail("O20: the purge cutoff has risen to %d just after an outage", cutoff)
	}
	repeat := e.history.submit(e.drawProcess(), write, e.lease, func() {})
	e.expectWithin(2*e.lease, "O20: the first result after an outage", func() bool { return repeat.isDone && repeat.err == nil })
}

// repeatAfterStepBack lets cluster time pass the time of a forgotten id a second time (O22).
func repeatAfterStepBack(e *experiment) {
	increment, owner, others := e.prepareRepeat()
	e.stop()
	e.execute(others[0].process, increment)
	e.expireRequestIDs(owner, others[1])
	skew := -e.drawDuration(2*time.Second, 4*time.Second)
	e.setSkews(skew, e.nodes...)
	e.invariants.time.allowedLag = -skew
	e.runFor(2 * e.lease)
	leader := e.findLeader().process
	leader.runStep(func() { leader.core.RequestTimeStep(leader.core.GetTimeStatus().MedianOffset) })
	e.expectWithin(3*e.lease, "T8: a step back", func() bool { return e.invariants.time.lowestError < skew/2 })
	e.expectWithin(-skew+5*e.lease, "O22: a final answer", e.retryUntilFinal(e.drawProcess(), increment))
}
