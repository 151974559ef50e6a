package readbarrier

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// A witness is late after minTimeout plus latencyMargin times its mean latency, as the holder of a log is (L3).
	minTimeout    = 20 * time.Millisecond
	latencyMargin = 4
	// One exchange has 1/latencySmoothing of the weight in the mean latency, and counts as at most maxLatency.
	latencySmoothing = 8
	maxLatency       = 100 * time.Millisecond
	// The interval between the requests to a late witness doubles up to maxRetryInterval.
	maxRetryInterval = 200 * time.Millisecond
	// More than maxPromptRetries overdue witnesses share the rate of that many, because their common cause is a queue.
	maxPromptRetries = 8
	// An owner with a log asks no further voter while maxAskedWitnesses owe an answer. One counts for at most maxAskedTime, since it may be dead.
	maxAskedWitnesses = 64
	maxAskedTime      = 2 * time.Second
	// Beyond maxTimedRequests in flight, a request shares the time of the one before it.
	maxTimedRequests = 256

	// MaxRoundTime is the longest that a Round waits for one exchange, without the interval of the ticks.
	MaxRoundTime = minTimeout + latencyMargin*maxLatency
)

// witness is the state of the exchanges with one incarnation.
type witness struct {
	incarnation clustermap.Incarnation
	quorums     []*quorum
	// needed is the highest ticket that a read has waited for, requested the highest that was sent, and answered the highest echo.
	needed, requested, answered Ticket
	requestedAt                 time.Duration
	// inFlight has the requests above answered, oldest first.
	inFlight    []sentRequest
	meanLatency time.Duration
	// isUnsent is set while the witness is in Barrier.unsent, and isTicked while it is in Barrier.ticked.
	isLate, isUnsent, isTicked bool
}

type sentRequest struct {
	ticket Ticket
	sentAt time.Duration
}

func (w *witness) owesAnswer() bool { return len(w.inFlight) > 0 }

func (w *witness) recordRequest(ticket Ticket, now time.Duration) {
	if w.requested, w.requestedAt = ticket, now; len(w.inFlight) == maxTimedRequests {
		w.inFlight[maxTimedRequests-1].ticket = ticket
	} else {
		w.inFlight = append(w.inFlight, sentRequest{ticket, now})
	}
}

// recordEcho takes one above answered, which stands for the earlier requests too.
func (w *witness) recordEcho(echo Ticket, now time.Duration) {
	count := 0
	for count < len(w.inFlight) && w.inFlight[count].ticket <= echo {
		count++
	}
	if count > 0 {
		w.meanLatency += (min(now-w.inFlight[count-1].sentAt, maxLatency) - w.meanLatency) / latencySmoothing
	}
	w.answered, w.inFlight = echo, slices.Delete(w.inFlight, 0, count)
	w.isLate = w.isLate && w.isOverdue(now)
}

// getWait returns the age of the oldest unanswered request, or 0.
func (w *witness) getWait(now time.Duration) time.Duration {
	if !w.owesAnswer() {
		return 0
	}
	return now - w.inFlight[0].sentAt
}

func (w *witness) isOverdue(now time.Duration) bool {
	return w.getWait(now) >= minTimeout+latencyMargin*w.meanLatency
}

// isRetryDue is for a witness that is overdue.
func (w *witness) isRetryDue(now time.Duration) bool {
	return now >= w.requestedAt+min(w.requestedAt-w.inFlight[0].sentAt, maxRetryInterval)
}
