package roamkv

import (
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// QueueCursor is the position after one entry of a queue. Unlike a sequence number, it also
// identifies the queue, so a later queue of the same key refuses it with [ErrQueueReset].
// The zero cursor precedes the first entry of any queue.
type QueueCursor struct {
	cursor record.Cursor
}

// Sequence returns the entry's sequence number.
func (c QueueCursor) Sequence() uint64 { return c.cursor.Sequence }

// String returns the cursor as the Redis protocol has it.
func (c QueueCursor) String() string { return c.cursor.String() }

// MarshalText returns [QueueCursor.String].
func (c QueueCursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText accepts a result of [QueueCursor.String], or a sequence number,
// which has the restrictions of [Handle.TrimQueue].
func (c *QueueCursor) UnmarshalText(text []byte) error {
	cursor, isValid := record.ParseCursor(string(text))
	if !isValid {
		return fmt.Errorf("%q is not a queue cursor", text)
	}
	c.cursor = cursor
	return nil
}

// checkQueueCursors refuses a step by key if one of its operations has a plain sequence number (Q3).
func (r recordRef) checkQueueCursors(operations []record.Operation) error {
	if r.handle != nil {
		return nil
	}
	for index := range operations {
		err := node.CheckCursorWithoutToken(&operations[index], r.node.internal.Map())
		if errors.Is(err, ErrCursorRequired) {
			return fmt.Errorf("%w: pass a cursor from Record.ReadQueue to TrimQueueThrough, or use a handle, with a new request id if any", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
