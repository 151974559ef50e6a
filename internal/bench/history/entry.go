// Package history records what clients sent and received, and checks that
// record against the store's promises.
//
// A checked record has two independent fields: a payload, which every update
// replaces with a unique value, and a counter, which every increment raises by
// one. Unique values identify the write that each read observed, so the check
// takes O(n log n) time where general linearizability checking is NP-complete.
// Records are independent, so disjoint key sets are checked in parallel.
package history

import (
	"fmt"
	"math"
	"time"
)

// Kind is the type of a call.
type Kind uint8

// The kinds of calls.
const (
	// KindNone marks the end of an operation without describing a call. Count is
	// the Kind of the call that would have completed it.
	KindNone Kind = iota
	// KindAcquire returns Token. Count is the generation that it presented.
	KindAcquire
	// KindRead returns WriteID and Count. Both are 0 if the record is absent.
	KindRead
	// KindUpdate replaces the payload with the one named by WriteID.
	KindUpdate
	// KindIncrement returns the new Count. WriteID is its request id, or 0.
	KindIncrement
	// KindLock takes the lock for the holder WriteID, which no other KindLock
	// uses. Count is 1 if it was granted, else 0.
	KindLock
	// KindUnlock releases the lock of the holder WriteID. Count is 1 if that
	// holder had it, else 0.
	KindUnlock
	KindDelete

	// KindCount is the number of kinds.
	KindCount = int(KindDelete) + 1
)

// IsWrite reports whether calls of this kind change a record.
func (k Kind) IsWrite() bool { return k >= KindUpdate }

func (k Kind) String() string {
	return [...]string{"none", "acquire", "read", "update", "increment", "lock", "unlock", "delete"}[k]
}

// Outcome is what a client learned about a call.
type Outcome uint8

// The outcomes. The zero value marks an unused entry of a file.
const (
	// OutcomeUnknown also covers a call that never returned.
	OutcomeUnknown Outcome = iota + 1
	OutcomeOK
	// OutcomeRefused is a retryable refusal: the call was not applied.
	OutcomeRefused
	// OutcomeFenced is a refusal of an old token or generation.
	OutcomeFenced
	// OutcomeCorrupt is a reply that no sequence of writes can explain.
	OutcomeCorrupt
)

func (o Outcome) String() string {
	return [...]string{"unused", "unknown", "ok", "refused", "fenced", "corrupt"}[o]
}

// Class is the purpose of the operation that made a call. An operation is one
// or more calls, retries included.
type Class uint8

// The classes. Those up to ClassUnlock are timed.
const (
	ClassRead Class = iota
	ClassWrite
	ClassTakeover
	ClassRemote
	// ClassCreate acquires and writes the record of a new device.
	ClassCreate
	ClassHot
	// ClassUnlock releases the lock that an operation of another class took.
	ClassUnlock
	// ClassStale uses the handle of a connection that has been replaced.
	ClassStale
	// ClassProbe makes a call only for the checker: it contends for a lock that
	// is held, repeats a request id, or tests whether a handle is lost.
	ClassProbe
	ClassLoad
	ClassFinalRead

	// TimedClassCount is the number of timed classes.
	TimedClassCount = int(ClassUnlock) + 1
)

func (c Class) String() string {
	return [...]string{"read", "write", "takeover", "remote", "create", "hot", "unlock", "stale", "probe", "load", "final_read"}[c]
}

// Completion is how an operation ended.
type Completion uint8

// The completions. The zero value marks a call that did not end its operation.
const (
	Succeeded Completion = iota + 1
	// Superseded means that the device had connected elsewhere and the store
	// said so, which is the correct and final answer.
	Superseded
	// Failed means that the operation never succeeded.
	Failed
)

// CombinedWithWrite is the WriteID of an acquire that was one call with a write,
// which has an entry too.
const CombinedWithWrite = 1

// Never is the return time of a call that may still take effect.
const Never = time.Duration(math.MaxInt64)

// Entry is one call. Files hold entries in their memory layout, so an Entry
// has no pointers and no padding. Times are readings of the cluster clock.
type Entry struct {
	Invoked  time.Duration
	Returned time.Duration
	// Token is the fencing token of the handle, or 0 for a call by key.
	Token   uint64
	WriteID uint64
	Key     uint32
	Count   uint32
	// ScheduledLag and StartedLag are the microseconds from the operation's
	// scheduled time, and from its first call, to Invoked.
	ScheduledLag uint32
	StartedLag   uint32
	Node         uint16
	// RetryCount is the number of repeated calls and lookups of the operation.
	RetryCount uint16
	Kind       Kind
	Class      Class
	Outcome    Outcome
	Completion Completion
}

// ScheduledAt returns the time for which the entry's operation was scheduled.
func (e *Entry) ScheduledAt() time.Duration {
	return e.Invoked - time.Duration(e.ScheduledLag)*time.Microsecond
}

// StartedAt returns the time of the first call of the entry's operation.
func (e *Entry) StartedAt() time.Duration {
	return e.Invoked - time.Duration(e.StartedLag)*time.Microsecond
}

func (e *Entry) String() string {
	returned := "never"
	if e.Returned != Never {
		returned = fmt.Sprintf("%.6f", e.Returned.Seconds())
	}
	return fmt.Sprintf("%s{class=%s node=%d token=%d write_id=%#x count=%d outcome=%s invoked=%.6f returned=%s}",
		e.Kind, e.Class, e.Node, e.Token, e.WriteID, e.Count, e.Outcome, e.Invoked.Seconds(), returned)
}

const (
	writeIDNodeShift  = 48
	writeIDStartShift = 36
)

// MakeFirstWriteID returns the first of the consecutive write ids that belong
// to one process of a node. startNumber tells that node's processes apart.
func MakeFirstWriteID(node, startNumber int) uint64 {
	return uint64(node)<<writeIDNodeShift | uint64(startNumber)<<writeIDStartShift | 1
}

// getWriterNode returns the node that generated writeID.
func getWriterNode(writeID uint64) int { return int(writeID >> writeIDNodeShift) }
