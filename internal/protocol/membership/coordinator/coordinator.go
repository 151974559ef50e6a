// Package coordinator replicates the map with Raft, and recovers a restarted coordinator's log (M6).
// It decides nothing about the map, which is the job of its [Leader].
package coordinator

import (
	"cmp"
	"maps"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// Host is the membership layer, which owns the coordinator.
type Host interface {
	// NewLeader begins a term of leadership. former is that of the node's last term, or nil.
	NewLeader(c *Coordinator, former Leader) Leader
	// AdoptCommittedRegistry follows each step of Raft. It may end the coordinator.
	AdoptCommittedRegistry()
	// HandleCoordinatorMessage takes a message again that has waited for a sync.
	HandleCoordinatorMessage(fromAddress string, message *messages.CoordinatorMessage)
}

// Leader decides while the coordinator leads Raft.
type Leader interface {
	GetTerm() uint64
	Announce()
	// Tick may propose entries.
	Tick()
	// StartRound begins a ReadIndex round, and FinishRound takes its context once its index is applied (M2).
	StartRound()
	FinishRound(context []byte)
	// NoteCoordinator says that the coordinator id has taken part in Raft.
	NoteCoordinator(id uint64)
	HandleMapChange(previous *clustermap.Map, change *messages.MapChange, encoded []byte)
	// FindVoterToSuspend returns a third Raft voter that has stopped and has no successor (M18), or nil.
	FindVoterToSuspend() *clustermap.Coordinator
}

// Coordinator is the state of a node that has a Raft ID. It is either in
// recovery (M6) or runs Raft.
type Coordinator struct {
	member   *member.Member
	host     Host
	Identity Identity
	// log mirrors the disk, except that its commit index may be ahead.
	Log RaftLog
	// state results from the entries up to applied. Its Map is nil until the
	// coordinator has a snapshot.
	State   *State
	Applied uint64
	peers   map[uint64]peer
	// nextReportAt is when each Raft ID may get another report under the current start vector.
	nextReportAt map[uint64]time.Duration

	// Exactly one of recovery and node is set.
	recovery *recovery
	Node     *raft.RawNode
	// role is the node's soft state as of the last Ready.
	role raft.SoftState
	// leaderDeadline is when a follower stops rejecting other candidates, and
	// CampaignAt is when it campaigns itself.
	leaderDeadline, CampaignAt time.Duration
	nextRoundAt                time.Duration

	// leader is set once this node leads and has applied an entry of its own term.
	leader Leader
	// formerLeader is that of this node's last term as leader.
	formerLeader Leader
	// replacementTimer also runs while another coordinator leads (R7).
	replacementTimer placement.ReplacementTimer
	formatTimer      formatTimer
	termLimit        termLimit

	// pendingReads holds the confirmed ReadIndex rounds whose index is not yet applied.
	pendingReads []raft.ReadState
	lagCheck     lagCheck
	// barrierCount is positive while the coordinator waits for a write of M6.
	barrierCount int
	// unsyncedBallotCount is positive while a new term or vote is being stored.
	unsyncedBallotCount int
	// leaderlessTermCount counts the terms since the last one whose leader committed an entry.
	leaderlessTermCount int
	// isYielding is set from a pre-vote for another candidate of yieldedTerm until
	// the next campaign.
	isYielding  bool
	yieldedTerm uint64

	exits      exitState
	heartbeats heartbeatLog
	campaigns  campaignSeries
	suspicions suspicions
	keepalive  keepaliveCycle
	// tickCredit accumulates until the leader ticks Raft.
	tickCredit time.Duration
}

// peer is what another coordinator said in its latest message.
type peer struct {
	name, address string
	heardAt       time.Duration
	isDiskLost    bool
	resigning     bool
	isRunning     bool
	// isChallenged is set from challengedAt, when another address claimed its ID, until it answers.
	isChallenged bool
	challengedAt time.Duration
}

// New returns a coordinator that awaits BeginRecovery or StartRaft.
func New(m *member.Member, host Host, stored Identity, log RaftLog) *Coordinator {
	return &Coordinator{
		member: m, host: host, Identity: stored, Log: log, State: new(State),
		peers: map[uint64]peer{}, nextReportAt: map[uint64]time.Duration{}, heartbeats: heartbeatLog{},
	}
}

// GetLeader returns nil unless this coordinator leads.
func (c *Coordinator) GetLeader() Leader { return c.leader }

// GetLeaderTerm implements member.Coordinator.
func (c *Coordinator) GetLeaderTerm() uint64 {
	if c.leader == nil {
		return 0
	}
	return c.Log.Term
}

// HasLeader implements member.Coordinator.
func (c *Coordinator) HasLeader() bool { return c.Node != nil && c.role.Lead != raft.None }

// blockUntilSynced keeps the coordinator from acting until its records are durable.
func (c *Coordinator) blockUntilSynced() {
	c.barrierCount++
	c.member.RunAfterSync(func() { c.barrierCount-- })
}

// StoreIdentity writes the Raft ID and the start vector, and blocks the coordinator until they are durable.
func (c *Coordinator) StoreIdentity() {
	c.member.AppendRecord(member.IdentityRecord, &c.Identity)
	c.blockUntilSynced()
}

// Tick runs the timers of the recovery or of Raft.
func (c *Coordinator) Tick() {
	c.replacementTimer.Advance(c.State.Map, c.member.Now.Monotonic, c.HasLeader())
	c.advanceFormatTimer()
	c.advanceTermLimit()
	if c.barrierCount > 0 {
		return
	}
	if c.recovery != nil {
		c.tickRecovery()
	} else {
		c.tickRaft()
		c.sendKeepalive()
	}
}

// Receive takes a message from a sender that AdmitSender has admitted.
func (c *Coordinator) Receive(fromAddress string, message *messages.CoordinatorMessage) {
	now := c.member.Now.Monotonic
	c.peers[message.From] = peer{name: message.Name, address: fromAddress, heardAt: now, resigning: message.Resigning, isDiskLost: message.IsDiskLost, isRunning: message.IsRunning}
	c.member.ObserveAddress(message.Name, fromAddress, now)

	// M6, step 2: only coordinators that agree on every start number interact.
	if !message.Starts.Equals(&c.Identity.Starts) {
		c.adoptStarts(c.Identity.Starts.Merge(&message.Starts))
	}
	if c.member.GetLogError() != nil {
		c.answerFromMemory(message)
		return
	}
	if c.barrierCount > 0 {
		c.member.RunAfterSync(func() { c.host.HandleCoordinatorMessage(fromAddress, message) })
		return
	}
	if !message.Starts.Equals(&c.Identity.Starts) {
		c.send(message.From, messages.NoPayload, nil)
		return
	}
	switch {
	case message.PayloadKind == messages.ChallengePayload:
		c.send(message.From, messages.NoPayload, nil)
	case message.PayloadKind == messages.LogRequestPayload:
		c.sendLogReport(message.From)
	case message.PayloadKind == messages.LogReportPayload && c.recovery != nil:
		c.handleLogReport(message.From, message.Payload)
	case message.PayloadKind == messages.RaftPayload && c.Node != nil:
		c.stepRaft(message.From, message.Payload)
	}
}

// adoptStarts stores a changed start vector, and forgets all that other
// coordinators said under the former one (M6, step 3).
func (c *Coordinator) adoptStarts(starts messages.StartVector) {
	if starts.Equals(&c.Identity.Starts) {
		return
	}
	id := c.Identity.ID
	wasExceeded := starts.GetStart(id) != c.Identity.Starts.GetStart(id)
	c.Identity.Starts = starts
	clear(c.nextReportAt)
	if wasExceeded {
		c.BeginRecovery()
		return
	}
	c.StoreIdentity()
	if c.recovery != nil {
		c.recovery.discardReports()
		return
	}
	wasLeader := c.role.RaftState == raft.StateLeader
	c.StartRaft()
	if wasLeader {
		c.stepAfterSync(c.campaign)
	}
}

// send sends to a coordinator whose address is known.
func (c *Coordinator) send(id uint64, kind messages.PayloadKind, payload []byte) {
	if recipient := c.findCoordinator(id); recipient != nil {
		c.sendTo(recipient, kind, payload)
	}
}

func (c *Coordinator) sendTo(recipient *clustermap.Coordinator, kind messages.PayloadKind, payload []byte) {
	if address := c.ResolveAddress(recipient); address != "" {
		c.sendToAddress(recipient.ID, address, kind, payload)
	}
}

func (c *Coordinator) sendToAddress(id uint64, address string, kind messages.PayloadKind, payload []byte) {
	m := c.member
	m.Host.Send(address, &messages.CoordinatorMessage{
		From: c.Identity.ID, To: id, Name: m.Config.Name, Resigning: m.IsDraining(), IsDiskLost: m.HasUnrecordedDeclaration(), WallTime: m.Now.Wall,
		IsRunning: c.recovery == nil, Starts: c.Identity.Starts, PayloadKind: kind, Payload: payload,
	})
}

// findCoordinator returns at least the ID, name and address of a coordinator, or nil.
func (c *Coordinator) findCoordinator(id uint64) *clustermap.Coordinator {
	listed := cmp.Or(c.member.GetRegistry().Coordinators.FindByID(id), c.State.Coordinators.Current.FindByID(id))
	if known, found := c.peers[id]; found && listed == nil {
		return &clustermap.Coordinator{ID: id, Name: known.name, Address: known.address}
	}
	return listed
}

// ForgetRetiredPeers follows a change of the registry.
func (c *Coordinator) ForgetRetiredPeers() {
	maps.DeleteFunc(c.peers, func(id uint64, _ peer) bool { return c.member.GetRegistry().IsRetired(id) })
}

// FindMissingID returns the Raft ID that the node with the given name should
// resume, or 0. While there is a leader, it replaces a coordinator that has
// lost its disk instead, so a second process cannot take over a live ID (M7).
func (c *Coordinator) FindMissingID(name, address string) uint64 {
	m := c.member
	listed := m.GetRegistry().Coordinators.FindByName(name)
	if listed == nil || listed.ID == c.Identity.ID || c.HasLeader() {
		return 0
	}
	if known := c.peers[listed.ID]; known.wasHeardWithin(m.Now.Monotonic, m.Config.ElectionTimeout) || !c.AdmitSender(listed.ID, address) {
		return 0
	}
	return listed.ID
}

// IsReplaceable reports whether the leader can remove this coordinator, or take over from it.
func (c *Coordinator) IsReplaceable() bool {
	m := c.member
	coordinators, minCount := m.GetRegistry().Coordinators, messages.DefaultRaftVoterCount
	if m.IsDecommissioning() || c.role.RaftState == raft.StateLeader {
		minCount = messages.MinRaftVoterCount
	}
	if len(coordinators) > minCount {
		return true
	}
	if current := c.member.GetMap(); current != nil {
		for member := range current.ListStableMembers() {
			if !member.Draining && coordinators.FindByName(member.Name) == nil {
				return true
			}
		}
	}
	return false
}

// IsResigning reports whether the coordinator id has asked to be replaced (M9).
func (c *Coordinator) IsResigning(id uint64) bool { return c.peers[id].resigning }

// GetElapsedReplacementDelay includes the time under other leaders.
func (c *Coordinator) GetElapsedReplacementDelay() time.Duration {
	return c.replacementTimer.GetElapsed()
}
