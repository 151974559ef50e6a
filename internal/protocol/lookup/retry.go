package lookup

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Network sends the messages of one incarnation.
type Network interface {
	// Send encodes message at once and never calls back.
	Send(to clustermap.Incarnation, message wire.Message)
	// HasConsumed reports whether peer has handled or lost every message that was
	// sent to it up to sentAt. If that is not known, the host finds out (B4).
	HasConsumed(peer clustermap.Incarnation, sentAt time.Duration) bool
	// IsCongested reports whether messages to peer wait in a long queue (B5).
	IsCongested(peer clustermap.Incarnation) bool
}

// Backoff has the first wait before a retransmission, and the longest to which it doubles.
type Backoff struct{ MinInterval, MaxInterval time.Duration }

// RetryTimer schedules retransmissions with exponential back-off.
type RetryTimer struct {
	sentAt, DueAt time.Duration
	Interval      time.Duration
}

// Schedule follows each transmission.
func (t *RetryTimer) Schedule(now time.Duration, backoff Backoff) {
	t.Interval = min(max(2*t.Interval, backoff.MinInterval), backoff.MaxInterval)
	t.sentAt, t.DueAt = now, now+t.Interval
}

// IsDue is false while the message may still be in the queue to its receiver (B4).
func (t *RetryTimer) IsDue(now time.Duration, network Network, receiver clustermap.Incarnation) bool {
	return t.Interval == 0 || now >= t.DueAt && network.HasConsumed(receiver, t.sentAt)
}
