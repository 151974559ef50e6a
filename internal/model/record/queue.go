package record

import (
	"encoding/binary"
	"iter"
	"math"
)

// Queue is a run of entries with consecutive sequence numbers.
type Queue struct {
	// The entries have the sequence numbers above trimmedSequence, up to lastSequence.
	trimmedSequence, lastSequence uint64
	entries                       string
}

// Enqueue appends an entry to the queue of a hash, and returns its sequence number in Number.
func Enqueue(value string) Operation { return Operation{Kind: KindEnqueue, Value: value} }

// TrimQueue removes the entries up to and including sequence, and returns their count in Number.
func TrimQueue(sequence uint64) Operation {
	return Operation{Kind: KindTrimQueue, Number: int64(sequence)}
}

// ReadQueue returns in Result.Queue() up to maxCount entries that follow afterSequence.
func ReadQueue(afterSequence, maxCount uint64) Operation {
	return Operation{Kind: KindReadQueue, Number: int64(afterSequence), SecondNumber: int64(maxCount)}
}

// Queue returns the queue of the record, which is the zero Queue if it has none.
func (r Record) Queue() Queue { return r.decode().queue }

// Queue returns the result of ReadQueue.
func (r *Result) Queue() Queue {
	count, _ := countStrings(r.Value)
	return Queue{trimmedSequence: uint64(r.Number), lastSequence: uint64(r.Number) + uint64(count), entries: r.Value}
}

// Len returns the number of entries.
func (q Queue) Len() int { return int(q.lastSequence - q.trimmedSequence) }

// LastSequence returns the sequence number of the last entry, even if that was trimmed.
func (q Queue) LastSequence() uint64 { return q.lastSequence }

// All iterates over the sequence numbers and values of the entries.
func (q Queue) All() iter.Seq2[uint64, string] {
	return func(yield func(uint64, string) bool) {
		for sequence, rest := q.trimmedSequence+1, q.entries; rest != ""; sequence++ {
			var value string
			if value, rest, _ = cutString(rest); !yield(sequence, value) {
				return
			}
		}
	}
}

// SkipThrough returns the entries that follow sequence.
func (q Queue) SkipThrough(sequence uint64) Queue {
	if sequence >= q.lastSequence {
		return Queue{trimmedSequence: q.lastSequence, lastSequence: q.lastSequence}
	}
	for ; q.trimmedSequence < sequence; q.trimmedSequence++ {
		_, q.entries, _ = cutString(q.entries)
	}
	return q
}

func (q Queue) exists() bool { return q.lastSequence != 0 }

func (q Queue) isValid() bool {
	count, isValid := countStrings(q.entries)
	return isValid && q.exists() && q.trimmedSequence <= q.lastSequence && uint64(count) == q.lastSequence-q.trimmedSequence
}

// AlignQueues returns where the first queue entry that two states of a record
// have in common starts in each, or zeros if there is none.
func AlignQueues(base, next string) (baseOffset, nextOffset int) {
	if !Record(base).hasSection(hasQueue) || !Record(next).hasSection(hasQueue) {
		return 0, 0
	}
	before, after := Record(base).decode(), Record(next).decode()
	kept := before.queue.SkipThrough(after.queue.trimmedSequence)
	if kept.entries == "" {
		return 0, 0
	}
	return len(base) - len(kept.entries) - len(before.contents), len(next) - after.measureContents()
}

func (e *editor) enqueue(operation *Operation) Result {
	addedBytes := getEncodedSize(operation.Value)
	if size := e.measureContents() + addedBytes; e.isTooLarge(size) {
		return e.newSizeFailure(uint64(size))
	}
	if e.queue.lastSequence >= math.MaxInt64 {
		return Result{Failure: FailureOverflow}
	}
	e.queue.lastSequence++
	result := Result{Found: e.exists(), Number: int64(e.queue.lastSequence)}
	e.contentType, e.revision, e.changed = TypeHash, e.context.Version, true
	var length [binary.MaxVarintLen64]byte
	e.record = e.encodeWithLongerQueue(addedBytes,
		viewString(binary.AppendUvarint(length[:0], uint64(len(operation.Value)))), operation.Value, e.contents)
	return result
}

func (e *editor) trimQueue(operation *Operation) Result {
	kept := e.queue.SkipThrough(uint64(operation.Number))
	result := Result{Found: e.exists(), Number: int64(e.queue.Len() - kept.Len())}
	if result.Number > 0 {
		e.queue = kept
		e.commit(e.contents)
	}
	return result
}

func (e *editor) readQueue(operation *Operation) Result {
	unread := e.queue.SkipThrough(uint64(operation.Number))
	rest := unread.SkipThrough(unread.trimmedSequence + min(uint64(operation.SecondNumber), uint64(unread.Len())))
	return Result{Found: e.exists(), Number: int64(unread.trimmedSequence), Value: unread.entries[:len(unread.entries)-len(rest.entries)]}
}
