package health

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// path is the way to one peer, for the control lane or for the other two (M15).
//
//	direct ── silence ──> search ── two round trips through one relay ──> relayed
//	   ^                     │                                               │
//	   └──── any frame ──────┘                                               │
//	   └──────────── five direct replies in a row, or a late one ────────────┘
//
// A dead peer completes no round trip, and a paused one answers on the current path before
// the second, so both cost only tests. A relayed path that falls silent is searched again.
// Each end chooses for itself, so there is no agreement that a lost message could break.
type path struct {
	// relay is nil while frames go directly.
	relay atomic.Pointer[Peer]
	// silence is 0 after a frame from the peer. It counts the frames that need an answer, up
	// to the size factor, and then the checks. A search sets it to searchedSilence. Counting
	// checks rather than time keeps a pause of this node from counting against the peer.
	silence atomic.Int32
	// repliedAt is when the peer last answered a ping on the direct link.
	repliedAt atomicTime
	// isActive is set while the router lists the peer.
	isActive atomic.Bool

	// The router's mutex guards the other fields.
	search search
	// relayedDuration omits this node's own pauses.
	relayedDuration time.Duration
	// usedAt is when membership last expected an answer.
	usedAt time.Duration
	// queueingUntil follows a late reply on the direct link.
	queueingUntil time.Duration
	// These time the tests of the direct link. answeredTestAt is that of the newest with a reply.
	lastTestAt, nextTestAt, answeredTestAt time.Duration
	replyCount                             int
	relayCheck                             relayCheck
}

// relayCheck times the tests of a relay that is preferred to a lossy direct link. A silence would
// not show its failure, because the peer's frames may arrive on another path.
type relayCheck struct {
	isEnabled bool
	// pendingTestAt is the time of the oldest test without a reply, or 0.
	pendingTestAt, nextTestAt time.Duration
}

func (c *relayCheck) isOverdue(now, timeout time.Duration) bool {
	return c.pendingTestAt != 0 && now-c.pendingTestAt >= timeout
}

const searchedSilence = math.MaxInt32 / 2

// searchCauses is the set of reasons to doubt a path. Any frame ends a silence. The other
// causes need a reply, because the peer may not receive this node's frames.
type searchCauses uint8

const (
	causeSilence searchCauses = 1 << iota
	causeOtherLinks
	// causeProposal is not passed back to the peer, or two nodes would test each other for ever.
	causeProposal
	// causePacketLoss outlasts the direct replies of maxLossRounds.
	causePacketLoss
)

// search is the zero value unless the current path is in doubt.
type search struct {
	causes                 searchCauses
	startedAt, nextRoundAt time.Duration
	roundCount             int
	// waited is the sum of the timeouts that have ended, and timeout that of the current round.
	waited, timeout time.Duration
	// candidate is the relay that answered first, at candidateAt. It is tested alone in candidateRound.
	candidate      *Peer
	candidateAt    time.Duration
	candidateRound int
	// hasAwaitedHandshake stays set between two dials, and while a reply follows the handshake.
	hasAwaitedHandshake bool
}

func (p *path) endSilence() {
	if p.silence.Load() != 0 {
		p.silence.Store(0)
	}
}

// isSearching reports whether a search has begun, and no frame has ended it since.
func (p *path) isSearching() bool {
	return p.search.causes&^causeSilence != 0 || p.search.causes != 0 && p.silence.Load() >= searchedSilence
}

// isFailing reports whether the direct link is relayed, or has failed a test.
func (p *path) isFailing() bool {
	return p.relay.Load() != nil || p.isSearching() && p.search.roundCount > 1 && p.search.causes != causePacketLoss
}

type relayPreference func(relay, target *clustermap.Member) bool

// router chooses the paths of one lane. The control lane has its own, so that a lease
// never waits for the mutex of a preempted data goroutine. All methods require the mutex.
type router struct {
	monitor *Monitor
	lane    wire.Lane
	// preferences describe the best relays for the path to target, in descending order.
	preferences []relayPreference

	mutex sync.Mutex
	// active lists the peers whose paths are searched or relayed.
	active []*Peer
}

// beginSearch only adds cause to a running search.
func (r *router) beginSearch(peer *Peer, cause searchCauses, now time.Duration) {
	current := peer.getPath(r.lane)
	if !current.isSearching() {
		current.search = search{startedAt: now, nextRoundAt: now}
	}
	current.search.causes |= cause
	if current.usedAt = now; cause == causeSilence {
		current.silence.Store(searchedSilence)
	}
	if !current.isActive.Swap(true) {
		r.active = append(r.active, peer)
	}
}

// expectAnswer begins a search whose first round is a request that was just sent.
func (r *router) expectAnswer(peer *Peer, now time.Duration) {
	r.beginSearch(peer, causeSilence, now)
	if peer.getPath(r.lane).search.roundCount == 0 {
		r.beginRound(peer, now)
	}
}

// handleProposal tests the current path, because a link that fails in one direction seems
// to work from one of its ends. The peer has completed the first round trip through relay.
func (r *router) handleProposal(peer, relay *Peer, now time.Duration) {
	r.beginSearch(peer, causeProposal, now)
	if current := peer.getPath(r.lane); current.search.candidate == nil && relay != current.relay.Load() {
		s := &current.search
		s.candidate, s.candidateAt, s.candidateRound = relay, now, max(s.roundCount, 1)+1
		if s.roundCount > 1 { // The current path has already failed a test.
			s.nextRoundAt = min(s.nextRoundAt, now+r.monitor.testTimeout.load()/2)
		}
	}
}

// tick must run on the goroutine that serves the lane, so that its stall counts against no peer.
func (r *router) tick(now time.Duration) {
	r.active = slices.DeleteFunc(r.active, func(peer *Peer) bool {
		current := peer.getPath(r.lane)
		r.tickPath(peer, current, now)
		isActive := current.search.causes != 0 || current.relay.Load() != nil
		current.isActive.Store(isActive)
		return !isActive
	})
}

func (r *router) tickPath(peer *Peer, current *path, now time.Duration) {
	isControl, isMember := r.lane == wire.ControlLane, peer.member.Load() != nil
	isUnused := isControl && now-current.usedAt > r.monitor.config.PeerTimeout || !isControl && !isMember
	if isUnused || !current.isSearching() {
		current.search = search{}
	} else if now >= current.search.nextRoundAt && !r.extendFirstRound(peer) {
		r.runRound(peer, now)
	}
	switch relay := current.relay.Load(); {
	case relay == nil:
	case isUnused && !isMember:
		current.relay.Store(nil)
	case now >= current.nextTestAt:
		r.testAlternatives(peer, relay, now)
	}
	if relay := current.relay.Load(); relay != nil && current.relayCheck.isEnabled && now >= current.relayCheck.nextTestAt {
		r.testRelay(peer, relay, now)
	}
}

// testRelay also tests the direct link if a reply through relay is overdue, so that the direct reply ends the relayed path.
func (r *router) testRelay(peer, relay *Peer, now time.Duration) {
	check, test := &peer.getPath(r.lane).relayCheck, &Ping{Lane: r.lane, TestedAt: now}
	check.nextTestAt = now + r.monitor.testTimeout.load()
	peer.sendPing(relay, test)
	if check.pendingTestAt == 0 {
		check.pendingTestAt = now
	} else {
		peer.sendPing(nil, test)
	}
}

// getRoundTimeout grows with the cluster for the data lane. All members may be testing one late
// node, and that node all of them, through the very link whose queue has made it late.
func (r *router) getRoundTimeout() time.Duration {
	timeout := r.monitor.testTimeout.load()
	if r.lane != wire.ControlLane {
		timeout *= time.Duration(r.monitor.directory.Load().sizeFactor)
	}
	return timeout
}

// beginRound starts the timeout of the next round. Another connection has a shorter queue,
// so a relay would take frames around a queue that B5 must see. Where one is likely, the
// current path therefore gets more time.
func (r *router) beginRound(peer *Peer, now time.Duration) {
	m, current := r.monitor, peer.getPath(r.lane)
	s := &current.search
	s.roundCount++
	factor := min(s.roundCount, maxBackoffFactor)
	if now < current.queueingUntil || m.expectsQueue(peer) || r.awaitsHandshake(peer) {
		factor = maxBackoffFactor
	}
	s.waited, s.timeout = s.waited+s.timeout, time.Duration(factor)*r.getRoundTimeout()
	s.nextRoundAt = now + s.timeout
}

// extendFirstRound reports whether the direct link gets more time, because it waits for a handshake. The test
// itself may have caused that one. A queue of handshakes grows with the cluster, and tests of relays would lengthen it.
func (r *router) extendFirstRound(peer *Peer) bool {
	s := &peer.getPath(r.lane).search
	timeout := maxBackoffFactor * r.getRoundTimeout()
	if s.roundCount != 1 || s.timeout >= timeout || !r.awaitsHandshake(peer) {
		return false
	}
	s.nextRoundAt, s.timeout = s.nextRoundAt+timeout-s.timeout, timeout
	return true
}

func (m *Monitor) expectsQueue(peer *Peer) bool {
	return m.isOverloaded.Load() || peer.isDemotedAsSlow() || m.self.isDemotedAsSlow()
}

// runRound tests the current path and, from the second round on, a few relays.
func (r *router) runRound(peer *Peer, now time.Duration) {
	m, current := r.monitor, peer.getPath(r.lane)
	s, test := &current.search, &Ping{Lane: r.lane, TestedAt: now}
	// Only a relay that has completed a round trip is worth proposing to the peer.
	proposal := &Ping{Lane: r.lane, TestedAt: now, ProposesRelay: s.causes != causeProposal}
	r.beginRound(peer, now)
	peer.sendPing(current.relay.Load(), proposal)

	// Further connections of the control lane need handshakes, which would add to an overload.
	isControl, mayConnect := r.lane == wire.ControlLane, !m.isOverloaded.Load()
	if !isControl && mayConnect && s.waited >= m.getLinkTimeout(false)/3 && !m.mayBeWaiting(peer) {
		peer.sendPing(nil, &Ping{Lane: wire.ControlLane}) // Its reply would show that the data connection only waits.
	}
	switch s.roundCount {
	case 1:
	case s.candidateRound:
		peer.sendPing(s.candidate, proposal)
	default:
		s.candidate = nil
		// Each search of the control lane tries the same relays in turn, because each further one needs a handshake.
		seed := uint64(now)
		if isControl {
			seed = uint64(s.roundCount)
		}
		for index, relay := range r.selectRelays(peer, seed) {
			if index == 0 || !isControl || mayConnect || current.relay.Load() != nil {
				peer.sendPing(relay, test)
			}
		}
	}
}

// testAlternatives tests the direct link of a relayed path, and a successor of an unreliable relay.
func (r *router) testAlternatives(peer, relay *Peer, now time.Duration) {
	current, test := peer.getPath(r.lane), &Ping{Lane: r.lane, TestedAt: now}
	if current.answeredTestAt < current.lastTestAt {
		current.replyCount = 0
	}
	current.lastTestAt, current.nextTestAt = now, now+maxBackoffFactor*r.getRoundTimeout()
	peer.sendPing(nil, test)
	if relay.isReliable() {
		return
	}
	if successors := r.selectRelays(peer, uint64(now)); len(successors) > 0 {
		peer.sendPing(successors[0], test)
	}
}

// selectRelays returns a member for each preference that one meets, and then any other.
// A hash of seed and both addresses spreads the paths over them.
func (r *router) selectRelays(target *Peer, seed uint64) (relays []*Peer) {
	addRelay := func(isEligible func(*Peer) bool) {
		if relay := r.selectRelay(target, seed, func(relay *Peer) bool { return !slices.Contains(relays, relay) && isEligible(relay) }); relay != nil {
			relays = append(relays, relay)
		}
	}
	for _, isPreferred := range r.preferences {
		addRelay(func(relay *Peer) bool {
			return relay.isReliable() && relay.dataPath.relay.Load() == nil && isPreferred(relay.getMember(), target.getMember())
		})
	}
	// The control lane uses few links, so only the data lane knows which of the others are broken.
	// Its first choice is a coordinator, and a node's links to all of them can break together.
	preferredCount := len(relays)
	if r.lane == wire.ControlLane {
		addRelay(func(relay *Peer) bool {
			return relay.dataPath.relay.Load() == nil && !r.preferences[0](relay.getMember(), target.getMember())
		})
	}
	if len(relays) == preferredCount {
		addRelay(func(relay *Peer) bool { return relay.dataPath.relay.Load() == nil })
	}
	return relays
}

func (r *router) selectRelay(target *Peer, seed uint64, isEligible func(*Peer) bool) (selected *Peer) {
	m, currentRelay := r.monitor, target.getPath(r.lane).relay.Load()
	seed = xxh3.HashStringSeed(target.address, xxh3.HashStringSeed(m.self.address, seed))
	var highestScore uint64
	avoidsHandshakes := r.awaitsHandshake(target)
	for _, relay := range m.directory.Load().members {
		firstHop := relay.getPath(r.lane)
		if relay == m.self || relay == target || !relay.isStable() || relay == currentRelay || firstHop.relay.Load() != nil || firstHop.search.roundCount > 1 {
			continue
		}
		if score := xxh3.HashStringSeed(relay.address, seed); score >= highestScore && isEligible(relay) && (!avoidsHandshakes || relay.wasHeard.Load()) {
			selected, highestScore = relay, score
		}
	}
	return selected
}

// handleRelayedReply takes the reply to a test of testedAt.
func (r *router) handleRelayedReply(peer, relay *Peer, testedAt, now time.Duration) {
	current := peer.getPath(r.lane)
	if relay == current.relay.Load() && testedAt >= current.relayCheck.pendingTestAt {
		current.relayCheck.pendingTestAt = 0
	}
	switch s, currentRelay := &current.search, current.relay.Load(); {
	case relay == currentRelay && testedAt >= s.startedAt, currentRelay != nil && !currentRelay.isReliable() && relay.isReliable():
		r.setRelay(peer, relay, now)
	case !current.isSearching() || testedAt < s.startedAt:
	case s.causes == causePacketLoss && (now-testedAt > r.monitor.testTimeout.load() || !r.isPreferableRelay(relay)): // It is no better.
	case s.candidate == nil:
		// The delay lets a peer that has just resumed answer on all of its connections.
		s.candidate, s.candidateAt, s.candidateRound = relay, now, s.roundCount+1
		s.nextRoundAt = now + max(r.monitor.testTimeout.load()/2, now-testedAt)
	case relay == s.candidate && testedAt > s.candidateAt:
		r.setRelay(peer, relay, now)
	}
}

// handleDirectReply takes the reply to a test of testedAt. A late one shows that the link
// has a queue, and is not broken, unless retransmissions explain it.
func (r *router) handleDirectReply(peer *Peer, testedAt, now time.Duration) {
	current, timeout := peer.getPath(r.lane), r.monitor.testTimeout.load()
	if testedAt <= current.answeredTestAt {
		return
	}
	current.answeredTestAt, current.nextTestAt = testedAt, testedAt+2*timeout
	// The link still delivers, so it is no reason to resign, even while its path stays relayed (M8).
	current.replyCount, current.relayedDuration = current.replyCount+1, 0
	if r.lane != wire.ControlLane {
		peer.answeredAt.store(now)
	}
	if current.relay.Load() != nil && current.relayCheck.isOverdue(now, timeout) {
		r.setRelay(peer, nil, now)
		return
	}
	isLate := now-testedAt > timeout
	if r.avoidsPacketLoss(peer, isLate) {
		current.replyCount, current.queueingUntil = 0, 0
		current.relayCheck.isEnabled = current.relay.Load() != nil
		s := &current.search
		if s.waited = 0; current.relay.Load() == nil && (s.causes&causePacketLoss == 0 || s.roundCount > maxLossRounds) {
			r.setRelay(peer, nil, now)
		}
		return
	}
	if isLate {
		current.queueingUntil = now + r.monitor.config.ConnectionTimeout
	}
	if isLate || current.relay.Load() == nil || current.replyCount >= recoveryReplyCount {
		r.setRelay(peer, nil, now)
	}
}

// avoidsPacketLoss reports whether a relay is better than the direct link, although that has just answered.
func (r *router) avoidsPacketLoss(peer *Peer, isLate bool) bool {
	current := peer.getPath(r.lane)
	if relay := current.relay.Load(); relay != nil {
		return r.isLosingPackets(peer) && r.isPreferableRelay(relay)
	}
	return (isLate || current.search.causes&causePacketLoss != 0) && r.isLosingPackets(peer)
}

// isPreferableRelay reports whether relay may replace a lossy direct link, as long as it also passes the relayCheck.
func (r *router) isPreferableRelay(relay *Peer) bool {
	return relay.isReliable() && !r.isLosingPackets(relay)
}

func (r *router) isLosingPackets(peer *Peer) bool {
	isLosingPackets := r.monitor.config.IsLosingPackets
	return isLosingPackets != nil && isLosingPackets(peer.address, r.lane)
}

// awaitsHandshake reports whether the data lane to peer has waited for a handshake during its search. Tests
// of further links would add handshakes to that queue, and each of those would cause more tests.
func (r *router) awaitsHandshake(peer *Peer) bool {
	s, isHandshaking := &peer.getPath(r.lane).search, r.monitor.config.IsHandshaking
	s.hasAwaitedHandshake = s.hasAwaitedHandshake || r.lane != wire.ControlLane && isHandshaking != nil && isHandshaking(peer.address, r.lane)
	return s.hasAwaitedHandshake
}

// setRelay ends the search. A nil relay selects the direct link.
func (r *router) setRelay(peer, relay *Peer, now time.Duration) {
	m, current := r.monitor, peer.getPath(r.lane)
	isBroken := relay != nil && !r.awaitsHandshake(peer)
	current.search = search{}
	current.endSilence()
	switch previous := current.relay.Swap(relay); {
	case previous == relay:
	case relay == nil:
		m.logger.Info("the direct link works again", "peer", peer.getMember().Name, "lane", r.lane)
	default:
		m.logger.Warn("routing around a broken link", "peer", peer.getMember().Name, "lane", r.lane, "relay", relay.getMember().Name)
		current.relayCheck = relayCheck{isEnabled: previous != nil && current.relayCheck.isEnabled}
		if current.replyCount = 0; r.lane != wire.ControlLane {
			peer.lastMarkerAt.store(0) // The outstanding marker is lost, so its repetition need not wait.
			peer.markerRepeatCount.Store(0)
			if isBroken {
				m.testAllLinks(now)
			}
		}
	}
}
