package simulator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// fullCopyCount is the number of voters, and of coordinators, that a healthy
// cluster has at least.
const fullCopyCount = 3

// awaitHealth runs until the cluster has repaired every fault.
func (c *cluster) awaitHealth() { c.waitUntil(convergenceTimeout, c.checkHealth) }

// checkHealth returns nil if every node is a ready member, and every partition
// and the Raft group have their full number of live copies.
func (c *cluster) checkHealth() error {
	newest, memberCount := c.invariants.newest, 0
	for _, n := range c.nodes {
		if n.isRemoved {
			continue
		}
		memberCount++
		if p := n.process; p == nil || !p.core.IsReady() || !newest.IsMember(p.core.Self()) {
			return fmt.Errorf("a node is not ready: %s", n.name)
		}
	}
	if len(newest.Members) != memberCount {
		return fmt.Errorf("the map has %d members, expected %d", len(newest.Members), memberCount)
	}
	for id, partition := range newest.Partitions {
		if !partition.IsPlaced() || countLiveCopies(newest, partition) < min(fullCopyCount, c.countNodes()) {
			return fmt.Errorf("a partition is degraded: %d is %+v", id, *partition)
		}
	}
	return c.checkCoordinators(c.countNodes())
}

func (c *cluster) checkCoordinators(stableCount int) error {
	leader := c.findLeader()
	if leader == nil {
		return errors.New("there is no Raft leader")
	}
	voters := slices.DeleteFunc(leader.process.core.Status().Coordinators, func(entry clustermap.Coordinator) bool { return !entry.IsRaftVoter })
	expectedCount := min(fullCopyCount, stableCount)
	if stableCount >= c.settings.config.Membership.LargeClusterSize {
		expectedCount = max(expectedCount, leader.process.core.Map().CountExpectedCoordinators())
	}
	if len(voters) < expectedCount {
		return fmt.Errorf("there are too few coordinators: %+v", voters)
	}
	for _, voter := range voters {
		n := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == voter.Name && !n.isEphemeral })]
		if n.process == nil || n.process.core.Status().RaftID != voter.ID {
			return fmt.Errorf("a coordinator is not in Raft: %+v", voter)
		}
	}
	return nil
}
