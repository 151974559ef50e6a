package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// A delay is slow if it is slowDelayFactor times that of the member at the
	// upper quartile. In overload all are late, and by very different amounts (D4).
	slowDelayFactor     = 4
	overloadDelayFactor = 32
	// overloadMemoryLeases covers the members that are last to work off their backlog.
	overloadMemoryLeases = 4
	// minObserverCount keeps a slow member, to which all peers seem slow, from
	// getting one of them demoted.
	minObserverCount = 2
)

// HealthReport is what a member has recently measured. Each renewal carries it (D2).
type HealthReport struct {
	RoundTrips []RoundTrip
	// SyncDelay is how long a mutation takes to become durable, or 0 if there was none.
	SyncDelay time.Duration
	// SilentPeers owe an answer, perhaps too briefly to be reported as unreachable (M8).
	SilentPeers []clustermap.Incarnation
}

// Code implements wire.Codable.
func (r *HealthReport) Code(c *wire.Codec) {
	wire.Slice(c, &r.RoundTrips, wire.Struct)
	wire.Int(c, &r.SyncDelay)
	wire.Slice(c, &r.SilentPeers, wire.Uint)
}

// RoundTrip is the median time in which a peer answers on the data lane.
type RoundTrip struct {
	Peer  clustermap.Incarnation
	Delay time.Duration
}

// Code implements wire.Codable.
func (r *RoundTrip) Code(c *wire.Codec) {
	wire.Uint(c, &r.Peer)
	wire.Int(c, &r.Delay)
}

// SetHealth replaces the report that renewals carry. The Layer retains it.
func (l *Layer) SetHealth(report HealthReport) {
	report.SilentPeers = report.SilentPeers[:min(len(report.SilentPeers), maxUnreachablePeers)]
	l.member.health = report
}

// IsClusterOverloaded reports what the leader said in the latest grant (D4).
func (l *Layer) IsClusterOverloaded() bool { return l.member.isClusterOverloaded }

// symptoms holds the reasons for a demotion that the latest reports show.
type symptoms map[clustermap.Incarnation]clustermap.Demotion

func (d *leader) findSymptoms() symptoms {
	found := symptoms{}
	observations, syncDelays := map[clustermap.Incarnation][]time.Duration{}, map[clustermap.Incarnation]time.Duration{}
	for incarnation, entry := range d.leases.members {
		for _, roundTrip := range entry.health.RoundTrips {
			observations[roundTrip.Peer] = append(observations[roundTrip.Peer], roundTrip.Delay)
		}
		if entry.health.SyncDelay > 0 {
			syncDelays[incarnation] = entry.health.SyncDelay
		}
		if entry.isDiskFailed {
			found[incarnation] = clustermap.FailedDisk
		}
	}
	roundTrips := map[clustermap.Incarnation]time.Duration{}
	for incarnation, delays := range observations {
		if slices.Sort(delays); len(delays) >= minObserverCount {
			roundTrips[incarnation] = delays[len(delays)-minObserverCount]
		}
	}
	config, factor := &d.layer.config, time.Duration(slowDelayFactor)
	usualRoundTrip := computeUpperQuartile(roundTrips)
	if usualRoundTrip > config.SlowRoundTrip/2 {
		d.demotions.overloadedUntil = d.getTableTime() + overloadMemoryLeases*d.getLeaseDuration()
	}
	// Sole observations show no overload, because they may all come from a cut-off member.
	if len(roundTrips) == 1 {
		usualRoundTrip = findLowestSoleObservation(observations)
	}
	if d.isOverloaded() {
		factor = overloadDelayFactor
	}
	found.addOutliers(roundTrips, max(config.SlowRoundTrip, factor*usualRoundTrip), clustermap.Slow)
	// In an idle cluster only a demoted member syncs, so the others' last delay must serve.
	if d.demotions.usualSyncDelay = cmp.Or(computeUpperQuartile(syncDelays), d.demotions.usualSyncDelay); d.demotions.usualSyncDelay > 0 {
		found.addOutliers(syncDelays, max(config.SlowSync, factor*d.demotions.usualSyncDelay), clustermap.SlowDisk)
	}
	d.addBrokenLinks(found)
	return found
}

func (d *leader) isOverloaded() bool { return d.getTableTime() < d.demotions.overloadedUntil }

// computeUpperQuartile never returns the highest delay, and so returns 0 for a single one.
func computeUpperQuartile(delays map[clustermap.Incarnation]time.Duration) time.Duration {
	if len(delays) < 2 {
		return 0
	}
	return slices.Sorted(maps.Values(delays))[len(delays)-1-max(1, len(delays)/4)]
}

// findLowestSoleObservation returns the lowest round trip of the members that have too few
// observers, or 0. The higher ones may come from a slow observer.
func findLowestSoleObservation(observations map[clustermap.Incarnation][]time.Duration) (lowest time.Duration) {
	for _, delays := range observations {
		if len(delays) < minObserverCount {
			lowest = min(cmp.Or(lowest, delays[0]), delays[0])
		}
	}
	return lowest
}

func (s symptoms) addOutliers(delays map[clustermap.Incarnation]time.Duration, limit time.Duration, reason clustermap.Demotion) {
	for incarnation, delay := range delays {
		if delay > limit {
			s[incarnation] |= reason
		}
	}
}

// addBrokenLinks marks both ends of each silent link, because nothing shows which
// one is at fault. A stopped, just resumed or slow end explains the silence by itself.
// So does an overload, in which a silent link only prolongs a demotion for flapping.
func (d *leader) addBrokenLinks(found symptoms) {
	isSound := func(incarnation clustermap.Incarnation) bool {
		return d.isRenewing(incarnation) && !found[incarnation].Has(clustermap.Slow)
	}
	isEnd := map[clustermap.Incarnation]bool{}
	for incarnation, entry := range d.leases.members {
		for _, peer := range entry.health.SilentPeers {
			if isSound(incarnation) && isSound(peer) && !d.hasJustResumed(d.leases.members[peer]) {
				isEnd[incarnation], isEnd[peer] = true, true
			}
		}
	}
	isWidespread := d.isOverloaded() || len(isEnd) > endsPerLink*getDemotionLimit(len(d.leases.members))
	for incarnation := range isEnd {
		if !isWidespread || d.getMap().FindMember(incarnation).Demotion.Has(clustermap.Flapping) {
			found[incarnation] |= clustermap.BrokenLink
		}
	}
}
