package ownership

import (
	"fmt"
	"slices"
	"time"
)

// task is a request in progress. Queues keep pointing to a task after it has
// timed out, by which time the client may have reused the request.
type task struct {
	setIndex
	// request is nil once the task has completed.
	request     *Request
	submittedAt time.Duration
	deadline    time.Duration
	// inDoubt is set while the request may have been applied.
	inDoubt bool
	// isSkipped is set if the task got its slot too late to begin (B3).
	isSkipped bool
	// locate is the outstanding lookup of a Locate, or nil.
	locate *locateAttempt
}

func (t *task) isDone() bool { return t.request == nil }

// Submit starts a request. Requests for one key run in the order of submission.
func (l *Layer) Submit(request *Request) {
	request.Err, request.Handle, request.AttemptCount = nil, nil, 0
	if err := l.admit(request); err != nil {
		request.Err = err
		request.Done(request)
		return
	}
	count := len(request.Operations)
	request.Results = slices.Grow(request.Results[:0], count)[:count]
	request.task = &task{request: request, submittedAt: l.now.Monotonic, deadline: l.now.Monotonic + l.config.GetTimeout(request)}
	l.tasks.add(request.task)
	l.dispatch(request.task)
	l.admitWaitingWork()
}

// Cancel completes request now, unless it has completed already.
func (l *Layer) Cancel(request *Request) {
	if l.begin() && request.task != nil {
		l.failTask(request.task, "the request was cancelled")
	}
}

// ExpireRecord commits any expiry of the record that is due, wherever the
// record is and without moving it.
func (l *Layer) ExpireRecord(key string) {
	l.Submit(&Request{Key: key, Unordered: true, Done: func(*Request) {}})
}

// admit checks request against the limits.
func (l *Layer) admit(request *Request) error {
	if !l.begin() {
		return fmt.Errorf("%w: the node has left the cluster", ErrUnavailable)
	}
	if err := l.checkSizes(request); err != nil {
		return err
	}
	switch {
	case request.Action != Acquire:
		return nil
	case l.drain != nil:
		return fmt.Errorf("%w: the node is draining", ErrUnavailable)
	case !l.hasRoomForRecord():
		l.stats.Refusals++
		return l.newMemoryError()
	}
	return nil
}

func (l *Layer) checkSizes(request *Request) error {
	for _, limit := range [...]struct {
		name      string
		size, max int
	}{
		{"key", len(request.Key), l.config.MaxKeyBytes},
		{"request id", len(request.RequestID), MaxRequestIDBytes},
		{"request", estimateSize(request.Operations), l.config.maxRequestBytes()},
	} {
		if limit.size > limit.max {
			return fmt.Errorf("%w: the %s has %d bytes, and the limit is %d", ErrTooLarge, limit.name, limit.size, limit.max)
		}
	}
	return nil
}

// dispatch runs t here if possible, and otherwise queues it for a slot or a lookup.
func (l *Layer) dispatch(t *task) {
	key := t.request.Key
	o := l.origins[key]
	if o == nil {
		if (l.admission.local.admitsAtOnce() || !l.needsLocalSlot(t)) && l.runWithoutLookup(t) {
			return
		}
		o = l.addOrigin(key)
	}
	o.dropCompletedTasks()
	if t.request.Turn == EndTurn {
		o.queue = slices.Insert(o.queue, 0, t)
		o.pausedUntil = 0
	} else {
		o.queue = append(o.queue, t)
	}
	l.advanceOrigin(o)
}

// runWithoutLookup reports whether t could start without an acquire or a forward.
func (l *Layer) runWithoutLookup(t *task) bool {
	request := t.request
	switch request.Action {
	case Acquire:
		return false
	case Locate:
		l.admission.locates.waiting = append(l.admission.locates.waiting, t)
		return true
	}
	e := l.findServingEntry(request.Key)
	// A fenced request with an id must still get the result of its first run.
	if isFenced(request, e) && (request.RequestID == "" || request.Action == Release) {
		l.completeTask(t, newFencedError(request))
		return true
	}
	if e != nil {
		l.runJob(e, job{task: t})
	}
	return e != nil
}

// isFenced reports whether request needs a handle that e, which may be nil, lacks.
func isFenced(request *Request, e *entry) bool {
	needsHandle := request.Token != 0 || request.Action == Release
	return needsHandle && (e == nil || !e.hasHandle(request.Token))
}

func newFencedError(request *Request) error {
	return fmt.Errorf("%w: token %d is not current on this node", ErrFenced, request.Token)
}

// completeTask returns the request to its client.
func (l *Layer) completeTask(t *task, err error) {
	if t.isDone() {
		return
	}
	l.recordLatency(t)
	request := t.request
	t.request, request.task = nil, nil
	l.tasks.remove(t)
	if t.locate != nil {
		delete(l.locates, t.locate.id)
		t.locate.slot.complete(l.now.Monotonic)
	}
	request.Err = err
	request.Done(request)
}

// failTask completes t with the error class that its progress allows (R3).
func (l *Layer) failTask(t *task, reason string) {
	if t.isDone() {
		return
	}
	class := ErrUnavailable
	if t.inDoubt {
		class = ErrOutcomeUnknown
		l.stats.UnknownOutcomes++
	} else if o := l.origins[t.request.Key]; t.isSkipped || o != nil && o.waitsIn != nil {
		class = errOverloaded
		l.stats.Refusals++
	}
	l.completeTask(t, &taskError{class, reason})
}

// taskError formats its message on demand, because most are only retried.
type taskError struct {
	class  error
	reason string
}

func (e *taskError) Error() string { return e.class.Error() + ": " + e.reason }

func (e *taskError) Unwrap() error { return e.class }

func (l *Layer) tickTasks() {
	l.tasks.visitAll(func(t *task) {
		switch {
		case l.now.Monotonic >= t.deadline:
			l.stats.Timeouts++
			l.failTask(t, "the request timed out")
		case t.locate != nil && t.locate.timer.isDue(l.now.Monotonic, l.host, l.findPartition(t.request.Key).Home):
			l.sendLocate(t)
		}
	})
}
