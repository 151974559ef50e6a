package membership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// In a healthy cluster, a member that is silent for a lease has failed. In overload it
// is probably only late, and its expulsion would add to the load. So the leader waits
// longer in proportion to the signs of overload (M3). See journal/leases.md.

const (
	// massDivisor defines "many members": a tenth of them.
	massDivisor = 10
	// overloadGain is the extension that each unit of time in overload adds.
	overloadGain = 3
	// maxExtensionLeases limits an extension, in multiples of Config.LeaseDuration.
	maxExtensionLeases = 10
)

// overloadScores are the extensions that a member's own renewals justify. Each rises
// by overloadGain times the time spent in that state, and falls by the time outside it.
type overloadScores struct {
	lateness, backlog time.Duration
}

// SetBacklogged reports whether requests wait to be admitted. A renewal says so if
// that was true at every call since the previous one.
func (l *Layer) SetBacklogged(isBacklogged bool) {
	m := &l.member
	m.isBacklogged, m.hasStayedBacklogged = isBacklogged, isBacklogged && m.hasStayedBacklogged
}

// resetExtension runs before a renewal is recorded. The backlog of other members counts
// only here, because a member's failure causes one.
func (d *leader) resetExtension(entry *lease, request *leaseRequest) {
	var interval time.Duration
	if entry.hasRenewed {
		interval = d.getTableTime() - entry.renewedAt
	}
	limit := maxExtensionLeases * d.layer.config.LeaseDuration
	update := func(score time.Duration, isOverloaded bool) time.Duration {
		if isOverloaded {
			return min(score+overloadGain*interval, limit)
		}
		return max(score-interval, 0)
	}
	scores := &entry.overload
	scores.lateness = update(scores.lateness, interval >= d.getLeaseDuration()/2)
	scores.backlog = update(scores.backlog, request.IsBacklogged)
	entry.extension, entry.isInMassSilence = max(scores.lateness, scores.backlog, d.leases.commonBacklog), false
	if d.getMap().FindMember(request.Incarnation).Demotion.Has(clustermap.Slow) {
		entry.extension = limit
	}
}

// extendSilentMembers returns the members that have been silent for half a lease. It
// raises their extensions to the lateness of many others, and to a lease if they are
// many themselves.
func (d *leader) extendSilentMembers() (silent []*lease) {
	cutoff, duration := d.getExpiryCutoff(), d.getLeaseDuration()
	var lateness, backlogs []time.Duration
	for _, entry := range d.leases.members {
		switch {
		case entry.removalReason != 0:
		case entry.getHeardAt() <= cutoff+duration/2:
			silent = append(silent, entry)
		case entry.overload != overloadScores{}:
			lateness, backlogs = append(lateness, entry.overload.lateness), append(backlogs, entry.overload.backlog)
		}
	}
	massCount := max(1, len(d.leases.members)/massDivisor)
	d.leases.commonBacklog = findNthHighest(backlogs, massCount)
	commonLateness := findNthHighest(lateness, massCount)
	for _, entry := range silent {
		entry.extension = max(entry.extension, commonLateness)
		if len(silent) > massCount {
			entry.extension, entry.isInMassSilence = max(entry.extension, duration), true
		}
	}
	return silent
}

// findNthHighest returns 0 if there are fewer than n scores. It reorders them.
func findNthHighest(scores []time.Duration, n int) time.Duration {
	if len(scores) < n {
		return 0
	}
	slices.Sort(scores)
	return scores[len(scores)-n]
}

// selectSilentMembers stops granting to the members whose leases and extensions have
// ended. Members that failed together leave in one epoch.
func (d *leader) selectSilentMembers() {
	silent, cutoff := d.extendSilentMembers(), d.getExpiryCutoff()
	getRemainingTime := func(entry *lease) time.Duration { return entry.getHeardAt() + entry.extension - cutoff }
	if !slices.ContainsFunc(silent, func(entry *lease) bool { return getRemainingTime(entry) <= 0 }) {
		return
	}
	for _, entry := range silent {
		if getRemainingTime(entry) <= min(entry.extension, d.getLeaseDuration()/2) {
			entry.removalReason = clustermap.ReasonSilent
		}
	}
}
