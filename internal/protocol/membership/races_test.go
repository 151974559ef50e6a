package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// isRaftMessage reports whether a packet carries a Raft message of one of the types.
func (c *cluster) isRaftMessage(sent *packet, types ...raftpb.MessageType) bool {
	envelope, isEnvelope := sent.decode(c.t).(*messages.CoordinatorMessage)
	if !isEnvelope || envelope.PayloadKind != messages.RaftPayload {
		return false
	}
	var message raftpb.Message
	require.NoError(c.t, proto.Unmarshal(envelope.Payload, &message))
	return slices.Contains(types, message.GetType())
}

// forceCampaign makes a coordinator ask for votes in the next term, as it does
// after winning a pre-vote.
func forceCampaign(c *cluster, candidate *testNode, leaderID uint64) {
	own := candidate.layer.coordinator
	require.NoError(c.t, own.Node.Step(&raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(leaderID), To: new(own.Identity.ID), Term: new(own.Log.Term),
	}))
	own.ProcessReady()
	own.CampaignAt = candidate.Now().Monotonic + time.Hour
}

// M1: two changes are decided on one map, and both enter the log. The first
// replaces next; the second would commit the old next.
func TestRaceCommitDecidedOnOldNext(t *testing.T) {
	c := startCluster(t, 5)
	c.waitUntilPlacedAndStable()
	for _, node := range c.nodes {
		node.holdsReports = true
	}
	decidedOn, leader := c.latestMap, c.findLeader().layer.coordinator
	replaced, committed := *decidedOn.Partitions[0], *decidedOn.Partitions[0]
	replaced.ConfigNumber, replaced.IsCopying = replaced.ConfigNumber+1, true
	committed.ConfigNumber, committed.Voters = committed.ConfigNumber+1, committed.Voters[:2]
	for _, partition := range []clustermap.Partition{replaced, committed} {
		change := &messages.MapChange{Delta: clustermap.Delta{BaseEpoch: decidedOn.Epoch, Partitions: []clustermap.PartitionChange{{Partition: partition}}}}
		require.NoError(t, leader.Node.Propose(wire.EncodeVersioned(wire.Version, &messages.Command{Kind: messages.MapCommand, MapChange: *change})))
	}
	lastIndex := leader.Log.GetLastIndex() + 2
	c.waitUntil("both entries are applied", func() bool { return leader.Applied >= lastIndex })
	require.Equal(t, decidedOn.Epoch+1, leader.State.Map.Epoch)
	require.Equal(t, replaced, *leader.State.Map.Partitions[0])
}

// M2: a leader replicates an expulsion and fails before it commits. The member
// renews with the next leader, which still lists it until it commits that entry.
func TestRaceNewLeaderInheritsUncommittedExpulsion(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	oldLeader, followers, node := c.findLeader(), c.listFollowers(), c.listPlainMembers()[0]
	incarnation, lastIndex := node.self, oldLeader.layer.coordinator.Log.GetLastIndex()
	c.shouldDrop = func(sent *packet) bool { return sent.from == node || c.isRaftMessage(sent, raftpb.MsgAppResp) }
	c.waitUntil("the followers hold the expulsion", func() bool {
		return min(followers[0].layer.coordinator.Log.GetLastIndex(), followers[1].layer.coordinator.Log.GetLastIndex()) > lastIndex
	})
	oldLeader.crash()

	// The member hears no map, so only the lease protects its reads.
	c.shouldDrop = func(sent *packet) bool { return c.isRaftMessage(sent, raftpb.MsgAppResp) }
	hasRaftLeader := func() bool {
		return slices.ContainsFunc(followers, func(follower *testNode) bool { return follower.layer.coordinator.GetRaftState() == raft.StateLeader })
	}
	c.waitUntil("a follower wins the election", hasRaftLeader)
	for range 200 {
		for _, follower := range followers {
			node.Send(follower.address, &messages.LeaseRequest{Incarnation: incarnation, SentAt: node.Now()})
		}
		c.step()
		require.True(t, c.latestMap.IsMember(incarnation))
		require.False(t, node.hasLease())
	}
	c.shouldDrop = func(sent *packet) bool { return sent.to == node && sent.kind == messages.MapUpdateKind }
	c.waitUntil("the expulsion commits", func() bool { return !c.latestMap.IsMember(incarnation) })
	c.run(time.Second)
	require.Equal(t, incarnation, node.self)
	require.False(t, node.hasLease())
}

// M6: the Raft voter's vote for the first candidate is in flight when it loses its
// disk. The second candidate then asks it for a vote in the same term.
func TestRaceCoordinatorVotesTwiceAfterLosingDisk(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	raftVoter, first, second := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
	raftVoterID, oldDisk, term := raftVoter.layer.coordinator.Identity.ID, raftVoter.disk, raftVoter.layer.coordinator.Log.Term+1

	var delayedVote *packet
	c.shouldDrop = func(sent *packet) bool {
		if c.isRaftMessage(sent, raftpb.MsgVoteResp) {
			delayedVote = sent
			return true
		}
		return sent.from == second || sent.to == second
	}
	forceCampaign(c, first, raftVoterID)
	c.waitUntil("the Raft voter votes", func() bool { return delayedVote != nil })

	c.isolate(first)
	raftVoter.restartWithDisk(oldDisk)
	c.run(100 * time.Millisecond)
	forceCampaign(c, second, raftVoterID)
	require.Equal(t, term, second.layer.coordinator.Log.Term)
	c.run(time.Second)
	require.Nil(t, c.findLeader(), "the Raft voter took part without the first candidate's report")

	// Once the first candidate has reported, the old vote no longer counts, and
	// the Raft voter does not vote in that term again.
	c.shouldDrop = func(sent *packet) bool {
		return c.isRaftMessage(sent, raftpb.MsgPreVote) || sent.from == second && sent.to == first
	}
	c.waitUntil("the Raft voter has recovered", func() bool { return raftVoter.layer.coordinator.Node != nil })
	require.Equal(t, term, raftVoter.layer.coordinator.Log.Term)
	require.Equal(t, raftVoterID, raftVoter.layer.coordinator.Log.Vote)
	c.heal()
	c.waitUntilStable()
}

// M6: a vote from before a restart reaches a candidate that has since reported.
func TestRaceVoteFromFormerStartArrivesLate(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	raftVoter, candidate := c.findLeader(), c.listFollowers()[0]
	raftVoterID := raftVoter.layer.coordinator.Identity.ID
	var delayedVote *packet
	c.shouldDrop = func(sent *packet) bool {
		if sent.from == raftVoter && c.isRaftMessage(sent, raftpb.MsgVoteResp) {
			delayedVote = sent
		}
		return c.isRaftMessage(sent, raftpb.MsgVoteResp, raftpb.MsgPreVote)
	}
	forceCampaign(c, candidate, raftVoterID)
	c.waitUntil("the Raft voter votes", func() bool { return delayedVote != nil })
	raftVoter.restartWithDisk(nil)
	c.waitUntil("the Raft voter has recovered", func() bool { return raftVoter.layer.coordinator != nil && raftVoter.layer.coordinator.Node != nil })
	require.NotEqual(t, raft.StateCandidate, candidate.layer.coordinator.GetRaftState(), "the candidate kept its tally")
	c.deliver(delayedVote, c.now)
	c.run(100 * time.Millisecond)
	require.NotEqual(t, raft.StateLeader, candidate.layer.coordinator.GetRaftState())
}

// M6: an append that a leader sent before it lost its disk arrives after the
// follower has reported a log without it.
func TestRaceAppendFromFormerStartArrivesLate(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	leader, follower := c.findLeader(), c.listFollowers()[0]
	var delayedAppend *packet
	c.shouldDrop = func(sent *packet) bool {
		if delayedAppend == nil && sent.to == follower && c.isRaftMessage(sent, raftpb.MsgApp) {
			delayedAppend = sent
		}
		return c.isRaftMessage(sent, raftpb.MsgApp, raftpb.MsgPreVote)
	}
	lastIndex, oldDisk := follower.layer.coordinator.Log.GetLastIndex(), leader.disk
	follower.layer.Drain()
	c.waitUntil("the leader proposes", func() bool { return delayedAppend != nil })
	leader.restartWithDisk(oldDisk)
	c.waitUntil("the former leader has recovered", func() bool { return leader.layer.coordinator.Node != nil })
	c.deliver(delayedAppend, c.now)
	c.run(100 * time.Millisecond)
	require.Equal(t, lastIndex, follower.layer.coordinator.Log.GetLastIndex())
}

// M6: the leader's log ends with a removal that shrinks the configuration. The
// restarted coordinator must hear from a read quorum of the previous one too,
// because until the checkpoint commits a leader may still commit under it.
func TestRaceOldDiskWhileLeaderUsesPreviousConfiguration(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	leader, restarted, other := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
	leading, oldDisk := leader.layer.coordinator, restarted.disk

	// The other follower gets the removal of the leader, but not what follows it.
	removal := &coordinator.Change{
		CheckpointIndex: leading.State.Coordinators.Marked.Index, Remove: true,
		Coordinator: *leading.State.Coordinators.Current.FindByID(leading.Identity.ID),
	}
	c.shouldDrop = func(sent *packet) bool { return c.isRaftMessage(sent, raftpb.MsgAppResp) }
	require.NoError(t, leading.Node.ProposeConfChange(removal.ToConfChange(wire.Version)))
	removalIndex := leading.Log.GetLastIndex() + 1
	c.waitUntil("the removal is replicated", func() bool { return other.layer.coordinator.Log.GetLastIndex() == removalIndex })

	// The restarted follower and the leader commit a map change under the previous configuration.
	c.shouldDrop = func(sent *packet) bool {
		return sent.to == other || sent.from == other || c.isRaftMessage(sent, raftpb.MsgAppResp)
	}
	change := &messages.MapChange{Delta: clustermap.Delta{BaseEpoch: c.latestMap.Epoch}}
	require.NoError(t, leading.Node.Propose(wire.EncodeVersioned(wire.Version, &messages.Command{Kind: messages.MapCommand, MapChange: *change})))
	c.waitUntil("the change is replicated", func() bool { return restarted.layer.coordinator.Log.GetLastIndex() > removalIndex })
	c.shouldDrop = func(sent *packet) bool { return sent.to == other || sent.from == other }
	c.waitUntil("the change commits", func() bool { return c.latestMap.Epoch > change.Delta.BaseEpoch })

	c.isolate(leader)
	restarted.restartWithDisk(oldDisk)
	c.run(3 * time.Second)
	require.True(t, restarted.layer.coordinator.IsRecovering(), "the report of the new configuration alone sufficed")
	c.heal()
	c.waitUntil("the follower has recovered", func() bool { return restarted.layer.coordinator.Node != nil })
	require.Greater(t, restarted.layer.coordinator.Log.GetLastIndex(), removalIndex)
	c.waitUntilStable()
}

// M2: the followers answer a round, and their answers reach the leader after it
// has been replaced. They say nothing about a request that arrives later.
func TestRaceRoundBeganBeforeRequest(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	leader, node := c.findLeader(), c.listPlainMembers()[0]
	var delayedAnswers []*packet
	c.shouldDrop = func(sent *packet) bool {
		isAnswer := c.isRaftMessage(sent, raftpb.MsgHeartbeatResp)
		if isAnswer {
			delayedAnswers = append(delayedAnswers, sent)
		}
		return isAnswer
	}
	c.waitUntil("the followers answer a round", func() bool { return len(delayedAnswers) > 0 })
	leader.pause(time.Hour)
	c.isolate(leader, node)
	c.waitUntil("the node is expelled", func() bool { return !c.latestMap.IsMember(node.self) })

	leader.pause(0)
	leader.layer.Receive(node.address, &messages.LeaseRequest{Incarnation: node.self, SentAt: node.Now()})
	finishedCount := leader.layer.getLeader().GetFinishedRound()
	for _, answer := range delayedAnswers {
		leader.layer.Receive(answer.fromAddress, answer.decode(t))
	}
	require.Greater(t, leader.layer.getLeader().GetFinishedRound(), finishedCount)
	c.run(tickInterval)
	require.False(t, node.hasLease())
}

// M9: the leader removes a leaving member at once, so a grant that was already
// on its way must not restore the lease.
func TestRaceGrantArrivesAfterLeaseIsRelinquished(t *testing.T) {
	c := startCluster(t, 7)
	node := c.listPlainMembers()[0]
	var delayedGrant *packet
	c.shouldDrop = func(sent *packet) bool {
		if delayedGrant == nil && sent.to == node && sent.kind == messages.LeaseReplyKind {
			delayedGrant = sent
		}
		return sent.to == node
	}
	c.waitUntil("the leader grants", func() bool { return delayedGrant != nil })
	node.layer.Leave()
	c.waitUntil("the node is removed", func() bool { return !c.latestMap.IsMember(node.self) })
	c.deliver(delayedGrant, c.now)
	c.run(tickInterval)
	require.False(t, node.hasLease())
}

// M6: a coordinator reports, and then restarts on a disk that may be older.
func TestRaceReporterRestartsDuringRecovery(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	restarted, first, second := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
	c.isolate(second)
	restarted.restartWithDisk(restarted.disk)
	recovering := restarted.layer.coordinator
	c.waitUntil("the first has reported", func() bool { return len(recovering.GetRecoveryReports()) == 1 })

	c.shouldDrop = func(sent *packet) bool {
		envelope, isEnvelope := sent.decode(t).(*messages.CoordinatorMessage)
		return sent.from == second && sent.to == restarted || isEnvelope && envelope.PayloadKind == messages.LogReportPayload
	}
	first.restartWithDisk(first.disk)
	c.run(time.Second)
	require.Empty(t, recovering.GetRecoveryReports())
	c.heal()
	c.waitUntilStable()
}

// M6: under a start number that it has used before, a coordinator's former votes
// would count again.
func TestOldDiskGetsNewStartNumber(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	node := c.listFollowers()[0]
	id, oldDisk := node.layer.coordinator.Identity.ID, node.disk
	restartOn := func(disk [][]byte) messages.Start {
		node.restartWithDisk(disk)
		own := node.layer.coordinator
		c.waitUntil("the coordinator has recovered", func() bool { return own.Node != nil })
		return own.Identity.Starts.GetStart(id)
	}
	restartOn(node.disk)
	previous := restartOn(node.disk)
	require.Greater(t, restartOn(oldDisk).Counter, previous.Counter)
}
