package owner

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// task is a request in progress. Queues keep pointing to a task after it has
// timed out, by which time the client may have reused the request.
type task struct {
	collections.SetIndex
	// request is nil once the task has completed.
	request *Request
	// waiting is not nil while the task is in the intake. Only a claim then makes request safe to read (B14).
	waiting *waitingKey
	claimState
	hasTicket bool
	// These copy what the intake needs of request. isTimed marks one that has a latency histogram.
	isAcquire, isRelease, isTimed bool
	conditionToken                uint64
	timeout                       time.Duration
	// pendingBytes counts towards Config.MaxPendingBytes. It is 0 for an internal request.
	pendingBytes int32
	timer        collections.Timer[*task]
	// serial rises in the order of submission.
	serial      uint64
	submittedAt time.Duration
	deadline    time.Duration
	// inDoubt is set while the request may have been applied.
	inDoubt bool
	// hasEndedHandle makes a release that fails a partly applied one (H10).
	hasEndedHandle bool
	// newToken is the token of an acquire that has run. A resume has none.
	newToken uint64
	// inherited is for the discard of newToken (H25).
	inherited string
	// isSkipped is set while an overload lets later requests go first (B2, B3).
	isSkipped bool
	// isUnorderedAcquire is set for an acquire with Request.Unordered, which is not safe to read in the intake.
	isUnorderedAcquire bool
	// locate is the outstanding lookup of a Locate, or nil.
	locate *locateAttempt
}

func (t *task) isDone() bool { return t.request == nil }

func (t *task) isAwaited() bool { return !t.isDone() && !t.isWithdrawn() }

func (t *task) isOfClient() bool { return t.pendingBytes > 0 && t.isAwaited() }

// getFailureTime returns the deadline, or a later time if work has been done for t (B3).
func (t *task) getFailureTime() time.Duration {
	if t.inDoubt || t.request.AttemptCount > 0 && t.isAcquire {
		return t.deadline + t.request.FinishTimeout
	}
	return t.deadline
}

// Submit starts a request. Requests for one key run in the order of submission.
func (shard *Shard) Submit(request *Request) {
	request.Err, request.AttemptCount = nil, 0
	acquire := request.AsAcquire()
	if acquire != nil {
		acquire.Handle = nil
	}
	if err := shard.validateRequest(request); err != nil {
		request.Err = err
		request.Done(request)
		return
	}
	if execute := request.AsExecute(); execute != nil {
		shard.entries.setRecent(execute.Hint.entry)
	}
	request.beginStage(clientapi.StageAdmission, shard.now.Monotonic)
	shard.intake.submit(shard.tasks.add(request))
	shard.admitWaitingWork()
}

// Cancel completes request now, unless it has completed already.
func (shard *Shard) Cancel(request *Request) {
	if shard.beginCall() && request.task != nil {
		shard.failTask(request.task, "the request was cancelled")
	}
}

// FailAcquires fails the acquires of clients that are in progress. Those that have run get an unknown outcome.
func (shard *Shard) FailAcquires(reason string) {
	if !shard.beginCall() {
		return
	}
	shard.tasks.all.VisitAll(func(t *task) {
		if t.isAcquire && t.isOfClient() {
			shard.failTask(t, reason)
		}
	})
}

// validateRequest checks request against the limits.
func (shard *Shard) validateRequest(request *Request) error {
	if !shard.beginCall() {
		return fmt.Errorf("%w: the node has left the cluster", clientapi.ErrUnavailable)
	}
	if err := checkSizes(request, shard.clusterMap); err != nil {
		return err
	}
	switch {
	case request.GetAction() == clientapi.Release && request.GetToken() == 0:
		return newFencedError(request)
	case request.GetAction() == clientapi.Acquire && shard.drain != nil:
		return fmt.Errorf("%w: the node is draining", clientapi.ErrUnavailable)
	}
	return nil
}

// runWithoutLookup reports whether t could start without an acquire or a forward.
func (shard *Shard) runWithoutLookup(t *task) bool {
	request := t.request
	switch request.GetAction() {
	case clientapi.Acquire:
		return shard.refuseAcquireAtMemoryLimit(t)
	case clientapi.Locate:
		shard.locator.startLocate(t)
		return true
	case clientapi.Release:
		// Calls that share the commit of a resume need the handle until they have run.
		if !shard.handles.isResuming(shard.entries.findServing(request.Key), request.GetToken()) && shard.process.EndUnverified(request.Key, request.GetToken(), clientapi.Released) {
			t.hasEndedHandle = true
		}
	}
	if shard.handles.awaitsHandle(t) {
		return false
	}
	e := shard.entries.findServing(request.Key)
	// A fenced request with an id must still get the result of its first run.
	if isFenced(request, e) && request.GetRequestID() == "" {
		shard.tasks.complete(t, newFencedError(request))
		return true
	}
	if e != nil {
		shard.runJob(e, job{task: t})
	}
	return e != nil
}

// isFenced reports whether request needs a handle that e, which may be nil, lacks.
func isFenced(request *Request, e *entry) bool {
	needsHandle := request.GetToken() != 0 && request.GetAction() == clientapi.Execute
	return needsHandle && (e == nil || !e.hasHandle(request.GetToken()))
}

func newFencedError(request *Request) error {
	return fmt.Errorf("%w: token %d is not current on this node", clientapi.ErrFenced, request.GetToken())
}

// failTask completes t with the error class that its progress allows (R3).
func (shard *Shard) failTask(t *task, reason string) {
	if !shard.intake.claim(t) {
		return
	}
	shard.sessions.stalls.recordFailedTask(t)
	class := clientapi.ErrUnavailable
	// A release that fails must not leave its handle behind (H10).
	if request := t.request; request.EndsHandle() && shard.handles.endLocalHandle(request.Key, request.GetToken(), clientapi.Released) {
		t.hasEndedHandle = true
	}
	if t.newToken != 0 {
		shard.handles.discardFailedToken(t)
	}
	if t.inDoubt || t.hasEndedHandle {
		class = clientapi.ErrOutcomeUnknown
		shard.stats.UnknownOutcomes++
		shard.entries.find(t.request.Key).recordAnswer(t)
	} else if o := shard.origins.byKey[t.request.Key]; t.isSkipped || t.waiting != nil || o != nil && o.slot.IsWaiting() {
		if class = errOverloaded; t.waiting != nil && t.waiting.isBlocked.Load() || o != nil && shard.scheduler.IsBlocked(o) {
			class = errPeersCongested
		}
		shard.stats.Refusals++
	}
	shard.tasks.complete(t, &taskError{class, reason})
}

// taskError formats its message on demand, because most are only retried.
type taskError struct {
	class  error
	reason string
}

func (e *taskError) Error() string { return e.class.Error() + ": " + e.reason }

func (e *taskError) Unwrap() error { return e.class }

// tickTasks visits only the tasks that are due (B16).
func (shard *Shard) tickTasks() {
	tasks, now := &shard.tasks, shard.now.Monotonic
	for t := range tasks.timers.TakeAllDue(now) {
		switch {
		case !shard.intake.claim(t):
		case now >= t.getFailureTime():
			shard.stats.Timeouts++
			shard.failTask(t, "the request timed out")
		case t.locate == nil:
			tasks.setTimer(t, t.getFailureTime())
		case t.locate.timer.IsDue(now, shard.host, shard.findPartition(t.request.Key).Home):
			shard.locator.sendLocate(t)
		default:
			tasks.setTimer(t, now+1)
		}
	}
}
