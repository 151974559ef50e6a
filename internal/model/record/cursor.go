package record

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// Cursor is the position after one entry of a queue (Q3).
type Cursor struct {
	Sequence uint64
	// queueID is the encoded id of the queue, or "" if the cursor is only a number.
	queueID string
}

// ErrCursorRequired refuses a request that has a plain sequence number and no token.
var ErrCursorRequired = errors.New("a queue cursor is required without a token, because a sequence number can match a later queue")

// HasQueueIDs reports whether every node of a cluster with formatVersion returns and checks the ids of queues.
func HasQueueIDs(formatVersion uint32) bool { return formatVersion >= queueFormatVersion }

// cursorFormat is the text of a cursor with a queue id.
const cursorFormat = "%d@%x.%x"

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (cursor Cursor, isValid bool) {
	if !strings.Contains(text, "@") {
		sequence, err := strconv.ParseUint(text, 10, 64)
		return Cursor{Sequence: sequence}, err == nil
	}
	var id versioned.Version
	_, err := fmt.Sscanf(text, cursorFormat, &cursor.Sequence, &id.Sequence, &id.Counter)
	cursor.queueID = string(appendVersion(nil, id))
	return cursor, err == nil && cursor.Sequence <= maxSequence && cursor.String() == text
}

// HasQueueID reports whether the cursor is more than a number.
func (c Cursor) HasQueueID() bool { return c.queueID != "" }

// String returns the sequence number in decimal, followed by the queue's id if there is one.
func (c Cursor) String() string {
	if !c.HasQueueID() {
		return strconv.FormatUint(c.Sequence, 10)
	}
	id := readVersion(c.queueID)
	return fmt.Sprintf(cursorFormat, c.Sequence, id.Sequence, id.Counter)
}

// unknownQueueID is the id of a queue that was created before format 4.
var unknownQueueID = string(make([]byte, versionBytes))

// GetCursor returns the cursor of the entry with that sequence number.
func (q Queue) GetCursor(sequence uint64) Cursor {
	if q.id == "" {
		return Cursor{sequence, unknownQueueID}
	}
	return Cursor{sequence, q.id}
}

// CheckCursor returns how many entries after cursor are no longer in the queue. It fails
// with ErrQueueReset if cursor belongs to another queue.
func (q Queue) CheckCursor(cursor Cursor) (missedCount uint64, err error) {
	if result := q.checkForReset(cursor); result.Failure != NoFailure {
		return 0, result.Err()
	}
	return q.trimmedSequence - min(cursor.Sequence, q.trimmedSequence), nil
}

func (q Queue) checkForReset(cursor Cursor) Result {
	if cursor.HasQueueID() && cursor.Sequence != 0 && cursor != q.GetCursor(cursor.Sequence) {
		return newFailure(FailureQueueReset, "the cursor belongs to an earlier queue of the key")
	}
	if q.lastSequence < cursor.Sequence && cursor.Sequence < maxSequence {
		return newFailure(FailureQueueReset, "the cursor is %d, and the last sequence number is %d", cursor.Sequence, q.lastSequence)
	}
	return Result{}
}

// GetCursor returns the parameter of a trim or a read of the queue.
func (o *Operation) GetCursor() Cursor { return Cursor{uint64(o.Number), o.Expected} }

// HasPlainSequence reports whether o reads or trims a queue at a sequence number without a queue id.
// 0 and maxSequence or more do not count, because they mean the same in every queue.
func (o *Operation) HasPlainSequence() bool {
	cursor := o.GetCursor()
	return (o.Kind == KindReadQueue || o.Kind == KindTrimQueue) && !cursor.HasQueueID() && cursor.Sequence != 0 && cursor.Sequence < maxSequence
}

// WithQueueID returns o, which reads the queue, as a ReadQueueWithID.
func (o Operation) WithQueueID() Operation { return o.With(returnsQueueID) }

// HasQueueID reports whether DecodeQueue finds the queue's id in result.
func (o *Operation) HasQueueID(result *Result) bool {
	return result.Number < 0 || o.hasFlag(returnsQueueID)
}

// GetResultFlags returns the flags of o on which the meaning of a result of format 5 depends (O16).
// A page has the queue's id, whether or not its read has asked for it.
func (o *Operation) GetResultFlags() Flags { return o.Flags &^ (MustSucceed | returnsQueueID) }

// selectQueueID returns the id of the queue that follows previous. Versions never repeat for a key, even after a purge.
func (c *Context) selectQueueID(previous Queue) string {
	if previous.lastSequence != 0 || c.FormatVersion < queueFormatVersion {
		return previous.id
	}
	return string(appendVersion(nil, cmp.Or(c.newQueueID, c.Version)))
}
