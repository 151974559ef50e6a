package health

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Host is the environment of a Monitor. It must be safe for concurrent use.
type Host interface {
	clock.Clock
	// Send copies frame and queues it on the direct link to address. It must not block.
	Send(address string, lane wire.Lane, frame []byte)
}

// Monitor is one node's knowledge of its links. It is safe for concurrent use, and
// outlasts the node's incarnations. Its mutexes precede only those of the Host.
type Monitor struct {
	config Config
	host   Host
	logger *slog.Logger
	self   *Peer

	directory atomic.Pointer[directory]
	// directoryMutex orders the changes of directory.
	directoryMutex sync.Mutex

	controlRouter, dataRouter router
	// The data router's mutex guards links and sampler.
	links   linkSurvey
	sampler roundTripSampler
	report  atomic.Pointer[Report]

	// TickControl sets these from the latest grant.
	testTimeout                               atomicTime
	isOverloaded, isSuspected, needsLinkTests atomic.Bool
	// hasTraffic is set by every data frame, so that an idle cluster sends no pings.
	hasTraffic      atomic.Bool
	forwardedFrames atomic.Uint64
	histogram       roundTripHistogram
	reception       reception
	readDelay       atomicTime
	overdueSync     overdueSync
	storedBytes     atomic.Int64
}

// NewMonitor returns the monitor of the node at address. Only TickControl calls isCoordinator.
func NewMonitor(config Config, host Host, logger *slog.Logger, address string, isCoordinator func(name string) bool) *Monitor {
	m := &Monitor{config: config, host: host, logger: logger}
	m.self = &Peer{monitor: m, address: address}
	m.directory.Store(&directory{byAddress: map[string]*Peer{address: m.self}, sizeFactor: 1})
	m.links.directory = m.directory.Load()
	m.report.Store(new(Report))
	isInThirdZone := func(relay, target *clustermap.Member) bool {
		return relay.Zone != target.Zone && relay.Zone != m.self.getMember().Zone
	}
	// Every node is connected to the coordinators, so that choice needs no handshake.
	isConnected := func(relay, _ *clustermap.Member) bool { return isCoordinator(relay.Name) }
	m.controlRouter = router{monitor: m, lane: wire.ControlLane, preferences: []relayPreference{isConnected, isInThirdZone}}
	m.dataRouter = router{monitor: m, lane: wire.DataLane, preferences: []relayPreference{isInThirdZone}}
	return m
}

func (m *Monitor) readClock() time.Duration { return m.host.Now().Monotonic }

// TickControl drives the paths of the control lane. Its arguments come from the latest grant.
func (m *Monitor) TickControl(assessment Assessment, leaseDuration time.Duration) {
	m.testTimeout.store(leaseDuration / testsPerLease)
	m.isOverloaded.Store(assessment.IsOverloaded)
	m.isSuspected.Store(assessment.IsSuspected)
	m.needsLinkTests.Store(assessment.NeedsLinkTests)
	m.controlRouter.mutex.Lock()
	defer m.controlRouter.mutex.Unlock()
	m.controlRouter.tick(m.readClock())
}

// TickData drives the other paths, and updates the Report, to which it adds syncDelay.
func (m *Monitor) TickData(syncDelay time.Duration) {
	m.dataRouter.mutex.Lock()
	defer m.dataRouter.mutex.Unlock()
	current, now := m.directory.Load(), m.readClock()
	if isNewSelf := current.self != m.links.directory.self; isNewSelf || now >= m.links.nextCheckAt {
		// A node would not notice its broken links if it has no requests of its own, or only cannot
		// send. That may be why it was expelled, and its peers allow a new member time for handshakes.
		hasRejoined := isNewSelf && m.self.getMember().Process != 0
		if hasRejoined {
			m.links.nextFullTestAt = now
		}
		if hasRejoined || m.isSuspected.Load() || len(m.links.unreachable) > 0 {
			m.testAllLinks(now)
		}
		m.checkLinks(now)
		m.connectToPeers()
	} else if len(current.members) != len(m.links.directory.members) {
		m.surveyLinks(current) // The member that has left may be the reason for a resignation.
	}
	m.dataRouter.tick(now)
	if now >= m.sampler.nextSampleAt {
		hasTestedLinks := m.needsLinkTests.Load() && current.self != 0 && m.refreshLinkSurvey(current, now)
		m.report.Store(&Report{
			RoundTrips: m.sampleRoundTrips(now), SyncDelay: m.overdueSync.excludePauses(syncDelay, now), ReadDelay: m.readDelay.load(),
			HasUntestedLinks: !hasTestedLinks, Unreachable: m.links.unreachable, FailingLinkCount: m.links.counts.failing, IsInMinority: m.links.isInMinority,
		})
	}
}

// SetReadDelay sets the ReadDelay of the following reports. It takes no lock.
func (m *Monitor) SetReadDelay(delay time.Duration) { m.readDelay.store(delay) }

// SetStoredBytes sets that field of the following reports. It takes no lock.
func (m *Monitor) SetStoredBytes(byteCount int64) { m.storedBytes.Store(byteCount) }

// GetReport takes no lock.
func (m *Monitor) GetReport() Report {
	report := *m.report.Load()
	report.IsSyncOverdue, report.StoredBytes = m.overdueSync.isOverdue.Load(), m.storedBytes.Load()
	return report
}

// Send is Peer.Send for any address.
func (m *Monitor) Send(address string, lane wire.Lane, frame []byte) {
	if peer := m.FindPeer(address); peer != nil {
		peer.Send(lane, frame)
	} else {
		m.host.Send(address, lane, frame)
	}
}

// ExpectFrame notes that the node at address owes an answer on lane.
func (m *Monitor) ExpectFrame(address string, lane wire.Lane) {
	if lane != wire.ControlLane {
		if peer := m.FindPeer(address); peer != nil {
			peer.ExpectFrame()
		}
	} else if address != m.self.address {
		m.controlRouter.mutex.Lock()
		defer m.controlRouter.mutex.Unlock()
		m.controlRouter.expectAnswer(m.ensurePeer(address), m.readClock())
	}
}

// FindControlRelay returns the address of a member that has completed a round trip to address on
// the control lane, or "" unless the direct link is in doubt.
func (m *Monitor) FindControlRelay(address string) string {
	peer := m.FindPeer(address)
	if peer == nil {
		return ""
	}
	m.controlRouter.mutex.Lock()
	defer m.controlRouter.mutex.Unlock()
	if relay := cmp.Or(peer.controlPath.search.candidate, peer.controlPath.relay.Load()); relay != nil {
		return relay.address
	}
	return ""
}

// RecordControlFrame notes a frame of membership from address.
func (m *Monitor) RecordControlFrame(address string) {
	if peer := m.FindPeer(address); peer != nil {
		peer.controlPath.endSilence()
	}
}

// ReceivePing handles a ping that came through relayAddress, or directly if that is empty.
// It ignores epochs, so that a missing map does not make the node seem unreachable.
func (m *Monitor) ReceivePing(fromAddress, relayAddress string, header wire.Header, ping *Ping) {
	current, relay := m.directory.Load(), m.FindPeer(relayAddress)
	sender, replyHeader := current.byAddress[fromAddress], current.newHeader()
	replyHeader.Version, replyHeader.To = header.Version, header.From
	reply := &Ping{Lane: ping.Lane, IsReply: true, SentAt: ping.SentAt, TestedAt: ping.TestedAt, Padding: ping.Padding}
	if ping.IsTest() {
		if relay == nil && relayAddress != "" {
			relay = m.ensurePeer(relayAddress)
		}
		if !ping.IsReply {
			m.sendThrough(relay, fromAddress, ping.Lane, wire.AppendFrame(nil, replyHeader, reply))
		}
		m.handleTest(fromAddress, relay, ping)
		return
	}
	if current.self == 0 || clustermap.Incarnation(header.To) != current.self {
		return
	}
	if sender != nil && sender.getMember().Incarnation == clustermap.Incarnation(header.From) {
		sender.recordPing(ping)
	}
	switch {
	case ping.IsReply:
	case ping.Lane == wire.ControlLane: // It asks whether the direct link works on that lane.
		m.host.Send(fromAddress, ping.Lane, wire.AppendFrame(nil, replyHeader, reply))
	default:
		m.Send(fromAddress, ping.Lane, wire.AppendFrame(nil, replyHeader, reply))
	}
}

// handleTest passes a reply or a proposal to its router.
func (m *Monitor) handleTest(fromAddress string, relay *Peer, test *Ping) {
	if !test.IsReply && relay == nil && test.Lane == wire.DataLane {
		m.retestDirectLink(m.FindPeer(fromAddress))
	}
	if !test.IsReply && (relay == nil || !test.ProposesRelay) {
		return
	}
	r := &m.dataRouter
	if test.Lane == wire.ControlLane {
		r = &m.controlRouter
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch sender, now := m.ensurePeer(fromAddress), m.readClock(); {
	case !test.IsReply:
		r.handleProposal(sender, relay, now)
	case test.TestedAt > now: // An earlier process at this address sent the test.
	case relay != nil:
		r.handleRelayedReply(sender, relay, test.TestedAt, now)
	default:
		sender.getPath(test.Lane).repliedAt.store(now)
		r.handleDirectReply(sender, test.TestedAt, now)
	}
}

// Status describes a node's links for operators.
type Status struct {
	// RelayedPeers and UnreachablePeers are names, in the order of the map.
	RelayedPeers, UnreachablePeers []string
	// IsInMinority is set while the node lacks a direct link to most members (M8).
	IsInMinority bool
	// IsClusterOverloaded is what the leader said in the latest grant (D4).
	IsClusterOverloaded bool
	// ForwardedFrames counts the frames that this node has passed on as a relay.
	ForwardedFrames uint64
	// RoundTrips times the answered pings of the data lane.
	RoundTrips clientapi.LatencyHistogram
}

// GetStatus takes no lock of the routers, so it also answers while the data path is stuck.
func (m *Monitor) GetStatus() Status {
	report := m.GetReport()
	status := Status{IsInMinority: report.IsInMinority, IsClusterOverloaded: m.isOverloaded.Load(), ForwardedFrames: m.forwardedFrames.Load()}
	status.RoundTrips = m.histogram.getCounts()
	for _, peer := range m.directory.Load().members {
		if member := peer.getMember(); slices.Contains(report.Unreachable, member.Incarnation) {
			status.UnreachablePeers = append(status.UnreachablePeers, member.Name)
		} else if peer.dataPath.relay.Load() != nil || peer.controlPath.relay.Load() != nil {
			status.RelayedPeers = append(status.RelayedPeers, member.Name)
		}
	}
	return status
}
