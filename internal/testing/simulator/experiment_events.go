package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// This file has the experiments that bound the delay of an event. The checks that run
// among other faults can require only that an event is not early, and that it arrives.

var eventExperiments = []experimentKind{
	{"lost holder", 4, 6, loseHolderOnTime},
	{"drain of all nodes", 3, 7, drainAllNodes},
}

// loseHolderOnTime expects the event one grace period after the holder's expulsion, whoever
// reads the record meanwhile (H16), and then at each interval until it is acknowledged (N5, N11).
func loseHolderOnTime(e *experiment) {
	const key, repeatCount = "session", 3
	config, holder := &e.settings.config, e.shuffleNodes(e.isCoordinator)[0]
	options := clientapi.TokenOptions{ReportsLoss: true, GracePeriod: e.drawDuration(4*e.lease, 20*e.lease).Truncate(time.Millisecond)}
	e.execute(holder.process, &operation{key: key, action: actionAcquire, options: options})
	deliveryCount, receiveEvent := 0, e.onEvent
	e.onEvent = func(event clientapi.Event) {
		if event.Key == key {
			deliveryCount++
		}
		if event.Key != key || deliveryCount > repeatCount {
			receiveEvent(event)
		}
	}

	isExpelled := e.watchExpulsion(holder)
	e.expellable = []*node{holder}
	e.stopNode(holder, true)
	e.expectWithin(5*e.lease, "M3: the expulsion of a crashed node", isExpelled)
	dueAt := e.now + options.GracePeriod
	for range e.random.IntN(3) {
		e.schedule(e.drawDuration(0, options.GracePeriod), func() {
			drawOne(e.random, e.listProcesses()...).submitUnchecked(owner.Request{Key: key, Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Get()}}}}, func(error) {})
		})
	}
	e.expectThroughout(options.GracePeriod-e.lease/2, "H16: no event within the grace period", func() bool { return deliveryCount == 0 })
	e.expectWithin(dueAt-e.now+config.Replication.ExpiryInterval+2*e.lease, "H16: the event after the grace period", func() bool { return deliveryCount > 0 })
	for previousCount := deliveryCount; previousCount <= repeatCount; previousCount = deliveryCount {
		e.expectWithin(config.Ownership.EventRetryInterval+e.lease, "N11: the repeat of an event", func() bool { return deliveryCount > previousCount })
	}
	e.startNode(holder)
}

// drainAllNodes expects that each session, however it has lost its handle, has exactly one
// whole grace period after a planned restart of the cluster (N6).
func drainAllNodes(e *experiment) {
	config := &e.settings.config
	period := e.drawDuration(12*e.lease, 20*e.lease).Truncate(time.Millisecond)
	e.stop()
	var sessions []keyToken
	for index := range 2 * len(e.nodes) {
		p, key := e.nodes[index/2].process, fmt.Sprint("session-", index)
		acquire := &operation{key: key, action: actionAcquire, options: clientapi.TokenOptions{ReportsLoss: true, GracePeriod: period}}
		held := keyToken{key, e.execute(p, acquire).token}
		if sessions = append(sessions, held); index%2 == 0 {
			e.history.detached[held] = true
			p.runStep(func() { p.core.Detach(held.key, held.token) })
		}
	}
	e.expellable, e.demotable = e.nodes, e.nodes
	if len(e.nodes) > fullCopyCount && e.drawChance(0.5) {
		e.stopNode(e.drawNode(), false)
		e.runFor(e.drawDuration(0, 3*e.lease))
	}
	for _, p := range e.listProcesses() {
		e.schedule(e.drawSkewedDuration(e.lease), func() { e.drainAndStop(p, e.drawSkewedDuration(2*e.lease), 2*period) })
	}
	isReported := func(held keyToken) bool { return e.history.reportedAt[held] != 0 }
	hasNoEvent := func() bool { return !slices.ContainsFunc(sessions, isReported) }
	e.expectWithin(3*period, "M9: the end of all drains", func() bool { return len(e.listProcesses()) == 0 })
	e.runFor(e.drawDuration(0, 2*period))

	for _, n := range e.nodes {
		e.schedule(e.drawSkewedDuration(2*e.lease), func() { e.startNode(n) })
	}
	e.expectThroughout(period-e.lease/2, "N6: no event within a grace period after a restart", hasNoEvent)
	e.expectWithin(config.Ownership.MaxHintDelay+10*e.lease, "N6: the events after one grace period", func() bool {
		return !slices.ContainsFunc(sessions, func(held keyToken) bool { return !isReported(held) })
	})
}

// drainAndStop ends p as a node does after SIGTERM.
func (e *experiment) drainAndStop(p *process, period, timeout time.Duration) {
	startedAt := e.now
	p.beginDrain(period)
	var poll func()
	poll = func() {
		self, current := p.core.Self(), p.core.Map()
		lacksSuccessors := self != 0 && !placement.CanHandOver(current, p.node.name) && placement.HasRoles(current, self)
		if elapsed := e.now - startedAt; p.core.HasLeft() || elapsed > period && lacksSuccessors || elapsed > timeout {
			e.stopNode(p.node, false)
		} else {
			e.schedule(tickInterval, poll)
		}
	}
	poll()
}
