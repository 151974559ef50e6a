package promises

import "slices"

// queueModel is a queue as docs/go.md describes it.
type queueModel struct {
	entries      []Entry
	lastSequence uint64
	// id changes whenever the numbers start again.
	id                   int
	exists, hasLiveToken bool
}

// queuePosition is the meaning of a cursor.
type queuePosition struct {
	queueID  int
	sequence uint64
}

// checkQueue replays the calls of a key that has one sequential client.
func (k *checker) checkQueue(calls []*call) {
	var queue queueModel
	positions := map[string]queuePosition{}
	for _, c := range calls {
		if c.isRetryable() || c.Notices != nil {
			continue
		} else if !c.isOK() && c.Outcome != queueReset {
			return
		}
		position, hasCursor := positions[c.Cursor]
		isReset := hasCursor && position.queueID != queue.id
		if isReset || c.Outcome == queueReset {
			k.expect(cursorChecked, isReset == (c.Outcome == queueReset), c)
			continue
		}
		unread := slices.DeleteFunc(slices.Clone(queue.entries), func(e Entry) bool { return e.Sequence <= position.sequence })
		switch c.Action {
		case enqueue:
			queue.lastSequence++
			queue.entries, queue.exists = append(queue.entries, Entry{queue.lastSequence, c.Value}), true
			if c.MaxEntries != 0 {
				queue.entries = queue.entries[max(0, len(queue.entries)-c.MaxEntries):]
			}
			k.expect(queueKept, c.Number == queue.lastSequence, c)
		case read:
			k.expect(queueKept, slices.Equal(c.Entries, unread), c)
			if hasCursor {
				k.expect(cursorChecked, c.Number == queue.lastSequence-position.sequence-uint64(len(unread)), c)
			}
			if c.NextCursor != "" {
				positions[c.NextCursor] = queuePosition{queue.id, c.Entries[len(c.Entries)-1].Sequence}
			}
		case trim:
			k.expect(cursorChecked, c.Number == uint64(len(queue.entries)-len(unread)), c)
			queue.entries = unread
		case remove:
			queue.entries, queue.exists = nil, false
		case acquire, release:
			queue.hasLiveToken = c.Action == acquire
		}
		if !queue.exists && !queue.hasLiveToken {
			queue = queueModel{id: queue.id + 1}
		}
	}
}
