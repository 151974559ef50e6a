package coordinator

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// campaignSlotsPerTimeout spaces the campaigns that follow the leader's exit: each
// Raft voter starts this fraction of an election timeout after the one before it.
const campaignSlotsPerTimeout = 10

// exitState is what a coordinator remembers of notices, in case it becomes the leader.
type exitState struct {
	incarnations []clustermap.Incarnation
	// The leader of leaderTerm has exited. Until ignoreUntil, its messages that were
	// in flight must not postpone the election.
	leaderTerm  uint64
	ignoreUntil time.Duration
}

func (c *Coordinator) hasLeaderExited(term uint64) bool {
	return term == c.exits.leaderTerm && c.member.Now.Monotonic < c.exits.ignoreUntil
}

// replaceExitedLeader makes the remaining Raft voters campaign in order of Raft ID.
func (c *Coordinator) replaceExitedLeader() {
	rank := 0
	for _, raftVoter := range c.State.Coordinators.Current.ListRaftVoters() {
		member := c.State.Map.FindMemberByName(raftVoter.Name)
		if raftVoter.ID < c.Identity.ID && member != nil && !slices.Contains(c.exits.incarnations, member.Incarnation) {
			rank++
		}
	}
	_ = c.Node.ForgetLeader() // It fails only with lease-based reads.
	if rank > 0 {
		c.CampaignAt = c.member.Now.Monotonic + time.Duration(rank)*c.GetElectionTimeout()/campaignSlotsPerTimeout
	} else if c.role.RaftState == raft.StateFollower {
		c.campaign()
	}
}

// proposeExits removes the exited members without waiting for a tick. Those whose
// notices arrive during that commit share the next epoch.
func (c *Coordinator) proposeExits() {
	if c.leader != nil && slices.ContainsFunc(c.exits.incarnations, c.State.Map.IsMember) {
		c.leader.Tick()
	}
}

// HandleExitNotice remembers a notice, passes it on, and acts on it if this coordinator can (M13).
func (c *Coordinator) HandleExitNotice(notice *messages.ExitNotice) {
	m := c.member
	if c.State.Map == nil || slices.Contains(c.exits.incarnations, notice.Incarnation) {
		return
	}
	member := c.State.Map.FindMember(notice.Incarnation)
	if member == nil || c.State.Tokens[notice.Incarnation] != notice.Token {
		return
	}
	m.Logger.Info("member has exited", "name", member.Name, "incarnation", member.Incarnation)
	isRemoved := func(incarnation clustermap.Incarnation) bool { return !c.State.Map.IsMember(incarnation) }
	c.exits.incarnations = append(slices.DeleteFunc(c.exits.incarnations, isRemoved), notice.Incarnation)
	// The watcher may not reach every coordinator. This copy also precedes a pre-vote,
	// which a coordinator refuses while it has a leader.
	for _, entry := range c.State.Coordinators.Current {
		if entry.ID != c.Identity.ID {
			m.SendToCoordinator(&entry, notice)
		}
	}
	if notice.LeaderTerm == c.Log.Term && c.role.RaftState != raft.StateLeader {
		c.exits.leaderTerm, c.exits.ignoreUntil = notice.LeaderTerm, m.Now.Monotonic+m.Config.ElectionTimeout
	}
	if c.Node == nil || c.barrierCount > 0 {
		return
	}
	if c.hasLeaderExited(c.Log.Term) {
		c.replaceExitedLeader()
	}
	c.proposeExits()
	c.ProcessReady()
	c.host.AdoptCommittedRegistry()
}

// GetExitedMembers returns the incarnations of the notices so far. Some may no longer be members.
func (c *Coordinator) GetExitedMembers() []clustermap.Incarnation { return c.exits.incarnations }
