package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/wire"
)

const (
	// A delay is slow if it is slowDelayFactor times that of the member at the
	// upper quartile. In overload all are late, and so none is slow (D2).
	slowDelayFactor = 4
	// minObserverCount keeps a slow member, to which all peers seem slow, from
	// getting one of them demoted.
	minObserverCount = 2
)

// HealthReport is what a member has recently measured. Each renewal carries it (D2).
type HealthReport struct {
	RoundTrips []RoundTrip
	// SyncDelay is how long a mutation takes to become durable, or 0 if there was none.
	SyncDelay time.Duration
	// SilentPeers owe an answer, perhaps for less long than a complaint takes (M8).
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
	report.SilentPeers = report.SilentPeers[:min(len(report.SilentPeers), maxComplaints)]
	l.member.health = report
}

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
	found.addOutliers(roundTrips, d.layer.config.SlowRoundTrip, clustermap.Slow)
	found.addOutliers(syncDelays, d.layer.config.SlowSync, clustermap.SlowDisk)
	d.addBrokenLinks(found)
	return found
}

// addOutliers adds reason to the members whose delay is far above the others' and above floor.
func (s symptoms) addOutliers(delays map[clustermap.Incarnation]time.Duration, floor time.Duration, reason clustermap.Demotion) {
	if sorted := slices.Sorted(maps.Values(delays)); len(sorted) > 1 {
		upperQuartile := sorted[len(sorted)-1-max(1, len(sorted)/4)]
		floor = max(floor, slowDelayFactor*upperQuartile)
	}
	for incarnation, delay := range delays {
		if delay > floor {
			s[incarnation] |= reason
		}
	}
}

// addBrokenLinks marks both ends of each silent link, because nothing shows which
// one is at fault. A stopped or slow end explains the silence by itself.
func (d *leader) addBrokenLinks(found symptoms) {
	isSound := func(incarnation clustermap.Incarnation) bool {
		return d.isRenewing(incarnation) && !found[incarnation].Has(clustermap.Slow)
	}
	for incarnation, entry := range d.leases.members {
		for _, peer := range entry.health.SilentPeers {
			if isSound(incarnation) && isSound(peer) {
				found[incarnation] |= clustermap.BrokenLink
				found[peer] |= clustermap.BrokenLink
			}
		}
	}
}
