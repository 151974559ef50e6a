package membership

import (
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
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

// startRaft builds a RawNode from the log. It remembers no vote or
// acknowledgement of any other coordinator.
func (c *coordinator) startRaft() {
	c.stopRaft()
	config := &c.layer.config
	electionTicks := int(config.ElectionTimeout / config.RoundInterval)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.identity.ID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             electionTicks / heartbeatsPerElection,
		Storage:                   raftStorage{c},
		Applied:                   c.applied,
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
		panic(fmt.Sprintf("membership: start Raft with ID %d: %v", c.identity.ID, err))
	}
	c.node, c.recovery = node, nil
	c.resetElectionTimer()
}

func (c *coordinator) stopRaft() {
	c.stopLeading()
	c.node, c.role, c.pendingReads = nil, raft.SoftState{}, nil
}

func (c *coordinator) stopLeading() {
	if c.leader != nil {
		c.layer.logger.Info("node is no longer the leader", "term", c.leader.leases.term)
		c.formerLeases, c.leader = c.leader.leases, nil
	}
}

// tickRaft ticks Raft only on the leader. Raft's own election timer draws from
// crypto/rand, and spreads over twice the timeout; this one is reproducible and
// narrower.
func (c *coordinator) tickRaft() {
	now, interval := c.layer.now.Monotonic, c.layer.config.RoundInterval
	switch {
	case c.role.RaftState == raft.StateLeader:
		if c.leader != nil {
			c.leader.tick()
		}
		if now >= c.nextRoundAt {
			c.nextRoundAt = max(c.nextRoundAt+interval, now+interval/2)
			if c.leader != nil {
				c.leader.startRound()
			}
			c.tickLeaderRaft()
		}
		c.transferIfDiskLags()
	case c.unsyncedBallotCount > 0:
		c.resetElectionTimer()
	case now >= c.campaignAt:
		_ = c.node.ForgetLeader() // It fails only with lease-based reads.
		c.campaign()
	case now >= c.leaderDeadline && c.hasLeader():
		_ = c.node.ForgetLeader()
	}
	c.processReady()
	c.pruneStarts()
	c.fenceStoppedVoter()
}

// pruneStarts keeps the start vector from growing with every replaced coordinator.
func (c *coordinator) pruneStarts() {
	known := &c.layer.discovery.registry
	if c.leader != nil && c.identity.Starts.countRetired(known) > c.layer.config.MaxRetiredStarts {
		c.adoptStarts(c.identity.Starts.prune(known))
	}
}

func (c *coordinator) stepRaft(from uint64, payload []byte) {
	message := new(raftpb.Message)
	if proto.Unmarshal(payload, message) != nil || message.GetFrom() != from || message.GetTerm() == 0 {
		return
	}
	if isFromLeader := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgApp; isFromLeader && c.hasLeaderExited(message.GetTerm()) {
		return
	}
	if message.GetType() == raftpb.MsgSnap {
		if err := validateSnapshot(message.GetSnapshot().GetData(), &c.layer.config); err != nil {
			c.layer.Stop(err)
			return
		}
	}
	if c.isYielding && message.GetType() == raftpb.MsgPreVoteResp || c.node.Step(message) != nil {
		return
	}
	c.processReady()
	if c.leader != nil {
		c.leader.noteCoordinator(from)
	} else if c.role.Lead == from && c.log.Term == message.GetTerm() {
		if c.log.getTerm(c.log.Commit) == c.log.Term {
			c.leaderlessTermCount = 0
		}
		c.resetElectionTimer()
		c.layer.learnLeader(leaderInfo{Term: c.log.Term, Name: c.peers[from].name, Address: c.peers[from].address})
		c.layer.noteLeaderContact()
	}
}

// processReady carries out all that Raft has decided. Raft holds back only the
// messages that depend on a write, so heartbeats continue during a sync.
func (c *coordinator) processReady() {
	for c.layer.fatalError == nil && c.node.HasReady() {
		ready := c.node.Ready()
		if ready.SoftState != nil {
			c.role = *ready.SoftState
		}
		if c.role.RaftState != raft.StateLeader {
			c.stopLeading()
		}
		c.persist(&ready)
		if err := c.applyEntries(ready.CommittedEntries); err != nil {
			c.stopLeading()
			c.layer.Stop(err)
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
func (c *coordinator) persist(ready *raft.Ready) {
	update := &raftLog{Term: c.log.Term, Vote: c.log.Vote, Commit: c.log.Commit, Entries: ready.Entries}
	if !raft.IsEmptyHardState(ready.HardState) {
		update.Term, update.Vote, update.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	isNewTerm, isNewVote := update.Term != c.log.Term, update.Vote != c.log.Vote
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if hasSnapshot {
		metadata := ready.Snapshot.GetMetadata()
		c.log.restoreSnapshot(metadata.GetIndex(), metadata.GetTerm(), ready.Snapshot.GetData())
	}
	if err := c.log.applyUpdate(update); err != nil {
		panic("membership: Raft produced a gap in its log: " + err.Error())
	}
	if hasSnapshot {
		c.state, c.applied = mustDecodeState(c.log.Snapshot), c.log.SnapshotIndex
		c.layer.installFullMap(c.state.Map)
		c.layer.rewriteLog()
	} else if ready.MustSync {
		c.layer.appendRecord(raftUpdateRecord, update)
	}
	if isNewTerm || isNewVote {
		c.stopLeading()
		c.recordBallot(isNewTerm)
	}
}

// finishReads finishes the ReadIndex rounds whose index is applied (M2).
func (c *coordinator) finishReads(confirmed []raft.ReadState) {
	if c.leader == nil {
		c.pendingReads = nil
		return
	}
	c.pendingReads = append(c.pendingReads, confirmed...)
	for len(c.pendingReads) > 0 && c.pendingReads[0].Index <= c.applied {
		c.leader.finishRound(c.pendingReads[0].RequestCtx)
		c.pendingReads, c.leaderlessTermCount = c.pendingReads[1:], 0
	}
}

func (c *coordinator) deliverMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			c.deliverAfterSync(message.GetResponses())
		case raft.LocalApplyThread:
			c.deliverMessages(message.GetResponses())
		case c.identity.ID:
			_ = c.node.Step(message) // It fails only if this coordinator was removed.
		default:
			c.sendRaftMessage(message)
		}
	}
}

// deliverAfterSync delivers votes and acknowledgements once they are durable.
func (c *coordinator) deliverAfterSync(responses []*raftpb.Message) {
	if c.layer.log.isSynced() {
		c.deliverMessages(responses)
	} else {
		c.stepAfterSync(func() { c.deliverMessages(responses) })
	}
}

// stepAfterSync runs step once the Log is synced, unless Raft was rebuilt meanwhile:
// nothing decided under one start vector may be sent under the next (M6, step 3).
func (c *coordinator) stepAfterSync(step func()) {
	l, node := c.layer, c.node
	l.runAfterSync(func() {
		if l.coordinator == c && c.node == node {
			step()
			c.processReady()
			l.adoptCommittedRegistry()
		}
	})
}

func (c *coordinator) sendRaftMessage(message *raftpb.Message) {
	payload, err := proto.Marshal(message)
	if err != nil {
		panic("membership: encode Raft message: " + err.Error())
	}
	c.send(message.GetTo(), raftPayload, payload)
	if message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() {
		c.yieldTo(message.GetTo(), message.GetTerm())
	}
	if message.GetType() == raftpb.MsgSnap {
		// Raft probes the recipient next, and sends the snapshot again if it was lost.
		c.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
}

func (c *coordinator) applyEntries(entries []*raftpb.Entry) error {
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
	if c.leader == nil && c.role.RaftState == raft.StateLeader && c.log.getTerm(c.applied) == c.log.Term {
		c.leader = newLeader(c)
		c.leader.announce()
	}
	c.compactLog()
	return nil
}

func (c *coordinator) applyEntry(entry *raftpb.Entry) error {
	l, previous := c.layer, c.state.Map
	decoded, err := decodeEntry(entry, l.config.MaxFormatVersion)
	if err != nil {
		return err
	}
	effects, err := c.state.applyEntry(decoded)
	if err != nil {
		return err
	}
	c.applied = entry.GetIndex()
	if effects.hasChangedCoordinators {
		c.node.ApplyConfChange(decoded.confChange)
	}
	if !effects.hasChangedMap {
		return nil
	}
	if c.leader != nil {
		c.leader.handleMapChange(previous, &decoded.MapChange, entry.GetData())
	}
	if l.applyChange(&decoded.MapChange, entry.GetData()) {
		l.announceMap()
	}
	return nil
}

func (c *coordinator) compactLog() {
	l := c.layer
	if max(len(c.log.Entries), l.log.appendCount) < l.config.MaxLogEntries && c.log.countEntryBytes() < l.config.MaxLogBytes {
		return
	}
	c.log.compact(c.applied, c.state.encodeSnapshot())
	l.stats.Compactions++
	l.rewriteLog()
}
