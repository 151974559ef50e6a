package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// makeLog returns a log with one entry for each of terms.
func makeLog(commit uint64, terms ...uint64) *raftLog {
	log := &raftLog{Commit: commit}
	for index, term := range terms {
		log.Entries = append(log.Entries, &raftpb.Entry{Index: new(uint64(index + 1)), Term: new(term)})
	}
	return log
}

// M6, step 5.
func TestRecoverySelectsLogByTermAndRaisesCommit(t *testing.T) {
	longest, newest := makeLog(2, 1, 1, 1, 1), makeLog(1, 1, 1, 2)
	c := &coordinator{layer: new(Layer), recovery: &recovery{reports: map[uint64]*raftLog{1: longest, 2: newest}}}
	selected, hasCheckpoint := c.selectLog()
	require.True(t, hasCheckpoint)
	require.Equal(t, newest.Entries, selected.Entries)
	require.Equal(t, longest.Commit, selected.Commit)

	c.layer.discovery.registry = registry{Index: 3, Term: 3}
	selected, hasCheckpoint = c.selectLog()
	require.False(t, hasCheckpoint, "another entry has committed at index 3")
	require.Equal(t, longest.Commit, selected.Commit)
}

// M6 and M1.
func TestCoordinatorChangeNeedsCurrentCheckpoint(t *testing.T) {
	raftVoters := coordinatorList{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	set := coordinatorSet{Marked: registry{Index: 1, LastID: 4, Coordinators: raftVoters}, Current: raftVoters}
	applyRemoval := func(id, checkpointIndex uint64) bool {
		data, err := proto.Marshal((&coordinatorChange{CheckpointIndex: checkpointIndex, Coordinator: clustermap.Coordinator{ID: id}, Remove: true}).toConfChange(wire.Version))
		require.NoError(t, err)
		return set.applyEntry(mustDecodeEntry(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}))
	}
	require.True(t, applyRemoval(4, 1))
	require.False(t, applyRemoval(3, 1), "the first change has no checkpoint yet")
	set.applyEntry(&decodedEntry{index: 4, command: command{Kind: checkpointCommand}})
	require.False(t, applyRemoval(3, 1), "the change was decided on an earlier checkpoint")
	require.True(t, applyRemoval(3, 4))
}

// M6: the registry lists the node's name, but an earlier process may have voted
// under that Raft ID.
func TestWipedCoordinatorDoesNotSkipRecovery(t *testing.T) {
	c := startCluster(t, 6)
	node := c.listPlainMembers()[0]
	c.listFollowers()[0].crash()
	c.waitUntilPlacedAndStable()
	require.NotNil(t, node.layer.coordinator)
	known := node.layer.discovery.registry
	node.restartWithDisk(nil)
	node.layer.Receive(c.findLeader().address, &discoveryMessage{Registry: known})
	require.Equal(t, known.Index, node.layer.discovery.registry.Index)
	require.Nil(t, node.layer.coordinator)
}

// M6, step 5: the registry can advance after every Raft voter has reported. If the
// others then need this coordinator for a majority, nobody can replace it.
func TestRecoveryRequestsReportsThatPrecedeItsRegistryAgain(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	node := c.listFollowers()[0]
	node.restartWithDisk(node.disk)
	restarted := node.layer.coordinator
	restarted.log = raftLog{}
	for _, raftVoter := range node.layer.discovery.registry.Coordinators {
		if raftVoter.ID != restarted.identity.ID {
			restarted.recovery.reports[raftVoter.ID] = new(raftLog)
		}
	}
	c.waitUntil("the coordinator has recovered", func() bool { return restarted.node != nil })
}
