package simulator

import (
	"fmt"
	"strings"

	"github.com/roamkv/roamkv/internal/model/record"
)

// fieldName holds the integer of a record that has a queue, which only a hash can.
const fieldName = "value"

// queueState is a queue in a comparable form.
type queueState struct {
	lastSequence uint64
	// entries has "sequence:value," for each entry.
	entries string
}

func (q queueState) enqueue(value int64) queueState {
	return queueState{q.lastSequence + 1, fmt.Sprintf("%s%d:%d,", q.entries, q.lastSequence+1, value)}
}

func (q queueState) trim(sequence uint64) queueState {
	for first := q.lastSequence + 1 - uint64(strings.Count(q.entries, ",")); first <= min(sequence, q.lastSequence); first++ {
		_, q.entries, _ = strings.Cut(q.entries, ",")
	}
	return q
}

func parseQueue(queue record.Queue) queueState {
	var entries strings.Builder
	for sequence, value := range queue.All() {
		fmt.Fprintf(&entries, "%d:%d,", sequence, parseInteger(value))
	}
	return queueState{queue.LastSequence(), entries.String()}
}

// buildHashWrite returns the operations of o on a hash, or nil if they are those on a string.
// An enqueue also sets the field, with which its entry must commit.
func (o *operation) buildHashWrite() []record.Operation {
	// entryWidth makes a queue long enough for patches.
	const entryWidth = 24
	value := formatInteger(o.getValue())
	set := record.SetField(fieldName, value)
	switch o.action {
	case actionSet:
		return []record.Operation{set}
	case actionSetExpiring:
		return []record.Operation{set, record.SetExpiry(o.timeToLive.Milliseconds())}
	case actionIncrement:
		return []record.Operation{record.IncrementField(fieldName, 1)}
	case actionCompareAndSwap:
		return []record.Operation{record.CompareAndSwapField(fieldName, formatInteger(o.expected.value), value)}
	case actionUpdate:
		return []record.Operation{record.RequireRevision(o.revision), set}
	case actionEnqueue:
		return []record.Operation{set, record.Enqueue(fmt.Sprintf("%0*d", entryWidth, o.getValue()))}
	case actionTrimQueue:
		return []record.Operation{record.TrimQueueThrough(o.getTrimmedCursor())}
	default:
		return nil
	}
}

// getTrimmedSequence keeps up to two of the entries that the client last saw.
func (o *operation) getTrimmedSequence() uint64 {
	last := o.expected.queue.lastSequence
	return last - min(last, uint64(o.id%3))
}

// getTrimmedCursor returns the cursor of getTrimmedSequence in the queue that the client last saw.
func (o *operation) getTrimmedCursor() record.Cursor {
	cursor := o.expectedQueueStart
	cursor.Sequence = o.getTrimmedSequence()
	return cursor
}

// mayTrimOtherQueue reports whether the cursor of o, which is a trim, may have met another queue than its own (Q3).
func (o *operation) mayTrimOtherQueue() bool {
	return o.outcome == outcomeUnknown || o.result.queueStart != o.expectedQueueStart
}
