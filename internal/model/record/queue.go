package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"strconv"
)

const (
	// fieldReserveDivisor gives the fraction of the size limit that a backlog of entries
	// leaves free, so that a session can still write its fields: 16 KiB by default.
	fieldReserveDivisor = 64
	// maxSequence is the highest sequence number. As a cursor, it means the end of any queue.
	maxSequence = math.MaxInt64
)

// Queue is a run of entries with consecutive sequence numbers.
type Queue struct {
	// The entries have the sequence numbers above trimmedSequence, up to lastSequence.
	trimmedSequence, lastSequence uint64
	entries                       string
	// id is the encoded version at which the numbering began, or "" if that was before format 4 (Q3).
	id string
	// exists is false if the record has no queue, or only the numbering of a removed one.
	exists bool
}

// Enqueue appends an entry to the queue of a hash, and returns its sequence number in Number.
func Enqueue(value string) Operation { return Operation{Kind: KindEnqueue, Value: value} }

// EnqueueWithLimit is an Enqueue that fails with ErrQueueFull if the queue would exceed
// maxCount entries, maxBytes or its share of the record. A limit of 0 means none.
func EnqueueWithLimit(value string, maxCount, maxBytes int64) Operation {
	return Operation{Kind: KindEnqueueWithLimit, Value: value, Number: maxCount, SecondNumber: maxBytes}
}

// TrimQueueThrough removes the entries up to and including that of cursor, and returns their
// count in Number. It fails with ErrQueueReset if cursor belongs to another queue.
func TrimQueueThrough(cursor Cursor) Operation {
	return Operation{Kind: KindTrimQueue, Number: int64(cursor.Sequence), Expected: cursor.queueID}
}

// ReadQueue returns, for DecodeQueue, up to maxCount entries that follow cursor.
// It fails with ErrQueueReset if cursor belongs to another queue.
func ReadQueue(cursor Cursor, maxCount uint64) Operation {
	read := Operation{Kind: KindReadQueue, Number: int64(cursor.Sequence), SecondNumber: int64(maxCount), Expected: cursor.queueID}
	if cursor.hasQueueID() {
		return read.WithQueueID()
	}
	return read
}

// Queue returns the queue of the record, which is the zero Queue if it has none.
func (r Record) Queue() Queue { return r.decode().queue }

// TrimRemovedQueue returns the record without the numbering of a removed queue.
func (r Record) TrimRemovedQueue() Record {
	if !r.hasSection(hasQueue) || !r.Queue().isRemoved() {
		return r
	}
	decoded := r.decode()
	decoded.queue = Queue{}
	return decoded.encode(decoded.contents)
}

// WithPortableQueue returns the record without what only its owner may set: the id of
// its queue, and the numbering of a removed one.
func (r Record) WithPortableQueue() Record {
	if r = r.TrimRemovedQueue(); r.Queue().id == "" {
		return r
	}
	decoded := r.decode()
	decoded.queue.id = ""
	return decoded.encode(decoded.contents)
}

// DecodeQueue returns the entries in the result of o, which reads the queue, and how many
// entries between the cursor and those are no longer in the queue.
//
// A page has the complement of the sequence number before its entries in Number, and in Value the
// queue's id, the missed count in decimal and the entries. So it does not depend on o, which may be a repeat (O16).
// A request log of format 4 has results that are no pages.
func (o *Operation) DecodeQueue(result *Result) (queue Queue, missedCount uint64, err error) {
	queue = Queue{trimmedSequence: uint64(result.Number), entries: result.Value, exists: result.Found}
	isPage, missedText := result.Number < 0, "0"
	if isPage || o.hasFlag(returnsQueueID) {
		queue.id, queue.entries, _ = cutString(result.Value)
	}
	if isPage {
		queue.trimmedSequence = ^queue.trimmedSequence
		missedText, queue.entries, _ = cutString(queue.entries)
	}
	count, isValid := countStrings(queue.entries)
	queue.lastSequence = queue.trimmedSequence + uint64(count)
	if missedCount, err = strconv.ParseUint(missedText, 10, 64); err != nil || !isValid || queue.id != "" && len(queue.id) != versionBytes {
		return Queue{}, 0, fmt.Errorf("%w: the result does not belong to this read of the queue", ErrInvalidOperation)
	}
	if !isPage {
		missedCount, err = queue.CheckCursor(o.GetCursor())
	}
	return queue, missedCount, err
}

// Len returns the number of entries.
func (q Queue) Len() int { return int(q.lastSequence - q.trimmedSequence) }

// Exists reports whether the record has a queue, which may be empty, and not only the numbering of a removed one.
func (q Queue) Exists() bool { return q.exists }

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
		q.trimmedSequence, q.entries = q.lastSequence, ""
		return q
	}
	for ; q.trimmedSequence < sequence; q.trimmedSequence++ {
		_, q.entries, _ = cutString(q.entries)
	}
	return q
}

// remove returns what remains of a removed queue: its id and its last sequence number.
func (q Queue) remove() Queue { return Queue{id: q.id}.renumberAfter(q.lastSequence) }

func (q Queue) isRemoved() bool { return !q.exists && q.lastSequence != 0 }

// renumberAfter raises the sequence numbers, if necessary, so that all follow sequence.
func (q Queue) renumberAfter(sequence uint64) Queue {
	if q.trimmedSequence < sequence {
		q.trimmedSequence, q.lastSequence = sequence, sequence+uint64(q.Len())
	}
	return q
}

// keepNewest returns the newest entries that fit in maxCount and maxBytes.
func (q Queue) keepNewest(maxCount, maxBytes int64) Queue {
	for q.Len() > 0 && (int64(q.Len()) > maxCount || int64(len(q.entries)) > maxBytes) {
		q = q.SkipThrough(q.trimmedSequence + 1)
	}
	return q
}

func (q Queue) isValid() bool {
	count, isValid := countStrings(q.entries)
	return isValid && (q.id == "" || len(q.id) == versionBytes) && q.lastSequence != 0 && q.trimmedSequence <= q.lastSequence && uint64(count) == q.lastSequence-q.trimmedSequence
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
	return len(base) - len(kept.entries) - len(kept.id) - len(before.contents), len(next) - len(after.queue.id) - after.measureContents()
}

// applyQueueLimit frees addedBytes in the queue, or returns the failure of operation (Q4).
func (e *editor) applyQueueLimit(operation *Operation, addedBytes int) Result {
	maxCount, maxBytes := cmp.Or(operation.Number, math.MaxInt64), cmp.Or(operation.SecondNumber, math.MaxInt64)
	if size := len(e.contents) + addedBytes; size > e.context.MaxBytes {
		return e.newSizeFailure(uint64(size))
	}
	maxBytes = min(maxBytes, int64(max(0, e.context.MaxBytes-e.context.MaxBytes/fieldReserveDivisor-len(e.contents))))
	if int64(addedBytes) > maxBytes {
		return newFailure(FailureTooLarge, "the entry takes %d bytes, and the queue's limit is %d", addedBytes, maxBytes)
	}
	kept := e.queue.keepNewest(maxCount-1, maxBytes-int64(addedBytes))
	switch {
	case kept.Len() == e.queue.Len() || operation.hasFlag(DropOldest):
		e.queue = kept
		return Result{}
	case int64(e.queue.Len()) >= maxCount:
		return newFailure(FailureQueueFull, "it has %d entries, and the limit is %d", e.queue.Len(), maxCount)
	}
	result := newFailure(FailureQueueFull, "the queue would have %d bytes, and the limit is %d", len(e.queue.entries)+addedBytes, maxBytes)
	if operation.Kind == KindEnqueue {
		result.Failure = FailureTooLarge
	}
	return result
}

func (e *editor) enqueue(operation *Operation) Result {
	addedBytes := getEncodedSize(operation.Value)
	if result := e.applyQueueLimit(operation, addedBytes); result.Failure != NoFailure {
		return result
	}
	if e.queue.lastSequence >= maxSequence {
		return Result{Failure: FailureOverflow}
	}
	e.queue.id = e.context.selectQueueID(e.queue)
	e.queue.lastSequence, e.queue.exists = e.queue.lastSequence+1, true
	result := Result{Found: e.exists(), Number: int64(e.queue.lastSequence)}
	e.contentType, e.revision, e.changed = TypeHash, e.context.Version, true
	var length [binary.MaxVarintLen64]byte
	e.record = e.encodeWithNewEntry(viewString(binary.AppendUvarint(length[:0], uint64(len(operation.Value)))), operation.Value, e.contents)
	return result
}

func (e *editor) trimQueue(operation *Operation) Result {
	if result := e.queue.checkForReset(operation.GetCursor()); result.Failure != NoFailure {
		return result
	}
	kept := e.queue.SkipThrough(uint64(operation.Number))
	result := Result{Found: e.exists(), Number: int64(e.queue.Len() - kept.Len())}
	if result.Number > 0 {
		e.queue = kept
		e.commit(e.contents)
	}
	return result
}

func (e *editor) readQueue(operation *Operation) Result {
	cursor := operation.GetCursor()
	if result := e.queue.checkForReset(cursor); result.Failure != NoFailure {
		return result
	}
	unread := e.queue.SkipThrough(cursor.Sequence)
	rest := unread.SkipThrough(unread.trimmedSequence + min(uint64(operation.SecondNumber), uint64(unread.Len())))
	missedCount, _ := e.queue.CheckCursor(cursor)
	header := appendString(appendString(nil, e.queue.id), strconv.FormatUint(missedCount, 10))
	return Result{Found: e.exists(), Number: ^int64(unread.trimmedSequence), Value: string(header) + unread.entries[:len(unread.entries)-len(rest.entries)]}
}
