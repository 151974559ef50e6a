package coordinator

import (
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

const (
	maxAppendBytes     = 1 << 20
	maxInflightAppends = 16
	// heartbeatsPerElection counts only Raft's own heartbeats, which matter
	// until a new leader starts its ReadIndex rounds.
	heartbeatsPerElection = 3
)

// raftLogger discards Raft's messages, and panics when Raft does.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// StartRaft builds a RawNode from the log. It remembers no vote or
// acknowledgement of any other coordinator.
func (c *Coordinator) StartRaft() {
	c.stopRaft()
	config := &c.member.Config
	electionTicks := int(config.ElectionTimeout / config.RoundInterval)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.Identity.ID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             electionTicks / heartbeatsPerElection,
		Storage:                   raftStorage{c},
		Applied:                   c.Applied,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           maxInflightAppends,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger,
	})
	if err != nil {
		panic(fmt.Sprintf("membership: start Raft with ID %d: %v", c.Identity.ID, err))
	}
	c.Node, c.recovery = node, nil
	c.resetElectionTimer()
}

func (c *Coordinator) stopRaft() {
	c.stopLeading()
	c.Node, c.role, c.pendingReads = nil, raft.SoftState{}, nil
}

func (c *Coordinator) stopLeading() {
	if c.leader != nil {
		c.member.Logger.Info("node is no longer the leader", "term", c.leader.GetTerm())
		c.formerLeader, c.leader = c.leader, nil
	}
}

// tickRaft ticks Raft only on the leader. Raft's own election timer draws from
// crypto/rand, and spreads over twice the timeout; this one is reproducible and
// narrower.
func (c *Coordinator) tickRaft() {
	now, interval := c.member.Now.Monotonic, c.member.Config.RoundInterval
	switch {
	case c.role.RaftState == raft.StateLeader:
		if c.leader != nil {
			c.leader.Tick()
		}
		if now >= c.nextRoundAt {
			c.nextRoundAt = max(c.nextRoundAt+interval, now+interval/2)
			if c.leader != nil {
				c.leader.StartRound()
			}
			c.tickLeaderRaft()
		}
		c.transferIfDiskLags()
	case c.unsyncedBallotCount > 0:
		c.resetElectionTimer()
	case now >= c.CampaignAt:
		c.timeOutLeader()
		c.campaign()
	case now >= c.leaderDeadline && c.HasLeader():
		c.timeOutLeader()
	}
	c.ProcessReady()
	c.pruneStarts()
	c.fenceStoppedVoter()
}

// pruneStarts keeps the start vector from growing with every replaced coordinator.
func (c *Coordinator) pruneStarts() {
	known := c.member.GetRegistry()
	if c.leader != nil && c.Identity.Starts.CountRetired(known) > c.member.Config.MaxRetiredStarts {
		c.adoptStarts(c.Identity.Starts.Prune(known))
	}
}

func (c *Coordinator) stepRaft(from uint64, payload []byte) {
	message := new(raftpb.Message)
	if proto.Unmarshal(payload, message) != nil || message.GetFrom() != from || message.GetTerm() == 0 {
		return
	}
	if isFromLeader := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgApp; isFromLeader && c.hasLeaderExited(message.GetTerm()) {
		return
	}
	c.suspicions.recordMessage(from, c.member.Now.Monotonic, c.getMemoryPeriod())
	if message.GetType() == raftpb.MsgSnap {
		if err := validateSnapshot(message.GetSnapshot().GetData(), &c.member.Config); err != nil {
			c.member.Stop(err)
			return
		}
	}
	if c.isYielding && message.GetType() == raftpb.MsgPreVoteResp || c.Node.Step(message) != nil {
		return
	}
	c.ProcessReady()
	if c.leader != nil {
		c.leader.NoteCoordinator(from)
	} else if c.role.Lead == from && c.Log.Term == message.GetTerm() {
		if c.Log.getTerm(c.Log.Commit) == c.Log.Term {
			c.leaderlessTermCount = 0
		}
		c.resetElectionTimer()
		c.member.LearnLeader(messages.LeaderInfo{Term: c.Log.Term, Name: c.peers[from].name, Address: c.peers[from].address})
		c.member.NoteLeaderContact()
	}
}

// ProcessReady carries out all that Raft has decided. Raft holds back only the
// messages that depend on a write, so heartbeats continue during a sync.
func (c *Coordinator) ProcessReady() {
	for c.member.GetFatalError() == nil && c.Node.HasReady() {
		ready := c.Node.Ready()
		if ready.SoftState != nil {
			c.role = *ready.SoftState
		}
		if c.role.RaftState != raft.StateLeader {
			c.stopLeading()
		}
		c.persist(&ready)
		if err := c.applyEntries(ready.CommittedEntries); err != nil {
			c.stopLeading()
			c.member.Stop(err)
			return
		}
		c.finishReads(ready.ReadStates)
		c.deliverMessages(ready.Messages)
		if len(ready.CommittedEntries) > 0 {
			c.proposeExits()
		}
	}
}

// persist starts to store the snapshot, entries and hard state of ready. A change
// of the commit index alone waits for the next write.
func (c *Coordinator) persist(ready *raft.Ready) {
	update := &RaftLog{Term: c.Log.Term, Vote: c.Log.Vote, Commit: c.Log.Commit, Entries: ready.Entries}
	if !raft.IsEmptyHardState(ready.HardState) {
		update.Term, update.Vote, update.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	isNewTerm, isNewVote := update.Term != c.Log.Term, update.Vote != c.Log.Vote
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if hasSnapshot {
		metadata := ready.Snapshot.GetMetadata()
		c.Log.restoreSnapshot(metadata.GetIndex(), metadata.GetTerm(), ready.Snapshot.GetData())
	}
	if err := c.Log.applyUpdate(update); err != nil {
		panic("membership: Raft produced a gap in its log: " + err.Error())
	}
	if hasSnapshot {
		c.State, c.Applied = MustDecodeState(c.Log.Snapshot), c.Log.SnapshotIndex
		c.storeSnapshot()
	} else if ready.MustSync {
		c.member.AppendRecord(member.RaftUpdateRecord, update)
	}
	if isNewTerm || isNewVote {
		c.stopLeading()
		c.recordBallot(isNewTerm)
	}
}

// storeSnapshot rewrites the Log after State was replaced, and installs its map.
func (c *Coordinator) storeSnapshot() {
	c.member.RewriteLog()
	c.member.InstallSnapshot(c.State.Map, c.GetPosition())
}

// finishReads finishes the ReadIndex rounds whose index is applied (M2).
func (c *Coordinator) finishReads(confirmed []raft.ReadState) {
	if c.leader == nil {
		c.pendingReads = nil
		return
	}
	c.pendingReads = append(c.pendingReads, confirmed...)
	for len(c.pendingReads) > 0 && c.pendingReads[0].Index <= c.Applied {
		c.leader.FinishRound(c.pendingReads[0].RequestCtx)
		c.pendingReads, c.leaderlessTermCount = c.pendingReads[1:], 0
	}
}

func (c *Coordinator) deliverMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			c.deliverAfterSync(message.GetResponses())
		case raft.LocalApplyThread:
			c.deliverMessages(message.GetResponses())
		case c.Identity.ID:
			_ = c.Node.Step(message) // It fails only if this coordinator was removed.
		default:
			c.sendRaftMessage(message)
		}
	}
}

// deliverAfterSync delivers votes and acknowledgements once they are durable.
func (c *Coordinator) deliverAfterSync(responses []*raftpb.Message) {
	if c.member.IsLogSynced() {
		c.deliverMessages(responses)
	} else {
		c.stepAfterSync(func() { c.deliverMessages(responses) })
	}
}

// stepAfterSync runs step once the Log is synced, unless Raft was rebuilt meanwhile:
// nothing decided under one start vector may be sent under the next (M6, step 3).
func (c *Coordinator) stepAfterSync(step func()) {
	m, node := c.member, c.Node
	m.RunAfterSync(func() {
		if m.HasCoordinator(c) && c.Node == node {
			step()
			c.ProcessReady()
			c.host.AdoptCommittedRegistry()
		}
	})
}

func (c *Coordinator) sendRaftMessage(message *raftpb.Message) {
	payload, err := proto.Marshal(message)
	if err != nil {
		panic("membership: encode Raft message: " + err.Error())
	}
	c.send(message.GetTo(), messages.RaftPayload, payload)
	if message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() {
		c.yieldTo(message.GetTo(), message.GetTerm())
	}
	if message.GetType() == raftpb.MsgSnap {
		// Raft probes the recipient next, and sends the snapshot again if it was lost.
		c.Node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
}

func (c *Coordinator) applyEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	for _, entry := range entries {
		if err := c.applyEntry(entry); err != nil {
			return err
		}
	}
	// An entry of its own term follows all that a leader inherited, expulsions
	// included, so only now may it serve (M2).
	if c.leader == nil && c.role.RaftState == raft.StateLeader && c.Log.getTerm(c.Applied) == c.Log.Term {
		c.leader = c.host.NewLeader(c, c.formerLeader)
		c.leader.Announce()
	}
	c.compactLog()
	return nil
}

func (c *Coordinator) applyEntry(entry *raftpb.Entry) error {
	m, previous := c.member, c.State.Map
	decoded, err := decodeEntry(entry, m.Config.MaxFormatVersion)
	if err != nil {
		return err
	}
	effects, err := c.State.ApplyEntry(decoded)
	if err != nil {
		return err
	}
	c.Applied = entry.GetIndex()
	if effects.hasChangedCoordinators {
		c.Node.ApplyConfChange(decoded.confChange)
	}
	if !effects.hasChangedMap {
		return nil
	}
	if c.leader != nil {
		c.leader.HandleMapChange(previous, &decoded.MapChange, entry.GetData())
	}
	m.InstallChange(&decoded.MapChange, entry.GetData(), c.GetPosition())
	return nil
}

func (c *Coordinator) compactLog() {
	m := c.member
	if max(len(c.Log.Entries), m.GetAppendCount()) < m.Config.MaxLogEntries && c.Log.countEntryBytes() < m.Config.MaxLogBytes {
		return
	}
	c.Log.compact(c.Applied, c.State.EncodeSnapshot())
	m.Counters.Compactions++
	m.RewriteLog()
}

// HasMatched reports whether a coordinator has replicated the log up to index.
func (c *Coordinator) HasMatched(id, index uint64) bool {
	hasMatched := false
	c.Node.WithProgress(func(peerID uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasMatched = hasMatched || peerID == id && progress.Match >= index
	})
	return hasMatched
}
