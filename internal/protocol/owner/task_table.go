package owner

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// requestOverheadBytes is what a request counts towards Config.MaxPendingBytes, beside its operations.
const requestOverheadBytes = 2 << 10

// taskTable has the requests in progress, and measures each as it completes.
type taskTable struct {
	*shardState
	all collections.IndexedSet[*task]
	// timers has, for each of all, when it next needs a tick.
	timers     collections.TimerQueue[*task]
	lastSerial uint64
	// acquireBytes and otherBytes are the sums of pendingBytes.
	acquireBytes, otherBytes int64
	acquireSum, otherSum     sharedSum
	// locates has the task of each outstanding lookup and confirmation of a Locate.
	locates     map[uint64]*task
	diagnostics keyDiagnostics
	process     *Process
	stalls      *stallTable
}

func (tasks *taskTable) add(request *Request) *task {
	t, now := (*task)(request.ticket), tasks.now.Monotonic
	if t == nil {
		t = new(task)
	}
	tasks.lastSerial++
	request.task, request.ticket = t, nil
	t.request, t.serial, t.submittedAt = request, tasks.lastSerial, now
	t.timeout, t.deadline = tasks.config.GetTimeout(request), tasks.config.GetDeadline(request, now)
	if step := request.GetStep(); step != nil {
		step.Results = slices.Grow(step.Results[:0], len(step.Operations))[:len(step.Operations)]
	}
	if acquire := request.AsAcquire(); acquire != nil {
		t.isAcquire, t.isUnorderedAcquire, t.conditionToken = true, request.Unordered, acquire.Condition.Token
	}
	t.isRelease, t.isTimed = request.GetAction() == clientapi.Release, t.isAcquire || len(request.GetOperations()) > 0
	if !request.isInternal {
		t.pendingBytes = int32(requestOverheadBytes + record.MeasureOperations(request.GetOperations()))
		*tasks.selectByteCount(t.isAcquire) += int64(t.pendingBytes)
	}
	tasks.all.Add(t)
	tasks.setTimer(t, t.deadline)
	return t
}

// sumPendingBytes includes the other shards.
func (tasks *taskTable) sumPendingBytes(isAcquire bool) int64 {
	if isAcquire {
		return tasks.acquireSum.addOthers(tasks.acquireBytes)
	}
	return tasks.otherSum.addOthers(tasks.otherBytes)
}

func (tasks *taskTable) selectByteCount(isAcquire bool) *int64 {
	if isAcquire {
		return &tasks.acquireBytes
	}
	return &tasks.otherBytes
}

func (tasks *taskTable) setTimer(t *task, dueAt time.Duration) {
	tasks.timers.Set(&t.timer, t, dueAt, tasks.now.Monotonic)
}

// addInternal adds a request of the shard itself.
func (tasks *taskTable) addInternal(request *Request, done func(error)) *task {
	request.Unordered, request.isInternal = true, true
	request.Done = func(*Request) { done(request.Err) }
	return tasks.add(request)
}

// complete returns the request to its client.
func (tasks *taskTable) complete(t *task, err error) {
	if t.isDone() {
		return
	}
	tasks.recordLatency(t)
	tasks.traceStage(t, clientapi.StageReturn)
	tasks.diagnose(t, err)
	request := tasks.remove(t)
	request.Err = tasks.process.MarkIfDrained(request, err)
	request.Done(request)
}

func (tasks *taskTable) remove(t *task) *Request {
	request := t.request
	request.task = nil
	tasks.unlink(t)
	return request
}

// removeWithdrawn counts the failure with which the caller of t has returned. It must not read the request.
func (tasks *taskTable) removeWithdrawn(t *task) {
	if tasks.stats.Refusals++; tasks.now.Monotonic >= t.deadline {
		tasks.stats.Timeouts++
	}
	if t.conditionToken != 0 {
		tasks.stalls.recordStall(stallKey{t.waiting.key, t.conditionToken}, t.submittedAt)
	}
	tasks.recordLatency(t)
	tasks.recordFailure(t.waiting.key, errOverloaded)
	tasks.unlink(t)
}

func (tasks *taskTable) unlink(t *task) {
	t.request = nil
	t.timer.Stop()
	tasks.all.Remove(t)
	*tasks.selectByteCount(t.isAcquire) -= int64(t.pendingBytes)
	if t.locate != nil {
		delete(tasks.locates, t.locate.id)
		delete(tasks.locates, t.locate.confirmID)
		t.locate.slot.Complete(tasks.now.Monotonic)
	}
}

// recordLatency uses the time of the current event, so it reads no clock.
func (tasks *taskTable) recordLatency(t *task) {
	switch duration := tasks.now.Monotonic - t.submittedAt; {
	case t.isAcquire:
		tasks.stats.AcquireLatency.AddDuration(duration)
	case t.isTimed:
		tasks.stats.ExecuteLatency.AddDuration(duration)
	}
}
