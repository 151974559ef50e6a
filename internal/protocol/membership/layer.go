// Package membership maintains the cluster map and the members' leases.
//
// Every node runs a Layer, which finds the leader, joins, renews its lease and
// installs maps. A few nodes are also coordinators, which replicate the map
// with Raft. The Raft leader grants leases, admits and expels members, and
// chooses the coordinators. Comments cite the rules M1 to M19 of
// docs/protocol/membership.md, and T1 to T8 of docs/protocol/time.md.
//
// A Layer is a single-threaded state machine. It reaches the network, the
// clock and the disk only through Host and LogWriter.
package membership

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
)

// Host connects a Layer to its node. No method may call back into the Layer.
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

// Layer is one node's membership state. It is not safe for concurrent use.
type Layer struct {
	config Config
	host   Host
	logger *slog.Logger
	// now is read once per call of Tick or Receive.
	now clock.Instant

	log        logQueue
	diskFailed bool
	// fatalError is why the layer has stopped for good.
	fatalError error
	// nextTermRequestAt limits the rate of RequestNewTerms.
	nextTermRequestAt time.Duration
	// needsZoneCheck is set until a node with a default zone and an empty log is admitted.
	needsZoneCheck bool

	discovery discovery
	maps      mapCache
	member    member
	departure departure
	removals  []pendingRemoval
	timeline  atomic.Pointer[presence.Timeline]
	// contact is nil until the first join (M20).
	contact atomic.Pointer[contactDeadline]
	// coordinator is nil unless this node has a Raft ID.
	coordinator *coordinator
	// exitPlanInputs belong to the last result of TakeExitPlan.
	exitPlanInputs exitPlanInputs

	expulsions expulsionLog
	// reportedAbsences is the argument of ReportAbsences.
	reportedAbsences map[string]time.Time
	// removedUpTo has the last incarnation at the latest ReportRemoval of each name.
	removedUpTo map[string]clustermap.Incarnation
	stats       Stats
}

// New returns the layer of a node whose log holds storedEntries. With none,
// the node joins through its seeds and never founds a cluster (M7).
func New(config Config, host Host, writer LogWriter, storedEntries [][]byte) (*Layer, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("membership configuration: %w", err)
	}
	if config.Random == nil {
		return nil, errors.New("membership configuration: Random is nil")
	}
	stored, err := loadRecords(storedEntries, &config)
	if err != nil {
		return nil, fmt.Errorf("membership log: %w", err)
	}
	l := &Layer{config: config, host: host, logger: config.Logger, log: logQueue{writer: writer}, now: host.Now()}
	if l.logger == nil {
		l.logger = slog.New(slog.DiscardHandler)
	}
	l.needsZoneCheck = config.HasDefaultZone && len(storedEntries) == 0
	l.discovery = newDiscovery(&config, stored.registry, l.now.Monotonic)
	l.timeline.Store(presence.NewTimeline(outageLeases * config.LeaseDuration))
	l.resetMember()
	if stored.identity.ID != 0 {
		l.coordinator = newCoordinator(l, stored.identity, stored.raftLog)
		l.coordinator.beginRecovery()
	}
	return l, nil
}

// Tick runs the timers. Call it about every 10 ms.
func (l *Layer) Tick() {
	l.now = l.host.Now()
	l.tickLog()
	l.tickMapFetch()
	l.tickRemovals()
	if l.fatalError != nil {
		return
	}
	if l.isCoordinating() {
		l.coordinator.tick()
		l.adoptCommittedRegistry()
	}
	l.tickDiscovery()
	l.tickMember()
	l.tickContact()
}

// Receive handles a message that NewMessage created.
func (l *Layer) Receive(fromAddress string, message wire.Message) {
	l.now = l.host.Now()
	switch message := message.(type) {
	case *mapRequest:
		l.handleMapRequest(fromAddress, message)
	case *mapUpdate:
		l.handleMapUpdate(fromAddress, message)
	case *removalReply:
		l.handleRemovalReply(message)
	default:
		if l.fatalError == nil {
			l.receiveUnlessStopped(fromAddress, message)
		}
	}
}

func (l *Layer) receiveUnlessStopped(fromAddress string, message wire.Message) {
	switch message := message.(type) {
	case *discoveryMessage:
		l.handleDiscovery(fromAddress, message)
	case *watcherNotice:
		l.handleWatcherNotice(message)
	case *exitNotice:
		l.handleExitNotice(message)
	case *joinReply:
		l.handleJoinReply(fromAddress, message)
	case *leaseReply:
		l.handleLeaseReply(fromAddress, message)
	case *absenceRequest:
		l.handleAbsenceRequest(fromAddress, message)
	case *absenceReply:
		l.handleAbsenceReply(message)
	case *contactMessage:
		l.handleContactMessage(fromAddress, message)
	case *coordinatorMessage:
		if !l.handleDeclarationMessage(fromAddress, message) {
			l.handleCoordinatorMessage(fromAddress, message)
		}
	case *removalRequest:
		l.queryDeclaration(fromAddress, message)
		if !l.acceptDeclaration(fromAddress, message) {
			l.routeToLeader(fromAddress, message)
		}
	case *joinRequest, *leaseRequest, *SettingsRequest, *termRequest, *timeStepRequest:
		l.routeToLeader(fromAddress, message)
	}
}

// routeToLeader serves a request if this node leads. Otherwise it relays a
// lease request (M2), and tells the sender where the leader is unless a coordinator relays.
func (l *Layer) routeToLeader(fromAddress string, message wire.Message) {
	if l.isLeader() {
		l.coordinator.leader.receive(fromAddress, message)
		return
	}
	if !l.hasLeader() || l.discovery.leader.Address == l.config.Address {
		return
	}
	request, isLeaseRequest := message.(*leaseRequest)
	if !isLeaseRequest || l.coordinator == nil {
		l.host.Send(fromAddress, l.newDiscoveryMessage(false))
	}
	if isLeaseRequest && request.Origin == "" {
		relayed := *request
		relayed.Origin = fromAddress
		l.host.Send(l.discovery.leader.Address, &relayed)
	}
}

// SetDiskFailed reports whether the node's disk hangs or fails. While it does,
// the node stays a member, and the leader demotes it (D2).
func (l *Layer) SetDiskFailed(failed bool) { l.diskFailed = failed }

func (l *Layer) hasWorkingDisk() bool { return !l.diskFailed && l.log.err == nil }

// Stop ends the node's part in the cluster, because continuing would be wrong.
func (l *Layer) Stop(cause error) {
	if l.fatalError == nil {
		l.fatalError = cause
		l.logger.Error("the node stops renewing and coordinating", "error", cause)
	}
}

// checkDecoded reports whether a peer's data was decoded. A newer format proves that
// the cluster has adopted it, and so stops the node (M12).
func (l *Layer) checkDecoded(err error) bool {
	if errors.Is(err, wire.ErrNewerFormat) {
		l.Stop(err)
	}
	return err == nil
}

// isCoordinating is false while the Log fails, so that the others elect a leader that can commit.
func (l *Layer) isCoordinating() bool { return l.coordinator != nil && l.log.err == nil }

func (l *Layer) isLeader() bool { return l.isCoordinating() && l.coordinator.leader != nil }

// drawDuration returns a random duration from 0 to limit.
func (l *Layer) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(l.config.Random.Int64N(int64(limit) + 1))
}
