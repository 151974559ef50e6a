package health

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// A node measures the round trips to a few peers. The leader compares the reports of all
// members to find those that are slow (D2).

// roundTripSample is one ping. answeredAt is 0 while it is outstanding.
type roundTripSample struct{ sentAt, answeredAt time.Duration }

// roundTrips holds the latest samples of one peer, oldest first.
type roundTrips struct {
	mutex   sync.Mutex
	samples []roundTripSample
	// lastPingAt includes the pings that got no sample.
	lastPingAt time.Duration
	// lastDelay is the round trip of the latest reply, which may be to a ping without a sample.
	lastDelay time.Duration
	// minimums are the lowest round trips of the current and the previous baselinePeriod.
	minimums     [2]time.Duration
	periodEndsAt time.Duration
	bandwidth    bandwidthTest
}

func (r *roundTrips) discardSamples() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples, r.lastDelay, r.bandwidth = nil, 0, bandwidthTest{}
}

// recordPing never replaces an outstanding sample, or no delay could exceed the span of
// the window. It discards all samples if the previous ping was sent before since.
func (r *roundTrips) recordPing(since, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastPingAt < since {
		r.samples, r.lastDelay = r.samples[:0], 0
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
	r.bandwidth.recordReply(sentAt, now)
	if sentAt != 0 {
		r.lastDelay = now - sentAt
	}
	for index := range r.samples {
		if sample := &r.samples[index]; sample.answeredAt == 0 && sample.sentAt <= sentAt {
			sample.answeredAt = now
			r.updateMinimums(now-sample.sentAt, now)
		}
	}
}

func (r *roundTrips) updateMinimums(delay, now time.Duration) {
	if now >= r.periodEndsAt {
		r.minimums, r.periodEndsAt = [...]time.Duration{delay, cmp.Or(r.minimums[0], delay)}, now+baselinePeriod
	}
	r.minimums[0] = min(r.minimums[0], delay)
}

// getBaseline returns the round trip without queueing, or 0 before the first answer.
func (r *roundTrips) getBaseline() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return min(r.minimums[0], r.minimums[1])
}

// summarizeSamples needs a whole window, and a ping after since. Otherwise median is the latest round trip.
// An outstanding ping counts with its age, or with the latest round trip if that is longer,
// because all samples are young if the window spans only one round trip.
func (r *roundTrips) summarizeSamples(since, now time.Duration) (median, peak time.Duration, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.samples) < roundTripWindow || r.lastPingAt < since {
		return r.lastDelay, 0, false
	}
	var delays [roundTripWindow]time.Duration
	for index, sample := range r.samples {
		if delays[index] = sample.answeredAt - sample.sentAt; sample.answeredAt == 0 {
			delays[index] = max(now-sample.sentAt, r.lastDelay)
		}
	}
	slices.Sort(delays[:])
	return delays[roundTripWindow/2], delays[roundTripWindow-1], true
}

// needsSample reports whether a ping is due. While no sample shows a queue, one for each PingInterval
// suffices, and none unless isActive. A busy node would otherwise spend a twentieth of its packets on them.
func (r *roundTrips) needsSample(config *Config, isActive bool, now time.Duration) bool {
	baseline := r.getBaseline()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A baseline from the first burst would hide that overload.
	return baseline == 0 || isActive && (len(r.samples) < roundTripWindow || now-r.lastPingAt >= config.PingInterval) ||
		slices.ContainsFunc(r.samples, func(sample roundTripSample) bool {
			return config.showsQueue(cmp.Or(sample.answeredAt, now)-sample.sentAt, baseline)
		})
}

// beginBandwidthTest returns the padding of the next ping. Only a prompt reply before each test
// shows that its size makes it late. One queue would otherwise delay several tests, whose result lasts for seconds.
func (r *roundTrips) beginBandwidthTest(config *Config, isDemoted bool, timeout, now time.Duration) (padding string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastDelay > timeout {
		return ""
	}
	return r.bandwidth.begin(config, isDemoted, timeout, now)
}

func (r *roundTrips) getPaddedDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.bandwidth.delay
}

// roundTripHistogram has the round trips to all peers, for operators.
type roundTripHistogram struct {
	mutex  sync.Mutex
	counts clientapi.LatencyHistogram
}

func (h *roundTripHistogram) addDuration(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts.AddDuration(duration)
}

func (h *roundTripHistogram) getCounts() clientapi.LatencyHistogram {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.counts
}

// roundTripSampler schedules the pings to the observed peers.
type roundTripSampler struct {
	nextSampleAt time.Duration
	// phase varies the interval, which could otherwise match a CPU quota's period.
	phase float64
	// observed has the peers that the current map assigns to this node, and then those of recent maps.
	observed []observedPeer
}

type observedPeer struct {
	*Peer
	// assignedAt is when the map last assigned it to this node.
	assignedAt time.Duration
}

// updateObservedPeers keeps the peers that were assigned since the given time. Each change of members
// gives most of them other observers, which need a whole window before they can report.
func (s *roundTripSampler) updateObservedPeers(current *directory, since, now time.Duration) {
	s.observed = slices.DeleteFunc(s.observed, func(former observedPeer) bool {
		return current.self == 0 || former.assignedAt < since || former.member.Load() == nil || slices.Contains(current.observed, former.Peer)
	})
	for index, peer := range current.observed {
		s.observed = slices.Insert(s.observed, index, observedPeer{peer, now})
	}
	s.observed = s.observed[:min(len(s.observed), maxObservedPeers)]
}

// sampleRoundTrips pings the observed peers, and returns the medians that are known.
func (m *Monitor) sampleRoundTrips(now time.Duration) (measured []RoundTrip) {
	sampler := &m.sampler
	sampler.phase = math.Mod(sampler.phase+math.Phi, 1)
	current, since := m.directory.Load(), now-m.config.PeerTimeout
	// An idle cluster must still show whether a slow member has recovered.
	isActive := m.hasTraffic.Swap(false) || current.hasSlowMember
	sampler.updateObservedPeers(current, now-formerObservationFactor*m.config.PeerTimeout, now)
	interval := m.config.PingInterval / 5
	if current.sizeFactor > 1 && len(current.observed) > 0 {
		// A crash gives every member further peers. In a large cluster no ping shares a packet, so their rate must not grow during its recovery.
		interval = interval * time.Duration(len(sampler.observed)) / time.Duration(len(current.observed))
	}
	sampler.nextSampleAt = now + time.Duration((1+sampler.phase)*float64(interval))
	for _, peer := range sampler.observed {
		ping, baseline := &Ping{Lane: wire.DataLane, SentAt: now}, peer.roundTrips.getBaseline()
		isDue := peer.roundTrips.needsSample(&m.config, isActive, now)
		delay, peak, isKnown := peer.roundTrips.summarizeSamples(since, now)
		// Padding would only add to a queue. It begins before the window is full, or the first reports would show a narrow link as fast.
		if limit := max(m.config.SlowRoundTrip, slowDelayFactor*baseline); baseline != 0 && delay <= limit && isDue {
			ping.Padding = peer.roundTrips.beginBandwidthTest(&m.config, peer.isDemotedAsSlow() || current.isSelfSlow(), limit, now)
		}
		if isKnown {
			measured = append(measured, RoundTrip{peer.getMember().Incarnation, max(delay, peer.roundTrips.getPaddedDelay()), baseline, peak})
		}
		if isDue {
			peer.roundTrips.recordPing(since, now)
			peer.ExpectFrame()
			peer.sendPing(peer.dataPath.relay.Load(), ping)
		}
	}
	return measured
}

// selectObservedPeers lets only stable members observe a stable one, so that its observers outlast any churn (M26).
func selectObservedPeers(members []*Peer, self *Peer) (observed []*Peer) {
	if self.isStable() {
		observed = selectDistantPeers(slices.DeleteFunc(slices.Clone(members), func(peer *Peer) bool { return !peer.isStable() }), self)
	}
	return append(observed, slices.DeleteFunc(selectDistantPeers(members, self), (*Peer).isStable)...)
}

// selectDistantPeers returns the members at fixed distances from self in a list that is
// sorted by zone. Each member then has equally many observers, and they are in two other
// zones, so that a slow zone neither hides its members nor makes others seem slow.
func selectDistantPeers(members []*Peer, self *Peer) (observed []*Peer) {
	sorted := slices.SortedStableFunc(slices.Values(members), func(a, b *Peer) int { return cmp.Compare(a.getMember().Zone, b.getMember().Zone) })
	index, count := slices.Index(sorted, self), len(sorted)
	for _, distance := range slices.Compact([]int{count / 3, count / 2, count - count/3}) {
		if peer := sorted[(index+distance)%count]; peer != self {
			observed = append(observed, peer)
		}
	}
	return observed
}
