package health

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// linkSurvey is the result of the latest check of all data paths. The data router's mutex guards it.
type linkSurvey struct {
	nextCheckAt, nextFullTestAt time.Duration
	// directory is the one that the result describes.
	directory   *directory
	unreachable []clustermap.Incarnation
	counts      linkCounts
	// isInMinority lasts from a resignation until the node may join again.
	isInMinority bool
	// overloadedAt is the last check in an overload.
	overloadedAt time.Duration
	// isSlow is set if the node is demoted for its round trips, and all of its links have worked since.
	// Broken links cause that demotion too, and must not delay a resignation by it.
	isSlow bool
}

// checkLinks searches the paths that have been silent for PingInterval, and times the relayed
// ones. It is rarer in a large cluster and in an overload, where most silences end by themselves.
func (m *Monitor) checkLinks(now time.Duration) {
	current, survey := m.directory.Load(), &m.links
	interval := m.config.PingInterval / 2 * time.Duration(current.sizeFactor)
	if m.isOverloaded.Load() {
		interval, survey.overloadedAt = maxBackoffFactor*interval, now
	}
	wasExpelled := survey.directory.self != 0 && current.self == 0
	survey.nextCheckAt = now + interval
	for _, peer := range current.members {
		if peer == m.self {
			continue
		}
		if current.self != 0 {
			m.checkSilence(peer, current.sizeFactor, now)
			m.checkPacketLoss(peer, now)
		} else if survey.isInMinority && (wasExpelled || now-peer.dataPath.repliedAt.load() > m.config.PeerTimeout) {
			m.testLinkOutsideCluster(peer, wasExpelled, now)
		}
		if survey.isInMinority && current.self != 0 {
			m.retestFailingLink(peer, 2*m.testTimeout.load(), now) // A repair must end the resignation before it counts.
		}
		if link := &peer.dataPath; link.relay.Load() != nil {
			link.relayedDuration += interval
		} else if link.relayedDuration = 0; peer.wasHeard.Load() {
			setFlag(&peer.hasDirectLinkWorked)
		}
	}
	m.surveyLinks(current)
}

// surveyLinks decides whether the node is in a minority of the stable members of current.
func (m *Monitor) surveyLinks(current *directory) {
	survey := &m.links
	// Outside the map, the node keeps the kind that it had as a member.
	counts := linkCounts{isEphemeral: survey.counts.isEphemeral || !m.self.isStable()}
	var unreachable []clustermap.Incarnation
	for _, peer := range current.members {
		if peer == m.self {
			continue
		}
		isOnlyLossy := m.isRelayedOnlyForLoss(peer)
		isUnreachable := !isOnlyLossy && m.isUnreachable(peer)
		switch {
		case !peer.isStable():
		case isOnlyLossy:
			counts.total++
		default:
			counts.add(&peer.dataPath, isUnreachable, m.isLastinglyRelayed(peer))
		}
		counts.hasUnreachablePeer = counts.hasUnreachablePeer || isUnreachable
		if isUnreachable && len(unreachable) < maxUnreachablePeers {
			unreachable = append(unreachable, peer.getMember().Incarnation)
		}
	}
	if !slices.Equal(unreachable, survey.unreachable) {
		m.logger.Warn("unreachable peers changed", "incarnations", unreachable)
	}
	isInMinority := current.self != 0 && counts.requiresResignation() || current.self == 0 && survey.isInMinority && !counts.permitsJoin()
	if isInMinority != survey.isInMinority {
		m.logger.Warn("reach of the direct links changed", "is_in_minority", isInMinority, "broken_links", counts.broken, "links", counts.total)
	}
	isDemoted := current.self != 0 && m.self.getMember().Demotion.Has(clustermap.Slow|clustermap.Saturated)
	survey.isSlow = isDemoted && (survey.isSlow || counts.failing == 0 && counts.permitsJoin())
	survey.directory, survey.unreachable, survey.counts, survey.isInMinority = current, unreachable, counts, isInMinority
}

// checkSilence begins a search at the third check of a silence, or as soon as a marker is overdue.
func (m *Monitor) checkSilence(peer *Peer, sizeFactor int32, now time.Duration) {
	switch silence := peer.dataPath.silence.Load(); {
	case silence == 0:
	case silence >= sizeFactor+2, peer.awaitsMarker() && now-peer.firstMarkerAt.load() > m.dataRouter.getRoundTimeout():
		m.dataRouter.beginSearch(peer, causeSilence, now)
	case silence >= sizeFactor:
		peer.dataPath.silence.CompareAndSwap(silence, silence+1)
	}
}

// checkPacketLoss begins a search that the peer's frames do not end, since only one direction may lose packets.
func (m *Monitor) checkPacketLoss(peer *Peer, now time.Duration) {
	if peer.hasLateReply.Swap(false) && !m.expectsQueue(peer) && peer.dataPath.relay.Load() == nil && m.dataRouter.isLosingPackets(peer) {
		peer.dataPath.queueingUntil = 0
		m.dataRouter.beginSearch(peer, causePacketLoss, now)
	}
}

// testLinkOutsideCluster stands in for the traffic that a node lacks after its resignation. The news of
// its expulsion suggests that the network is repaired, so that test skips the back-off.
func (m *Monitor) testLinkOutsideCluster(peer *Peer, wasExpelled bool, now time.Duration) {
	m.dataRouter.beginSearch(peer, causeOtherLinks, now)
	if wasExpelled {
		peer.dataPath.search.nextRoundAt = now
	}
}

// testAllLinks runs at most once for each ConnectionTimeout and size factor. Links usually fail together,
// and each pair would otherwise find its own through a stalled request.
func (m *Monitor) testAllLinks(now time.Duration) {
	if now < m.links.nextFullTestAt {
		return
	}
	m.links.nextFullTestAt = now + m.getLinkTimeout(true)
	for _, peer := range m.directory.Load().members {
		if peer != m.self && peer.dataPath.relay.Load() == nil {
			m.dataRouter.beginSearch(peer, causeOtherLinks, now)
		}
	}
}

// refreshLinkSurvey tests the links that seem to work, and reports whether each of them has replied
// within the link timeout. A resignation takes longer, so those replies followed its cause.
func (m *Monitor) refreshLinkSurvey(current *directory, now time.Duration) (isComplete bool) {
	timeout, isComplete := m.getLinkTimeout(false), true
	for _, peer := range current.members {
		if link := &peer.dataPath; peer != m.self && !link.isFailing() {
			age := now - link.repliedAt.load()
			if isComplete = isComplete && age <= timeout; age > timeout/2 {
				m.dataRouter.beginSearch(peer, causeOtherLinks, now)
			}
		}
	}
	m.surveyLinks(current)
	return isComplete
}

// retestDirectLink answers a direct test from a peer that seems unreachable with a test of its own.
// After a repair, the member whose back-off ends last would otherwise seem to be the only one with broken links.
func (m *Monitor) retestDirectLink(peer *Peer) {
	if peer == nil || !peer.dataPath.isActive.Load() {
		return
	}
	m.dataRouter.mutex.Lock()
	defer m.dataRouter.mutex.Unlock()
	if peer.dataPath.relay.Load() == nil {
		m.retestFailingLink(peer, m.testTimeout.load(), m.readClock())
	}
}

// retestFailingLink tests the direct link ahead of its back-off, at most once in minInterval.
func (m *Monitor) retestFailingLink(peer *Peer, minInterval, now time.Duration) {
	if link := &peer.dataPath; link.isFailing() && now >= link.lastTestAt+minInterval {
		link.lastTestAt = now
		peer.sendPing(nil, &Ping{Lane: wire.DataLane, TestedAt: now})
	}
}

// isUnreachable is false while replies arrive, however old their pings are, because those show a queue.
func (m *Monitor) isUnreachable(peer *Peer) bool {
	if !peer.dataPath.isSearching() {
		return false
	}
	s := &peer.dataPath.search
	return min(s.waited, m.readClock()-peer.answeredAt.load()) >= m.getLinkTimeout(m.mayBeWaiting(peer))
}

// mayBeWaiting reports whether a handshake or a queue can explain the search of the data path to peer.
func (m *Monitor) mayBeWaiting(peer *Peer) bool {
	s := &peer.dataPath.search
	return s.hasAwaitedHandshake || !peer.hasDirectLinkWorked.Load() && !peer.wasHeard.Load() || peer.controlPath.repliedAt.load() > s.startedAt || m.mayBeQueued(s.startedAt)
}

// mayBeQueued reports whether a queue can explain a silence that began at since. The end of an overload does not turn it into a break.
func (m *Monitor) mayBeQueued(since time.Duration) bool {
	return m.links.isSlow || m.isOverloaded.Load() || m.links.overloadedAt > since
}

// isRelayedOnlyForLoss reports whether the direct link still answers, and the relayed path too. Counting such
// links as failing would keep a member with fewer, but broken, links from resigning (M8).
func (m *Monitor) isRelayedOnlyForLoss(peer *Peer) bool {
	link := &peer.dataPath
	return link.relay.Load() != nil && link.relayCheck.isEnabled && link.relayedDuration < m.getLinkTimeout(false) && link.search.roundCount <= 1
}

// isLastinglyRelayed excludes a relay that only bypasses a queue, or a handshake, as when a large cluster starts.
func (m *Monitor) isLastinglyRelayed(peer *Peer) bool {
	// The slow search for a relay around a queue counts as a searchTimeDivisor-th of the long timeout.
	const searchTimeDivisor = 5
	duration, timeout := peer.dataPath.relayedDuration, m.getLinkTimeout(!peer.hasDirectLinkWorked.Load())
	if m.mayBeQueued(m.readClock() - duration) {
		timeout = max(timeout, m.getLinkTimeout(true)-m.getLinkTimeout(true)/searchTimeDivisor)
	}
	return duration > 0 && duration >= timeout
}

// getLinkTimeout is longer if a connection may only be waiting for a handshake or a reader.
func (m *Monitor) getLinkTimeout(mayBeWaiting bool) time.Duration {
	timeout := m.config.PeerTimeout
	if mayBeWaiting {
		timeout = m.config.ConnectionTimeout
	}
	return timeout * time.Duration(m.directory.Load().sizeFactor)
}

// linkCounts classifies the direct links to the other stable members. Two members that each reach
// most of them directly have a relay in common. Counting relayed paths would not ensure that (M8).
type linkCounts struct {
	// A link is neither working nor failing during its first test, or if it only loses packets. A failing one is broken after its timeout.
	total, working, failing, broken int
	// hasUnreachablePeer includes the ephemeral peers, and isEphemeral describes the node itself.
	hasUnreachablePeer, isEphemeral bool
}

// addSelf adds the node to linkCount, unless it is ephemeral.
func (c *linkCounts) addSelf(linkCount int) int {
	if c.isEphemeral {
		return linkCount
	}
	return linkCount + 1
}

func (c *linkCounts) add(link *path, isUnreachable, isLastinglyRelayed bool) {
	c.total++
	switch {
	case link.isFailing():
		if c.failing++; isUnreachable || isLastinglyRelayed {
			c.broken++
		}
	case !link.isSearching():
		c.working++
	}
}

func (c *linkCounts) requiresResignation() bool {
	return clustermap.RequiresResignation(c.broken, c.addSelf(c.total), c.hasUnreachablePeer)
}

func (c *linkCounts) permitsJoin() bool { return 2*c.addSelf(c.working) > c.addSelf(c.total) }

// connectToPeers pings more of the older members, each once, and at the same rate in a cluster of any size. The
// rebuild after a crash (O8) would otherwise begin with a handshake between most pairs of a quiet cluster.
func (m *Monitor) connectToPeers() {
	current := m.directory.Load()
	olderCount := max(slices.Index(current.members, m.self), 0)
	// Each node begins with its predecessor, or all would dial the oldest member at once.
	for index, remainingCount := olderCount-1, current.sizeFactor; index >= 0 && remainingCount > 0 && current.self != 0; index-- {
		if peer := current.members[index]; !peer.wasHeard.Load() && !peer.wasContacted.Swap(true) {
			peer.sendPing(peer.dataPath.relay.Load(), &Ping{Lane: wire.DataLane})
			remainingCount--
		}
	}
}
