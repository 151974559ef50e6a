package admission

import "time"

// distance measures the round trip of a commit, without the time that it spends in queues (B2).
//
// A median would rise with the load, and wider windows would raise it further. So this takes
// the fastest commit of each period, and a period with a backlog can only lower the result.
type distance struct {
	// roundTrip is 0 until a commit has completed.
	roundTrip time.Duration
	maxGrowth int

	// These describe the current period. minLatency is 0 without a commit.
	startedAt, minLatency time.Duration
	hasBacklog            bool
}

func (d *distance) recordCommit(latency time.Duration) {
	latency = max(latency, 1)
	if d.minLatency == 0 || latency < d.minLatency {
		d.minLatency = latency
	}
	if d.roundTrip == 0 || latency < d.roundTrip {
		d.roundTrip = latency
	}
}

func (d *distance) tick(now time.Duration, isBacklogged bool) {
	if d.hasBacklog = d.hasBacklog || isBacklogged; now-d.startedAt < roundTripPeriod {
		return
	}
	if d.minLatency != 0 && !d.hasBacklog {
		d.roundTrip = d.minLatency
	}
	d.startedAt, d.minLatency, d.hasBacklog = now, 0, false
}

// getGrowth returns the factor by which the round trip widens a window.
func (d *distance) getGrowth() int { return max(min(int(d.roundTrip/baseRoundTrip), d.maxGrowth), 1) }
