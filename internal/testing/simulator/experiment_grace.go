package simulator

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// This file has the experiments that show which time counts towards a grace period or an idle timeout.

var graceExperiments = []experimentKind{
	{"outage of a partition within a grace period", 8, 8, interruptPartition},
	{"loss of the Raft quorum within a grace period", 7, 8, interruptGrants},
	{"restart of one node within a grace period", 7, 8, restartNextOwner},
	{"absence without clients", 7, 8, awaitHint},
	{"expiry without clients", 7, 7, awaitExpiryHint},
	{"join during an absence", 7, 7, joinDuringAbsence},
	{"idle timeout that is set during an absence", 7, 8, setIdleTimeoutInAbsence},
}

const (
	graceKey = "session"
	// graceLeases is the grace period in leases. It is too short for a hint to be overdue (N6).
	graceLeases = 6
)

// separateVotersFromCoordinators gives three nodes all replicas, and others the Raft group (R12).
func separateVotersFromCoordinators(s *settings, _ *rand.Rand) {
	s.zoneCount, s.nodesPerVoter, s.partitionCount = maxSmallNodeCount, 4, 2
	s.config.Membership.Placement.MinVoterNodeCount = fullCopyCount
}

func shortenIdleTimeout(s *settings, random *rand.Rand) {
	separateVotersFromCoordinators(s, random)
	s.config.Ownership.IdleTimeout = s.leaseDuration / 4
}

// startSession acquires graceKey on a node without roles, and leaves nothing in a log.
func (e *experiment) startSession() (holder *node, token uint64) {
	e.stop()
	e.expellable, e.demotable = e.nodes, e.nodes
	holder = e.shuffleNodes(func(n *node) bool { return e.isCoordinator(n) || e.hasReplicas(n) })[0]
	options := clientapi.TokenOptions{GracePeriod: graceLeases * e.lease, ReportsLoss: true}
	token = e.execute(holder.process, &operation{key: graceKey, action: actionAcquire, setsValue: true, options: options}).token
	e.awaitTruncation()
	return holder, token
}

func (e *experiment) detachSession(holder *node, token uint64) {
	e.history.detached[keyToken{graceKey, token}] = true
	holder.process.runStep(func() { holder.process.core.Detach(graceKey, token) })
	e.runFor(3 * tickInterval)
}

// getSession returns the last committed version of graceKey.
func (e *experiment) getSession() *recordVersion {
	return e.invariants.findVersion(graceKey, e.invariants.commits[graceKey].Version)
}

func (e *experiment) shuffleVoters() []*node {
	return e.shuffleNodes(func(n *node) bool { return n.process == nil || !e.hasReplicas(n) })
}

// interruptPartition expects that a token and its record are afterwards as they were before (N6).
func interruptPartition(e *experiment) {
	holder, token := e.startSession()
	voters, isDetached := e.shuffleVoters(), e.drawChance(0.5)
	if isDetached {
		e.execute(holder.process, &operation{key: graceKey, action: actionSetIdleTimeout, token: token, timeToLive: (graceLeases - 1) * e.lease})
		e.detachSession(holder, token)
		e.awaitTruncation()
	}
	e.crashUntilExpelled(holder)
	for _, n := range voters {
		e.stopNode(n, true)
	}
	e.runFor((graceLeases - 2) * e.lease)
	e.startNode(voters[0])
	e.expectThroughout(2*e.lease, "R8: the wait for a second disk after a restart", func() bool { return placement.Diagnose(e.invariants.newest).UnavailablePartitions > 0 })
	e.startNode(voters[1])
	e.startNode(voters[2])
	reader := e.findLeader().process
	if e.execute(reader, &operation{key: graceKey}).observed.value == 0 || !isDetached && e.getSession().getHolder() == 0 {
		e.fail("N6: an outage has counted towards the periods of %+v", e.getSession().Header)
	}
	e.execute(reader, &operation{key: graceKey, action: actionAcquire, condition: clientapi.Condition{Token: token}})
	e.startNode(holder)
}

// interruptGrants expects an owner without a lease neither to detach a token nor to end it (H15, N6).
func interruptGrants(e *experiment) {
	holder, token := e.startSession()
	owner, coordinators := e.shuffleVoters()[0], e.listCoordinators(holder.process)
	if e.drawChance(0.5) {
		e.detachSession(holder, token)
	} else {
		e.crashUntilExpelled(holder)
	}
	e.execute(owner.process, &operation{key: graceKey})
	wasAttached := e.getSession().getHolder() != 0
	e.runFor((graceLeases - 3) * e.lease)
	for _, n := range coordinators[:clustermap.WriteQuorumSize(len(coordinators))] {
		e.stopNode(n, true)
	}
	e.runFor(4 * e.lease)
	e.execute(owner.process, &operation{key: graceKey})
	if last := e.getSession(); last.getLiveToken() != token || wasAttached && last.getHolder() == 0 {
		e.fail("N6: without a leader, the token became %+v", last.getMetadata().Token)
	}
	e.startNodes()
}

// restartNextOwner expects a detached token to end on time at an owner that has just started (N5, N6),
// and its event to arrive although the first queries for a subscriber are lost (N4).
func restartNextOwner(e *experiment) {
	holder, token := e.startSession()
	e.detachSession(holder, token)
	dueAt := time.Duration(e.getSession().getMetadata().Token.GraceDeadline)*time.Millisecond - wallOrigin
	e.settings.immediateNoticeRate = 1
	e.runFor(2 * e.lease)
	e.restartAfterExpulsion(holder)
	e.execute(holder.process, &operation{key: graceKey})
	e.network.intercept = func(sent *packet) bool { return getMessageName(sent.message) == "events.Subscription" }
	e.expectWithin(dueAt-e.now+4*tickInterval, "N5: the end of a token at its deadline", func() bool { return e.getSession().getLiveToken() == 0 })
	e.runFor(e.lease / 2)
	e.network.intercept = nil
	e.expectWithin(2*e.settings.config.Ownership.EventRetryInterval, "N4: an event after a lost query", func() bool {
		_, isReported := e.history.reportedAt[keyToken{graceKey, token}]
		return isReported
	})
}

// awaitHint expects no detach before the limit (H16), and then a hint, although those of the first voter are lost (H12).
func awaitHint(e *experiment) {
	holder, _ := e.startSession()
	e.crashUntilExpelled(holder)
	stored := e.getSession()
	e.dropHintsOfFirstVoter()
	preloadTime := 3 * e.settings.config.Replication.ExpiryInterval // N5
	e.expectThroughout((graceLeases-1)*e.lease-preloadTime, "H16: no write before the preload", func() bool { return e.getSession() == stored })
	e.expectThroughout(preloadTime, "H16: no detach before the limit", func() bool { return e.getSession().getHolder() == stored.getHolder() })
	e.expectWithin(e.lease+e.settings.config.Ownership.MaxHintDelay, "H12: the hint of another voter", func() bool { return e.getSession().getLiveToken() == 0 })
	e.network.intercept = nil
	e.startNode(holder)
}

// dropHintsOfFirstVoter drops the lookups of graceKey from the node that sends the first.
func (e *experiment) dropHintsOfFirstVoter() {
	var muted *node
	e.network.intercept = func(sent *packet) bool {
		lookup, isLookup := sent.message.(*lookup.Request)
		if !isLookup || lookup.Key != graceKey {
			return false
		}
		muted = cmp.Or(muted, sent.source)
		return sent.source == muted
	}
}

// awaitExpiryHint expects an unused record to expire, although the hints of the first voter are lost (H12).
func awaitExpiryHint(e *experiment) {
	holder, _ := e.startSession()
	e.execute(holder.process, &operation{key: graceKey, action: actionSetExpiring, timeToLive: 3 * e.lease})
	e.dropHintsOfFirstVoter()
	e.expectWithin(3*e.lease+e.settings.config.Ownership.MaxHintDelay, "H12: an expiry after the hint of another voter", func() bool { return e.getSession().Tombstone })
	e.network.intercept = nil
}

// awaitPreload expects one hint to give the record an owner before its event is due (N5).
func awaitPreload(e *experiment) {
	holder, _ := e.startSession()
	e.crashUntilExpelled(holder)
	stored, isHinted := e.getSession(), false
	e.expectWithin(graceLeases*e.lease, "N5: a load before the limit", func() bool { return e.getSession() != stored })
	e.network.intercept = func(sent *packet) bool {
		lookup, isLookup := sent.message.(*lookup.Request)
		isHinted = isHinted || isLookup && lookup.Key == graceKey
		return false
	}
	// The voters see a logged write only after its flush.
	if !e.invariants.newest.MayHaveLogs() {
		e.expectThroughout(e.settings.config.Replication.ExpiryInterval*3/2, "N5: no hint at a loaded record", func() bool { return !isHinted })
	}
	if !e.invariants.isOwner(e.invariants.owners[graceKey], graceKey) && e.getSession().getLiveToken() != 0 {
		e.fail("N5: the owner has released %q before its timer", graceKey)
	}
	e.network.intercept = nil
	e.startNode(holder)
}

// joinDuringAbsence expects a node that has not seen the start of an absence to count it from its join (H15).
func joinDuringAbsence(e *experiment) {
	holder, token := e.startSession()
	e.runFor(graceLeases * e.lease)
	e.crashUntilExpelled(holder)
	joiner := e.addNode()
	e.startNode(joiner)
	e.execute(joiner.process, &operation{key: graceKey})
	e.runFor(e.lease)
	e.execute(joiner.process, &operation{key: graceKey, action: actionAcquire, condition: clientapi.Condition{Token: token}})
	e.startNode(holder)
}

// setIdleTimeoutInAbsence relies on the history to show an early expiry (H16).
func setIdleTimeoutInAbsence(e *experiment) {
	holder, _ := e.startSession()
	e.crashUntilExpelled(holder)
	e.runFor((graceLeases - 2) * e.lease)
	p := e.findLeader().process
	e.execute(p, &operation{key: graceKey, action: actionSetIdleTimeout, timeToLive: 2 * e.lease})
	e.runFor(e.drawDuration(0, e.lease))
	e.execute(p, &operation{key: graceKey})
	e.startNode(holder)
}
