package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiments in which clocks are wrong. Each begins with exact
// clocks, and so without a time error.

var timeExperiments = []experimentKind{
	{"common error of the wall clocks", 2, 5, shiftAllClocks},
	{"operator's step", 2, 5, stepToClocks},
	{"power loss after a step back", 3, 3, restartAfterStepBack},
	{"disagreement of the wall clocks", 2, 5, scatterClocks},
	{"suspend of all nodes", 2, 4, suspendAllNodes},
	{"full restart with wrong clocks", 3, 3, restartWithWrongClocks},
	{"jump of the wall clocks during an outage", 3, 3, jumpClocksDuringOutage},
}

// expectTimeError runs for duration, during which each synchronized node must have about that error.
func (e *experiment) expectTimeError(duration time.Duration, description string, lowest, highest time.Duration) {
	tolerance := 3 * e.settings.maxLatency
	e.expectThroughout(duration, description, func() bool {
		for _, p := range e.listProcesses() {
			if timeError, isKnown := p.getTimeError(); isKnown && (timeError < lowest-tolerance || timeError > highest+tolerance) {
				e.tracef("the time error of %s is %v, expected %v to %v", p.node.name, timeError, lowest, highest)
				return false
			}
		}
		return true
	})
}

func (e *experiment) setSkews(skew time.Duration, nodes ...*node) {
	e.settings.hasWrongClocks = true
	for _, n := range nodes {
		e.tracef("the wall clock of %s has an error of %v", n.name, skew)
		n.clock.setSkew(skew)
	}
}

// shiftAllClocks expects a slew (T1), a refusal of absolute expiries while cluster time
// is ahead (T7), and no step that an operator has not approved (T8).
func shiftAllClocks(e *experiment) {
	direction, p := drawOne[time.Duration](e.random, -1, 1), e.drawNode().process
	e.setSkews(direction*time.Hour, e.nodes...)
	e.expectWithin(5*e.lease, "T1: a slew toward the wall clocks", func() bool {
		timeError, _ := p.getTimeError()
		return timeError*direction > e.lease/40
	})
	absoluteExpiry := record.Set("1", e.nodes[0].clock.Now().Wall.Milliseconds()+time.Minute.Milliseconds())
	absoluteExpiry.Flags |= record.AbsoluteTime
	p.submitUnchecked(owner.Request{Key: "absolute", Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{absoluteExpiry}}}}, func(err error) {
		if err == nil && direction < 0 {
			e.fail("T7: an absolute expiry was accepted while cluster time is an hour ahead")
		}
	})
	p.runStep(func() { p.core.RequestTimeStep(direction * time.Minute) })
	e.expectTimeError(2*e.lease, "T8: no step without its approval", -e.lease, e.lease)
}

// stepToClocks expects an operator's step to end at the wall clocks, unless they move meanwhile (T8).
func stepToClocks(e *experiment) {
	skew, leader := e.drawDuration(2*time.Second, time.Minute), e.findLeader().process
	e.setSkews(skew, e.nodes...)
	e.invariants.time.allowedLead = skew
	e.runFor(e.drawDuration(2*e.lease, 3*e.lease))
	leader.runStep(func() { leader.core.RequestTimeStep(leader.core.GetTimeStatus().MedianOffset) })
	if len(e.nodes) > 2 && e.drawChance(0.3) {
		e.runFor(e.settings.maxLatency)
		e.setSkews(time.Hour, e.shuffleFollowers()...)
		e.expectTimeError(2*e.lease, "T8: no step to clocks that have moved", 0, e.lease)
		return
	}
	e.runFor(e.lease / 2)
	e.expectTimeError(2*e.lease, "T8: cluster time at the wall clocks", skew, skew)
}

// restartAfterStepBack expects that a full restart does not undo a step that a member has seen (T6, T8).
func restartAfterStepBack(e *experiment) {
	skew, leader := -e.drawDuration(5*time.Second, 10*time.Second), e.findLeader().process
	e.stop()
	e.setSkews(skew, e.nodes...)
	e.invariants.time.allowedLag = -skew
	e.runFor(e.drawDuration(2*e.lease, 3*e.lease))
	e.expellable, e.demotable = e.nodes, e.nodes
	for _, p := range e.listProcesses() {
		p.beginSlowSyncs(e.lease / 8)
	}
	leader.runStep(func() { leader.core.RequestTimeStep(leader.core.GetTimeStatus().MedianOffset) })
	e.expectWithin(3*e.lease, "T8: a step back", func() bool { return e.invariants.time.lowestError < skew/2 })
	for _, n := range e.nodes {
		e.stopNode(n, true)
	}
	e.startNodes()
	e.expectTimeError(6*e.lease, "T6: the time of the step after a restart", skew, skew+e.lease)
}

// scatterClocks expects no slew while no majority agrees (T1).
func scatterClocks(e *experiment) {
	for index, n := range e.nodes {
		e.setSkews(time.Duration(index+1)*time.Minute, n)
	}
	e.expectTimeError(3*e.lease, "T1: no slew without agreement", 0, 0)
}

// suspendAllNodes expects cluster time to miss only the shortest suspend (T4).
func suspendAllNodes(e *experiment) {
	const spread = 20 * time.Millisecond
	resumeAt, shortest := e.now+2*clock.MaxJump, time.Duration(0)
	for _, n := range e.shuffleNodes(func(*node) bool { return false }) {
		e.runFor(e.drawDuration(0, spread))
		shortest = resumeAt - e.now
		n.clock.suspend()
		e.schedule(shortest, n.clock.resume)
		e.pauseFor(n, shortest)
	}
	e.runFor(shortest)
	e.expectTimeError(2*e.lease, "T4: the highest estimate", -shortest, 0)
}

// restartWithWrongClocks expects that one wrong coordinator moves cluster time by nothing,
// and that a wrong majority delays its start until a time daemon or an operator acts (T6).
func restartWithWrongClocks(e *experiment) {
	// The start is this far above the committed time, and the leader waits until that has passed.
	const startMargin = 1250 * time.Millisecond
	timeout := 6*e.lease + startMargin
	e.expellable, e.demotable = e.nodes, e.nodes
	e.runFor(startMargin) // The first commit can precede the other coordinators' readings.
	for _, n := range e.nodes {
		e.stopNode(n, true)
	}
	nodes, usedTime := e.shuffleNodes(func(*node) bool { return false }), e.invariants.time.highestTime
	skew, wrongCount := drawOne(e.random, -time.Hour, time.Hour), drawOne(e.random, 1, 1, 2, 3)
	e.setSkews(skew, nodes[:wrongCount]...)
	if wrongCount == 1 && e.drawChance(0.5) {
		// The node with the wrong clock may then be the only member for a while (T1).
		e.schedule(6*e.lease, e.network.addCut(&cut{sources: nodes[1:], targets: nodes, kind: new(membership.JoinRequest).Kind()}))
	}
	if e.startNodes(); wrongCount == 1 {
		e.expectTimeError(timeout, "T6: a start at the correct clocks", 0, 0)
		return
	}
	hasTimeBefore := func(limit time.Duration) bool {
		return slices.ContainsFunc(e.listProcesses(), func(p *process) bool {
			now := p.core.Now()
			return now.IsSynchronized() && now.Cluster < limit
		})
	}
	e.expectThroughout(timeout, "T6: no start from unsynchronized clocks", func() bool { return !hasTimeBefore(math.MaxInt64) })
	if e.acceptsClocks = skew < 0 && e.drawChance(0.5); e.acceptsClocks {
		e.invariants.time.allowedLag = timeout
		e.expectThroughout(timeout, "T6: a start above every time that was used", func() bool { return !hasTimeBefore(usedTime) })
		e.expectTimeError(e.lease, "T6: a start near the committed time", -time.Minute, 0)
		return
	}
	e.setSkews(0, nodes...)
	e.expectTimeError(timeout, "T6: a start at the corrected clocks", 0, 0)
}

// jumpClocksDuringOutage expects that hosts without time daemons, of which one at least has not rebooted,
// do not start cluster time at wall clocks that have jumped ahead (T6).
func jumpClocksDuringOutage(e *experiment) {
	const commitDelay = 1250 * time.Millisecond
	timeout := 8*e.lease + commitDelay
	e.expellable, e.demotable, e.lacksTimeDaemons = e.nodes, e.nodes, true
	e.runFor(2 * commitDelay)
	rebootCount := e.random.IntN(len(e.nodes))
	for index, n := range e.shuffleNodes(func(*node) bool { return false }) {
		e.stopNode(n, index < rebootCount)
	}
	e.setSkews(e.drawDuration(time.Minute, time.Hour), e.nodes...)
	e.startNodes()
	e.expectThroughout(timeout, "T6: no start from clocks that have jumped", func() bool {
		return !slices.ContainsFunc(e.listProcesses(), func(p *process) bool { return p.core.Now().IsSynchronized() })
	})
	e.setSkews(0, e.nodes...)
	e.expectTimeError(timeout, "T6: a start at the corrected clocks", 0, 0)
}
