package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// ErrNameInUse reports that another running node has this node's name (M7).
var ErrNameInUse = errors.New("node name is in use")

// ErrCreatedTwice reports that two different clusters were created with the
// same ID (M7).
var ErrCreatedTwice = errors.New("the cluster was created twice")

// ErrOneNodeCluster reports a join of a cluster that was created with one node (M7).
var ErrOneNodeCluster = errors.New("the cluster was created with one node")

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
	// FatalError is why the layer has stopped for good, such as wire.ErrNewerFormat.
	FatalError error
	// LogError is set while writes to the Log fail or hang.
	LogError error
	// Expulsions lists recent removals, oldest first.
	Expulsions []clustermap.Expulsion
}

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

// Status returns the node's current view.
func (l *Layer) Status() Status {
	l.now = l.host.Now()
	status := Status{
		Self:         l.maps.self,
		Term:         l.discovery.leader.Term,
		IsLeader:     l.isLeader(),
		Coordinators: slices.Clone(l.discovery.registry.Coordinators),
		JoinError:    l.member.joinError,
		FatalError:   l.fatalError,
		LogError:     l.log.err,
		Expulsions:   l.expulsions.listLatest(),
	}
	if l.hasLeader() {
		status.Leader, status.LeaderAddress = l.discovery.leader.Name, l.discovery.leader.Address
	} else {
		status.EmptyCoordinators = l.listEmptyCoordinators()
	}
	if l.coordinator != nil && l.coordinator.recovery == nil {
		status.RaftID = l.coordinator.identity.ID
	}
	if l.coordinator != nil && l.coordinator.recovery != nil {
		status.AwaitedCoordinators = slices.Clone(l.coordinator.recovery.awaitedNames)
		status.HasOutdatedLogs = l.coordinator.recovery.lacksCheckpoint
		status.MissingWitnessCount = l.coordinator.recovery.missingWitnessCount
		status.RefusesToRunAlone = l.coordinator.recovery.refusesToRunAlone
		status.JoinError = cmp.Or(l.coordinator.recovery.creationError, status.JoinError)
	}
	return status
}

// CheckSafeToStop returns an error if stopping the named nodes without a drain
// would leave no majority of the coordinators among the members of current.
func (s *Status) CheckSafeToStop(current *clustermap.Map, names []string) error {
	raftVoters := coordinatorList(s.Coordinators).listRaftVoters()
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
	stats := l.stats
	if l.coordinator != nil {
		stats.RaftLogEntries = len(l.coordinator.log.Entries)
	}
	return stats
}
