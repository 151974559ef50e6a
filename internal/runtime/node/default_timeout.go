package node

import (
	"time"

	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// A caller that times out in a long queue retries, and waits again. So in an overload, calls
// without a deadline get a timeout that limits the rate of those failures (B19).

const (
	// timeoutsPerProcessor in each second take about 3% of it, with their retries.
	timeoutsPerProcessor = 1000
	maxTimeoutFactor     = 4
	// minDeductedWait exceeds the time of a round whose witnesses are not late.
	minDeductedWait = 50 * time.Millisecond
)

// scaleTimeout returns the default timeout of a call that waits beside callerCount others.
func scaleTimeout(configured time.Duration, callerCount, processorCount int) time.Duration {
	needed := time.Duration(callerCount) * time.Second / time.Duration(timeoutsPerProcessor*processorCount)
	return max(configured, min(needed/maxTimeoutFactor, configured)*maxTimeoutFactor)
}

// getRemainingTimeout returns the Request.Timeout of a read that has spent waitedTime in rounds of the barrier (O26).
// After a short wait that is 0, which selects the default.
func getRemainingTimeout(configured, waitedTime time.Duration, callerCount int) time.Duration {
	if waitedTime < minDeductedWait {
		return 0
	}
	return max(scaleTimeout(configured, callerCount, initialProcessorCount)-waitedTime, tickInterval)
}

// extendDefaultTimeout reports whether it has counted the caller in callerCounts.noDeadlineCount. It may then have set request.Timeout.
func (n *Node) extendDefaultTimeout(request *owner.Request) (isCounted bool) {
	// The client of a conditional acquire needs the rest of its grace period for another node.
	if acquire := request.AsAcquire(); request.Timeout != 0 || acquire != nil && acquire.Condition.Token != 0 {
		return false
	}
	timeout := scaleTimeout(n.timeout, int(n.callers.noDeadlineCount.Add(1)), initialProcessorCount)
	if timeout > n.timeout {
		request.Timeout = timeout
	}
	return true
}
