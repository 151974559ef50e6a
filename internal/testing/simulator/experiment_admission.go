package simulator

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file has the experiments about the share that each class of work gets of a node (B2, B5, B8, O11).

var windowExperiments = []experimentKind{
	{"acquires beside a backlog of writes", 3, 4, acquireBesideWrites},
	{"writes to congested voters", 3, 4, congestVoters},
	{"burst of scans", 3, 4, overloadWithScans},
}

func narrowWindows(s *settings, random *rand.Rand) {
	disableLogs(s, random)
	keepShardCount(s, random)
	s.config.Ownership.MaxLookups, s.config.Ownership.MaxLocalWrites, s.config.Replication.WorkPerTick = 2, 8, 64
	s.config.Ownership.MaxWindowGrowth = 1
}

func narrowWindowsBesideVoters(s *settings, random *rand.Rand) {
	narrowWindows(s, random)
	separateVotersFromCoordinators(s, random)
}

// submitBacklog submits an increment for each of keyCount keys, starting at firstIndex.
func (e *experiment) submitBacklog(p *process, action clientapi.Action, firstIndex, keyCount int) (await func() []completion) {
	return e.submitBurst(p, keyCount, func(index int) owner.Request {
		return owner.Request{
			Key:     getBurstKey(firstIndex + index),
			Payload: newPayload(action, owner.Step{Operations: []record.Operation{record.Increment(1)}}),
			Timeout: verificationTimeout,
		}
	})
}

// drawIdleProcess stops the clients, and waits for their last requests.
func (e *experiment) drawIdleProcess() *process {
	e.stop()
	e.runFor(e.lease)
	return e.drawNode().process
}

// delayKindTo holds the messages of kind on their way to n.
func (c *cluster) delayKindTo(n *node, kind wire.Kind) (deliver func()) {
	return c.network.addCut(&cut{sources: c.nodes, targets: []*node{n}, kind: kind, isDelay: true})
}

// watchBurstKeys returns the keys of bursts for which a lookup, and a load, has been sent since.
func (e *experiment) watchBurstKeys() (isLookedUp, isLoading map[string]bool) {
	isLookedUp, isLoading = map[string]bool{}, map[string]bool{}
	e.network.intercept = func(sent *packet) bool {
		if lookup, isLookup := sent.message.(*lookup.Request); isLookup && strings.HasPrefix(lookup.Key, burstKeyPrefix) {
			isLookedUp[lookup.Key] = true
		} else if load, isLoad := sent.message.(*replication.LoadRequest); isLoad && strings.HasPrefix(load.Key, burstKeyPrefix) {
			isLoading[load.Key] = true
		}
		return false
	}
	return isLookedUp, isLoading
}

// acquireBesideWrites expects acquires to get the window of writes while those wait.
func acquireBesideWrites(e *experiment) {
	const keyCount = 30
	p, expectedCount := e.drawIdleProcess(), e.settings.config.Ownership.MaxLocalWrites
	e.submitBacklog(p, clientapi.Execute, 0, keyCount)()
	awaitWrites := e.submitBacklog(p, clientapi.Execute, 0, keyCount)
	isLookedUp, _ := e.watchBurstKeys()
	awaitAcquires := e.submitBacklog(p, clientapi.Acquire, keyCount, keyCount)
	if len(isLookedUp) != expectedCount {
		e.fail("B2: %d acquires began beside a backlog of writes, expected %d", len(isLookedUp), expectedCount)
	}
	awaitWrites()
	awaitAcquires()
}

// delayLoads expects lookups to continue until four windows of loads wait, and then to stop.
func delayLoads(e *experiment) {
	e.network.lastArrivalTimes = map[connection]time.Duration{} // A lookup that another overtakes is lost (O10).
	e.drawIdleProcess()
	// A voter would load from its own disk.
	p, window := e.shuffleNodes(e.hasReplicas)[0].process, e.settings.config.Ownership.MaxLookups
	deliverReplies := e.delayKindTo(p.node, replication.KindLoadReply)
	isLookedUp, isLoading := e.watchBurstKeys()
	await := e.submitBacklog(p, clientapi.Acquire, 0, 25*window)
	e.runFor(e.drawDuration(3*tickInterval, 6*tickInterval))
	// A window of loads may just have begun, or one of lookups have ended.
	if waitingCount := len(isLookedUp) - len(isLoading); waitingCount < 3*window || waitingCount > 5*window {
		e.fail("B2: %d loads wait, expected about %d", waitingCount, 4*window)
	}
	deliverReplies()
	await()
}

// congestVoters expects only the first write of a handle to begin meanwhile.
func congestVoters(e *experiment) {
	p := e.drawIdleProcess()
	acquire := func(key string, setsValue bool) *operation {
		return &operation{key: key, action: actionIncrement, token: e.execute(p, &operation{key: key, action: actionAcquire, setsValue: setsValue}).token}
	}
	beginsAtOnce := func(write *operation) bool {
		before := p.core.Stats().Ownership.Commits
		e.history.recordCall(write)
		e.history.submit(p, write, verificationTimeout, func() {})
		return p.core.Stats().Ownership.Commits > before
	}
	keys := e.listKeysOf(0, 3)
	unanswered, later, first := acquire(keys[0], true), acquire(keys[1], true), acquire(keys[2], false)
	e.demotable = []*node{p.node}
	defer e.delayKindTo(p.node, replication.KindWriteReply)()
	defer e.delayKindTo(p.node, health.KindPing)()
	beginsAtOnce(unanswered)
	e.runFor(e.lease * 3 / 4)
	if hasLaterBegun, hasFirstBegun := beginsAtOnce(later), beginsAtOnce(first); hasLaterBegun || !hasFirstBegun {
		e.fail("B5: at congested voters, a first write began: %t, and a later one: %t", hasFirstBegun, hasLaterBegun)
	}
}

// overloadWithScans relies on checkScanBudget.
func overloadWithScans(e *experiment) {
	for range 2 * e.settings.config.Replication.WorkPerTick {
		e.startScan(e.drawProcess())
	}
	e.runFor(e.lease)
}

func lowerMemoryLimit(s *settings, _ *rand.Rand) {
	s.config.Ownership.MaxMemoryBytes, s.config.Ownership.MaxRequestLogBytes = lowMemoryBytes, lowRequestLogBytes
}

// fillMemory expects a node that refuses new records to replace its own handle (O6).
func fillMemory(e *experiment) {
	const key, keyCount = "device", 20
	p := e.drawIdleProcess()
	e.releaseHandles()
	e.runFor(e.lease)
	e.execute(p, &operation{key: key, action: actionAcquire})
	for index := 0; e.tryOperation(p.node, &operation{key: getBurstKey(index), action: actionAcquire}) == nil; index++ {
		if index == keyCount {
			e.fail("O11: %d acquires fit into %d bytes", keyCount, lowMemoryBytes)
		}
	}
	e.execute(p, &operation{key: key, action: actionAcquire})
}
