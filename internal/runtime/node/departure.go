package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// drainMargin is the default time for a drain beyond its period, in which
// other nodes copy the node's replicas.
const drainMargin = time.Minute

// ErrTooFewNodes is returned by Drain if no other nodes can take over.
var ErrTooFewNodes = errors.New("fewer than two other nodes remain to take over its replicas")

// Drain hands over the node's duties and records, and waits until it has left
// the cluster (M9).
func (n *Node) Drain(ctx context.Context) error {
	period := min(cmp.Or(n.config.DrainPeriod, defaultDrainPeriod), clientapi.MaxDuration)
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

// lacksSuccessors reports whether the node has duties that the remaining members cannot take.
func (n *Node) lacksSuccessors() bool {
	self, current := n.core.Self(), n.core.Map()
	return self != 0 && !placement.CanHandOver(current, n.config.Name) && placement.HasDuties(current, self)
}

// Decommission makes a later Drain keep three copies, for a node that will not return.
func (n *Node) Decommission() { n.core.Decommission() }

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
