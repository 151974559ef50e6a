package roamkv

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/record"
)

// QueueCursor is the position after one entry of a queue, as [Record.ReadQueue] returns it. Unlike a
// sequence number, it also identifies the queue, so a later queue of the same key refuses it with
// [ErrQueueReset]. Cursors are comparable, and can be stored as text.
//
// The zero cursor precedes the first entry of any queue, so a trim through it removes nothing.
type QueueCursor struct {
	cursor record.Cursor
}

// QueueEnd returns the cursor that follows the last entry of any queue. A trim through
// it removes all entries, including those that the caller has not read.
func QueueEnd() QueueCursor { return QueueCursor{record.EndCursor} }

// ParseQueueCursor accepts a result of [QueueCursor.String]. Any other text, such as
// a sequence number, fails with [ErrCursorRequired].
func ParseQueueCursor(text string) (QueueCursor, error) {
	cursor, err := record.ParseCursor(text)
	if err != nil {
		return QueueCursor{}, fmt.Errorf("%w: pass the zero QueueCursor, or one that Record.ReadQueue has returned", err)
	}
	return QueueCursor{cursor}, nil
}

// Sequence returns the entry's sequence number.
func (c QueueCursor) Sequence() uint64 { return c.cursor.Sequence }

// String returns the cursor as the Redis protocol has it.
func (c QueueCursor) String() string { return c.cursor.String() }

// MarshalText returns [QueueCursor.String].
func (c QueueCursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText is [ParseQueueCursor].
func (c *QueueCursor) UnmarshalText(text []byte) error {
	parsed, err := ParseQueueCursor(string(text))
	if err == nil {
		*c = parsed
	}
	return err
}
