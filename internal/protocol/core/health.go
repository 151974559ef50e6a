package core

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// A node measures the round trips to a few peers, and its own syncs. The leader
// compares the reports of all members to find those that are slow (D2).

const (
	observedPeerCount = 3
	// roundTripWindow samples span more than twice a pause that expels nobody.
	roundTripWindow = 9
	// A measurement is reported for this many PingIntervals.
	sampleLifetimeIntervals = 8
)

// roundTripSample is one ping. answeredAt is 0 while it is outstanding.
type roundTripSample struct{ sentAt, answeredAt time.Duration }

// roundTrips holds the latest samples of one peer, oldest first.
type roundTrips struct {
	mutex   sync.Mutex
	samples []roundTripSample
	// lastPingAt includes the pings that got no sample.
	lastPingAt time.Duration
}

// recordPing never replaces an outstanding sample, or no delay could exceed the span of
// the window. It discards all samples if the previous ping was sent before since.
func (r *roundTrips) recordPing(since, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastPingAt < since {
		r.samples = r.samples[:0]
	}
	r.lastPingAt = now
	if len(r.samples) == roundTripWindow && r.samples[0].answeredAt != 0 {
		r.samples = slices.Delete(r.samples, 0, 1)
	}
	if len(r.samples) < roundTripWindow {
		r.samples = append(r.samples, roundTripSample{sentAt: now})
	}
}

// recordReply also ends the earlier samples, whose pings were lost.
func (r *roundTrips) recordReply(sentAt, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.samples {
		if sample := &r.samples[index]; sample.answeredAt == 0 && sample.sentAt <= sentAt {
			sample.answeredAt = now
		}
	}
}

// computeMedian needs a whole window without an answer before since. An outstanding ping
// counts with its age.
func (r *roundTrips) computeMedian(since, now time.Duration) (median time.Duration, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.samples) < roundTripWindow || cmp.Or(r.samples[0].answeredAt, r.lastPingAt) < since {
		return 0, false
	}
	var delays [roundTripWindow]time.Duration
	for index, sample := range r.samples {
		delays[index] = cmp.Or(sample.answeredAt, now) - sample.sentAt
	}
	slices.Sort(delays[:])
	return delays[roundTripWindow/2], true
}

// syncTimer times the sync of one mutation of the store after another. The voter
// mutex guards it.
type syncTimer struct {
	// position is 0 unless a sync has been awaited since startedAt.
	position           uint64
	startedAt, endedAt time.Duration
	lastDelay          time.Duration
}

// healthSampler is guarded by the monitor's mutex, except for hasTraffic.
type healthSampler struct {
	// hasTraffic is set by every data message, so that an idle cluster sends no pings.
	hasTraffic   atomic.Bool
	nextSampleAt time.Duration
	// phase varies the interval, which could otherwise match a CPU quota's period.
	phase float64
}

// sampleHealth pings the observed peers, and passes a new report to membership.
func (c *Core) sampleHealth(syncDelay time.Duration) {
	monitor, sampler, current := &c.monitor, &c.monitor.sampler, c.installed.Load()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := c.host.Now().Monotonic
	if now < sampler.nextSampleAt || current.self == 0 {
		return
	}
	sampler.phase = math.Mod(sampler.phase+math.Phi, 1)
	sampler.nextSampleAt = now + time.Duration((1+sampler.phase)*float64(c.config.PingInterval/5))

	report := &membership.HealthReport{SyncDelay: syncDelay, SilentPeers: monitor.silent}
	hasTraffic, since := sampler.hasTraffic.Swap(false), now-sampleLifetimeIntervals*c.config.PingInterval
	for _, incarnation := range current.observedPeers {
		target := current.peers[incarnation]
		if median, isKnown := target.roundTrips.computeMedian(since, now); isKnown {
			report.RoundTrips = append(report.RoundTrips, membership.RoundTrip{Peer: incarnation, Delay: median})
		}
		if hasTraffic {
			target.roundTrips.recordPing(since, now)
			c.sendPing(current, incarnation, &ping{Lane: wire.DataLane, SentAt: now})
		}
	}
	c.control.health.Store(report)
}

// listObservedPeers returns members at equal distances around the member list, so
// that each has the same number of observers. Neighbours often share a host.
func listObservedPeers(members []clustermap.Member, self clustermap.Incarnation) (peers []clustermap.Incarnation) {
	index := slices.IndexFunc(members, func(member clustermap.Member) bool { return member.Incarnation == self })
	count := min(observedPeerCount, len(members)-1)
	for step := 1; step <= count; step++ {
		peers = append(peers, members[(index+step*len(members)/(count+1))%len(members)].Incarnation)
	}
	return peers
}

// measureSyncDelay returns the longer of the last sync's delay and that of the
// current one so far, or 0 if there was none of late. It requires the voter mutex.
func (c *Core) measureSyncDelay(now time.Duration) time.Duration {
	voter, timer := &c.voter, &c.voter.syncTimer
	if timer.position != 0 && timer.position <= voter.syncedPosition {
		*timer = syncTimer{endedAt: now, lastDelay: now - timer.startedAt}
	}
	if timer.position != 0 {
		return max(timer.lastDelay, now-timer.startedAt)
	}
	if now-timer.endedAt > c.config.PingInterval {
		if voter.view.getDemotion().Has(clustermap.SlowDisk) {
			// A disk without replicas must still show whether it has recovered.
			c.store.SetSyncMark(0, c.store.GetSyncMark(0))
		} else {
			timer.lastDelay = 0
		}
	}
	if position := c.store.Position(); position > voter.syncedPosition {
		timer.position, timer.startedAt = position, now
	}
	return timer.lastDelay
}
