package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiments in which sessions lose their handles and continue.

var sessionExperiments = []experimentKind{
	{"rejoin with many handles", 4, 5, rejoinWithHandles},
	{"rejoin after the limit of many handles", 4, 5, rejoinAfterLimit},
	{"slow resume", 4, 5, delayResume},
	{"idle timeout of a session", 3, 4, varyIdleTimeout},
}

// sweptHandleCount makes a sweep last two leases.
const sweptHandleCount = 40

// acquireAndPause gives a node many handles, and pauses it until it is expelled. rejoin returns
// once it is a member again.
func (e *experiment) acquireAndPause(options clientapi.TokenOptions) (holder *process, handles []keyToken, rejoin func()) {
	n := e.shuffleNodes(e.isCoordinator)[0]
	e.stop()
	for index := range sweptHandleCount {
		key := fmt.Sprint("session-", index)
		handles = append(handles, keyToken{key, e.execute(n.process, &operation{key: key, action: actionAcquire, options: options}).token})
	}
	e.awaitTruncation() // The recovery of a log would report each of its records.
	resume := e.pauseUntilAbsent(n, 5*e.lease)
	return n.process, handles, func() {
		resume()
		e.awaitRejoin(n)
	}
}

// rejoinWithHandles expects a paced sweep, a first write that shares its resume's commit (H17),
// and the report of a takeover once the holder has answered its sender (H19).
func rejoinWithHandles(e *experiment) {
	holder, handles, rejoin := e.acquireAndPause(clientapi.TokenOptions{})
	successor, takenKey := e.shuffleNodes(func(n *node) bool { return n == holder.node })[0], drawOne(e.random, handles...).key
	e.takeOver(successor.process, takenKey)
	e.runFor(e.drawDuration(0, e.lease))

	hasAnswered, isReported, isLookedUp := false, false, map[string]bool{takenKey: true}
	e.network.intercept = func(sent *packet) bool {
		switch message := sent.message.(type) {
		case *lookup.Request:
			isLookedUp[message.Key] = true
		case *health.Ping:
			isFromHolder := sent.source == holder.node && e.invariants.newest.IsMember(sent.getSender())
			hasAnswered = hasAnswered || message.IsReply && isFromHolder && sent.toAddress == successor.address
		case *owner.TokenReport:
			if isReported = isReported || message.Key == takenKey; isReported && !hasAnswered {
				e.fail("H19: a kept report preceded the first answer of its receiver")
			}
		}
		return false
	}
	defer func() { e.network.intercept = nil }()
	rejoin()
	e.runFor(e.drawDuration(0, e.lease/2))
	if stats := holder.core.Stats().Ownership; stats.UnverifiedHandles+int(stats.ReclaimedHandles) < sweptHandleCount/2 {
		e.fail("H17: the sweep has resumed most handles at once")
	}
	used := handles[slices.IndexFunc(handles, func(held keyToken) bool { return !isLookedUp[held.key] })]
	e.execute(holder, &operation{key: used.key, action: actionIncrement, token: used.token})
	for written := range e.invariants.versions {
		if committed := e.invariants.commits[used.key].Version; written.Key == used.key && written.Version.Sequence == committed.Sequence && written.Version != committed {
			e.fail("H17: the first write of an unverified handle followed the commit of its resume")
		}
	}
	e.expectWithin(e.lease, "H19: the report of a takeover during an absence", func() bool { return isReported })
}

// rejoinAfterLimit expects that the ended handles do not wait for the sweep, even without reports (H17).
func rejoinAfterLimit(e *experiment) {
	holder, _, rejoin := e.acquireAndPause(clientapi.TokenOptions{GracePeriod: e.lease})
	defer e.network.addCut(&cut{sources: e.nodes, targets: []*node{holder.node}, kind: owner.KindTokenReport})()
	e.runFor(e.drawDuration(e.lease, 2*e.lease))
	rejoin()
	e.expectWithin(e.lease, "H17: the verification of detached tokens", func() bool {
		return holder.core.Stats().Ownership.UnverifiedHandles <= sweptHandleCount/4
	})
}

// delayResume expects a resume to keep its work for longer than the timeout of a request (H17).
func delayResume(e *experiment) {
	const key = "session"
	n, timeout := e.shuffleNodes(e.isCoordinator)[0], e.settings.config.Ownership.RequestTimeout
	e.stop()
	token := e.execute(n.process, &operation{key: key, action: actionAcquire}).token
	e.awaitTruncation()
	deliverGrants := e.delayKindTo(n, new(lookup.Answer).Kind())
	e.expelByPause(n, 5*e.lease)
	e.awaitRejoin(n)
	e.runFor(e.drawDuration(timeout, 2*timeout))
	deliverGrants()
	e.expectWithin(e.lease, "H17: the end of a slow resume", func() bool { return n.process.findToken(key) == token })
}

// session is the specification of one record's idle timeout (Q1).
type session struct {
	*experiment
	key string
	// holder is nil while token is detached.
	holder                          *process
	token                           uint64
	exists, hasTimeout, isSuspended bool
}

// varyIdleTimeout runs random steps of a session and a back end, one at a time.
func varyIdleTimeout(e *experiment) {
	const stepCount = 90
	s := &session{experiment: e, key: "session"}
	e.stop()
	s.acquire(clientapi.Condition{})
	for range stepCount {
		steps := []func(){s.setContents, s.setContents, s.deleteContents, s.deleteContents, func() { s.acquire(clientapi.Condition{}) }}
		if s.holder != nil {
			steps = append(steps, s.setTimeout, s.setTimeout, s.setTimeout, s.detach, s.detach, s.detach)
		} else {
			steps = append(steps, s.removeTimeout, func() { s.acquire(clientapi.Condition{Token: s.token}) })
		}
		drawOne(e.random, steps...)()
		committed := e.invariants.findVersion(s.key, e.invariants.commits[s.key].Version)
		if expected := s.hasTimeout && !s.isSuspended; (s.exists || s.holder != nil) && (getRecord(&committed.Copy).IdleTimeout() != 0) != expected {
			e.fail("Q1: %q has the idle timeout %d, expected one: %t", s.key, getRecord(&committed.Copy).IdleTimeout(), expected)
		}
	}
}

func (s *session) acquire(condition clientapi.Condition) {
	s.holder = s.drawProcess()
	s.token = s.execute(s.holder, &operation{key: s.key, action: actionAcquire, condition: condition}).token
	s.hasTimeout, s.isSuspended = s.hasTimeout && (condition.Token != 0 || s.exists && !s.isSuspended), false
}

func (s *session) detach() {
	s.history.detached[keyToken{s.key, s.token}] = true
	s.holder.runStep(func() { s.holder.core.Detach(s.key, s.token) })
	s.holder = nil
	s.runFor(3 * tickInterval)
}

func (s *session) setContents()    { s.changeContents(actionSet, true) }
func (s *session) deleteContents() { s.changeContents(actionDelete, false) }

func (s *session) changeContents(write action, exists bool) {
	s.execute(s.drawProcess(), &operation{key: s.key, action: write})
	s.isSuspended, s.exists = s.isSuspended || s.holder == nil && s.exists != exists, exists
}

func (s *session) setTimeout() {
	s.execute(s.holder, &operation{key: s.key, action: actionSetIdleTimeout, token: s.token, timeToLive: time.Hour})
	s.hasTimeout = true
}

func (s *session) removeTimeout() {
	if s.exists && s.isSuspended {
		s.execute(s.drawProcess(), &operation{key: s.key, action: actionSetIdleTimeout})
		s.hasTimeout = false
	}
}
