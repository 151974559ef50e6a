// Package member is the role that every node has: it finds the leader, joins, renews its lease,
// installs maps and keeps the membership log.
package member

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// Host connects a Member to its node. No method may call back into the membership layer.
type Host interface {
	clock.Clock
	// Send encodes message at once. Delivery is unreliable.
	Send(address string, message wire.Message)
	// InstallMap announces a newer map or a change of self, which is 0 while the
	// node is not a member. When self changes, the former incarnation is over (M5).
	InstallMap(current *clustermap.Map, self clustermap.Incarnation)
	// SetLease replaces the lease of self. The zero instant relinquishes it.
	SetLease(self clustermap.Incarnation, expiresAt clock.Instant)
}

// Coordinator is what a member needs of the coordinator that its node may also be.
type Coordinator interface {
	// HasLeader reports whether the coordinator's Raft node knows a leader.
	HasLeader() bool
	// GetLeaderTerm returns the Raft term in which the coordinator leads, or 0.
	GetLeaderTerm() uint64
	// AwaitsDeclaration reports whether its own empty disk blocks its recovery (M6).
	AwaitsDeclaration() bool
	// IsReplaceable reports whether the leader can remove it, or take over from it (M9).
	IsReplaceable() bool
	// EncodeRecords returns all of its records for the Log.
	EncodeRecords() [][]byte
}

// Member is a node's state as a member. It is not safe for concurrent use. The
// other roles read its exported fields, and count their own work in Counters.
type Member struct {
	Config Config
	Host   Host
	Logger *slog.Logger
	// Now is read once per tick or message.
	Now clock.Instant
	// Format5Loss is what the declarations that this process has seen may have lost, until a map records that (M22).
	Format5Loss clustermap.DataLoss

	log        logQueue
	diskFailed bool
	// fatalError is why the layer has stopped permanently.
	fatalError error
	// nextTermRequestAt limits the rate of RequestNewTerms.
	nextTermRequestAt time.Duration
	// needsZoneCheck is set until a node with a default zone and an empty log is admitted.
	needsZoneCheck bool

	discovery       discovery
	maps            mapCache
	position        storedPosition
	leaderlessEpoch LeaderlessEpoch
	state           joinState
	departure       departure
	removals        []pendingRemoval
	timeline        atomic.Pointer[presence.Timeline]
	BootClock       Format5BootClock
	// contact is nil until the first join (M20).
	contact atomic.Pointer[contactDeadline]
	// coordinator is nil unless this node has a Raft ID.
	coordinator Coordinator
	// exitPlanInputs belong to the last result of TakeExitPlan.
	exitPlanInputs exitPlanInputs

	expulsions     expulsionLog
	absenceBackoff absenceBackoff
	// reportedAbsences is the argument of ReportAbsences.
	reportedAbsences map[string]time.Time
	// removedUpTo has the last incarnation at the latest ReportRemoval of each name.
	removedUpTo map[string]clustermap.Incarnation
	Counters    Stats
}

// SetDiskFailed reports whether the node's disk hangs or fails. While it does,
// the node stays a member, and the leader demotes it (D2).
func (m *Member) SetDiskFailed(failed bool) { m.diskFailed = failed }

// HasWorkingDisk reports whether neither the data logs nor the Log fail.
func (m *Member) HasWorkingDisk() bool { return !m.diskFailed && m.log.err == nil }

// Stop ends the node's part in the cluster, because continuing would be wrong.
func (m *Member) Stop(cause error) {
	if m.fatalError == nil {
		m.fatalError = cause
		m.Logger.Error("the node stops renewing and coordinating", "error", cause)
	}
}

// CheckDecoded reports whether a peer's data was decoded. A newer format proves that
// the cluster has adopted it, and so stops the node (M12).
func (m *Member) CheckDecoded(err error) bool {
	if errors.Is(err, wire.ErrNewerFormat) {
		m.Stop(err)
	}
	return err == nil
}

// IsCoordinating is false while the Log fails, so that the others elect a leader that can commit.
func (m *Member) IsCoordinating() bool { return m.coordinator != nil && m.log.err == nil }

// DrawDuration returns a random duration from 0 to limit.
func (m *Member) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(m.Config.Random.Int64N(int64(limit) + 1))
}

// New returns the member of a node that has stored known and position. config must be valid.
func New(config Config, host Host, writer LogWriter, known messages.Registry, position messages.Position, hasEmptyLog bool) *Member {
	m := &Member{Config: config, Host: host, Logger: config.Logger, log: logQueue{writer: writer}, Now: host.Now()}
	if m.Logger == nil {
		m.Logger = slog.New(slog.DiscardHandler)
	}
	m.needsZoneCheck = config.HasDefaultZone && hasEmptyLog
	m.discovery, m.position = newDiscovery(&config, known, m.Now.Monotonic), storedPosition{position, position}
	m.timeline.Store(presence.NewTimeline(outageLeases * config.LeaseDuration))
	m.BootClock.member = m
	m.resetMember()
	return m
}

// TickPendingWork reads the clock, and repeats what even a stopped node must finish.
func (m *Member) TickPendingWork() {
	m.Now = m.Host.Now()
	m.tickLog()
	m.tickMapFetch()
	m.tickRemovals()
}

// TickMembership finds the leader, and joins or renews.
func (m *Member) TickMembership() {
	m.tickDiscovery()
	m.tickMember()
	m.tickContact()
}

// RedirectRequest takes a request for the leader, which is another node. It relays a
// lease request (M2), and tells the sender where the leader is unless a coordinator relays.
func (m *Member) RedirectRequest(fromAddress string, message wire.Message) {
	if !m.HasLeader() || m.discovery.leader.Address == m.Config.Address {
		return
	}
	request, isLeaseRequest := message.(*messages.LeaseRequest)
	if !isLeaseRequest || m.coordinator == nil {
		m.Host.Send(fromAddress, m.NewDiscoveryMessage(false))
	}
	if isLeaseRequest && request.Origin == "" {
		relayed := *request
		relayed.Origin = fromAddress
		m.Host.Send(m.discovery.leader.Address, &relayed)
	}
}

// SetCoordinator replaces the node's coordinator, which may be nil.
func (m *Member) SetCoordinator(next Coordinator) { m.coordinator = next }

// HasCoordinator reports whether role is still the node's coordinator.
func (m *Member) HasCoordinator(role Coordinator) bool { return m.coordinator == role }

// ErrNameInUse reports that another running node has this node's name (M7).
var ErrNameInUse = errors.New("node name is in use")

// ErrOneNodeCluster reports a join of a cluster that was created with one node (M7).
var ErrOneNodeCluster = errors.New("the cluster was created with one node")

// Stats holds counters since New, and the current size of the Raft log.
type Stats struct {
	Joins             uint64 // incarnations of this node
	LeaseRequests     uint64 // renewals that this node sent
	LeaseGrants       uint64 // leases that this node granted as leader
	LeaderChanges     uint64
	Expulsions        uint64 // removals of any member, except those that left
	DeltasInstalled   uint64
	FullMapsInstalled uint64
	Compactions       uint64
	RaftLogEntries    int
}

// ErrAwaitsName is the ErrNameInUse of an ephemeral node, which joins once the other has left (M27).
var ErrAwaitsName = fmt.Errorf("%w, so this ephemeral node waits for its predecessor to leave", ErrNameInUse)
