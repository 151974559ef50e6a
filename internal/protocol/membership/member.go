package membership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// member is the state of one join and of the incarnation that it yields.
type member struct {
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
	reports []syncReport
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
	if logged := findFunc(s.instants[:], func(logged clock.Instant) bool { return logged.Monotonic == sentAt }); logged != nil {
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
func (l *Layer) resetMember() {
	l.member = member{
		process: l.member.process, health: l.member.health, time: clustertime.NewEstimate(l.logger),
		token: l.config.Random.Uint64(), leaseDuration: l.config.LeaseDuration, nextRequestAt: l.now.Monotonic,
	}
}

func (l *Layer) tickMember() {
	m := &l.member
	if m.time.DetectJump(l.now) {
		l.expediteRenewal()
	}
	if l.now.Monotonic < m.nextRequestAt || l.discovery.leader.Term == 0 {
		return
	}
	m.nextRequestAt = l.now.Monotonic + m.leaseDuration/renewalsPerLease
	if m.incarnation != 0 {
		l.sendLeaseRequest()
	} else if !l.departure.leaving {
		m.unansweredJoinCount++
		isWaiting := m.health.IsInMinority || !m.hearsLeader()
		m.hasRequestedAdmission = m.hasRequestedAdmission || !isWaiting
		l.showStoredRegistry()
		l.host.Send(l.discovery.leader.Address, &joinRequest{
			Token: m.token, Name: l.config.Name, Zone: l.config.Zone, Address: l.config.Address, IsRejoin: l.stats.Joins > 0,
			MaxFormatVersion: l.config.MaxFormatVersion, NeedsZoneCheck: l.needsZoneCheck, Process: m.process,
			IsWaiting: isWaiting,
		})
	}
}

// MayBeAdmitted reports whether the leader has been asked to add this node to the map, and has not refused.
func (l *Layer) MayBeAdmitted() bool {
	return l.member.hasRequestedAdmission && l.member.joinError == nil
}

// hearsLeader reports whether a joining node would learn of its admission. One that
// would not must wait, or it would be admitted and expelled again and again.
func (m *member) hearsLeader() bool {
	return m.hasJoinReply && m.unansweredJoinCount <= renewalsPerLease
}

func (l *Layer) handleJoinReply(fromAddress string, reply *joinReply) {
	m := &l.member
	if reply.Token != m.token || m.incarnation != 0 {
		return
	}
	l.noteLeaderContact()
	if !m.hearsLeader() {
		m.nextRequestAt = l.now.Monotonic
	}
	m.joinError, m.unansweredJoinCount, m.hasJoinReply = nil, 0, true
	switch {
	case reply.HolderAddress != "":
		m.joinError = fmt.Errorf("%w: the node at %s keeps renewing the name %q", ErrNameInUse, reply.HolderAddress, l.config.Name)
	case l.discovery.registry.excludesNode(l.config.Name):
		m.joinError = fmt.Errorf("%w: the node at %s admits no other; to grow, run 'roamkv backup' there and restore the file into a new cluster of three nodes",
			ErrOneNodeCluster, fromAddress)
	case reply.RequiresZone:
		m.joinError = fmt.Errorf("%w, or one rack could get all copies of a record; set it on every node to its rack or availability zone, "+
			"or to its host name if the hosts fail independently", ErrZoneRequired)
	}
	if reply.Incarnation == 0 {
		if m.health.IsInMinority { // It must test its links to the present members.
			l.scheduleMapFetch(fromAddress, reply.Epoch, 0)
		}
		return
	}
	l.endZoneCheck()
	m.incarnation, m.directContactAt, m.nextRequestAt = reply.Incarnation, l.now.Monotonic, l.now.Monotonic
	l.recordContact(l.now) // It has no role yet.
	l.tickMember()
	if l.maps.hasEpoch(reply.Epoch) {
		l.announceMap()
	} else {
		l.scheduleMapFetch(cmp.Or(reply.MapSource, fromAddress), reply.Epoch, 0)
	}
}

// sendLeaseRequest renews with the leader, and also through another member
// if the leader has missed a renewal (M2).
func (l *Layer) sendLeaseRequest() {
	m := &l.member
	request := &leaseRequest{
		Incarnation: m.incarnation, SentAt: l.now, Draining: l.departure.draining, Decommissioning: l.departure.decommissioning, Leaving: l.departure.leaving,
		Reports: m.selectReports(l.now), Logs: m.logs, Health: l.buildHealthReport(), Time: l.buildTimeReport(), IsReceiving: m.isReceiving,
	}
	if request.Time.IsSynchronized && l.maps.current != nil {
		request.AvailableSince, request.Epoch = l.reportAvailability(request.Time.Estimate), l.maps.current.Epoch
	}
	m.lastRequestAt = l.now.Monotonic
	m.sendTimes.add(l.now)
	l.stats.LeaseRequests++
	l.host.Send(l.discovery.leader.Address, request)
	if l.now.Monotonic-m.directContactAt < m.leaseDuration/renewalsPerLease*3/2 {
		return
	}
	if m.testedRelay != "" {
		l.host.Send(m.testedRelay, request) // It may have failed since, so a coordinator relays too.
	}
	relays := slices.DeleteFunc(l.discovery.registry.Coordinators.listRaftVoters(), func(entry clustermap.Coordinator) bool {
		return entry.Name == l.discovery.leader.Name || entry.Name == l.config.Name
	})
	if len(relays) == 0 || !m.relayAnswered && l.now.Monotonic < m.nextRelayAt {
		return
	}
	m.nextRelayAt = l.now.Monotonic + time.Duration(l.maps.current.GetSizeFactor()-1)*m.leaseDuration/renewalsPerLease
	if !m.relayAnswered {
		m.relayIndex++
	}
	m.relayAnswered = false
	l.sendToCoordinator(&relays[(m.relayIndex+int(m.token>>48))%len(relays)], request)
}

// selectReports returns the sync reports of a renewal. A member without a lease repeats them
// only after a reply, because thousands of them would swamp a coordinator that is late (R5).
func (m *member) selectReports(now clock.Instant) []syncReport {
	if !now.Before(m.expiresAt) && m.answeredAt < m.reportedAt {
		return nil
	}
	m.reportedAt = now.Monotonic
	return m.reports
}

func (l *Layer) handleLeaseReply(fromAddress string, reply *leaseReply) {
	if reply.Origin != "" {
		relayed := *reply
		relayed.Origin = ""
		l.host.Send(reply.Origin, &relayed)
		return
	}
	m := &l.member
	if m.incarnation == 0 || reply.Incarnation != m.incarnation {
		return
	}
	l.learnLeader(reply.Leader)
	l.noteLeaderContact()
	if fromAddress == reply.Leader.Address {
		m.directContactAt = l.now.Monotonic
	} else {
		m.relayAnswered = true
	}
	m.answeredAt = max(m.answeredAt, reply.SentAt.Monotonic)
	if reply.RegistryIndex != l.discovery.registry.Index {
		l.host.Send(fromAddress, l.newDiscoveryMessage(true))
	}
	// The change is usually on its way already, so the fetch is a fallback.
	l.scheduleMapFetch(fromAddress, reply.Epoch, l.config.retryInterval()/2)
	reply.SentAt.Slew = m.sendTimes.findSlew(reply.SentAt.Monotonic, l.now)
	if m.time.AdoptGrant(&reply.Time, l.now, reply.SentAt, reply.Duration) && l.coordinator != nil {
		l.expediteRenewal() // The leader may await this wall clock (T6).
	}
	if reply.Duration > 0 {
		m.grantedAt = l.now.Monotonic
		l.recordContact(reply.SentAt)
		m.leaseDuration = min(reply.Duration, maxLeaseScale*l.config.LeaseDuration)
	}

	// M2: the lease counts from when the request was sent.
	expiresAt := reply.SentAt.Add(reply.Duration)
	if reply.Duration <= 0 || l.departure.leaving || expiresAt.Monotonic <= m.expiresAt.Monotonic {
		return
	}
	m.expiresAt, m.assessment = expiresAt, reply.Assessment
	l.confirmTimeline(reply)
	if l.maps.self != 0 {
		l.host.SetLease(l.maps.self, expiresAt)
	}
}

// updateSelf returns this node's incarnation in current, or 0. If current has
// removed it, the node starts to join again (M5).
func (l *Layer) updateSelf(current *clustermap.Map) clustermap.Incarnation {
	m := &l.member
	m.isLossRecorded = m.isLossRecorded || m.isDiskLost && current.Settings.DataLoss.HasCoordinatorLog
	if m.incarnation == 0 || m.incarnation > current.LastIncarnation {
		return 0
	}
	if !current.IsMember(m.incarnation) {
		if !l.departure.leaving {
			l.logger.Warn("node was expelled and joins again", "incarnation", m.incarnation, "epoch", current.Epoch)
		}
		l.resetMember()
		return 0
	}
	m.process = current.FindMember(m.incarnation).GetProcess()
	m.reports = slices.DeleteFunc(m.reports, func(report syncReport) bool {
		return current.Partitions[report.Partition].ConfigNumber > report.ConfigNumber
	})
	return m.incarnation
}

// expediteRenewal sends the next renewal early, because it has news for the leader.
func (l *Layer) expediteRenewal() {
	const maxSpeedup = 5
	m := &l.member
	m.nextRequestAt = min(m.nextRequestAt, m.lastRequestAt+m.leaseDuration/renewalsPerLease/maxSpeedup)
}

// ReportSync tells the leader that this incarnation has copied partition under
// the configuration number, or, if blocked, that no disk qualifies (R5, R8).
// Every renewal repeats the report until the partition's number changes.
func (l *Layer) ReportSync(partition clustermap.PartitionID, number uint64, blocked bool) {
	current := l.maps.current
	if l.maps.self == 0 || int(partition) >= len(current.Partitions) || current.Partitions[partition].ConfigNumber != number {
		return
	}
	m := &l.member
	report := syncReport{Partition: partition, ConfigNumber: number, Blocked: blocked}
	index, found := slices.BinarySearchFunc(m.reports, partition, func(report syncReport, target clustermap.PartitionID) int {
		return cmp.Compare(report.Partition, target)
	})
	switch {
	case !found:
		m.reports = slices.Insert(m.reports, index, report)
	case m.reports[index] == report:
		return
	default:
		m.reports[index] = report
	}
	l.expediteRenewal()
}

// ReportLogs replaces what this incarnation's renewals say about owner logs.
func (l *Layer) ReportLogs(report clustermap.LogReport) { l.member.logs = report }

// Drain asks the leader to move this node's homes, replicas and coordinator
// role to other nodes (M9).
func (l *Layer) Drain() {
	if !l.departure.draining {
		l.departure.draining = true
		l.expediteRenewal()
	}
}

// Decommission tells the leader that the node will not return from its drain (M9).
func (l *Layer) Decommission() { l.departure.decommissioning = true }

// Leave relinquishes the lease, so that the leader removes this member without
// waiting for its expiry (M9). The node does not join again.
func (l *Layer) Leave() {
	if l.departure.leaving {
		return
	}
	deadline := l.host.Now().Monotonic + leaveTimeoutLeases*l.member.leaseDuration
	l.departure = departure{draining: true, decommissioning: l.departure.decommissioning, leaving: true, deadline: deadline}
	l.member.expiresAt = clock.Instant{}
	if l.maps.self != 0 {
		l.host.SetLease(l.maps.self, clock.Instant{})
	}
	l.expediteRenewal()
}

// HasLeft reports whether the node may stop after Leave: it is no member, and is
// no coordinator or cannot be replaced as one. It is also true once leaving has
// timed out, as it does without a Raft quorum.
func (l *Layer) HasLeft() bool {
	if !l.departure.leaving {
		return false
	}
	if l.host.Now().Monotonic >= l.departure.deadline {
		return true
	}
	return l.member.incarnation == 0 && (l.coordinator == nil || !l.coordinator.isReplaceable())
}
