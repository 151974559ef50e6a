package node

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

const (
	// maxSuccessorAbsence is for how long a drain awaits a node that may only be paused, cut off or restarting.
	maxSuccessorAbsence = drainMargin
	// maxTimeWithoutLease outlasts an election, and the restart of a coordinator.
	maxTimeWithoutLease = 5 * time.Second
	// maxPollGap is the most that one poll adds to the time without a lease, so that the node's own pause does not count.
	maxPollGap = 500 * time.Millisecond
)

// SuccessorCheck decides when a drain gives up (M9). It is not safe for concurrent use.
type SuccessorCheck struct {
	node             *Node
	polledAt         time.Time
	timeWithoutLease time.Duration
}

// NewSuccessorCheck returns a check for a drain that begins now.
func (n *Node) NewSuccessorCheck() *SuccessorCheck {
	return &SuccessorCheck{node: n, polledAt: time.Now()}
}

// LacksSuccessors reports whether too few nodes can take over, even after the return
// of those that are briefly absent. Call it at least once in each maxPollGap.
func (c *SuccessorCheck) LacksSuccessors() bool {
	n, now := c.node, time.Now()
	if c.timeWithoutLease += min(now.Sub(c.polledAt), maxPollGap); n.core.HasLease() {
		c.timeWithoutLease = 0
	}
	c.polledAt = now
	self, current := n.core.Self(), n.core.Map()
	if self != 0 && !placement.CanHandOver(current, n.config.Name) && placement.HasRoles(current, self) &&
		!placement.CanHandOver(addRecentlyExpelled(current, n.core.Status().Expulsions, now), n.config.Name) {
		return true
	}
	return c.timeWithoutLease > maxSuccessorAbsence ||
		c.timeWithoutLease > maxTimeWithoutLease && (n.monitor.LacksSuccessors() || n.haveCoordinatorsStopped())
}

// addRecentlyExpelled returns a copy of current that also lists the nodes that were removed
// within maxSuccessorAbsence before now, unless they had drained.
func addRecentlyExpelled(current *clustermap.Map, expulsions []clustermap.Expulsion, now time.Time) *clustermap.Map {
	expected := *current
	expected.Members = slices.Clone(current.Members)
	for _, expulsion := range slices.Backward(expulsions) {
		isListed := slices.ContainsFunc(expected.Members, func(member clustermap.Member) bool { return member.Name == expulsion.Name })
		if !isListed && now.Sub(expulsion.Time) < maxSuccessorAbsence {
			expulsion.Draining = expulsion.Draining || expulsion.Reason == clustermap.ReasonLeft
			expected.Members = append(expected.Members, expulsion.Member)
		}
	}
	slices.SortFunc(expected.Members, func(a, b clustermap.Member) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	return &expected
}

// haveCoordinatorsStopped reports whether too few coordinators for a majority have a process.
func (n *Node) haveCoordinatorsStopped() bool {
	var raftVoterCount, stoppedCount int
	for _, coordinator := range n.core.Status().Coordinators {
		if coordinator.IsRaftVoter {
			if raftVoterCount++; coordinator.Address == "" || n.isRefused(coordinator.Address) {
				stoppedCount++
			}
		}
	}
	return raftVoterCount-stoppedCount < clustermap.WriteQuorumSize(raftVoterCount)
}

// isRefused reports whether the last connection to address found no listening process.
func (n *Node) isRefused(address string) bool {
	return errors.Is(n.GetDialError(address), syscall.ECONNREFUSED)
}
