package admission

import (
	"time"

	"github.com/roamkv/roamkv/internal/support/quantile"
)

// Class is a kind of work. When slots are free, an earlier class starts first.
type Class uint8

// The classes.
const (
	// Commits are the loads and writes that have no other slot: those for other
	// nodes, for expiry, and for lookups whose slots expired, as after a crash.
	Commits Class = iota
	// FirstWrites complete the takeovers whose acquires changed nothing.
	FirstWrites
	// Writes are the other requests for records that the node owns.
	Writes
	// Loads continue the acquires that were granted a record, up to its first commit.
	Loads
	// Resumes and Acquires last from the lookup to the first commit, or to the wait for Loads.
	Resumes
	Acquires
	// Forwards are the other requests for records that are elsewhere.
	Forwards
	Locates
	// Expiries are the hints of the node's voter, from the lookup to the commit.
	Expiries
	// Sweeps and Hints are the node's own calls, from their start to their end. They
	// never wait here, and each of their stages needs a slot like a caller's.
	Sweeps
	Hints

	classCount
)

// Config holds the limits of a scheduler.
type Config struct {
	// Limits has the slots of each class, before any narrowing.
	Limits [classCount]int
	// MaxGrowth is the largest factor by which a long round trip or a large cluster widens a window. 0 and 1 prevent that.
	MaxGrowth int
	// These bound the time after which slow work leaves its window.
	MinSlotTimeout, MaxSlotTimeout time.Duration
}

// policy is how a class differs from the others.
type policy struct {
	// roundTripCount scales targetLatency. A window with 0 narrows only for its callers' timeouts.
	roundTripCount int
	// groupFactor, if not 0, enlarges the groups.
	groupFactor int
	// needsOwner is set if the work passes through another owner and its holders, which its origin cannot foresee.
	// A few saturated members then delay most of it.
	needsOwner bool
}

// getPromptRank returns the quantile that is the prompt latency.
func (p policy) getPromptRank() quantile.Rank {
	if p.needsOwner {
		return quantile.LowerOctile
	}
	return quantile.LowerQuartile
}

// getGrowthTarget returns the target of window.limitGrowth for the slots that a large cluster adds.
func (p policy) getGrowthTarget(target time.Duration) time.Duration {
	if p.needsOwner {
		return 2 * target
	}
	return target
}

// getTarget returns the prompt latency above which the window narrows, or 0 if there is none.
func (p policy) getTarget() time.Duration { return targetLatency * time.Duration(p.roundTripCount) }

var policies = [classCount]policy{
	Commits: {roundTripCount: 1},
	Writes:  {roundTripCount: 1},
	Loads:   {roundTripCount: 4, groupFactor: 4},
	// The lookup takes two round trips, a load the third, and the commit the fourth.
	Acquires: {roundTripCount: 4, needsOwner: true},
	Forwards: {roundTripCount: 4, needsOwner: true},
	Locates:  {roundTripCount: 1},
	Expiries: {roundTripCount: 4},
	Hints:    {roundTripCount: 1},
}

const (
	// slotBytes of a write take one more slot, so that large values overflow no
	// queue of the transport.
	slotBytes = 8 << 10
	// groupsPerWindow makes a group a small share of its window.
	groupsPerWindow = 32
	// An acquire holds its slot about competitorSlotRatio times as long as a write, so with
	// as many more slots it gets an equal share of the commits (journal/design/admission-shares.md).
	competitorSlotRatio = 2
	// Up to successorQueueFactor windows of loads wait, which fills a group for each of 30 sets of voters.
	// If a long round trip has widened the window further, one such window waits.
	successorQueueFactor = 4

	// Above targetLatency for each round trip, or its callers' timeout over
	// timeoutMargin, a window narrows in proportion, by a factor of up to maxNarrowing.
	targetLatency = 75 * time.Millisecond
	timeoutMargin = 5
	maxNarrowing  = 8
	// Work needs latencyMargin times the median latency before its deadline.
	latencyMargin = 2
	// slotTimeoutMargin times the prompt latency passes before a slot expires.
	slotTimeoutMargin = 8
	// Work is timely for timelyMargin times the median latency.
	timelyMargin = 4

	// Config.Limits suit a commit that takes baseRoundTrip. A window grows in proportion to a longer one,
	// while its median latency is at most distanceMargin times what the round trip explains.
	baseRoundTrip  = 4 * time.Millisecond
	distanceMargin = 2
	// A window may grow by its own size for each membersPerGrowth members, up to maxPeerGrowth times.
	membersPerGrowth, maxPeerGrowth = 8, 4
	// roundTripPeriod is the time over which the fastest commit measures the round trip.
	roundTripPeriod = 10 * time.Second

	// A backlog of minRecoveredBacklogAge is examined once in each recoveryPeriod. In a recovery, new
	// work may fill recoveryFactor windows.
	minRecoveredBacklogAge = time.Second
	recoveryPeriod         = 200 * time.Millisecond
	recoveryFactor         = 2
)
