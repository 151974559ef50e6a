package coordinator

import (
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// fenceStoppedVoter begins a suspension. Like any change of the start vector, it costs an election.
func (c *Coordinator) fenceStoppedVoter() {
	set := &c.State.Coordinators
	if c.leader == nil || len(set.Current) != messages.DefaultRaftVoterCount || set.NeedsCheckpoint || c.Applied < c.Log.GetLastIndex() {
		return
	}
	dead := c.leader.FindVoterToSuspend()
	if dead == nil {
		return
	}
	c.member.Logger.Info("suspending a coordinator", "name", dead.Name, "raft_id", dead.ID)
	fence := messages.Start{ID: dead.ID, Counter: c.Identity.Starts.GetStart(dead.ID).Counter + 1}
	c.adoptStarts(c.Identity.Starts.Merge(&messages.StartVector{Starts: []messages.Start{fence}}))
}
