package member

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/support/find"
)

// state is the state of one join and of the incarnation that it yields.
type joinState struct {
	// process is the process id of the last membership that this node has seen (H14).
	process   clustermap.Incarnation
	token     uint64
	joinError error
	// isDiskLost is set if an operator has declared so before this join (M6).
	isDiskLost bool
	// isLossRecorded is set once a map has recorded that (M22).
	isLossRecorded bool
	// incarnation is 0 until the leader accepts the join.
	incarnation   clustermap.Incarnation
	nextRequestAt time.Duration

	// leaseDuration paces renewals and timeouts. It is that of the latest grant, up to
	// a limit, so that a long lease does not delay the news that renewals carry.
	leaseDuration time.Duration
	expiresAt     clock.Instant
	lastRequestAt time.Duration
	sendTimes     sendTimeLog
	// grantedAt is when the latest grant arrived.
	grantedAt time.Duration
	// contactAt is when the cluster last counted this incarnation as a member, as far as it knows (M20).
	contactAt clock.Instant
	poll      contactPoll
	// unansweredJoinCount counts the join requests since the last reply.
	unansweredJoinCount int
	hasJoinReply        bool
	// hasRequestedAdmission is set once a join request has been sent without IsWaiting.
	hasRequestedAdmission bool
	// directContactAt is when the leader last answered without a relay.
	directContactAt time.Duration
	// relayIndex selects the coordinator that relays renewals. It advances unless
	// relayAnswered is set.
	relayIndex    int
	relayAnswered bool
	// nextRelayAt spaces the attempts of a large cluster while no relay answers.
	nextRelayAt time.Duration
	// testedRelay is the address of a member that has just reached the leader for this one, or empty (M15).
	testedRelay string

	// health outlasts the incarnation.
	health     health.Report
	assessment health.Assessment
	// isReceiving is the argument of the latest SetReceiving.
	isReceiving bool
	// reports is sorted by partition.
	reports []messages.SyncReport
	// reportedAt is when the last renewal with reports was sent, and answeredAt the last that has a reply.
	reportedAt, answeredAt time.Duration
	logs                   clustermap.LogReport
	time                   clustertime.Estimate
}

// sendTimeLog holds the send times of the latest renewals.
type sendTimeLog struct {
	instants  [64]clock.Instant
	nextIndex int
}

func (s *sendTimeLog) add(sentAt clock.Instant) {
	s.instants[s.nextIndex], s.nextIndex = sentAt, (s.nextIndex+1)%len(s.instants)
}

// findSlew returns the Slew of a send time, which a reply does not echo. For an older
// renewal it returns an upper bound, which can only shorten the lease.
func (s *sendTimeLog) findSlew(sentAt time.Duration, now clock.Instant) time.Duration {
	if logged := find.First(s.instants[:], func(logged clock.Instant) bool { return logged.Monotonic == sentAt }); logged != nil {
		return logged.Slew
	}
	return now.Slew + now.Monotonic - sentAt
}

// departure is the progress of M9. It outlives incarnations.
type departure struct {
	draining, decommissioning, leaving bool
	deadline                           time.Duration
}

// leaveTimeoutLeases is how many lease durations a node tries to leave. After
// that, stopping is no worse than waiting.
const leaveTimeoutLeases = 4

// resetMember prepares a join as a new incarnation.
func (m *Member) resetMember() {
	m.state = joinState{
		process: m.state.process, health: m.state.health, time: clustertime.NewEstimate(m.Logger),
		token: m.Config.Random.Uint64(), leaseDuration: m.Config.LeaseDuration, nextRequestAt: m.Now.Monotonic,
	}
}

func (m *Member) tickMember() {
	state := &m.state
	if state.time.DetectJump(m.Now) {
		m.expediteRenewal()
	}
	if m.Now.Monotonic < state.nextRequestAt || m.discovery.leader.Term == 0 {
		return
	}
	state.nextRequestAt = m.Now.Monotonic + state.leaseDuration/RenewalsPerLease
	if state.incarnation != 0 {
		m.sendLeaseRequest()
	} else if !m.departure.leaving {
		state.unansweredJoinCount++
		isWaiting := state.health.IsInMinority || !state.hearsLeader() || m.awaitsEphemeralFormat()
		state.hasRequestedAdmission = state.hasRequestedAdmission || !isWaiting
		m.showStoredRegistry()
		m.Host.Send(m.discovery.leader.Address, &messages.JoinRequest{
			Token: state.token, Name: m.Config.Name, Zone: m.Config.Zone, Address: m.Config.Address, IsRejoin: m.Counters.Joins > 0,
			MaxFormatVersion: m.Config.MaxFormatVersion, NeedsZoneCheck: m.needsZoneCheck, Process: state.process,
			IsWaiting: isWaiting, DiskEpoch: m.getDiskEpoch(), IsEphemeral: m.Config.IsEphemeral, LeaderlessEpoch: uint64(m.leaderlessEpoch),
		})
	}
}

// MayBeAdmitted reports whether the leader has been asked to add this node to the map, and has not refused.
func (m *Member) MayBeAdmitted() bool {
	return m.state.hasRequestedAdmission && m.state.joinError == nil
}

// hearsLeader reports whether a joining node would learn of its admission. One that
// would not must wait, or it would be admitted and expelled again and again.
func (state *joinState) hearsLeader() bool {
	return state.hasJoinReply && state.unansweredJoinCount <= RenewalsPerLease
}

// HandleJoinReply takes the incarnation of an accepted join, or the reason of a refusal.
func (m *Member) HandleJoinReply(fromAddress string, reply *messages.JoinReply) {
	state := &m.state
	if reply.Token != state.token || state.incarnation != 0 {
		return
	}
	m.NoteLeaderContact()
	if !state.hearsLeader() {
		state.nextRequestAt = m.Now.Monotonic
	}
	state.joinError, state.unansweredJoinCount, state.hasJoinReply = nil, 0, true
	switch {
	case reply.IsStableName:
		state.joinError = fmt.Errorf("%w: %q is the name of a stable node; omit the name, so that the ephemeral node takes a new one, or start that node on its data directory",
			ErrNameInUse, m.Config.Name)
	case reply.HolderAddress != "" && m.Config.IsEphemeral:
		state.joinError = fmt.Errorf("%w: the node at %s has the name %q", ErrAwaitsName, reply.HolderAddress, m.Config.Name)
	case reply.HolderAddress != "":
		state.joinError = fmt.Errorf("%w: the node at %s keeps renewing the name %q", ErrNameInUse, reply.HolderAddress, m.Config.Name)
	case m.discovery.registry.ExcludesNode(m.Config.Name):
		state.joinError = fmt.Errorf("%w: the node at %s admits no other; to grow, run 'roamkv backup' there and restore the file into a new cluster of three nodes",
			ErrOneNodeCluster, fromAddress)
	case m.awaitsEphemeralFormat() && m.maps.hasEpoch(reply.Epoch):
		state.joinError = fmt.Errorf("%w: it runs in format %d; upgrade every stable node, and wait until 'roamkv status' shows a later format",
			ErrEphemeralUnsupported, m.maps.current.GetFormatVersion())
	case reply.RequiresZone:
		state.joinError = fmt.Errorf("%w, or one rack could get all copies of a record; set it on every node to its rack or availability zone, "+
			"or to its host name if the hosts fail independently", ErrZoneRequired)
	}
	if reply.Incarnation == 0 {
		// One in a minority must test its links to the present members.
		if state.health.IsInMinority || m.awaitsEphemeralFormat() {
			m.scheduleMapFetch(fromAddress, reply.Epoch, 0)
		}
		return
	}
	m.endZoneCheck()
	state.incarnation, state.directContactAt, state.nextRequestAt = reply.Incarnation, m.Now.Monotonic, m.Now.Monotonic
	m.recordContact(m.Now) // It has no role yet.
	m.tickMember()
	if m.maps.hasEpoch(reply.Epoch) {
		m.AnnounceMap()
	} else {
		m.scheduleMapFetch(cmp.Or(reply.MapSource, fromAddress), reply.Epoch, 0)
	}
}

// sendLeaseRequest renews with the leader, and also through another member
// if the leader has missed a renewal (M2).
func (m *Member) sendLeaseRequest() {
	state := &m.state
	request := &messages.LeaseRequest{
		Incarnation: state.incarnation, SentAt: m.Now, Draining: m.departure.draining, Decommissioning: m.departure.decommissioning, Leaving: m.departure.leaving,
		Reports: state.selectReports(m.Now), Logs: state.logs, Health: m.buildHealthReport(), Time: m.buildTimeReport(), IsReceiving: state.isReceiving,
		DiskEpoch: m.getDiskEpoch(), LeaderlessEpoch: uint64(m.leaderlessEpoch), HadEmptyDisk: m.Config.HadEmptyDisk, Format5Loss: m.Format5Loss,
	}
	if request.Time.IsSynchronized && m.maps.current != nil {
		request.AvailableSince, request.Epoch = m.ReportAvailability(request.Time.Estimate), m.maps.current.Epoch
	}
	state.lastRequestAt = m.Now.Monotonic
	state.sendTimes.add(m.Now)
	m.Counters.LeaseRequests++
	m.Host.Send(m.discovery.leader.Address, request)
	if m.Now.Monotonic-state.directContactAt < state.leaseDuration/RenewalsPerLease*3/2 {
		return
	}
	if state.testedRelay != "" {
		m.Host.Send(state.testedRelay, request) // It may have failed since, so a coordinator relays too.
	}
	relays := slices.DeleteFunc(m.discovery.registry.Coordinators.ListRaftVoters(), func(entry clustermap.Coordinator) bool {
		return entry.Name == m.discovery.leader.Name || entry.Name == m.Config.Name
	})
	if len(relays) == 0 || !state.relayAnswered && m.Now.Monotonic < state.nextRelayAt {
		return
	}
	state.nextRelayAt = m.Now.Monotonic + time.Duration(m.maps.current.GetSizeFactor()-1)*state.leaseDuration/RenewalsPerLease
	if !state.relayAnswered {
		state.relayIndex++
	}
	state.relayAnswered = false
	m.SendToCoordinator(&relays[(state.relayIndex+int(state.token>>48))%len(relays)], request)
}

// selectReports returns the sync reports of a renewal. A member without a lease repeats them
// only after a reply, because thousands of them would swamp a coordinator that is late (R5).
func (state *joinState) selectReports(now clock.Instant) []messages.SyncReport {
	if !now.Before(state.expiresAt) && state.answeredAt < state.reportedAt {
		return nil
	}
	state.reportedAt = now.Monotonic
	return state.reports
}

// HandleLeaseReply takes or relays a grant (M2).
func (m *Member) HandleLeaseReply(fromAddress string, reply *messages.LeaseReply) {
	if reply.Origin != "" {
		relayed := *reply
		relayed.Origin = ""
		m.Host.Send(reply.Origin, &relayed)
		return
	}
	state := &m.state
	if state.incarnation == 0 || reply.Incarnation != state.incarnation {
		return
	}
	m.LearnLeader(reply.Leader)
	m.NoteLeaderContact()
	if fromAddress == reply.Leader.Address {
		state.directContactAt = m.Now.Monotonic
	} else {
		state.relayAnswered = true
	}
	state.answeredAt = max(state.answeredAt, reply.SentAt.Monotonic)
	if reply.RegistryIndex != m.discovery.registry.Index {
		m.Host.Send(fromAddress, m.NewDiscoveryMessage(true))
	}
	// The change is usually on its way already, so the fetch is a fallback.
	m.scheduleMapFetch(fromAddress, reply.Epoch, m.Config.RetryInterval()/2)
	reply.SentAt.Slew = state.sendTimes.findSlew(reply.SentAt.Monotonic, m.Now)
	if state.time.AdoptGrant(&reply.Time, m.Now, reply.SentAt, reply.Duration) && m.coordinator != nil {
		m.expediteRenewal() // The leader may await this wall clock (T6).
	}
	m.BootClock.updateOrigin(&reply.Time)
	if reply.Duration > 0 {
		state.grantedAt = m.Now.Monotonic
		m.recordContact(reply.SentAt)
		state.leaseDuration = min(reply.Duration, MaxLeaseScale*m.Config.LeaseDuration)
	}

	// M2: the lease counts from when the request was sent.
	expiresAt := reply.SentAt.Add(reply.Duration)
	if reply.Duration <= 0 || m.departure.leaving || expiresAt.Monotonic <= state.expiresAt.Monotonic {
		return
	}
	state.expiresAt, state.assessment = expiresAt, reply.Assessment
	m.confirmTimeline(reply)
	if m.maps.self != 0 {
		m.Host.SetLease(m.maps.self, expiresAt)
	}
}

// updateSelf returns this node's incarnation in current, or 0. If current has
// removed it, the node starts to join again (M5).
func (m *Member) updateSelf(current *clustermap.Map) clustermap.Incarnation {
	state := &m.state
	state.isLossRecorded = state.isLossRecorded || state.isDiskLost && current.Settings.DataLoss.HasCoordinatorLog
	if state.incarnation == 0 || state.incarnation > current.LastIncarnation {
		return 0
	}
	if !current.IsMember(state.incarnation) {
		if !m.departure.leaving {
			m.Logger.Warn("node was expelled and joins again", "incarnation", state.incarnation, "epoch", current.Epoch)
		}
		m.resetMember()
		return 0
	}
	state.process = current.FindMember(state.incarnation).GetProcess()
	state.reports = slices.DeleteFunc(state.reports, func(report messages.SyncReport) bool {
		return current.Partitions[report.Partition].ConfigNumber > report.ConfigNumber
	})
	return state.incarnation
}

// expediteRenewal sends the next renewal early, because it has news for the leader.
func (m *Member) expediteRenewal() {
	const maxSpeedup = 5
	state := &m.state
	state.nextRequestAt = min(state.nextRequestAt, state.lastRequestAt+state.leaseDuration/RenewalsPerLease/maxSpeedup)
}

// ReportSync tells the leader that this incarnation has copied partition under
// the configuration number, or, if blocked, that no disk qualifies (R5, R8).
// Every renewal repeats the report until the partition's number changes.
func (m *Member) ReportSync(partition clustermap.PartitionID, number uint64, blocked bool) {
	current := m.maps.current
	if m.maps.self == 0 || int(partition) >= len(current.Partitions) || current.Partitions[partition].ConfigNumber != number {
		return
	}
	state := &m.state
	report := messages.SyncReport{Partition: partition, ConfigNumber: number, Blocked: blocked}
	index, found := slices.BinarySearchFunc(state.reports, partition, func(report messages.SyncReport, target clustermap.PartitionID) int {
		return cmp.Compare(report.Partition, target)
	})
	switch {
	case !found:
		state.reports = slices.Insert(state.reports, index, report)
	case state.reports[index] == report:
		return
	default:
		state.reports[index] = report
	}
	m.expediteRenewal()
}

// ReportLogs replaces what this incarnation's renewals say about owner logs.
func (m *Member) ReportLogs(report clustermap.LogReport) { m.state.logs = report }

// Drain asks the leader to move this node's homes, replicas and coordinator
// role to other nodes (M9).
func (m *Member) Drain() {
	if !m.departure.draining {
		m.departure.draining = true
		m.expediteRenewal()
	}
}

// Decommission tells the leader that the node will not return from its drain (M9).
func (m *Member) Decommission() { m.departure.decommissioning = true }

// Leave relinquishes the lease, so that the leader removes this member without
// waiting for its expiry (M9). The node does not join again.
func (m *Member) Leave() {
	if m.departure.leaving {
		return
	}
	deadline := m.Host.Now().Monotonic + leaveTimeoutLeases*m.state.leaseDuration
	m.departure = departure{draining: true, decommissioning: m.departure.decommissioning, leaving: true, deadline: deadline}
	m.state.expiresAt = clock.Instant{}
	if m.maps.self != 0 {
		m.Host.SetLease(m.maps.self, clock.Instant{})
	}
	m.expediteRenewal()
}

// HasLeft reports whether the node may stop after Leave: it is no member, and is
// no coordinator or cannot be replaced as one. It is also true once leaving has
// timed out, as it does without a Raft quorum.
func (m *Member) HasLeft() bool {
	if !m.departure.leaving {
		return false
	}
	if m.Host.Now().Monotonic >= m.departure.deadline {
		return true
	}
	return m.state.incarnation == 0 && (m.coordinator == nil || !m.coordinator.IsReplaceable())
}

// ErrOutdatedCoordinators reports that the coordinators lack a checkpoint that another node has stored (M21).
var ErrOutdatedCoordinators = errors.New("the coordinators' disks are older than another node's")

// ErrZoneRequired reports the first join of a node whose zone was not configured, and
// would be one of more than maxUnconfiguredZones (M7).
var ErrZoneRequired = errors.New("a cluster of more than three hosts requires the setting zone")

func (m *Member) getDiskEpoch() uint64 {
	if m.Config.GetDiskEpoch == nil {
		return 0
	}
	return m.Config.GetDiskEpoch()
}
