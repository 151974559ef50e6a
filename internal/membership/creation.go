package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/clustermap"
)

const (
	// founderID is the Raft ID of the node that creates a cluster.
	founderID = 1
	// firstMarkerIndex is the index and the term of a cluster's first directory.
	firstMarkerIndex = 1
)

// CreateCluster writes the state of a new cluster to log, which must be empty
// (M7). coordinatorNames lists its first coordinators, this node included. The
// others start with empty disks, and all recover as in M6.
func CreateCluster(config Config, settings clustermap.Settings, coordinatorNames []string, log Log) error {
	err := errors.Join(
		config.validate(),
		validatePositive("PartitionCount", settings.PartitionCount),
		validatePositive("FirstHomeTerm", settings.FirstHomeTerm),
		ValidateFirstCoordinators(coordinatorNames, config.Name, int(settings.InitialNodeCount)),
	)
	if err != nil {
		return fmt.Errorf("create cluster: %w", err)
	}
	if settings.ClusterID != config.ClusterID {
		return fmt.Errorf("create cluster: settings have ClusterID %q, but the node has %q", settings.ClusterID, config.ClusterID)
	}
	return log.Replace(encodeFounderRecords(newFounderState(&config, settings, coordinatorNames))...)
}

// CountFirstCoordinators returns how many of a new cluster's nodes are named at its creation.
func CountFirstCoordinators(initialNodeCount int) int {
	return min(max(initialNodeCount, 1), defaultVoterCount)
}

// ValidateFirstCoordinators checks the coordinatorNames of CreateCluster. A
// cluster of one node may omit them.
func ValidateFirstCoordinators(names []string, founderName string, initialNodeCount int) error {
	expectedCount := CountFirstCoordinators(initialNodeCount)
	if expectedCount == 1 && len(names) == 0 {
		return nil
	}
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(names))))
	if len(names) != expectedCount || distinctCount != expectedCount || !slices.Contains(names, founderName) {
		return fmt.Errorf("the first coordinators are %q, expected the names of %d of the %d initial nodes, including this node's name %q",
			names, expectedCount, initialNodeCount, founderName)
	}
	var problems []error
	for _, name := range names {
		problems = append(problems, validateName("the name of a first coordinator", name))
	}
	return errors.Join(problems...)
}

// newFounderState leaves the other coordinators' zones and addresses empty. The
// first leader records them.
func newFounderState(config *Config, settings clustermap.Settings, coordinatorNames []string) *replicatedState {
	voters := coordinatorList{{ID: founderID, Name: config.Name, Zone: config.Zone, Address: config.Address, IsVoter: true}}
	for _, name := range coordinatorNames {
		if name != config.Name {
			voters = append(voters, Coordinator{ID: founderID + uint64(len(voters)), Name: name, IsVoter: true})
		}
	}
	first := directory{Index: firstMarkerIndex, Term: firstMarkerIndex, LastID: voters[len(voters)-1].ID, Coordinators: voters}
	settings.FormatVersion, settings.Inherited = config.MaxFormatVersion, config.Limits
	settings.Inherited.LeaseDuration = config.LeaseDuration
	return &replicatedState{
		Map:              clustermap.New(settings),
		Coordinators:     coordinatorSet{Marked: first, Current: voters},
		LeaseScalingSize: config.LeaseScalingSize,
	}
}

func encodeFounderRecords(state *replicatedState) [][]byte {
	first, version := &state.Coordinators.Marked, state.Map.GetFormatVersion()
	image := raftLog{Term: first.Term, Commit: first.Index}
	image.restoreSnapshot(first.Index, first.Term, state.encodeSnapshot())
	return [][]byte{
		encodeRecord(version, directoryRecord, first),
		encodeRecord(version, identityRecord, &identity{ID: founderID}),
		encodeRecord(version, raftLogRecord, &image),
	}
}

// checkCreation detects that shown is the first directory of another creation. Of
// two first directories neither is newer, so only the operator can choose (M7).
func (c *coordinator) checkCreation(shown *directory) {
	own := &c.layer.discovery.directory
	if c.recovery == nil || own.Index != firstMarkerIndex || shown.Index != firstMarkerIndex {
		return
	}
	if ownNames, shownNames := own.Coordinators.listNames(), shown.Coordinators.listNames(); !slices.Equal(ownNames, shownNames) {
		c.recovery.creationError = fmt.Errorf("%w, with the coordinators %q and %q; stop the nodes that never served, empty their data directories, and create it once",
			ErrCreatedTwice, ownNames, shownNames)
	}
}

// mayRunAlone reports whether a sole voter may trust log, for which no quorum can
// vouch. Only a cluster of one node has a sole voter, and it admits no other node,
// so no newer log can exist elsewhere. Seeds mean that the node was meant for
// another cluster, which it then waits to find (M7).
func (c *coordinator) mayRunAlone(log *raftLog) bool {
	return mustDecodeState(log.Snapshot).Map.Settings.InitialNodeCount <= 1 && !c.layer.discovery.hasOtherSeed()
}

// excludesNode reports whether the directory is that of another node's one-node cluster.
func (d *directory) excludesNode(name string) bool {
	return len(d.Coordinators) == 1 && d.Coordinators[0].Name != name
}
