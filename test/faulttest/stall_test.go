package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
	"github.com/roamkv/roamkv/test/internal/stalls"
)

const (
	// renewalInterval is the longest that a running node is silent.
	renewalInterval = 100 * time.Millisecond
	// maxToleratedSilence is what a node that pauses for toleratedPause can cause.
	maxToleratedSilence = toleratedPause + renewalInterval
	// maxStallRecoveryTime covers the expulsion of a stalled node, and its rejoin.
	maxStallRecoveryTime = 2 * faultDuration
)

// interval is a period of time.
type interval struct{ start, end time.Time }

func newIntervalSince(start time.Time) interval { return interval{start, time.Now()} }

func (i interval) overlaps(other interval) bool {
	return i.start.Before(other.end) && other.start.Before(i.end)
}

func hasMachineStalled(during interval) bool {
	return slices.ContainsFunc(stalls.List(), func(stall stalls.Stall) bool { return during.overlaps(interval{stall.Start, stall.End}) })
}

// requireUnlessStalled fails the test if isTrue is false, unless the machine stalled a node other
// than faulty for longer than roamkv promises to tolerate. during is the period in which the
// failure had its cause, and the stall must lie in it or just before it. The node's silence alone
// is no evidence, because a defect can cause it, so a probe must have been delayed during that
// silence. The history is checked either way.
func (c *cluster) requireUnlessStalled(isTrue bool, during interval, description string, faulty ...*node) {
	c.t.Helper()
	if isTrue {
		return
	}
	for _, n := range excludeNodes(c.listRunning(), faulty...) {
		if isExplainedByStall(during, c.network.listSilences(n), hasMachineStalled) {
			c.logEvent("not checked, because the machine stalled %s: %s", n, description)
			c.skippedChecks = append(c.skippedChecks, description)
			return
		}
	}
	c.t.Fatal("violated: " + description)
}

func isExplainedByStall(failure interval, silences []interval, hasStalled func(interval) bool) bool {
	return slices.ContainsFunc(silences, func(silence interval) bool {
		return hasStalled(silence) && failure.overlaps(interval{silence.start, silence.end.Add(maxStallRecoveryTime)})
	})
}

// requireNoFailureUnlessStalled applies requireUnlessStalled to each operation on key for which
// isFailure is true. Its cause lies after its node's last other operation on key.
func (c *cluster) requireNoFailureUnlessStalled(key string, isFailure func(*operation) bool, description string, faulty ...*node) {
	c.t.Helper()
	c.history.mutex.Lock()
	operations := slices.Clone(c.history.operations[key])
	c.history.mutex.Unlock()
	succeededAt := map[string]time.Time{}
	for _, o := range operations {
		if !isFailure(o) {
			succeededAt[o.Node] = o.ReturnedAt
			continue
		}
		if isRefusedAfterShortStall(o) && len(c.shortStallRefusals) < maxShortStallRefusals {
			c.shortStallRefusals = append(c.shortStallRefusals, fmt.Sprint(description, ", but: ", o))
			continue
		}
		during := interval{o.CalledAt, o.ReturnedAt}
		if last, found := succeededAt[o.Node]; found && last.Before(o.CalledAt) {
			during.start = last
		}
		c.requireUnlessStalled(false, during, fmt.Sprint(description, ", but: ", o), faulty...)
	}
}

// maxShortStallRefusals keeps K1980 from excusing a defect that refuses many acquires.
const maxShortStallRefusals = 3

// isRefusedAfterShortStall reports whether o is an acquire that H24 refused after a wait of 10 to 200 ms (K1980).
func isRefusedAfterShortStall(o *operation) bool {
	const maxAcquireStall, maxAcquireWait = 10 * time.Millisecond, 200 * time.Millisecond
	duration := o.ReturnedAt.Sub(o.CalledAt)
	return o.Reply.Outcome == call.Unavailable && strings.Contains(o.Reply.Error, "the acquire has waited in this node") &&
		duration >= maxAcquireStall && duration < maxAcquireWait
}

// getDepartureInterval returns the time of the last departure of target, or the zero interval.
// A departure can be dated to the last renewal before its silence.
func getDepartureInterval(departures []admin.Departure, target *node) (during interval) {
	for _, departure := range departures {
		if departure.Name == target.name {
			during = interval{departure.Time, departure.Time.Add(faultDuration)}
		}
	}
	return during
}

func TestStallExplainsOnlyFailuresNearIt(t *testing.T) {
	newInterval := func(startSeconds, endSeconds int64) interval {
		return interval{time.Unix(startSeconds, 0), time.Unix(endSeconds, 0)}
	}
	silences, hasStalled := []interval{newInterval(10, 12), newInterval(40, 42)}, newInterval(11, 12).overlaps
	require.True(t, isExplainedByStall(newInterval(9, 11), silences, hasStalled))
	require.True(t, isExplainedByStall(newInterval(13, 14), silences, hasStalled))
	require.False(t, isExplainedByStall(newInterval(8, 9), silences, hasStalled), "a failure before the stall")
	require.False(t, isExplainedByStall(newInterval(20, 21), silences, hasStalled), "a failure long after the stall")
	require.False(t, isExplainedByStall(newInterval(40, 41), silences, hasStalled), "a silence without a stall of the machine")
}
