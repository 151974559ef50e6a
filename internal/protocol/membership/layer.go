// Package membership maintains the cluster map and the members' leases.
//
// Every node runs a Layer, which composes up to three roles, each in its own package:
//
//   - every node is a member, which finds the leader, joins, renews its lease and installs maps;
//   - a few are also a coordinator, which replicates the map with Raft;
//   - one coordinator is also the leader, which grants leases, admits and expels members, and chooses the coordinators.
//
// Each role imports only the earlier ones, and package messages. Comments cite the rules
// of docs/protocol/membership.md (M) and docs/protocol/time.md (T).
//
// A Layer is a single-threaded state machine. It reaches the network, the
// clock and the disk only through Host and LogWriter.
package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// Layer is one node's membership state. It is not safe for concurrent use.
type Layer struct {
	*member.Member
	// coordinator is nil unless this node has a Raft ID.
	coordinator *coordinator.Coordinator
}

// New returns the layer of a node whose log holds storedEntries. With none,
// the node joins through its seeds and never founds a cluster (M7).
func New(config Config, host Host, writer LogWriter, storedEntries [][]byte) (*Layer, error) {
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("membership configuration: %w", err)
	}
	if config.Random == nil {
		return nil, errors.New("membership configuration: Random is nil")
	}
	stored, err := coordinator.LoadRecords(storedEntries, &config)
	if err != nil {
		return nil, fmt.Errorf("membership log: %w", err)
	}
	l := &Layer{Member: member.New(config, host, writer, stored.Registry, stored.Position, len(storedEntries) == 0)}
	l.BootClock.Origin = stored.BootOrigin
	l.RestoreLeaderlessEpoch(stored.LeaderlessEpoch)
	if stored.Identity.ID != 0 {
		l.createCoordinator(stored.Identity, stored.RaftLog)
		l.coordinator.BeginRecovery()
	}
	return l, nil
}

// Tick runs the timers. Call it about every 10 ms.
func (l *Layer) Tick() {
	l.TickPendingWork()
	if l.GetFatalError() != nil {
		return
	}
	if l.IsCoordinating() {
		l.coordinator.Tick()
		l.AdoptCommittedRegistry()
	}
	l.TickMembership()
}

// Receive handles a message that NewMessage created.
func (l *Layer) Receive(fromAddress string, message wire.Message) {
	l.Now = l.Host.Now()
	switch message := message.(type) {
	case *messages.MapRequest:
		l.HandleMapRequest(fromAddress, message)
	case *messages.MapUpdate:
		l.HandleMapUpdate(fromAddress, message)
	case *messages.RemovalReply:
		l.HandleRemovalReply(message)
	default:
		if l.GetFatalError() == nil {
			l.receiveUnlessStopped(fromAddress, message)
		}
	}
}

func (l *Layer) receiveUnlessStopped(fromAddress string, message wire.Message) {
	switch message := message.(type) {
	case *messages.DiscoveryMessage:
		l.handleDiscovery(fromAddress, message)
	case *messages.WatcherNotice:
		l.handleWatcherNotice(message)
	case *messages.ExitNotice:
		if l.coordinator != nil {
			l.coordinator.HandleExitNotice(message)
		}
	case *messages.JoinReply:
		l.HandleJoinReply(fromAddress, message)
	case *messages.LeaseReply:
		l.HandleLeaseReply(fromAddress, message)
	case *messages.AbsenceRequest:
		l.HandleAbsenceRequest(fromAddress, message)
	case *messages.AbsenceReply:
		l.HandleAbsenceReply(message)
	case *messages.ContactMessage:
		l.HandleContactMessage(fromAddress, message)
	case *messages.CoordinatorMessage:
		l.HandleCoordinatorMessage(fromAddress, message)
	case *messages.RemovalRequest:
		if l.IsCoordinating() {
			l.coordinator.QueryDeclaration(fromAddress, message)
		}
		if !l.AcceptDeclaration(fromAddress, message) {
			l.routeToLeader(fromAddress, message)
		}
	case *messages.JoinRequest, *messages.LeaseRequest, *SettingsRequest, *messages.TermRequest, *messages.TimeStepRequest:
		l.routeToLeader(fromAddress, message)
	}
}

func (l *Layer) routeToLeader(fromAddress string, message wire.Message) {
	if l.isLeader() {
		l.getLeader().Receive(fromAddress, message)
	} else {
		l.RedirectRequest(fromAddress, message)
	}
}

func (l *Layer) handleWatcherNotice(notice *messages.WatcherNotice) {
	if l.coordinator != nil && notice.IsHeartbeat {
		l.coordinator.RecordHeartbeat(notice.Incarnation)
	}
	if l.isLeader() {
		l.getLeader().HandleWatcherNotice(notice)
	}
}

// SetFormatRaiseDelay replaces that field of the Config.
func (l *Layer) SetFormatRaiseDelay(delay time.Duration) { l.Config.FormatRaiseDelay = delay }

// SetMinLogMemberCount replaces that field of Config.Placement.
func (l *Layer) SetMinLogMemberCount(count int) {
	if l.Config.Placement.MinLogMemberCount = count; l.getLeader() != nil {
		l.getLeader().SetMinLogMemberCount(count)
	}
}
