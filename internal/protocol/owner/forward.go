package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// forward is a batch in flight, with the task of each call (O10).
type forward struct {
	batch lookup.Batch
	tasks []*task
	// hasUnansweredAttempt is set once an attempt has ended without an answer.
	// The batch may then have run, and can only be retried under its own id.
	hasUnansweredAttempt bool
}

func (f *forward) hasPendingTask() bool {
	return slices.ContainsFunc(f.tasks, func(t *task) bool { return !t.isDone() })
}

// startForward moves tasks from the head of the queue into a new batch.
func (origins *originTable) startForward(o *origin) {
	f := &forward{batch: lookup.Batch{
		ID:        origins.allocateID(),
		CreatedAt: max(origins.now.UnixMilli(), o.floor+1),
		Turn:      o.queue[0].request.GetTurn(),
	}}
	if origins.isTurnRead(o, o.queue[0]) {
		f.batch.Turn = duringTurn
	}
	size, hasOrderedRead, justifiesMove := 0, false, false
	for ; len(o.queue) > 0 && len(f.tasks) < origins.config.MaxBatchCalls; o.queue = o.queue[1:] {
		t := o.queue[0]
		if t.isDone() {
			continue
		}
		request := t.request
		next := makeCall(request)
		isRepeatable := next.IsRepeatable()
		size += record.MeasureOperations(next.Operations)
		// A retried batch runs its reads again. They would then see the writes
		// that follow them, so those go in the next batch.
		isBlocked := hasOrderedRead && !isRepeatable
		if len(f.tasks) > 0 && (isBlocked || size > origins.config.MaxBatchBytes || !f.canInclude(t)) {
			break
		}
		hasOrderedRead = hasOrderedRead || isRepeatable && !request.Unordered
		justifiesMove = justifiesMove || len(next.Operations) > 0 && !next.Fenced && !request.AsExecute().KeepsOwner
		next.Operations = slices.Clone(next.Operations)
		f.batch.Calls = append(f.batch.Calls, next)
		f.batch.ConfirmRead = f.batch.ConfirmRead || request.ConfirmRead
		f.tasks = append(f.tasks, t)
		origins.tasks.timeStage(t, clientapi.StageLookup)
	}
	f.batch.MayMove = justifiesMove && f.batch.Turn == clientapi.NoTurn && !o.isDenied && !origins.owner.isDraining() && origins.memory.hasCapacity()
	o.forward, o.isDenied = f, false
	origins.sendForward(o)
}

// makeCall returns the form in which request is forwarded. Its token is not current here, or it would run here.
func makeCall(request *Request) lookup.Call {
	switch payload := request.Payload.(type) {
	case *Release:
		return lookup.Call{ReleasedToken: payload.Token, IsAbandoned: payload.IsAbandoned}
	case *Acknowledge:
		return lookup.Call{Acknowledged: payload.ID}
	case *Describe:
		return lookup.Call{IsDescribe: true, Unconfirmed: payload.Unconfirmed}
	case *detachToken:
		return lookup.Call{Detached: payload.detachment}
	}
	call := lookup.Call{Operations: request.GetOperations(), RequestID: request.GetRequestID(), Fenced: request.GetToken() != 0}
	if call.MaxResultBytes = request.getMaxResultBytes(); call.RequestID != "" {
		call.Token = request.GetToken()
	}
	return call
}

// canInclude reports whether t may follow the first call of the batch.
func (f *forward) canInclude(t *task) bool {
	request := t.request
	if f.batch.Turn == duringTurn {
		return t.mayRunDuringTurn() && request.GetToken() == 0
	}
	return request.GetAction() == clientapi.Execute && request.GetToken() == 0 && request.GetTurn() == clientapi.NoTurn &&
		f.batch.Turn == clientapi.NoTurn && f.batch.Calls[0].ReleasedToken == 0
}

func (origins *originTable) sendForward(o *origin) {
	f := o.forward
	for index, t := range f.tasks {
		if !t.isDone() {
			t.inDoubt = !f.batch.Calls[index].IsRepeatable()
			t.request.AttemptCount++
		}
	}
	message := &lookup.Request{Purpose: lookup.PurposeForward, Batch: f.batch}
	// A refusal or a new map resets the timer, because no earlier attempt is then expected to run.
	message.IsRepeat = f.hasUnansweredAttempt && o.timer.Interval != 0
	message.Batch.MayMove = f.batch.MayMove && !f.hasUnansweredAttempt
	origins.stats.Forwards++
	origins.sendLookup(o, message)
}

// dissolveForward returns the tasks of a refused batch to the queue, unless an
// earlier attempt may have run it. Such a batch is forwarded again, even to
// this node, where its stored result decides.
func (o *origin) dissolveForward() {
	if f := o.forward; f != nil && (!f.hasUnansweredAttempt || f.batch.IsRepeatable()) {
		o.requeue(f.tasks)
	}
}

// requeue ends the batch, of which tasks certainly did not run.
func (o *origin) requeue(tasks []*task) {
	for _, t := range tasks {
		t.inDoubt = false
	}
	index := 0
	// The owner would hold the reads back, in front of the turn's end.
	if o.forward.batch.Turn == duringTurn && o.dropCompletedTasks() && o.queue[0].request.GetTurn() == clientapi.EndTurn {
		index = 1
	}
	o.forward, o.queue = nil, slices.Insert(o.queue, index, tasks...)
}

// failUnansweredForward gives up on a batch whose outcome no owner can tell.
func (origins *originTable) failUnansweredForward(o *origin) {
	if o.forward != nil && o.forward.hasUnansweredAttempt {
		for _, t := range o.forward.tasks {
			origins.owner.failTask(t, "the record no longer remembers whether the request ran")
		}
	}
}

// handleExecuted accepts the outcomes of any attempt of the present batch.
func (origins *originTable) handleExecuted(message *lookup.Answer) {
	o := origins.byKey[message.Key]
	if o == nil || o.forward == nil || o.forward.batch.ID != message.BatchID || len(message.Outcomes) > len(o.forward.tasks) {
		return
	}
	f := o.forward
	o.pausedUntil = 0
	if f.batch.Turn == clientapi.BeginTurn && f.hasPendingTask() {
		o.turnEndsAt = origins.now.Monotonic + origins.config.TurnTimeout
	}
	for index, encoded := range message.Outcomes {
		if t := f.tasks[index]; !t.isDone() {
			origins.tasks.complete(t, decodeOutcome(encoded, t.request, &origins.config))
		}
	}
	o.requeue(f.tasks[len(message.Outcomes):])
	o.timer, o.refusalCount = lookup.RetryTimer{}, 0
	o.slot.Complete(origins.now.Monotonic)
	origins.endAttempt(o)
}
