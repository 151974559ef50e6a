package simulator

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// action is what an operation does to a record that holds an integer, and has
// one lock and perhaps a queue.
type action int

const (
	actionRead action = iota
	actionSet
	actionSetExpiring
	actionIncrement
	actionCompareAndSwap
	actionUpdate
	actionDelete
	actionSetIdleTimeout
	actionLock
	actionUnlock
	actionEnqueue
	actionTrimQueue
	actionAcquire
	actionRelease
	actionLocate
	actionCount
)

var actionNames = [actionCount]string{
	"read", "set", "set expiring", "increment", "compare-and-swap", "update", "delete",
	"set idle timeout", "lock", "unlock", "enqueue", "trim queue", "acquire", "release", "locate",
}

const (
	lockName = "lock"
	// valueSpacing keeps the value of each write apart from increments of others.
	valueSpacing = 1000
)

// outcome is what a client knows about an operation.
type outcome int

const (
	outcomeNotApplied outcome = iota
	outcomeUnknown
	outcomeSucceeded
)

// snapshot is the observable state of a record.
type snapshot struct {
	// value is 0 if the record does not exist.
	value int64
	// lockHolder is the id of the operation that holds the lock, or 0.
	lockHolder int64
	queue      queueState
}

// operation is one entry of the history. With a request id it may span attempts
// on several nodes.
type operation struct {
	id     int64
	key    string
	action action
	// token is that of the handle, or 0 for an operation by key.
	token       uint64
	generation  uint64
	condition   clientapi.Condition
	options     clientapi.TokenOptions
	isAbandoned bool
	// attempts has those of an acquire.
	attempts []*attempt
	// notifiedVersion is the newest version that an acquire's holder has found after a notice.
	notifiedVersion versioned.Version
	// setsValue makes an acquire carry the read and the write of an actionSet.
	setsValue bool
	// hasFailingWrite makes it carry that write and one that fails.
	hasFailingWrite bool
	// isUndelivered is set for an acquire whose reply is never sent (H21).
	isUndelivered bool
	isHash        bool
	timeToLive    time.Duration
	// holderWidth pads the holder of a lock, which makes a record large enough for patches.
	holderWidth int
	hasID       bool
	// idTime is the time of the id. It is that of the call unless a test sets another.
	idTime      time.Time
	confirmRead bool
	turn        clientapi.Turn
	isUnordered bool
	// process is the one that ran the operation in order with its others, or nil.
	process *process
	// expected is what a compare-and-swap, an update or an unlock last saw.
	expected snapshot
	revision versioned.Version
	// expectedQueueStart is the queueStart that came with expected.
	expectedQueueStart record.Cursor

	// isScan marks a read that observes only the value.
	isScan bool
	// firstProcess received the first attempt, and hasOtherProcess is set once another has received one.
	firstProcess    *process
	hasOtherProcess bool
	// refusedToken is the token under which a concurrent repeat was fenced, or 0.
	refusedToken uint64
	// followsAcquire is set if an acquire of the key may have run before the operation.
	followsAcquire bool

	// callIndex and returnIndex order the events that have the same time.
	callIndex, returnIndex int64
	calledAt, returnedAt   time.Duration
	outcome                outcome
	result                 result
	// err is the error of the last attempt.
	err error
}

// result is what a successful operation returned.
type result struct {
	// queueStart has the id of the observed queue.
	queueStart record.Cursor
	// observed is the state just before the operation, which it reads atomically.
	observed    snapshot
	revision    versioned.Version
	isApplied   bool
	lockVersion versioned.Version
	token       uint64
}

func (o *operation) getValue() int64 { return o.id * valueSpacing }

// isIdentifiable reports whether every effect of o shows o's id to a later read.
func (o *operation) isIdentifiable() bool {
	return o.setsValue || o.action == actionSet || o.action == actionCompareAndSwap || o.action == actionUpdate || o.action == actionLock
}

// getAmbiguity returns about how often an unknown outcome of o doubles the checker's
// search. Every order of enqueues is another state.
func (o *operation) getAmbiguity() int {
	switch {
	case o.action == actionEnqueue:
		return 2
	case o.action > actionRead && o.action < actionAcquire && !o.isIdentifiable():
		return 1
	}
	return 0
}

func (o *operation) String() string {
	return fmt.Sprintf("#%d %s %s token=%#x generation=%d condition=%#x sets=%t ttl=%v id=%t confirm=%t turn=%d expected=%v",
		o.id, o.key, actionNames[o.action], o.token, o.generation, o.condition, o.setsValue, o.timeToLive, o.hasID, o.confirmRead, o.turn, o.expected)
}

func (o *operation) describeOutcome() string {
	switch o.outcome {
	case outcomeSucceeded:
		return fmt.Sprintf("observed=%v applied=%t token=%#x", o.result.observed, o.result.isApplied, o.result.token)
	case outcomeUnknown:
		return fmt.Sprintf("unknown (%v)", o.err)
	default:
		return fmt.Sprintf("not applied (%v)", o.err)
	}
}

func (o *operation) buildRequest() owner.Request {
	request := owner.Request{Key: o.key, ConfirmRead: o.confirmRead, Unordered: o.isUnordered}
	switch o.action {
	case actionAcquire:
		acquire := &owner.Acquire{Generation: o.generation, Condition: o.condition, Options: o.options}
		if o.setsValue || o.hasFailingWrite {
			set := operation{id: o.id, action: actionSet, isHash: o.isHash}
			acquire.Operations = append([]record.Operation{record.Read()}, set.buildWrite()...)
		}
		if o.hasFailingWrite {
			acquire.Operations = append(acquire.Operations, record.Increment(math.MaxInt64))
		}
		request.Payload = acquire
	case actionRelease:
		request.Payload = &owner.Release{Token: o.token, IsAbandoned: o.isAbandoned}
	case actionLocate:
		request.Payload = new(owner.Locate)
	default:
		step := owner.Step{Operations: append([]record.Operation{record.Read()}, o.buildWrite()...)}
		request.Payload = &owner.Execute{Step: step, Token: o.token, Turn: o.turn}
	}
	if o.hasID {
		request.GetStep().RequestID = o.getRequestID()
	}
	return request
}

func (o *operation) getRequestID() string {
	return clientapi.FormatTimedRequestID(o.idTime, formatInteger(o.id))
}

func (o *operation) buildWrite() []record.Operation {
	if o.isHash {
		if operations := o.buildHashWrite(); operations != nil {
			return operations
		}
	}
	value := formatInteger(o.getValue())
	switch o.action {
	case actionSet, actionSetExpiring:
		return []record.Operation{record.Set(value, o.timeToLive.Milliseconds())}
	case actionIncrement:
		return []record.Operation{record.Increment(1)}
	case actionCompareAndSwap:
		return []record.Operation{record.CompareAndSwap(formatInteger(o.expected.value), value)}
	case actionUpdate:
		return []record.Operation{record.RequireRevision(o.revision), record.Replace(record.Record("").WithValue(value))}
	case actionDelete:
		return []record.Operation{record.Delete()}
	case actionSetIdleTimeout:
		return []record.Operation{record.SetIdleTimeout(o.timeToLive.Milliseconds())}
	case actionLock:
		return []record.Operation{record.AcquireLock(lockName, o.formatHolder(o.id), o.timeToLive.Milliseconds())}
	case actionUnlock:
		return []record.Operation{record.ReleaseLock(lockName, o.formatHolder(o.expected.lockHolder), "")}
	default:
		return nil
	}
}

// parseResult returns the result of a request that succeeded.
func (o *operation) parseResult(request *owner.Request) result {
	var parsed result
	if len(request.GetOperations()) > 0 {
		last := &request.GetResults()[len(request.GetResults())-1]
		parsed = parseRecord(request.GetResults()[0].Record())
		parsed.isApplied = last.Applied
		if o.action == actionLock {
			parsed.lockVersion = last.Lock().Version
		}
	}
	if o.action == actionAcquire {
		parsed.token = request.GetHandle().Token()
	}
	return parsed
}

func parseRecord(current record.Record) result {
	lock, _ := current.Lock(lockName)
	value, isHash := current.Field(fieldName)
	if !isHash {
		value = current.Value()
	}
	return result{observed: snapshot{parseInteger(value), parseInteger(lock.Holder), parseQueue(current.Queue())}, revision: current.Revision(),
		queueStart: current.Queue().GetCursor(0)}
}

func (o *operation) formatHolder(id int64) string { return fmt.Sprintf("%0*d", o.holderWidth, id) }

func formatInteger(value int64) string { return strconv.FormatInt(value, 10) }

// parseInteger returns 0 for the empty string, and -1, which no operation
// writes, for any other string that is not an integer.
func parseInteger(text string) int64 {
	if text == "" {
		return 0
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return -1
	}
	return value
}
