package replication

import (
	"container/heap"
	"time"
)

// Under overload, requests must queue at their owner, where later writes to a
// key coalesce and abandoned ones are cancelled. In sockets they would delay
// every lookup, and be retransmitted although they were never lost. See
// journal/scaling.md.

const (
	// latencySmoothing is the inverse weight of one sample in the mean latency.
	latencySmoothing = 16
	// latencyMargin times the mean latency passes before a request counts as lost.
	latencyMargin = 4
	// A write takes one more slot for each slotBytes that it sends, and gets
	// slotTransferTime more before it is sent again. Large values would otherwise
	// overflow the transport's queues, and wait there behind their own duplicates.
	slotBytes        = 16 << 10
	slotTransferTime = 2 * time.Millisecond
)

// congestionWindow limits the requests that are in flight and not yet overdue.
// An overdue one leaves the window, so that dead voters do not hold back the rest.
type congestionWindow struct {
	// heldCount and waitingCount are in slots.
	heldCount, waitingCount int
	// waiting is in order of arrival, which retransmitAt holds meanwhile.
	waiting requestQueue
	// meanLatency runs from a request's latest transmission to its quorum, so a
	// lost message does not inflate it.
	meanLatency time.Duration
}

// countSlots returns the share of the window that r takes, which never changes.
func (r *request) countSlots() int {
	switch {
	case r.kind != writeKind:
		return 1
	case r.patch.IsZero():
		return 1 + len(r.copied.Value)/slotBytes
	default:
		return 1 + len(r.patch.Edits)/slotBytes
	}
}

// getRetransmitDelay returns the timeout of r, plus the time that its size needs.
func (r *request) getRetransmitDelay() time.Duration {
	return r.timeout + time.Duration(r.countSlots()-1)*slotTransferTime
}

func (w *congestionWindow) releaseSlot(holder *request) {
	if holder.holdsSlot {
		holder.holdsSlot = false
		w.heldCount -= holder.countSlots()
	}
}

func (w *congestionWindow) enqueue(waiter *request, now time.Duration) {
	waiter.isWaiting, waiter.retransmitAt = true, now
	w.waitingCount += waiter.countSlots()
	heap.Push(&w.waiting, waiter)
}

func (w *congestionWindow) dequeue(waiter *request) *request {
	waiter.isWaiting = false
	w.waitingCount -= waiter.countSlots()
	return heap.Remove(&w.waiting, waiter.queueIndex).(*request)
}

// sendOrEnqueue starts a request that is in neither queue. Scans have a lane and
// a limit of their own.
func (c *Client) sendOrEnqueue(started *request, now time.Duration) {
	switch {
	case started.kind == scanKind:
		c.beginAttempt(started, now)
		heap.Push(&c.queue, started)
	case len(c.window.waiting) == 0 && c.window.heldCount < c.config.MaxRequestsInFlight:
		c.sendInWindow(started, now)
	default:
		c.stats.Deferrals++
		c.window.enqueue(started, now)
	}
}

func (c *Client) sendInWindow(started *request, now time.Duration) {
	started.holdsSlot = true
	c.window.heldCount += started.countSlots()
	c.beginAttempt(started, now)
	heap.Push(&c.queue, started)
}

// sendWaitingRequests fills the slots that have become free.
func (c *Client) sendWaitingRequests() {
	for len(c.window.waiting) > 0 && c.window.heldCount < c.config.MaxRequestsInFlight {
		c.sendInWindow(c.window.dequeue(c.window.waiting[0]), c.sender.Now().Monotonic)
	}
}

// completeRequest removes a request that has reached its quorum.
func (c *Client) completeRequest(finished *request) {
	latency := c.sender.Now().Monotonic - finished.sentAt
	c.window.meanLatency += (latency - c.window.meanLatency) / latencySmoothing
	c.removeRequest(finished)
}

// getLossDeadline returns the time until which a request is more probably
// queued behind others than lost.
func (c *Client) getLossDeadline(outstanding *request) time.Duration {
	return outstanding.sentAt + min(latencyMargin*c.window.meanLatency, c.config.MaxRetransmitTimeout)
}

// GetMeanLatency returns the recent time from a transmission to its quorum, or 0
// while no request is in flight.
func (c *Client) GetMeanLatency() time.Duration {
	if len(c.queue) == 0 {
		return 0
	}
	return c.window.meanLatency
}

// EstimateQueueDelay returns how long a new request would wait for a slot. The
// window completes its requests once per mean latency.
func (c *Client) EstimateQueueDelay() time.Duration {
	return c.window.meanLatency * time.Duration(c.window.waitingCount) / time.Duration(c.config.MaxRequestsInFlight)
}
