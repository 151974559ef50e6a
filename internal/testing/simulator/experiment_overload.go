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

// This file has the experiments in which a node gets more requests than its windows admit.

var overloadExperiments = []experimentKind{
	{"storm of acquires", 3, 4, overloadWithAcquires},
	{"bursts of writes", 3, 4, overloadWithWrites},
	{"takeovers and resumes beside a backlog", 4, 5, overtakeBacklogs},
}

// overloadSyncDelay makes a commit take between one and three times as long.
const overloadSyncDelay = tickInterval

// completion is the end of a request of a burst.
type completion struct {
	err     error
	latency time.Duration
	isDone  bool
}

const burstKeyPrefix = "burst-"

func getBurstKey(index int) string { return fmt.Sprint(burstKeyPrefix, index) }

// submitBurst submits requestCount requests at once. The function that it returns waits for them.
func (e *experiment) submitBurst(p *process, requestCount int, buildRequest func(index int) owner.Request) (await func() []completion) {
	completions, startedAt := make([]completion, requestCount), e.now
	for index := range completions {
		p.submitUnchecked(buildRequest(index), func(err error) { completions[index] = completion{err, e.now - startedAt, true} })
	}
	return func() []completion {
		e.expectWithin(verificationTimeout, "the end of a burst", func() bool {
			return !slices.ContainsFunc(completions, func(request completion) bool { return !request.isDone })
		})
		return completions
	}
}

// prepareOverload stops the other clients, slows all disks, and returns the process to overload.
func (e *experiment) prepareOverload() *process {
	e.stop()
	for _, p := range e.listProcesses() {
		p.beginSlowSyncs(overloadSyncDelay)
	}
	return e.drawNode().process
}

// overloadWithAcquires expects that a backlog keeps the order of one key's requests (B2), and
// that acquires which time out do not keep later ones from succeeding (B3).
func overloadWithAcquires(e *experiment) {
	const abandonedCount, awaitedCount = 55, 24
	p, abandonedTimeout := e.prepareOverload(), drawOne(e.random, time.Millisecond, verificationTimeout)
	await := e.submitBurst(p, abandonedCount+awaitedCount, func(index int) owner.Request {
		request := owner.Request{Key: getBurstKey(index), Payload: &owner.Acquire{}, Unordered: true, Timeout: verificationTimeout}
		if index < abandonedCount {
			request.Timeout = abandonedTimeout
		}
		return request
	})
	acquire := &operation{key: "ordered", action: actionAcquire, setsValue: true}
	e.history.recordCall(acquire)
	e.history.submit(p, acquire, verificationTimeout, func() {})
	if e.execute(p, &operation{key: acquire.key}).observed.value != acquire.getValue() {
		e.fail("B2: a read overtook %v", acquire)
	}
	for _, awaited := range await()[abandonedCount:] {
		if awaited.err != nil {
			e.fail("B3: an acquire behind abandoned ones returned %v", awaited.err)
		}
	}
}

// overloadWithWrites expects that the waiting writes of a key share a commit, that the
// window narrows for short timeouts (B2), and that no write begins too late to finish (B3).
func overloadWithWrites(e *experiment) {
	const keyCount, writesPerKey, shortTimeout = 16, 2, 4 * overloadSyncDelay
	// The first bursts let the median latency of the window converge.
	const uncheckedBurstCount, checkedBurstCount = 14, 4
	p := e.prepareOverload()
	submitWrites := func(timeout time.Duration) func() []completion {
		return e.submitBurst(p, keyCount*writesPerKey, func(index int) owner.Request {
			increment := []record.Operation{record.Increment(1)}
			return owner.Request{
				Key:     getBurstKey(index / writesPerKey),
				Payload: &owner.Execute{Step: owner.Step{Operations: increment}},
				Timeout: timeout, FinishTimeout: e.lease,
			}
		})
	}
	maxCommitTime := 3 * overloadSyncDelay
	if e.invariants.newest.MayHaveLogs() {
		maxCommitTime += overloadSyncDelay // A batch also waits for its turn (L3).
	}
	submitWrites(verificationTimeout)()
	unbatched := e.submitBurst(p, 1, func(int) owner.Request {
		return owner.Request{
			Key:     getBurstKey(0),
			Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Increment(1)}}},
			Timeout: time.Millisecond, FinishTimeout: e.lease,
		}
	})()[0]
	if unbatched.err != nil {
		e.fail("B3: a write that began at once returned %v", unbatched.err)
	}
	fullWindow := e.settings.config.Ownership.MaxLocalWrites
	countAdmitted := func() (commitCount int, await func() []completion) {
		before := p.core.Stats().Ownership.Commits
		await = submitWrites(shortTimeout)
		return int(p.core.Stats().Ownership.Commits - before), await
	}
	commitCount, await := countAdmitted()
	if await(); commitCount <= fullWindow/4 {
		e.fail("B2: a window of %d writes admitted %d at once", fullWindow, commitCount)
	}
	for range uncheckedBurstCount {
		submitWrites(shortTimeout)()
	}
	for range checkedBurstCount {
		if commitCount, await = countAdmitted(); commitCount >= fullWindow {
			e.fail("B2: a window of slow writes admitted %d at once", commitCount)
		}
		for _, write := range await() {
			if errors.Is(write.err, clientapi.ErrOutcomeUnknown) || write.err == nil && write.latency > shortTimeout/2+maxCommitTime {
				e.fail("B3: a write with a timeout of %v returned %v after %v", shortTimeout, write.err, write.latency)
			}
		}
	}
	if last := submitWrites(verificationTimeout)()[(keyCount-1)*writesPerKey:]; last[0] != last[1] {
		e.fail("B2: the waiting writes of one key ended with %+v", last)
	}
}

// overtakeBacklogs expects that a first write does not wait behind other writes, nor a resume
// behind acquires (B2), and that the superseded acquires of one key cause no commit (O3).
func overtakeBacklogs(e *experiment) {
	const key, backlogLength, reconnectCount = "device", 60, 8
	e.network.lastArrivalTimes = map[connection]time.Duration{} // A lookup that another overtakes is lost (O10).
	n := e.shuffleNodes(e.isCoordinator)[0]
	e.prepareOverload()
	submitBacklog := func(action clientapi.Action, firstIndex int) func() []completion {
		return e.submitBacklog(n.process, action, firstIndex, backlogLength)
	}
	expectToOvertake := func(description string, await func() []completion, o *operation) {
		startedAt := e.now
		e.execute(n.process, o)
		latency := e.now - startedAt
		if slower := slices.DeleteFunc(await(), func(other completion) bool { return other.latency < latency }); len(slower) < backlogLength/4 {
			e.fail("B2: %s waited for most of a backlog", description)
		}
	}

	reconnects := e.submitBurst(n.process, reconnectCount, func(index int) owner.Request {
		return owner.Request{Key: "reconnecting", Payload: &owner.Acquire{Generation: uint64(1 + index)}, Unordered: true, Timeout: verificationTimeout}
	})()
	if succeeded := slices.DeleteFunc(reconnects, func(acquire completion) bool { return acquire.err != nil }); len(succeeded) > 2 {
		e.fail("O3: %d of %d acquires of one key committed, expected the first and the newest", len(succeeded), reconnectCount)
	}

	// The sweep reaches the oldest handle last.
	resumed := &operation{key: "idle", action: actionIncrement, token: e.execute(n.process, &operation{key: "idle", action: actionAcquire}).token}
	submitBacklog(clientapi.Acquire, 0)()
	token := e.execute(n.process, &operation{key: key, action: actionAcquire}).token
	e.execute(n.process, &operation{key: key, token: token, confirmRead: true})
	expectToOvertake("a first write", submitBacklog(clientapi.Execute, 0), &operation{key: key, action: actionIncrement, token: token})
	// The window of logged writes clears this backlog in the time of one takeover.
	if !e.invariants.newest.MayHaveLogs() {
		awaitBacklog := submitBacklog(clientapi.Execute, 0)
		n.process.submitUnchecked(owner.Request{
			Key:         key,
			Payload:     &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Read()}}},
			ConfirmRead: true, Timeout: verificationTimeout,
		}, func(error) {})
		expectToOvertake("an acquire behind a read of its key", awaitBacklog, &operation{key: key, action: actionAcquire})
	}

	e.awaitTruncation()
	e.expelByPause(n, 5*e.lease)
	e.awaitRejoin(n)
	expectToOvertake("a resume", submitBacklog(clientapi.Acquire, backlogLength), resumed)
}

// beginOverload keeps the window of p's lookups full, with reads of absent keys.
func (e *experiment) beginOverload(p *process) (end func()) {
	isActive := true
	var read func(error)
	read = func(error) {
		if isActive {
			e.counters["reads of an overload"]++
			p.submitUnchecked(owner.Request{
				Key:     fmt.Sprint("absent-", e.counters["reads of an overload"]),
				Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Read()}}},
			}, read)
		}
	}
	for range 4 * e.settings.config.Ownership.MaxLookups {
		read(nil)
	}
	return func() { isActive = false }
}
