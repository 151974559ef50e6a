package conn

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// smallBytes is the size of a buffer or reply that never waits for the budget.
	smallBytes = 16 << 10
	// contendedCallCount calls keep the node busy. More would only wait in its
	// queues, where their timeout runs, and not in their sockets.
	contendedCallCount = 8192
	// stallChecksPerTimeout is how often per stall timeout a waiting connection
	// looks at the budget again.
	stallChecksPerTimeout = 40
	// exhaustedTimeoutDivisor shortens the stall timeout of an exhausted budget.
	exhaustedTimeoutDivisor = 10
	// minOverdraftBytes keeps a small budget from refusing an ordinary burst of reads.
	minOverdraftBytes = 64 << 20
)

// budget bounds the memory of all connections together: their input, their calls
// in progress and their unread replies. It gives back-pressure, and refuses only as a last resort:
//
//	Used    Effect
//	1/4     A connection frees its buffers as soon as they are empty.
//	1/2     A connection above an equal share waits until it is below it.
//	all     Large commands and replies wait, in order of arrival.
//	twice   A read whose large result arrives fails with TRYAGAIN.
//
// The number of calls has equal shares too, from contendedCallCount on, and so
// have the results that calls await, each at its largest possible size.
// Only a client that stalls while it holds memory is disconnected. See
// journal/design/client-memory.md.
type budget struct {
	maxBytes     int64
	stallTimeout time.Duration
	// connectionCount is the server's count of open connections.
	connectionCount      *atomic.Int64
	usedBytes, callCount atomic.Int64
	// awaitedBytes is the largest possible size of the results that have not arrived.
	awaitedBytes atomic.Int64
	// reservedBytes is the part of that which may arrive without a limit, and cannot be dropped.
	reservedBytes atomic.Int64
	// receivedBytes is the total size of the large results that have arrived.
	receivedBytes atomic.Int64

	// queue has an element while the first waiter waits for released. The others
	// wait to send to it.
	queue    chan struct{}
	released wakeup.Signal
	// exemption has an element while one connection may exceed the budget. Without
	// it, half-received commands could hold everything and wait for each other.
	exemption chan struct{}

	// scans has an element for each SCAN or KEYS that reads keys, and largeScans
	// for each of those that has collected more than smallScanBytes.
	scans, largeScans chan struct{}
	// pageReads has an element for each page of changes that is being read.
	pageReads chan struct{}
}

func newBudget(config *Config, connectionCount *atomic.Int64) *budget {
	return &budget{
		maxBytes: int64(config.MaxMemoryBytes), stallTimeout: config.StallTimeout, connectionCount: connectionCount,
		queue: make(chan struct{}, 1), released: wakeup.NewSignal(), exemption: make(chan struct{}, 1),
		scans: make(chan struct{}, maxScanCount), largeScans: make(chan struct{}, maxLargeScanCount), pageReads: make(chan struct{}, maxPageReadCount),
	}
}

func (b *budget) allowsIdleBuffers() bool { return b.usedBytes.Load() < b.maxBytes/4 }

func (b *budget) isContended() bool { return b.usedBytes.Load() >= b.maxBytes/2 }

func (b *budget) isExhausted() bool { return b.usedBytes.Load() >= b.maxBytes }

// isOverdrawn reports whether results have exceeded the budget by far. They can, because
// every connection may await one, so that reads of a failed node block no other client.
func (b *budget) isOverdrawn() bool {
	return b.usedBytes.Load()-b.maxBytes >= max(b.maxBytes, minOverdraftBytes)
}

// getNextStallCheck returns the deadline of a read or write that holds memory.
func (b *budget) getNextStallCheck() time.Time {
	return time.Now().Add(b.stallTimeout / stallChecksPerTimeout)
}

// usage is one connection's part of the budget. It is safe for concurrent use.
type usage struct {
	*budget
	heldBytes atomic.Int64
	// burstBytes is the part of heldBytes that only running more commands frees.
	burstBytes atomic.Int64
	// ownAwaitedBytes is the connection's part of awaitedBytes.
	ownAwaitedBytes atomic.Int64
	// ownCallCount is its part of callCount. While delaysReplies is set, only the last of those calls wakes the responder.
	ownCallCount            atomic.Int64
	delaysReplies, isExempt atomic.Bool
}

func (u *usage) addCalls(delta int64) {
	u.ownCallCount.Add(delta)
	u.callCount.Add(delta)
}

// addBytes records that the connection holds delta bytes more. It never blocks.
func (u *usage) addBytes(delta int) {
	if delta != 0 {
		u.heldBytes.Add(int64(delta))
		if used := u.usedBytes.Add(int64(delta)); used < u.maxBytes && used-int64(delta) >= u.maxBytes {
			u.released.Raise()
		}
	}
	if u.isExempt.Load() && (u.heldBytes.Load() <= smallBytes || !u.isExhausted()) && u.isExempt.Swap(false) {
		<-u.exemption
	}
}

func (u *usage) addBurstBytes(delta int) {
	u.burstBytes.Add(int64(delta))
	u.addBytes(delta)
}

// isAboveShare reports whether a connection that holds some of the used amount
// must let others go first. The shares add up to half of the threshold.
func (b *budget) isAboveShare(held, used, threshold int64) bool {
	return used >= threshold && held*b.connectionCount.Load() > threshold/2
}

func (u *usage) exceedsShare() bool {
	return u.isAboveShare(u.heldBytes.Load()-u.burstBytes.Load(), u.usedBytes.Load(), u.maxBytes/2)
}

func (u *usage) exceedsCallShare(callCount int) bool {
	return u.isAboveShare(int64(callCount), u.callCount.Load(), contendedCallCount)
}

func (u *usage) addAwaitedBytes(delta int) {
	if delta != 0 {
		u.ownAwaitedBytes.Add(int64(delta))
		u.awaitedBytes.Add(int64(delta))
	}
}

// awaitsTooMuch reports whether the results that the connection awaits could
// exceed maxOwnBytes, or its share of what the budget has left. The shares begin at half of the
// budget, because they add a quarter, and each connection one more result. With ignoresOthers,
// the results that other connections await do not reduce what is left.
func (u *usage) awaitsTooMuch(maxOwnBytes int, ignoresOthers bool) bool {
	ownBytes, awaitedBytes, threshold := u.ownAwaitedBytes.Load(), u.awaitedBytes.Load(), u.maxBytes/2
	if ignoresOthers {
		awaitedBytes, threshold = ownBytes, u.maxBytes
	}
	return ownBytes >= int64(maxOwnBytes) || u.isAboveShare(ownBytes, u.usedBytes.Load()+awaitedBytes, threshold)
}

// hasCapacity reports whether the connection may allocate size bytes now.
func (u *usage) hasCapacity(size int) bool {
	return size <= smallBytes || u.isExempt.Load() || !u.isExhausted() && len(u.queue) == 0
}

// waitForCapacity waits until the connection may make a large allocation, or ctx ends.
func (u *usage) waitForCapacity(ctx context.Context) { u.chargeInTurn(ctx, 0) }

// chargeInTurn is waitForCapacity, and adds size bytes before the next connection has its turn. It returns false if ctx ends first.
func (u *usage) chargeInTurn(ctx context.Context, size int) (isCharged bool) {
	select {
	case u.queue <- struct{}{}:
		defer func() { <-u.queue }()
	case <-ctx.Done():
		return false
	}
	for u.isExhausted() && !u.isExempt.Load() {
		select {
		case u.exemption <- struct{}{}:
			u.isExempt.Store(true)
		case <-u.released:
		case <-ctx.Done():
			return false
		}
	}
	if size > 0 {
		u.addBytes(size)
	}
	return true
}

// hasStalled reports whether a client that has made no progress since progressAt
// has held memory that others need for too long.
func (u *usage) hasStalled(progressAt time.Time) bool {
	return (u.isExhausted() || u.exceedsShare()) && time.Since(progressAt) >= u.getStallTimeout()
}

func (b *budget) getStallTimeout() time.Duration {
	if b.isExhausted() {
		return b.stallTimeout / exhaustedTimeoutDivisor
	}
	return b.stallTimeout
}
