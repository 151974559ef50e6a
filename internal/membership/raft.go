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
	c.node, c.role = nil, raft.SoftState{}
}

func (c *coordinator) stopLeading() {
	if c.leader != nil {
		c.layer.logger.Info("node is no longer the leader", "term", c.leader.leases.term)
		c.formerLeases, c.leader = c.leader.leases, nil
	}
}

func (c *coordinator) resetElectionTimer() {
	l := c.layer
	timeout := c.getElectionTimeout()
	c.leaderDeadline = l.now.Monotonic + timeout
	c.campaignAt = c.leaderDeadline + l.drawDuration(timeout/3)
}

func (c *coordinator) campaign() {
	l := c.layer
	c.recordCampaign()
	timeout := c.getElectionTimeout()
	c.campaignAt = l.now.Monotonic + timeout/2 + l.drawDuration(timeout/2)
	_ = c.node.Campaign() // A learner cannot campaign.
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
	case now >= c.campaignAt:
		_ = c.node.ForgetLeader() // It fails only with lease-based reads.
		c.campaign()
	case now >= c.leaderDeadline && c.hasLeader():
		_ = c.node.ForgetLeader()
	}
	c.processReady()
	c.pruneStarts()
}

// pruneStarts keeps the start vector from growing with every replaced coordinator.
func (c *coordinator) pruneStarts() {
	known := &c.layer.discovery.directory
	if c.leader != nil && c.identity.Starts.countRetired(known) > c.layer.config.MaxRetiredStarts {
		c.adoptStarts(c.identity.Starts.prune(known))
	}
}

func (c *coordinator) stepRaft(from uint64, payload []byte) {
	message := new(raftpb.Message)
	if proto.Unmarshal(payload, message) != nil || message.GetFrom() != from || message.GetTerm() == 0 {
		return
	}
	if message.GetType() == raftpb.MsgSnap {
		if err := validateSnapshot(message.GetSnapshot().GetData(), &c.layer.config); err != nil {
			c.layer.stop(err)
			return
		}
	}
	if c.node.Step(message) != nil {
		return
	}
	c.processReady()
	if c.leader != nil {
		c.leader.noteCoordinator(from)
	} else if c.role.Lead == from && c.log.Term == message.GetTerm() {
		c.resetElectionTimer()
		c.layer.learnLeader(leaderInfo{Term: c.log.Term, Name: c.peers[from].name, Address: c.peers[from].address})
		c.layer.noteLeaderContact()
	}
}

// processReady carries out all that Raft has decided.
func (c *coordinator) processReady() {
	for c.layer.logError == nil && c.node.HasReady() {
		ready := c.node.Ready()
		update := raftLog{Term: c.log.Term, Vote: c.log.Vote, Commit: c.log.Commit, Entries: ready.Entries}
		if !raft.IsEmptyHardState(ready.HardState) {
			update.Term, update.Vote, update.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
		}
		if ready.SoftState != nil {
			c.role = *ready.SoftState
		}
		isNewBallot := update.Term != c.log.Term || update.Vote != c.log.Vote
		isLeading := c.role.RaftState == raft.StateLeader && !isNewBallot
		if isLeading {
			// A leader may replicate while it syncs (Raft thesis, section 10.2.1).
			c.sendRaftMessages(ready.Messages)
		} else {
			c.stopLeading()
		}
		if !c.persist(&update, &ready) {
			return
		}
		if isNewBallot {
			c.resetElectionTimer()
		}
		if !isLeading {
			c.sendRaftMessages(ready.Messages)
		}
		if err := c.applyEntries(ready.CommittedEntries); err != nil {
			c.stopLeading()
			c.layer.stop(err)
			return
		}
		for _, readState := range ready.ReadStates {
			if c.leader != nil && readState.Index <= c.applied {
				c.leader.finishRound(readState.RequestCtx)
			}
		}
		c.advance(&ready)
	}
}

func (c *coordinator) advance(ready *raft.Ready) {
	c.node.Advance(*ready)
	for _, message := range ready.Messages {
		if message.GetType() == raftpb.MsgSnap {
			// Raft probes the recipient next, and sends the snapshot again if it was lost.
			c.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
	}
}

// persist stores the snapshot, entries and hard state of ready. A change of the
// commit index alone waits for the next write.
func (c *coordinator) persist(update *raftLog, ready *raft.Ready) bool {
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if hasSnapshot {
		metadata := ready.Snapshot.GetMetadata()
		c.log.restoreSnapshot(metadata.GetIndex(), metadata.GetTerm(), ready.Snapshot.GetData())
	}
	if err := c.log.applyUpdate(update); err != nil {
		panic("membership: Raft produced a gap in its log: " + err.Error())
	}
	if !hasSnapshot {
		return !ready.MustSync || c.layer.appendRecord(raftUpdateRecord, update)
	}
	c.state, c.applied = mustDecodeState(c.log.Snapshot), c.log.SnapshotIndex
	c.layer.installFullMap(c.state.Map)
	return c.layer.rewriteLog()
}

func (c *coordinator) sendRaftMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		payload, err := proto.Marshal(message)
		if err != nil {
			panic("membership: encode Raft message: " + err.Error())
		}
		c.send(message.GetTo(), raftPayload, payload)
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
	if max(len(c.log.Entries), l.appendCount) < l.config.MaxLogEntries && c.log.countEntryBytes() < l.config.MaxLogBytes {
		return
	}
	c.log.compact(c.applied, c.state.encodeSnapshot())
	l.stats.Compactions++
	l.rewriteLog()
}
