package membership

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// campaignSlotsPerTimeout spaces the campaigns that follow the leader's exit: each
// Raft voter starts this fraction of an election timeout after the one before it.
const campaignSlotsPerTimeout = 10

// exitNotice relinquishes the lease of Incarnation, which has been revoked on its host (M13).
type exitNotice struct {
	Incarnation clustermap.Incarnation
	// Token is its join token, because a cluster that is created again with the same
	// credentials reuses incarnations.
	Token uint64
	// LeaderTerm is the Raft term in which the process leads, or 0.
	LeaderTerm uint64
}

func (*exitNotice) Kind() wire.Kind { return exitNoticeKind }

func (m *exitNotice) Code(c *wire.Codec) {
	wire.Uint(c, &m.Incarnation)
	wire.Uint(c, &m.Token)
	wire.Uint(c, &m.LeaderTerm)
}

// ExitPlan is what the node's exit watcher does when the process exits: it revokes
// the lease of Incarnation, and then sends the frame Notice to Coordinators (M13).
type ExitPlan struct {
	Incarnation  clustermap.Incarnation
	Notice       []byte
	Coordinators []string
	MemberCount  int
	// StarvationNotice is the frame that it repeats while the node is starved (M14).
	StarvationNotice []byte
	// Heartbeat is the frame that it repeats while the node ticks.
	Heartbeat []byte
}

// exitPlanInputs changes whenever the watcher needs a new ExitPlan.
type exitPlanInputs struct {
	notice        exitNotice
	registryIndex uint64
	formatVersion uint32
	isReceiving   bool
}

// TakeExitPlan returns the plan of this member if it has changed since the last call.
func (l *Layer) TakeExitPlan() (plan ExitPlan, hasChanged bool) {
	inputs := exitPlanInputs{l.buildExitNotice(), l.discovery.registry.Index, l.maps.current.GetFormatVersion(), l.member.isReceiving && l.IsGrantOverdue()}
	if l.isLeader() {
		inputs.notice.LeaderTerm = l.coordinator.log.Term
	}
	if l.maps.self == 0 || inputs == l.exitPlanInputs {
		return plan, false
	}
	l.exitPlanInputs = inputs
	plan = ExitPlan{Incarnation: l.maps.self, MemberCount: len(l.maps.current.Members)}
	plan.StarvationNotice = wire.AppendFrame(nil, wire.Header{Version: inputs.formatVersion}, &watcherNotice{Incarnation: l.maps.self})
	heartbeat := &watcherNotice{Incarnation: l.maps.self, IsHeartbeat: true, IsReceiving: inputs.isReceiving}
	plan.Heartbeat = wire.AppendFrame(nil, wire.Header{Version: inputs.formatVersion}, heartbeat)
	plan.Notice = wire.AppendFrame(nil, wire.Header{Version: inputs.formatVersion}, new(inputs.notice))
	for _, entry := range l.discovery.registry.Coordinators {
		if address := l.resolveAddress(&entry); address != "" && address != l.config.Address {
			plan.Coordinators = append(plan.Coordinators, address)
		}
	}
	return plan, true
}

func (l *Layer) buildExitNotice() exitNotice {
	return exitNotice{Incarnation: l.maps.self, Token: l.member.token}
}

// ReportRevocation precedes a due renewal with an exit notice. Call it before each Tick
// while the watcher has revoked this member's lease, since its own notice may be lost.
// The answer to the renewal tells the member of its expulsion.
func (l *Layer) ReportRevocation() {
	if l.host.Now().Monotonic >= l.member.nextRequestAt {
		l.host.Send(l.discovery.leader.Address, new(l.buildExitNotice()))
	}
}

// exitState is what a coordinator remembers of notices, in case it becomes the leader.
type exitState struct {
	incarnations []clustermap.Incarnation
	// The leader of leaderTerm has exited. Until ignoreUntil, its messages that were
	// in flight must not postpone the election.
	leaderTerm  uint64
	ignoreUntil time.Duration
}

func (l *Layer) handleExitNotice(notice *exitNotice) {
	c := l.coordinator
	if c == nil || c.state.Map == nil || slices.Contains(c.exits.incarnations, notice.Incarnation) {
		return
	}
	member := c.state.Map.FindMember(notice.Incarnation)
	if member == nil || c.state.Tokens[notice.Incarnation] != notice.Token {
		return
	}
	l.logger.Info("member has exited", "name", member.Name, "incarnation", member.Incarnation)
	isRemoved := func(incarnation clustermap.Incarnation) bool { return !c.state.Map.IsMember(incarnation) }
	c.exits.incarnations = append(slices.DeleteFunc(c.exits.incarnations, isRemoved), notice.Incarnation)
	// The watcher may not reach every coordinator. This copy also precedes a pre-vote,
	// which a coordinator refuses while it has a leader.
	for _, entry := range c.state.Coordinators.Current {
		if entry.ID != c.identity.ID {
			l.sendToCoordinator(&entry, notice)
		}
	}
	if notice.LeaderTerm == c.log.Term && c.role.RaftState != raft.StateLeader {
		c.exits.leaderTerm, c.exits.ignoreUntil = notice.LeaderTerm, l.now.Monotonic+l.config.ElectionTimeout
	}
	if c.node == nil || c.barrierCount > 0 {
		return
	}
	if c.hasLeaderExited(c.log.Term) {
		c.replaceExitedLeader()
	}
	c.proposeExits()
	c.processReady()
	l.adoptCommittedRegistry()
}

func (c *coordinator) hasLeaderExited(term uint64) bool {
	return term == c.exits.leaderTerm && c.layer.now.Monotonic < c.exits.ignoreUntil
}

// replaceExitedLeader makes the remaining Raft voters campaign in order of Raft ID.
func (c *coordinator) replaceExitedLeader() {
	rank := 0
	for _, raftVoter := range c.state.Coordinators.Current.listRaftVoters() {
		member := c.state.Map.FindMemberByName(raftVoter.Name)
		if raftVoter.ID < c.identity.ID && member != nil && !slices.Contains(c.exits.incarnations, member.Incarnation) {
			rank++
		}
	}
	_ = c.node.ForgetLeader() // It fails only with lease-based reads.
	if rank > 0 {
		c.campaignAt = c.layer.now.Monotonic + time.Duration(rank)*c.getElectionTimeout()/campaignSlotsPerTimeout
	} else if c.role.RaftState == raft.StateFollower {
		c.campaign()
	}
}

// proposeExits removes the exited members without waiting for a tick. Those whose
// notices arrive during that commit share the next epoch.
func (c *coordinator) proposeExits() {
	if c.leader != nil && slices.ContainsFunc(c.exits.incarnations, c.state.Map.IsMember) {
		c.leader.tick()
	}
}

// selectExitedMembers treats each notice as a relinquished lease (M9).
func (d *leader) selectExitedMembers() {
	for _, incarnation := range d.coordinator.exits.incarnations {
		if entry := d.leases.members[incarnation]; entry != nil && !entry.relinquished {
			entry.removalReason, entry.relinquished = clustermap.ReasonExited, true
		}
	}
}
