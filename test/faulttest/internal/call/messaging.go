package call

import "time"

// QueueEntry is one entry of the queue of Key. In a request, Sequence is a cursor.
type QueueEntry struct {
	Key, Value string
	Sequence   int64
}

// Will asks for, or is, the event that reports the loss of the holder of Key.
type Will struct {
	Key, Data   string
	Token       uint64
	GracePeriod time.Duration
}

// MessagingReply is the output of a call that concerns a queue or a will.
type MessagingReply struct {
	Reply
	Entries []QueueEntry
}

// CountFieldName is the field that counts the entries that a queue has ever had.
const CountFieldName = "count"
