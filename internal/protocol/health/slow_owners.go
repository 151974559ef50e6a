package health

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file finds the members that are too slow to own records (D7). A demotion moves every other role, but each
// takeover and each rebuild still needs the owner's answer, which waits in the same queues as its markers.

// rejoinedRoundTripFactor raises the limit of a member that is still slow after an expulsion, so
// that it is expelled again only if takeovers would time out.
const rejoinedRoundTripFactor = 3

// recordHandoverDelays adds the time since the last comparison for each member that answers
// far too late, and subtracts it for the others, so that one prompt reply resets nothing.
func (d *Detector) recordHandoverDelays(usualRoundTrip, interval time.Duration) {
	for _, state := range d.members {
		limit := max(d.config.MaxRoundTrip, overloadDelayFactor*usualRoundTrip)
		if state.hasRejoinedSlow {
			limit = max(limit, rejoinedRoundTripFactor*d.config.MaxRoundTrip)
		}
		if state.observed.delays.exceed(limit) {
			state.blockingTime += interval
		} else {
			state.blockingTime = max(state.blockingTime-interval, 0)
		}
	}
}

// listSlowOwners leaves out a member that resigns, because broken links look the same to its observers.
func (d *Detector) listSlowOwners(isLeaving func(clustermap.Incarnation) bool) (failures []Failure) {
	for _, state := range d.members {
		if state.blockingTime >= d.config.MaxSilence && !state.report.IsInMinority && !isLeaving(state.incarnation) {
			failures = append(failures, Failure{Incarnation: state.incarnation, Reason: clustermap.ReasonSlow})
		}
	}
	return failures
}
