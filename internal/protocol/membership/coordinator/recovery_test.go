package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// makeLog returns a log with one entry for each of terms.
func makeLog(commit uint64, terms ...uint64) *RaftLog {
	log := &RaftLog{Commit: commit}
	for index, term := range terms {
		log.Entries = append(log.Entries, &raftpb.Entry{Index: new(uint64(index + 1)), Term: new(term)})
	}
	return log
}

// M6, step 5.
func TestRecoverySelectsLogByTermAndRaisesCommit(t *testing.T) {
	longest, newest := makeLog(2, 1, 1, 1, 1), makeLog(1, 1, 1, 2)
	c := &Coordinator{member: new(member.Member), recovery: &recovery{reports: map[uint64]*RaftLog{1: longest, 2: newest}}}
	selected, hasCheckpoint := c.selectLog()
	require.True(t, hasCheckpoint)
	require.Equal(t, newest.Entries, selected.Entries)
	require.Equal(t, longest.Commit, selected.Commit)

	*c.member.GetRegistry() = messages.Registry{Index: 3, Term: 3}
	selected, hasCheckpoint = c.selectLog()
	require.False(t, hasCheckpoint, "another entry has committed at index 3")
	require.Equal(t, longest.Commit, selected.Commit)
}

// M6 and M1.
func TestCoordinatorChangeNeedsCurrentCheckpoint(t *testing.T) {
	raftVoters := messages.CoordinatorList{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	set := coordinatorSet{Marked: messages.Registry{Index: 1, LastID: 4, Coordinators: raftVoters}, Current: raftVoters}
	applyRemoval := func(id, checkpointIndex uint64) bool {
		data, err := proto.Marshal((&Change{CheckpointIndex: checkpointIndex, Coordinator: clustermap.Coordinator{ID: id}, Remove: true}).ToConfChange(wire.Version))
		require.NoError(t, err)
		return set.applyEntry(MustDecodeEntry(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}))
	}
	require.True(t, applyRemoval(4, 1))
	require.False(t, applyRemoval(3, 1), "the first change has no checkpoint yet")
	set.applyEntry(&DecodedEntry{index: 4, Command: messages.Command{Kind: messages.CheckpointCommand}})
	require.False(t, applyRemoval(3, 1), "the change was decided on an earlier checkpoint")
	require.True(t, applyRemoval(3, 4))
}

// M6: a committed removal is not enough to drop the previous configuration.
func TestRecoveryCoversConfigurationsSinceLastCommittedCheckpoint(t *testing.T) {
	raftVoters := messages.CoordinatorList{{ID: 1, IsRaftVoter: true}, {ID: 2, IsRaftVoter: true}, {ID: 3, IsRaftVoter: true}}
	config := member.DefaultConfig()
	state := NewBootstrapState(&config, clustermap.Settings{PartitionCount: 1}, nil)
	state.Coordinators = coordinatorSet{Marked: messages.Registry{Index: 1, Term: 1, LastID: 3, Coordinators: raftVoters}, Current: raftVoters}
	removal, err := proto.Marshal((&Change{CheckpointIndex: 1, Coordinator: raftVoters[2], Remove: true}).ToConfChange(wire.Version))
	require.NoError(t, err)
	log := &RaftLog{SnapshotIndex: 1, SnapshotTerm: 1, Snapshot: state.EncodeSnapshot(), Entries: []*raftpb.Entry{
		{Index: new(uint64(2)), Term: new(uint64(1)), Type: raftpb.EntryConfChange.Enum(), Data: removal},
		{Index: new(uint64(3)), Term: new(uint64(1)), Data: []byte{byte(messages.CheckpointCommand)}},
	}}
	for log.Commit = 1; log.Commit <= 3; log.Commit++ {
		configurations := listConfigurations(log)
		require.Contains(t, configurations, raftVoters[:2])
		require.Equal(t, log.Commit < 3, slices.ContainsFunc(configurations, func(list messages.CoordinatorList) bool { return len(list) == 3 }))
	}
}
