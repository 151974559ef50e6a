package replication

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Scans have no window (B2), so nothing else slows their requests.
// A voter serves them within a budget, or they would keep out its writes (B8).

const (
	// scannedKeyCost is the cost of sorting and sending one key of a page.
	scannedKeyCost = 3
	// maxScanTimePerTick is more than the budget of one tick takes on a normal processor.
	maxScanTimePerTick = 20 * time.Millisecond
)

type waitingScan struct {
	from       clustermap.Incarnation
	message    *ScanRequest
	receivedAt time.Duration
}

// scanQueue holds the scan requests of a Voter, in order of arrival.
type scanQueue struct {
	budget  workBudget
	waiting []waitingScan
	// busyTime is the time that scans have taken since the last tick.
	busyTime, nextRefillAt time.Duration
}

// refillBudget first waits for as long as slow scans have taken. On a slow processor the
// next tick is due when they end, so they would otherwise hold the Voter's lock all the time.
func (q *scanQueue) refillBudget(workPerTick int, now time.Duration) {
	if q.busyTime > maxScanTimePerTick {
		q.nextRefillAt = now + q.busyTime
	}
	q.busyTime = 0
	if now >= q.nextRefillAt {
		q.budget.refill(workPerTick)
	}
}

// enqueueScan lets a retransmission keep the position of its request.
func (v *Voter) enqueueScan(from clustermap.Incarnation, message *ScanRequest) {
	queue, request := &v.scans, waitingScan{from, message, v.host.Now().Monotonic}
	index := slices.IndexFunc(queue.waiting, func(earlier waitingScan) bool {
		return earlier.from == from && earlier.message.Exchange == message.Exchange
	})
	if index >= 0 {
		queue.waiting[index] = request
	} else if len(queue.waiting) < v.config.MaxScans {
		queue.waiting = append(queue.waiting, request)
	}
	v.advanceScans(request.receivedAt)
}

// advanceScans drops the requests that their senders have stopped repeating.
func (v *Voter) advanceScans(now time.Duration) {
	for queue := &v.scans; len(queue.waiting) > 0 && !queue.budget.isExhausted(); {
		next := queue.waiting[0]
		queue.waiting[0], queue.waiting = waitingScan{}, queue.waiting[1:]
		if now-next.receivedAt < 2*v.config.MaxRetransmitTimeout {
			startedAt := v.host.Now().Monotonic
			v.handleScan(next.from, next.message)
			queue.busyTime += v.host.Now().Monotonic - startedAt
		}
	}
}
