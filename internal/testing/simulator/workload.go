package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

const (
	// maxAmbiguousPerKey limits the ambiguous writes that are pending or unknown,
	// because the cost of checking a history is exponential in them.
	maxAmbiguousPerKey = 6
	// maxPendingPerKey does the same for concurrent operations.
	maxPendingPerKey = 10
	// operationsPerRound is the mean number of operations of a fault phase.
	operationsPerRound = 200
	maxAttempts        = 4
)

// key is a record and the mix of operations on it.
type key struct {
	name    string
	weights [actionCount]int
	// The rates are the shares of operations that use a request id or a handle.
	requestIDRate, handleRate float64
	holderWidth               int
	// keepsHolder allows an acquire only while no handle exists, so that handles outlast expulsions.
	keepsHolder bool

	lastQueueStart               record.Cursor
	lastSeen                     snapshot
	generation                   uint64
	ambiguousCount, pendingCount int
	// isRetired is set once the key gets no more operations.
	isRetired bool
	// tokens has the results of the acquires, in order of their return.
	tokens []uint64
}

// workload is an open-loop client population.
type workload struct {
	*cluster
	history *history
	// keys has activeKeys and the retired ones.
	keys, activeKeys []*key
	retirementRate   float64
	// verifiedSince is the start of the final phase, or 0.
	verifiedSince time.Duration
	// round rises with every start and stop.
	round     int
	isRunning bool
	// onWrite, if not nil, runs once when a write has been acknowledged.
	onWrite func()
}

func newWorkload(c *cluster) *workload {
	w := &workload{cluster: c, history: &history{
		cluster: c, operations: map[string][]*operation{}, detached: map[keyToken]bool{}, reportedAt: map[keyToken]int64{},
		acknowledged: map[clientapi.Event]bool{}, lastExpiryRequests: map[string]uint64{}, isHash: map[string]bool{},
	}}
	c.clients, c.onEvent = w, w.receiveEvent
	w.retirementRate = drawOne(c.random, 0, 0.2, 0.7)
	for range drawOne(c.random, 1, 2, 3, 4, 10) {
		w.activeKeys = append(w.activeKeys, w.addKey())
	}
	return w
}

func (w *workload) addKey() *key {
	k := &key{
		name:          fmt.Sprintf("k%d", len(w.keys)),
		requestIDRate: drawOne(w.random, 0, 0, 0.5, 1),
		handleRate:    drawOne(w.random, 0.3, 0.8),
		keepsHolder:   w.drawChance(0.3),
	}
	if !w.isMemoryLow() {
		k.holderWidth, w.history.isHash[k.name] = drawOne(w.random, 0, 250), w.drawChance(0.3)
	}
	for chosen := range k.weights {
		k.weights[chosen] = drawOne(w.random, 0, 0, 1, 3)
	}
	k.weights[actionRead] += 3
	k.weights[actionIncrement]++
	k.weights[actionAcquire] = drawOne(w.random, 0, 2, 6)
	k.weights[actionDelete] = drawOne(w.random, 0, 1, 6)
	k.weights[actionLocate] /= 3
	if k.weights[actionEnqueue], k.weights[actionTrimQueue] = 0, 0; w.history.isHash[k.name] {
		k.weights[actionEnqueue], k.weights[actionTrimQueue] = drawOne(w.random, 2, 8), drawOne(w.random, 1, 2)
	}
	if k.keepsHolder {
		k.weights[actionAcquire], k.weights[actionRelease] = 3, k.weights[actionRelease]/3
	}
	w.keys = append(w.keys, k)
	return k
}

// drawRetirement sometimes replaces k with a new key just after a failure, so that only
// background work can repair k, and no later write hides its damage.
func (w *workload) drawRetirement(k *key) {
	const maxRetiredKeyCount = 6
	if !k.isRetired && w.isRunning && len(w.keys)-len(w.activeKeys) < maxRetiredKeyCount && w.drawChance(w.retirementRate) {
		w.tracef("%s is retired", k.name)
		k.isRetired, w.activeKeys[slices.Index(w.activeKeys, k)] = true, w.addKey()
	}
}

func (w *workload) start() {
	w.round, w.isRunning = w.round+1, true
	round := w.round
	var arrive func()
	arrive = func() {
		if w.round != round {
			return
		}
		// A burst makes a key hot, and lets one node batch its operations.
		k, burstSize := w.drawKey(), drawOne(w.random, 1, 1, 1, 1, 2, 5)
		p := w.drawProcess()
		if p != nil && w.drawChance(0.04) {
			w.startScan(p)
		}
		if p != nil && w.drawChance(0.005) {
			w.repeatRestore(p, k.name)
		}
		for range burstSize {
			if w.drawChance(0.4) {
				p = w.drawProcess()
			}
			if p != nil && k.pendingCount < maxPendingPerKey {
				w.startOperation(p, k, 0.6)
			}
		}
		w.schedule(w.drawDuration(0, 2*time.Duration(burstSize)*w.settings.faultPhase/operationsPerRound), arrive)
	}
	arrive()
}

func (w *workload) stop() { w.round, w.isRunning = w.round+1, false }

// drawKey makes the last keys cold, so that their tombstones are purged and
// their damage is not overwritten.
func (w *workload) drawKey() *key {
	share := w.random.Float64()
	return w.activeKeys[int(share*share*share*float64(len(w.activeKeys)))]
}

// drawProcess returns a process that can run a client's step, or nil.
func (w *workload) drawProcess() *process {
	if p := drawOne(w.random, w.nodes...).process; p != nil && p.paused.depth == 0 {
		return p
	}
	return nil
}

// startOperation runs on p. ownerRate is the share of the uses of a handle that go to the owner instead.
func (w *workload) startOperation(p *process, k *key, ownerRate float64) {
	o := &operation{key: k.name, action: action(drawWeighted(w.random, k.weights[:])), expected: k.lastSeen, expectedQueueStart: k.lastQueueStart, holderWidth: k.holderWidth}
	if o.action == actionAcquire && k.keepsHolder && slices.ContainsFunc(w.listProcesses(), func(other *process) bool { return other.holdsKey(k.name) }) {
		o.action = actionRead
	}
	if o.getAmbiguity() > 0 && k.ambiguousCount >= maxAmbiguousPerKey {
		o.action = drawOne(w.random, actionRead, actionSet, actionCompareAndSwap)
	}
	if o.action == actionRelease || o.action < actionAcquire && w.drawChance(k.handleRate) {
		p, o.token = w.drawHandle(p, k, ownerRate)
	}
	switch o.action {
	case actionRead:
		o.confirmRead = w.drawChance(0.2)
	case actionSetExpiring, actionSetIdleTimeout, actionLock:
		o.timeToLive = (time.Millisecond + w.drawSkewedDuration(4*w.settings.leaseDuration)).Truncate(time.Millisecond)
	case actionAcquire:
		if k.generation++; w.drawChance(k.requestIDRate) {
			o.generation = k.generation + w.random.Uint64N(4)
		}
		o.setsValue = k.generation%2 == 0
		o.options = w.chooseTokenOptions(k.generation)
		if w.drawCondition(k, o); o.condition.ClientID == "" && w.drawChance(0.05) {
			o.setsValue, o.hasFailingWrite = false, true
		}
		w.runAcquire(p, k, o, 1)
		return
	case actionRelease:
		if o.isAbandoned = w.history.lastID%3 == 0; o.token == 0 {
			o.action = actionAcquire
		} else if other := w.drawProcess(); other != nil && w.drawChance(0.3) {
			p = other
		}
	case actionUpdate:
		w.startUpdate(p, k, o)
		return
	}
	w.run(p, k, o, func() {})
}

// drawHandle returns a process with a handle of k, which may be stale, and its
// token. If it finds none, it returns fallback and 0.
func (w *workload) drawHandle(fallback *process, k *key, ownerRate float64) (*process, uint64) {
	p := fallback
	if last := w.invariants.owners[k.name]; last != nil && !last.process.isDead && last.process.paused.depth == 0 && w.drawChance(ownerRate) {
		p = last.process
	}
	for _, handle := range slices.Backward(p.handles) {
		if handle.Key() == k.name && w.drawChance(0.9) {
			return p, handle.Token()
		}
	}
	return fallback, 0
}

// startUpdate reads, and then writes if the revision is unchanged.
func (w *workload) startUpdate(p *process, k *key, write *operation) {
	read := &operation{key: k.name, token: write.token}
	if w.drawChance(0.5) {
		read.turn, write.turn = clientapi.BeginTurn, clientapi.EndTurn
	}
	w.run(p, k, read, func() {
		if read.outcome == outcomeSucceeded && !p.isDead && p.paused.depth == 0 {
			write.expected, write.revision = read.result.observed, read.result.revision
			w.run(p, k, write, func() {})
		}
	})
}

// run calls o, retries it if it has a request id, and then runs then.
func (w *workload) run(p *process, k *key, o *operation, then func()) {
	o.hasID = o.action > actionRead && o.action < actionAcquire && w.drawChance(k.requestIDRate)
	if w.settings.forgetsRequestIDs {
		o.idTime = time.Unix(0, int64(wallOrigin+w.now+w.drawDuration(-w.settings.leaseDuration, w.settings.leaseDuration)))
	}
	o.isUnordered = w.drawChance(0.3)
	w.history.recordCall(o)
	k.pendingCount++
	k.ambiguousCount += o.getAmbiguity()
	w.runAttempt(p, o, 1, func() {
		k.pendingCount--
		w.counters[outcomeCounters[o.outcome]]++
		if o.outcome != outcomeUnknown {
			k.ambiguousCount -= o.getAmbiguity()
		}
		if o.outcome == outcomeSucceeded && o.action < actionAcquire {
			k.lastSeen, k.lastQueueStart = o.result.observed, o.result.queueStart
		}
		if o.result.isApplied {
			runOnce(&w.onWrite)
			w.readOnFormerOwners(k)
		}
		if o.err != nil && o.action >= actionAcquire && !errors.Is(o.err, clientapi.ErrFenced) && !errors.Is(o.err, clientapi.ErrStaleGeneration) {
			w.drawRetirement(k)
		}
		if o.hasID && o.outcome == outcomeSucceeded && w.drawChance(0.05) {
			w.reuseRequestID(p, o)
		}
		if o.hasID && o.outcome == outcomeSucceeded && w.settings.forgetsRequestIDs && w.drawChance(0.3) {
			w.schedule(w.drawDuration(0, 4*w.settings.config.Ownership.RetryWindow), func() { w.repeatLate(o) })
		}
		then()
	})
}

// readOnFormerOwners reads k after a write, on every other process that still
// has it in memory. Some also continue the newest session there (H4).
func (w *workload) readOnFormerOwners(k *key) {
	hasKey := func(owned owner.OwnedRecord) bool { return owned.Key == k.name }
	last := w.invariants.owners[k.name]
	for _, p := range w.listProcesses() {
		if last != nil && p != last.process && p.paused.depth == 0 && slices.ContainsFunc(p.core.ListOwned(), hasKey) {
			w.counters["reads at a former owner"]++
			w.run(p, k, &operation{key: k.name}, func() {})
			if len(k.tokens) > 0 && w.drawChance(0.2) {
				w.runAcquire(p, k, &operation{key: k.name, action: actionAcquire, condition: clientapi.Condition{Token: k.tokens[len(k.tokens)-1]}}, 1)
			}
		}
	}
}

var outcomeCounters = [...]string{
	outcomeNotApplied: "operations not applied", outcomeUnknown: "operations with unknown outcome", outcomeSucceeded: "operations that succeeded",
}

func (w *workload) runAttempt(p *process, o *operation, attemptNumber int, then func()) {
	lease := w.settings.leaseDuration
	timeout := drawOne(w.random, 0, lease, lease/4, time.Millisecond+w.drawSkewedDuration(lease))
	if o.hasID && o.token != 0 && attemptNumber == 1 && w.drawChance(0.2) {
		if other := w.drawProcess(); other != nil && other != p {
			w.repeatWithoutHandle(other, o)
		}
	}
	pending := w.history.submit(p, o, timeout, func() {
		isFinal := o.err == nil && !w.drawChance(0.1)
		if next := w.drawProcess(); o.hasID && !isFinal && next != nil && attemptNumber < maxAttempts {
			w.counters["retries with a request id"]++
			if errors.Is(o.err, clientapi.ErrFenced) {
				o.token = 0 // The client resends the request by key (O15).
			}
			w.runAttempt(next, o, attemptNumber+1, then)
		} else {
			then()
		}
	})
	if w.drawChance(0.03) {
		w.schedule(w.drawSkewedDuration(8*w.settings.maxLatency), pending.cancel)
	}
}

// startBurst starts up to operationCount operations on k at p.
func (w *workload) startBurst(p *process, k *key, operationCount int) {
	for range operationCount {
		if w.isRunning && !k.isRetired && !p.isDead && p.paused.depth == 0 && k.pendingCount < maxPendingPerKey {
			w.startOperation(p, k, 0)
		}
	}
}
