package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/credentials"
	"github.com/roamkv/roamkv/internal/membership"
	"github.com/roamkv/roamkv/internal/placement"
)

// drainMargin is the default time for a drain beyond its period, in which
// other nodes copy the node's replicas.
const drainMargin = time.Minute

var (
	// ErrClusterExists is returned by CreateCluster for a used data directory.
	ErrClusterExists = errors.New("data directory already belongs to a cluster")
	// ErrTooFewNodes is returned by Drain if no other nodes can take over.
	ErrTooFewNodes = errors.New("fewer than two other nodes remain to take over its replicas")

	errClosed = WrapUnavailable(errors.New("the node is closed"))
)

// CreateCluster writes the state of a cluster's first node to its empty data
// directory (M7). It takes settings.ClusterID from the credentials.
func CreateCluster(config Config, settings clustermap.Settings) (err error) {
	loaded, err := credentials.Load(config.CredentialsDir)
	if err != nil {
		return err
	}
	settings.ClusterID = loaded.ClusterID()
	directory, err := openDirectory(config, settings.ClusterID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()

	controlLog, storedEntries := directory.Control()
	if len(storedEntries) > 0 || directory.Replicas().Stats().Keys > 0 {
		return fmt.Errorf("%w: %s", ErrClusterExists, config.DataDir)
	}
	coreConfig := config.buildCoreConfig(settings.ClusterID, cmp.Or(config.AdvertiseAddress, config.ListenAddress))
	return membership.CreateCluster(coreConfig.Membership, settings, controlLog)
}

// IsReady reports whether the node is a member with a lease, is not draining,
// every partition has been placed, and the copies from before a restart are restored.
func (n *Node) IsReady() bool { return n.core.IsReady() }

// WaitUntilReady waits for IsReady. It fails early if the node cannot join.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	var joinErr error
	err := n.waitUntil(ctx, func() bool {
		status := n.core.Status()
		joinErr = cmp.Or(status.JoinError, status.LogError)
		return joinErr != nil || n.core.IsReady()
	})
	if err != nil {
		return fmt.Errorf("node %q is not ready (%s): %w", n.config.Name, n.DescribeUnreadiness(), err)
	}
	return joinErr
}

// DescribeUnreadiness says what a node that is not ready waits for.
func (n *Node) DescribeUnreadiness() string {
	current, status := n.core.Map(), n.core.Status()
	switch {
	case n.getDiskError() != nil:
		return n.getDiskError().Error()
	case n.core.IsDraining():
		return "it is draining"
	case len(status.AwaitedCoordinators) > 0:
		return fmt.Sprintf("it waits for the coordinators %q to start", status.AwaitedCoordinators)
	case status.AwaitedNodeCount > 0:
		return fmt.Sprintf("it created the cluster, and waits for %d more of the other nodes to start; a node that runs alone takes no join addresses",
			status.AwaitedNodeCount)
	case current == nil || n.core.Self() == 0:
		return n.describeFailedJoin()
	case len(current.Members) < int(current.Settings.InitialNodeCount) && current.Partitions[0].Number == 0:
		return fmt.Sprintf("%d of the first %d nodes have joined", len(current.Members), current.Settings.InitialNodeCount)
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

// Drain hands over the node's duties and records, and waits until it has left
// the cluster (M9).
func (n *Node) Drain(ctx context.Context) error {
	period := cmp.Or(n.config.DrainPeriod, defaultDrainPeriod)
	ctx, cancel := withDefaultTimeout(ctx, period+drainMargin)
	defer cancel()
	n.core.Drain(period)
	periodEnd := time.Now().Add(period)
	err := n.waitUntil(ctx, func() bool {
		return n.core.HasLeft() || time.Now().After(periodEnd) && n.lacksSuccessors()
	})
	if err == nil && !n.core.HasLeft() {
		err = ErrTooFewNodes
	}
	if err != nil {
		return fmt.Errorf("drain node %q: %w", n.config.Name, err)
	}
	return nil
}

// lacksSuccessors reports whether the node has duties that the remaining
// members cannot take, because a partition never goes below two voters (R7).
func (n *Node) lacksSuccessors() bool {
	const minVoterCount = 2
	self, current := n.core.Self(), n.core.Map()
	if self == 0 {
		return false
	}
	successorCount := 0
	for _, member := range current.Members {
		if member.Incarnation != self && !member.Draining {
			successorCount++
		}
	}
	return successorCount < minVoterCount && placement.HasDuties(current, self)
}

// IsDraining reports whether Drain has been called.
func (n *Node) IsDraining() bool { return n.core.IsDraining() }

// HasLeft reports whether a drain has finished.
func (n *Node) HasLeft() bool { return n.core.HasLeft() }

// RemoveNode removes the named node for good. If isDiskLost is set, partitions
// stop waiting for its disk (R8).
func (n *Node) RemoveNode(ctx context.Context, name string, isDiskLost bool) error {
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	done := make(chan error, 1)
	n.core.RemoveNode(name, isDiskLost, func(err error) { done <- err })
	n.flushOutput()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return fmt.Errorf("remove node %q: %w", name, ctx.Err())
	case <-n.closed:
		return errClosed
	}
}

// waitUntil polls a condition that changes only on the core's ticks.
func (n *Node) waitUntil(ctx context.Context, isMet func() bool) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for !isMet() {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return WrapUnavailable(ctx.Err())
		case <-n.closed:
			return errClosed
		}
	}
	return nil
}

// WithDefaultTimeout gives ctx the node's default timeout if it has no deadline.
func (n *Node) WithDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return withDefaultTimeout(ctx, n.timeout)
}

func withDefaultTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}
