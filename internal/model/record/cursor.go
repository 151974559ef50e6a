package record

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// Cursor is the position after one entry of a queue (Q3). The zero Cursor precedes every queue.
type Cursor struct {
	Sequence uint64
	// queueID is the encoded id of the queue, or "" in the zero Cursor and in EndCursor.
	queueID string
}

// EndCursor follows the last entry of every queue.
var EndCursor = Cursor{Sequence: maxSequence}

// ErrCursorRequired refuses a text that is not a cursor.
var ErrCursorRequired = errors.New("a queue cursor is required")

// cursorFormat is the text of a cursor with a queue id.
const cursorFormat = "%d@%x.%x"

// ParseCursor is the inverse of Cursor.String. Of plain numbers it accepts only 0, and maxSequence
// and above, because they mean the same in every queue.
func ParseCursor(text string) (Cursor, error) {
	if sequence, err := strconv.ParseUint(text, 10, 64); err == nil {
		if sequence != 0 && sequence < maxSequence {
			return Cursor{}, fmt.Errorf("%w, because the sequence number %d can match a later queue of the key", ErrCursorRequired, sequence)
		}
		return Cursor{Sequence: sequence}, nil
	}
	var cursor Cursor
	var id versioned.Version
	_, err := fmt.Sscanf(text, cursorFormat, &cursor.Sequence, &id.Sequence, &id.Counter)
	if cursor.queueID = string(appendVersion(nil, id)); err != nil || cursor.Sequence > maxSequence || cursor.String() != text {
		return Cursor{}, fmt.Errorf("%w, but got %.64q", ErrCursorRequired, text)
	}
	return cursor, nil
}

func (c Cursor) hasQueueID() bool { return c.queueID != "" }

// String returns the sequence number in decimal, followed by the queue's id if there is one.
func (c Cursor) String() string {
	if !c.hasQueueID() {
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
	if cursor.Sequence == 0 || cursor.Sequence >= maxSequence && !cursor.hasQueueID() {
		return Result{}
	}
	if cursor != q.GetCursor(cursor.Sequence) {
		return newFailure(FailureQueueReset, "the cursor belongs to an earlier queue of the key")
	}
	if q.lastSequence < cursor.Sequence && cursor.Sequence < maxSequence {
		return newFailure(FailureQueueReset, "the cursor is %d, and the last sequence number is %d", cursor.Sequence, q.lastSequence)
	}
	return Result{}
}

// GetCursor returns the parameter of a trim or a read of the queue.
func (o *Operation) GetCursor() Cursor { return Cursor{uint64(o.Number), o.Expected} }

// WithQueueID returns o, which reads the queue, with the flag of a read that names a cursor.
// Every result has the id, but the flag is part of the stored fingerprints (O16).
func (o Operation) WithQueueID() Operation { return o.With(returnsQueueID) }

// GetResultFlags returns the flags of o on which the meaning of a result depends (O16).
// A page has the queue's id, whether or not its read has asked for it.
func (o *Operation) GetResultFlags() Flags { return o.Flags &^ (MustSucceed | returnsQueueID) }

// selectQueueID returns the id of the queue that follows previous. Versions never repeat for a key, even after a purge.
func (c *Context) selectQueueID(previous Queue) string {
	if previous.lastSequence != 0 {
		return previous.id
	}
	return string(appendVersion(nil, cmp.Or(c.newQueueID, c.Version)))
}
