package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// maxRetainedHandles keeps a few stale handles in use on each process.
const maxRetainedHandles = 6

var (
	errProcessDied = fmt.Errorf("%w: the process died", clientapi.ErrOutcomeUnknown)
	errFailedWrite = fmt.Errorf("%w: an operation of the acquire failed", clientapi.ErrUnavailable)
)

// attempt is one submission of an operation to one process.
type attempt struct {
	history   *history
	operation *operation
	process   *process
	request   owner.Request
	// ticket is that of an unordered request, which stands for a Go caller.
	ticket *owner.Ticket
	// firstStep is no later than the step that submitted the request.
	firstStep int
	isDone    bool
	err       error
	// endIndex is history.lastIndex at the end of the attempt.
	endIndex int64
	// incarnation is the one that runs an acquire.
	incarnation clustermap.Incarnation
	// beganInFormat5 is set unless the process had a map of a later format.
	beganInFormat5 bool
	// then runs after the attempt, outside the core's mutex.
	then func()
}

// submit starts an attempt of o on p, which must be running. Like the real
// node, it tries a lock-free read first.
func (h *history) submit(p *process, o *operation, timeout time.Duration, then func()) *attempt {
	h.cluster.tracef("call %s %v", p.node.name, o)
	a := &attempt{history: h, operation: o, process: p, firstStep: p.step.index, then: then}
	a.beganInFormat5 = p.step.after.installed == nil || !p.step.after.installed.HasReplicaSets()
	if current, isLocal := readLocally(p, o); isLocal {
		h.cluster.counters["local reads"]++
		checkLocalRead(p, o, current)
		a.finish(parseRecord(current), nil)
	} else if !a.startBarrierRead(timeout) {
		a.submitRequest(timeout)
	}
	return a
}

func (a *attempt) submitRequest(timeout time.Duration) {
	p, o := a.process, a.operation
	o.firstProcess = cmp.Or(o.firstProcess, p)
	o.hasOtherProcess = o.hasOtherProcess || p != o.firstProcess
	a.request = o.buildRequest()
	a.request.Timeout, a.request.Done = timeout, a.handleDone
	if o.action == actionAcquire {
		acquire := a.request.AsAcquire()
		acquire.OnLost, acquire.OnChange = a.checkLoss, a.receiveNotice
		o.attempts = append(o.attempts, a)
		a.incarnation, acquire.AwaitsDelivery = p.core.Self(), o.isUndelivered
	}
	if o.process = nil; o.returnIndex == 0 && o.turn == clientapi.NoTurn {
		o.process = p
	}
	p.attempts = append(p.attempts, a)
	p.runStep(func() {
		p.step.submitted = a
		if o.isUnordered {
			a.ticket = a.request.IssueTicket()
		}
		if a.ticket.Claim() {
			p.core.Submit(&a.request)
		}
	})
}

// cancel withdraws the request if it has not started (B14).
func (a *attempt) cancel() {
	a.process.runStep(func() {
		if err := a.ticket.Withdraw(); err != nil {
			a.history.cluster.counters["withdrawn requests"]++
			a.request.Err = err
			a.handleDone(&a.request)
		} else if !a.isDone {
			a.process.core.Cancel(&a.request)
		}
	})
}

func readLocally(p *process, o *operation) (record.Record, bool) {
	switch {
	case o.action != actionRead || o.confirmRead || o.turn != clientapi.NoTurn:
		return "", false
	case o.token != 0:
		return p.core.ReadFenced(o.key, o.token)
	default:
		return p.core.ReadLocal(o.key)
	}
}

func checkLocalRead(p *process, o *operation, current record.Record) {
	if p.cluster.needsConfirmation(o) {
		p.failRule("O7", "answered %v without a confirmation", o)
	}
	checkReadExpiry(p, o, current)
}

func checkReadExpiry(p *process, o *operation, current record.Record) {
	if current.NextExpiry() != 0 && !p.core.Now().IsSynchronized() {
		p.failRule("T3", "answered %v, whose record has a deadline, without cluster time", o)
	}
}

func (a *attempt) handleDone(request *owner.Request) {
	p := a.process
	if p.isDead {
		return
	}
	if a.isDone {
		a.history.cluster.fail("%v completed twice", a.operation)
	}
	p.attempts = slices.DeleteFunc(p.attempts, func(other *attempt) bool { return other == a })
	p.step.completed = append(p.step.completed, a)
	if errors.Is(request.Err, clientapi.ErrFenced) && request.GetAction() == clientapi.Execute && !a.operation.hasOtherProcess && // O15
		slices.ContainsFunc(p.handles, func(h *owner.Handle) bool {
			return h.Key() == request.Key && h.Token() == request.GetToken() && h.LossReason() == clientapi.NotLost
		}) {
		a.history.cluster.fail("H7: %v was fenced, but its handle has not ended", a.operation)
	}
	if errors.Is(request.Err, clientapi.ErrFenced) && request.GetAction() == clientapi.Execute && request.GetToken() == 0 {
		a.history.cluster.fail("O15: %v was fenced, but has no token", a.operation)
	}
	if request.Err != nil {
		a.finish(result{}, request.Err)
		return
	}
	if a.operation.hasFailingWrite {
		a.finish(result{}, errFailedWrite)
		return
	}
	if request.GetHandle() != nil {
		p.handles = append(p.handles[max(0, len(p.handles)+1-maxRetainedHandles):], request.GetHandle())
	}
	a.finish(a.operation.parseResult(request), nil)
}

// abandon ends an attempt whose process has died.
func (a *attempt) abandon() { a.finish(result{}, errProcessDied) }

func (a *attempt) finish(returned result, err error) {
	c, o := a.history.cluster, a.operation
	a.isDone, a.err, a.endIndex = true, err, a.history.lastIndex
	if o.outcome == outcomeSucceeded {
		a.checkRepeat(returned, err)
	} else {
		o.result, o.err, o.outcome = returned, err, a.classify(err)
		a.history.recordReturn(o)
	}
	o.checkRefusalIsFinal(c)
	if o.condition.Token != 0 && errors.Is(err, clientapi.ErrFenced) {
		a.history.checkRefusal(o)
	}
	if c.trace != nil {
		c.tracef("return %s #%d %s: %s", a.process.node.name, o.id, o.key, o.describeOutcome())
	}
	c.schedule(0, a.then)
}

// checkRepeat checks an attempt that follows a result of its request id.
func (a *attempt) checkRepeat(returned result, err error) {
	c, o := a.history.cluster, a.operation
	if isConflict := o.action == actionUpdate && !o.result.isApplied; isConflict {
		if returned.isApplied {
			c.fail("O15: %v had a conflict, and its repeat with the same revision was applied", o)
		}
	} else if err == nil && returned != o.result || errors.Is(err, clientapi.ErrFenced) {
		c.fail("O14: %v returned %+v, and its repeat returned %+v, %v", o, o.result, returned, err)
	}
}

// classify combines err with the outcome of earlier attempts.
func (a *attempt) classify(err error) outcome {
	o := a.operation
	switch {
	case err == nil:
		return outcomeSucceeded
	case errors.Is(err, clientapi.ErrFenced), errors.Is(err, clientapi.ErrStaleGeneration):
		// This answer covers earlier attempts with the same request id too.
		return outcomeNotApplied
	case errors.Is(err, clientapi.ErrUnavailable):
		return o.outcome
	case !errors.Is(err, clientapi.ErrOutcomeUnknown):
		a.history.cluster.fail("%v failed with an error of no class: %v", o, err)
	}
	// The specification never requires that a token has ended, so an acquire or
	// a release that returned nothing has no effect on it.
	if o.action == actionRead || o.action >= actionAcquire && !o.setsValue {
		return outcomeNotApplied
	}
	return outcomeUnknown
}
