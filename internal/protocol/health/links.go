package health

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// linkSurvey is the result of the latest check of all data paths. The data router's mutex guards it.
type linkSurvey struct {
	nextCheckAt time.Duration
	// self is the incarnation at that check.
	self         clustermap.Incarnation
	unreachable  []clustermap.Incarnation
	isInMinority bool
	// zoneTestedAt has when all links to each zone were last tested.
	zoneTestedAt map[string]time.Duration
}

// checkLinks searches the paths that have been silent for PingInterval, and decides whether
// the node is in a minority. It is rarer in a large cluster and in an overload, where most
// silences end by themselves.
func (m *Monitor) checkLinks(now time.Duration) {
	current, survey := m.directory.Load(), &m.links
	interval := m.config.PingInterval / 2 * time.Duration(current.sizeFactor)
	if m.isOverloaded.Load() {
		interval *= maxBackoffFactor
	}
	wasExpelled := survey.self != 0 && current.self == 0
	survey.nextCheckAt, survey.self = now+interval, current.self
	maps.DeleteFunc(survey.zoneTestedAt, func(_ string, testedAt time.Duration) bool { return now-testedAt > m.config.ConnectionTimeout })

	var counts linkCounts
	var unreachable []clustermap.Incarnation
	for _, peer := range current.members {
		if peer == m.self {
			continue
		}
		if current.self != 0 {
			m.checkSilence(peer, current.sizeFactor, now)
		} else if survey.isInMinority && (wasExpelled || now-peer.dataPath.repliedAt.load() > m.config.PeerTimeout) {
			m.testLinkOutsideCluster(peer, wasExpelled, now)
		}
		isUnreachable := m.isUnreachable(peer, current.sizeFactor)
		if counts.add(&peer.dataPath, isUnreachable); isUnreachable && len(unreachable) < maxUnreachablePeers {
			unreachable = append(unreachable, peer.getMember().Incarnation)
		}
	}
	if !slices.Equal(unreachable, survey.unreachable) {
		m.logger.Warn("unreachable peers changed", "incarnations", unreachable)
	}
	isInMinority := current.canRelay() && (current.self != 0 && counts.requiresResignation() || current.self == 0 && survey.isInMinority && !counts.permitsJoin())
	if isInMinority != survey.isInMinority {
		m.logger.Warn("reach of the direct links changed", "is_in_minority", isInMinority, "broken_links", counts.broken, "links", counts.total)
	}
	survey.unreachable, survey.isInMinority = unreachable, isInMinority
}

// checkSilence begins a search at the third check of a silence, or as soon as a marker is overdue.
func (m *Monitor) checkSilence(peer *Peer, sizeFactor int32, now time.Duration) {
	switch silence := peer.dataPath.silence.Load(); {
	case silence == 0:
	case silence >= sizeFactor+2, peer.awaitsMarker() && now-peer.firstMarkerAt.load() > m.testTimeout.load():
		m.dataRouter.beginSearch(peer, causeSilence, now)
	case silence >= sizeFactor:
		peer.dataPath.silence.CompareAndSwap(silence, silence+1)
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

// testZone tests the links to all members of zone, because links usually fail together.
// Each pair would otherwise find its own through a stalled request.
func (m *Monitor) testZone(zone string, now time.Duration) {
	if _, wasTested := m.links.zoneTestedAt[zone]; wasTested {
		return
	}
	m.links.zoneTestedAt[zone] = now
	for _, peer := range m.directory.Load().members {
		if peer != m.self && peer.getMember().Zone == zone && peer.dataPath.relay.Load() == nil {
			m.dataRouter.beginSearch(peer, causeOtherLinks, now)
		}
	}
}

func (m *Monitor) isUnreachable(peer *Peer, sizeFactor int32) bool {
	s, timeout := &peer.dataPath.search, m.config.PeerTimeout
	if !peer.wasHeard.Load() || peer.controlPath.repliedAt.load() > s.startedAt || m.isOverloaded.Load() {
		timeout = m.config.ConnectionTimeout
	}
	return peer.dataPath.isSearching() && s.waited >= timeout*time.Duration(sizeFactor)
}

// linkCounts classifies the direct links to the other members. Two members that each reach
// a majority directly have a relay in common. Counting relayed paths would not ensure that (M8).
type linkCounts struct {
	// A link that is being searched is neither working nor broken.
	total, working, broken int
	hasUnreachablePeer     bool
}

func (c *linkCounts) add(link *path, isUnreachable bool) {
	c.total++
	if isUnreachable || link.relay.Load() != nil {
		c.broken++
	} else if !link.isSearching() {
		c.working++
	}
	c.hasUnreachablePeer = c.hasUnreachablePeer || isUnreachable
}

// requiresResignation lets a member that reaches exactly half stay while its relays work.
func (c *linkCounts) requiresResignation() bool {
	memberCount := c.total + 1
	return 2*c.broken > memberCount || 2*c.broken == memberCount && c.hasUnreachablePeer
}

func (c *linkCounts) permitsJoin() bool { return 2*(c.working+1) > c.total+1 }

// connectToPeers pings one more of the older members, each once. The rebuild after a
// crash (O8) would otherwise begin with a handshake between most pairs of a quiet cluster.
func (m *Monitor) connectToPeers() {
	current := m.directory.Load()
	for _, peer := range current.members {
		if peer.getMember().Incarnation >= current.self {
			return
		}
		if !peer.wasHeard.Load() && !peer.wasContacted.Swap(true) {
			peer.sendPing(peer.dataPath.relay.Load(), &Ping{Lane: wire.DataLane})
			return
		}
	}
}
