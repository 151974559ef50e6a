package membership

import (
	"cmp"
	"maps"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// coordinator is the state of a node that has a Raft ID. It is either in
// recovery (M6) or runs Raft.
type coordinator struct {
	layer    *Layer
	identity identity
	// log mirrors the disk, except that its commit index may be ahead.
	log raftLog
	// state results from the entries up to applied. Its Map is nil until the
	// coordinator has a snapshot.
	state   *replicatedState
	applied uint64
	peers   map[uint64]peer
	// nextReportAt is when each Raft ID may get another report under the current start vector.
	nextReportAt map[uint64]time.Duration

	// Exactly one of recovery and node is set.
	recovery *recovery
	node     *raft.RawNode
	// role is the node's soft state as of the last Ready.
	role raft.SoftState
	// leaderDeadline is when a follower stops rejecting other candidates, and
	// campaignAt is when it campaigns itself.
	leaderDeadline, campaignAt time.Duration
	nextRoundAt                time.Duration

	// leader is set once this node leads and has applied an entry of its own term.
	leader *leader
	// formerLeases is the lease table of this node's last term as leader.
	formerLeases *leaseTable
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

func newCoordinator(layer *Layer, stored identity, log raftLog) *coordinator {
	return &coordinator{
		layer: layer, identity: stored, log: log, state: new(replicatedState),
		peers: map[uint64]peer{}, nextReportAt: map[uint64]time.Duration{}, heartbeats: heartbeatLog{},
	}
}

func (c *coordinator) hasLeader() bool { return c.node != nil && c.role.Lead != raft.None }

// blockUntilSynced keeps the coordinator from acting until its records are durable.
func (c *coordinator) blockUntilSynced() {
	c.barrierCount++
	c.layer.runAfterSync(func() { c.barrierCount-- })
}

func (c *coordinator) storeIdentity() {
	c.layer.appendRecord(identityRecord, &c.identity)
	c.blockUntilSynced()
}

func (c *coordinator) tick() {
	c.replacementTimer.Advance(c.state.Map, c.layer.now.Monotonic, c.hasLeader())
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

func (l *Layer) handleCoordinatorMessage(fromAddress string, message *coordinatorMessage) {
	// While its Log fails, a coordinator that has recovered only reports its log.
	if l.log.err != nil && (l.coordinator == nil || l.coordinator.recovery != nil || message.PayloadKind != logRequestPayload) {
		return
	}
	// A removed coordinator that returns, or a second bootstrap node, learns so without
	// disturbing the others.
	if !l.discovery.registry.permitsID(message.From, message.Name) {
		l.host.Send(fromAddress, l.newDiscoveryMessage(false))
		return
	}
	if c := l.coordinator; c != nil && message.To == c.identity.ID && message.From != c.identity.ID && c.admitSender(message.From, fromAddress) {
		c.receive(fromAddress, message)
		l.adoptCommittedRegistry()
	}
}

func (c *coordinator) receive(fromAddress string, message *coordinatorMessage) {
	now := c.layer.now.Monotonic
	c.peers[message.From] = peer{name: message.Name, address: fromAddress, heardAt: now, resigning: message.Resigning, isDiskLost: message.IsDiskLost, isRunning: message.IsRunning}
	c.layer.observeAddress(message.Name, fromAddress, now)

	// M6, step 2: only coordinators that agree on every start number interact.
	if !message.Starts.equals(&c.identity.Starts) {
		c.adoptStarts(c.identity.Starts.merge(&message.Starts))
	}
	if c.layer.log.err != nil {
		c.answerFromMemory(message)
		return
	}
	if c.barrierCount > 0 {
		c.layer.runAfterSync(func() { c.layer.handleCoordinatorMessage(fromAddress, message) })
		return
	}
	if !message.Starts.equals(&c.identity.Starts) {
		c.send(message.From, noPayload, nil)
		return
	}
	switch {
	case message.PayloadKind == challengePayload:
		c.send(message.From, noPayload, nil)
	case message.PayloadKind == logRequestPayload:
		c.sendLogReport(message.From)
	case message.PayloadKind == logReportPayload && c.recovery != nil:
		c.handleLogReport(message.From, message.Payload)
	case message.PayloadKind == raftPayload && c.node != nil:
		c.stepRaft(message.From, message.Payload)
	}
}

// adoptStarts stores a changed start vector, and forgets all that other
// coordinators said under the former one (M6, step 3).
func (c *coordinator) adoptStarts(starts startVector) {
	if starts.equals(&c.identity.Starts) {
		return
	}
	id := c.identity.ID
	wasExceeded := starts.getStart(id) != c.identity.Starts.getStart(id)
	c.identity.Starts = starts
	clear(c.nextReportAt)
	if wasExceeded {
		c.beginRecovery()
		return
	}
	c.storeIdentity()
	if c.recovery != nil {
		c.recovery.discardReports()
		return
	}
	wasLeader := c.role.RaftState == raft.StateLeader
	c.startRaft()
	if wasLeader {
		c.stepAfterSync(c.campaign)
	}
}

// send sends to a coordinator whose address is known.
func (c *coordinator) send(id uint64, kind payloadKind, payload []byte) {
	if recipient := c.findCoordinator(id); recipient != nil {
		c.sendTo(recipient, kind, payload)
	}
}

func (c *coordinator) sendTo(recipient *clustermap.Coordinator, kind payloadKind, payload []byte) {
	if address := c.resolveAddress(recipient); address != "" {
		c.sendToAddress(recipient.ID, address, kind, payload)
	}
}

func (c *coordinator) sendToAddress(id uint64, address string, kind payloadKind, payload []byte) {
	l := c.layer
	l.host.Send(address, &coordinatorMessage{
		From: c.identity.ID, To: id, Name: l.config.Name, Resigning: l.departure.draining, IsDiskLost: l.hasUnrecordedDeclaration(), WallTime: l.now.Wall,
		IsRunning: c.recovery == nil, Starts: c.identity.Starts, PayloadKind: kind, Payload: payload,
	})
}

// findCoordinator returns at least the ID, name and address of a coordinator, or nil.
func (c *coordinator) findCoordinator(id uint64) *clustermap.Coordinator {
	listed := cmp.Or(c.layer.discovery.registry.Coordinators.findByID(id), c.state.Coordinators.Current.findByID(id))
	if known, found := c.peers[id]; found && listed == nil {
		return &clustermap.Coordinator{ID: id, Name: known.name, Address: known.address}
	}
	return listed
}

func (c *coordinator) forgetRetiredPeers() {
	maps.DeleteFunc(c.peers, func(id uint64, _ peer) bool { return c.layer.discovery.registry.isRetired(id) })
}

// findMissingID returns the Raft ID that the node with the given name should
// resume, or 0. While there is a leader, it replaces a coordinator that has
// lost its disk instead, so a second process cannot take over a live ID (M7).
func (c *coordinator) findMissingID(name, address string) uint64 {
	l := c.layer
	listed := l.discovery.registry.Coordinators.findByName(name)
	if listed == nil || listed.ID == c.identity.ID || c.hasLeader() {
		return 0
	}
	if known := c.peers[listed.ID]; known.wasHeardWithin(l.now.Monotonic, l.config.ElectionTimeout) || !c.admitSender(listed.ID, address) {
		return 0
	}
	return listed.ID
}

// isReplaceable reports whether the leader can remove this coordinator, or take over from it.
func (c *coordinator) isReplaceable() bool {
	l := c.layer
	coordinators, minCount := l.discovery.registry.Coordinators, defaultRaftVoterCount
	if l.departure.decommissioning || c.role.RaftState == raft.StateLeader {
		minCount = minRaftVoterCount
	}
	if len(coordinators) > minCount {
		return true
	}
	if current := c.layer.maps.current; current != nil {
		for _, member := range current.Members {
			if !member.Draining && coordinators.findByName(member.Name) == nil {
				return true
			}
		}
	}
	return false
}
