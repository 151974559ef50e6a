package owner

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// taskTable has the requests in progress, and measures each as it completes.
type taskTable struct {
	*shardState
	all collections.IndexedSet[*task]
	// timers has, for each of all, when it next needs a tick.
	timers     []time.Duration
	lastSerial uint64
	// locates has the task of each outstanding lookup of a Locate.
	locates     map[uint64]*task
	diagnostics keyDiagnostics
	process     *Process
}

func (tasks *taskTable) add(request *Request) *task {
	tasks.lastSerial++
	if step := request.GetStep(); step != nil {
		step.Results = slices.Grow(step.Results[:0], len(step.Operations))[:len(step.Operations)]
	}
	request.task = &task{
		request: request, serial: tasks.lastSerial, submittedAt: tasks.now.Monotonic, deadline: tasks.config.GetDeadline(request, tasks.now.Monotonic),
	}
	tasks.all.Add(request.task)
	tasks.timers = append(tasks.timers, request.task.deadline)
	return request.task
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
	t.request, request.task = nil, nil
	last := len(tasks.all) - 1
	tasks.timers[t.Index] = tasks.timers[last]
	tasks.timers = tasks.timers[:last]
	tasks.all.Remove(t)
	if t.locate != nil {
		delete(tasks.locates, t.locate.id)
		t.locate.slot.Complete(tasks.now.Monotonic)
	}
	return request
}

// recordLatency uses the time of the current event, so it reads no clock.
func (tasks *taskTable) recordLatency(t *task) {
	duration := tasks.now.Monotonic - t.submittedAt
	switch request := t.request; {
	case request.GetAction() == clientapi.Acquire:
		tasks.stats.AcquireLatency.AddDuration(duration)
	case request.GetAction() == clientapi.Execute && len(request.GetOperations()) > 0:
		tasks.stats.ExecuteLatency.AddDuration(duration)
	}
}
