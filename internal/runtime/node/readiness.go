package node

import (
	"cmp"
	"context"
	"fmt"
)

// IsReady reports whether the node is a member with a lease, is not draining,
// every partition has been placed, and the copies from before a restart are restored.
func (n *Node) IsReady() bool { return n.core.IsReady() }

// IsReadyForClients is the readiness probe. Unlike IsReady, it needs no lease while most
// members answer, and is false while most partitions are unavailable or a restore is awaited.
func (n *Node) IsReadyForClients() bool { return n.core.ServesClients() && n.canServe() }

func (n *Node) canServe() bool {
	if !n.core.IsReadyExceptForLease() || n.getDataPathError() != nil {
		return false
	}
	view := n.GetClusterView()
	return n.reachesMajority(view) && !view.isMostlyUnavailable()
}

func (v *ClusterView) isMostlyUnavailable() bool {
	return 2*v.Health.UnavailablePartitions > len(v.Map.Partitions)
}

// WaitUntilReady waits for IsReady. It fails early if the node cannot join.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	var joinErr error
	err := n.waitUntil(ctx, func() bool {
		status := n.core.Status()
		joinErr = cmp.Or(status.FatalError, status.JoinError)
		return joinErr != nil || n.core.IsReady()
	})
	if err != nil {
		return fmt.Errorf("node %q is not ready (%s): %w", n.config.Name, n.DescribeUnreadiness(), err)
	}
	return joinErr
}

// DescribeUnreadiness says what a node that is not ready waits for.
func (n *Node) DescribeUnreadiness() string {
	view, status := n.GetClusterView(), n.core.Status()
	switch current := view.Map; {
	case status.FatalError != nil:
		return status.FatalError.Error()
	case n.getDiskError() != nil:
		return n.getDiskError().Error()
	case n.core.IsDraining():
		return "it is draining"
	case len(status.EmptyCoordinators) > 0:
		return fmt.Sprintf("it waits for the data directories of the coordinators %q, or for 'roamkv remove NODE --disk-lost' for each", status.EmptyCoordinators)
	case len(status.AwaitedCoordinators) > 0:
		return fmt.Sprintf("it waits for the coordinators %q to start", status.AwaitedCoordinators)
	case status.RefusesToRunAlone:
		return "its data directory knows no other node, so it waits to find a running cluster; a cluster of one node takes no join addresses"
	case current == nil || n.core.Self() == 0:
		return n.describeFailedJoin()
	case len(current.Members) < int(current.Settings.InitialNodeCount) && current.Partitions[0].ConfigNumber == 0:
		return fmt.Sprintf("%d of the first %d nodes have joined", len(current.Members), current.Settings.InitialNodeCount)
	case !n.reachesMajority(view):
		return "it reaches neither a leader nor a majority of the members"
	case len(view.Health.Waiting) > 0:
		return "its partitions wait for another disk: " + view.Health.Waiting[0].Advice
	case view.Health.IsPlaced && view.isMostlyUnavailable():
		return "most partitions have no write quorum"
	case !n.core.Now().IsSynchronized():
		return "it waits for cluster time from the leader"
	default:
		return "it waits for a lease, for the placement of partitions, or for the partitions that it stored before its restart to be copied"
	}
}

func (n *Node) describeFailedJoin() string {
	description := "it has not joined; check that the cluster was created, that most of its coordinators are running, and that the credentials match"
	for _, seed := range n.config.Join {
		if err := n.transport.GetDialError(seed); err != nil {
			description += fmt.Sprintf("; %s: %v", seed, err)
		}
	}
	return description
}
