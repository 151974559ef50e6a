package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

const (
	// bootstrapID is the Raft ID of the node that creates a cluster.
	bootstrapID = 1
	// firstCheckpointIndex is the index and the term of a cluster's first registry.
	firstCheckpointIndex = 1
)

// CreateCluster writes the state of a new cluster to log, which must be empty
// (M7). coordinatorNames lists its first coordinators, this node included. The
// others start with empty disks, and all recover as in M6.
func CreateCluster(config member.Config, settings clustermap.Settings, coordinatorNames []string, log member.Log) error {
	err := errors.Join(
		config.Validate(),
		member.ValidatePositive("PartitionCount", settings.PartitionCount),
		member.ValidatePositive("FirstHomeTerm", settings.FirstHomeTerm),
		ValidateFirstCoordinators(coordinatorNames, config.Name, int(settings.InitialNodeCount)),
	)
	if err != nil {
		return fmt.Errorf("create cluster: %w", err)
	}
	if settings.ClusterID != config.ClusterID {
		return fmt.Errorf("create cluster: settings have ClusterID %q, but the node has %q", settings.ClusterID, config.ClusterID)
	}
	return log.Replace(EncodeBootstrapRecords(NewBootstrapState(&config, settings, coordinatorNames))...)
}

// CountFirstCoordinators returns how many of a new cluster's nodes are named at its creation.
func CountFirstCoordinators(initialNodeCount int) int {
	return min(max(initialNodeCount, 1), messages.DefaultRaftVoterCount)
}

// ValidateFirstCoordinators checks the coordinatorNames of CreateCluster. A
// cluster of one node may omit them.
func ValidateFirstCoordinators(names []string, bootstrapNodeName string, initialNodeCount int) error {
	expectedCount := CountFirstCoordinators(initialNodeCount)
	if expectedCount == 1 && len(names) == 0 {
		return nil
	}
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(names))))
	if len(names) != expectedCount || distinctCount != expectedCount || !slices.Contains(names, bootstrapNodeName) {
		return fmt.Errorf("the first coordinators are %q, expected the names of %d of the %d initial nodes, including this node's name %q",
			names, expectedCount, initialNodeCount, bootstrapNodeName)
	}
	var problems []error
	for _, name := range names {
		problems = append(problems, member.ValidateName("the name of a first coordinator", name))
	}
	return errors.Join(problems...)
}

// NewBootstrapState leaves the other coordinators' zones and addresses empty. The
// first leader records them.
func NewBootstrapState(config *member.Config, settings clustermap.Settings, coordinatorNames []string) *State {
	raftVoters := messages.CoordinatorList{{ID: bootstrapID, Name: config.Name, Zone: config.Zone, Address: config.Address, IsRaftVoter: true}}
	for _, name := range coordinatorNames {
		if name != config.Name {
			raftVoters = append(raftVoters, clustermap.Coordinator{ID: bootstrapID + uint64(len(raftVoters)), Name: name, IsRaftVoter: true})
		}
	}
	first := messages.Registry{Index: firstCheckpointIndex, Term: firstCheckpointIndex, LastID: raftVoters[len(raftVoters)-1].ID, Coordinators: raftVoters}
	settings.FormatVersion = config.MaxFormatVersion
	settings.Inherited.LeaseDuration = config.LeaseDuration
	return &State{
		Map:              clustermap.New(settings),
		Coordinators:     coordinatorSet{Marked: first, Current: raftVoters},
		LeaseScalingSize: config.LeaseScalingSize,
	}
}

// EncodeBootstrapRecords returns the Log of the node that creates a cluster with state.
func EncodeBootstrapRecords(state *State) [][]byte {
	first, version := &state.Coordinators.Marked, state.Map.GetFormatVersion()
	image := RaftLog{Term: first.Term, Commit: first.Index}
	image.restoreSnapshot(first.Index, first.Term, state.EncodeSnapshot())
	return [][]byte{
		member.EncodeRecord(version, member.RegistryRecord, first),
		member.EncodeRecord(version, member.IdentityRecord, &Identity{ID: bootstrapID}),
		member.EncodeRecord(version, member.RaftLogRecord, &image),
	}
}

// CheckCreation detects that shown is the first registry of another creation. Of
// two first registries neither is newer, so only the operator can choose (M7).
func (c *Coordinator) CheckCreation(shown *messages.Registry) {
	own := c.member.GetRegistry()
	if c.recovery == nil || own.Index != firstCheckpointIndex || shown.Index != firstCheckpointIndex {
		return
	}
	if ownNames, shownNames := own.Coordinators.ListNames(), shown.Coordinators.ListNames(); !slices.Equal(ownNames, shownNames) {
		c.recovery.creationError = fmt.Errorf("%w, with the coordinators %q and %q; stop the nodes that never served, empty their data directories, and create it once",
			ErrCreatedTwice, ownNames, shownNames)
	}
}

// mayRunAlone reports whether a sole Raft voter may trust log, which no quorum can
// confirm. Only a cluster of one node has a sole Raft voter, and it admits no other node,
// so no newer log can exist elsewhere. Seeds mean that the node was meant for
// another cluster, which it then waits to find (M7).
func (c *Coordinator) mayRunAlone(log *RaftLog) bool {
	return MustDecodeState(log.Snapshot).Map.Settings.InitialNodeCount <= 1 && !c.member.HasOtherSeed()
}

// ErrCreatedTwice reports that two different clusters were created with the
// same ID (M7).
var ErrCreatedTwice = errors.New("the cluster was created twice")
