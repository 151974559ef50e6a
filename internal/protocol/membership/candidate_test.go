package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// R12
func TestCandidateForCoordinatorIsNoPresentOrNextVoter(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	d := c.findLeader().layer.getLeader()
	draft := *c.findLeader().layer.coordinator.State.Map
	voter, next, other := &draft.Members[0], &draft.Members[1], &draft.Members[2]
	draft.Partitions = []*clustermap.Partition{{Voters: []clustermap.Replica{voter.MakeReplica()}, MajorityConfiguration: clustermap.MajorityConfiguration{Next: []clustermap.Replica{next.MakeReplica()}}}}
	c.findLeader().layer.coordinator.State.Map = &draft
	require.Equal(t, other, d.SelectCandidate([]*clustermap.Member{voter, next, other}))
}
