package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// Status is a snapshot of what a node knows about the cluster's membership.
type Status struct {
	// Self is 0 while the node is not a member.
	Self clustermap.Incarnation
	// Leader and LeaderAddress are empty unless the node has recently heard
	// from the Raft leader.
	Leader, LeaderAddress string
	// Term is the Raft term of the latest known leader.
	Term         uint64
	IsLeader     bool
	Coordinators []clustermap.Coordinator
	// RaftID is 0 unless this node is a coordinator that takes part in Raft.
	RaftID uint64
	// AwaitedCoordinators names the coordinators whose logs this restarted
	// coordinator still needs before it may take part in Raft (M6).
	AwaitedCoordinators []string
	// HasOutdatedLogs is set if their logs so far all lack a checkpoint that another node has stored (M21).
	HasOutdatedLogs bool
	// MissingWitnessCount is how many more nodes must answer it, since their disks may be newer than those logs (M21).
	MissingWitnessCount int
	// MissingWitnessNames has those, if it needs every member because a coordinator's disk is empty (M29).
	MissingWitnessNames []string
	// RefusesToRunAlone is set if this node is the sole Raft voter of its log, but has
	// seeds or was created with other nodes. It can only join a cluster (M7).
	RefusesToRunAlone bool
	// EmptyCoordinators names the coordinators that run on empty disks, while too
	// few others have a log. Each needs its disk or a declaration of its loss (M6).
	EmptyCoordinators []string
	// JoinError wraps ErrNameInUse while a live node holds this node's name,
	// ErrOneNodeCluster if the cluster admits nobody, ErrZoneRequired, or ErrCreatedTwice
	// while this coordinator knows of two creations.
	JoinError error
	// FatalError is why the layer has stopped permanently, such as wire.ErrNewerFormat.
	FatalError error
	// LogError is set while writes to the Log fail or hang.
	LogError error
	// Expulsions lists recent removals, oldest first.
	Expulsions []clustermap.Expulsion
	// Format5Loss is a loss that this node has seen declared, and that no map has recorded (M22).
	Format5Loss clustermap.DataLoss
}

// Status returns the node's current view.
func (l *Layer) Status() Status {
	l.Now = l.Host.Now()
	status := Status{
		Self:         l.GetSelf(),
		Term:         l.GetLeaderInfo().Term,
		IsLeader:     l.isLeader(),
		Coordinators: slices.Clone(l.GetRegistry().Coordinators),
		JoinError:    l.GetJoinError(),
		FatalError:   l.GetFatalError(),
		LogError:     l.GetLogError(),
		Expulsions:   l.ListLatestExpulsions(),
		Format5Loss:  l.Format5Loss,
	}
	if l.HasLeader() {
		status.Leader, status.LeaderAddress = l.GetLeaderInfo().Name, l.GetLeaderInfo().Address
	} else {
		status.EmptyCoordinators = l.ListEmptyCoordinators()
	}
	if l.coordinator != nil && !l.coordinator.IsRecovering() {
		status.RaftID = l.coordinator.Identity.ID
	} else if l.coordinator != nil {
		recovery := l.coordinator.DescribeRecovery()
		status.AwaitedCoordinators, status.HasOutdatedLogs = recovery.AwaitedNames, recovery.HasOutdatedLogs
		status.MissingWitnessCount, status.RefusesToRunAlone = recovery.MissingWitnessCount, recovery.RefusesToRunAlone
		status.MissingWitnessNames = recovery.MissingWitnessNames
		status.JoinError = cmp.Or(recovery.CreationError, status.JoinError)
	}
	return status
}

// CheckSafeToStop returns an error if stopping the named nodes without a drain
// would leave no majority of the coordinators among the members of current.
func (s *Status) CheckSafeToStop(current *clustermap.Map, names []string) error {
	raftVoters := messages.CoordinatorList(s.Coordinators).ListRaftVoters()
	remainingCount := 0
	for _, raftVoter := range raftVoters {
		if current.FindMemberByName(raftVoter.Name) != nil && !slices.Contains(names, raftVoter.Name) {
			remainingCount++
		}
	}
	if majority := clustermap.WriteQuorumSize(len(raftVoters)); remainingCount < majority {
		return fmt.Errorf("stopping %v leaves %d of %d coordinators, but a quorum needs %d", names, remainingCount, len(raftVoters), majority)
	}
	return nil
}

// Stats returns the layer's counters.
func (l *Layer) Stats() Stats {
	stats := l.Counters
	if l.coordinator != nil {
		stats.RaftLogEntries = len(l.coordinator.Log.Entries)
	}
	return stats
}
