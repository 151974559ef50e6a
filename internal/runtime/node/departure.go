package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// ErrTooFewNodes is returned by Drain if no other nodes can take over.
var ErrTooFewNodes = errors.New("fewer than two other nodes remain to take over its replicas, or they are all in one zone")

// Drain hands over the node's roles and records, and waits until it has left
// the cluster (M9).
func (n *Node) Drain(ctx context.Context) error {
	n.monitor.AnnounceDrain()
	delay, period := n.config.planDrain(ctx, n.monitor.ReadStats().Ownership.Handles)
	ctx, cancel := withDefaultTimeout(ctx, delay+period+drainMargin)
	defer cancel()
	// A node that is still a member at the deadline would count as crashed, which restores no copy sooner.
	deadline, _ := ctx.Deadline()
	marginStart := deadline.Add(-min(time.Until(deadline)/2, maxLeaveMargin))
	n.logger.Info("draining", "delay", delay, "period", period)
	delayEnd := time.Now().Add(delay)
	_ = n.waitUntil(ctx, func() bool { return n.core.IsDraining() || !time.Now().Before(delayEnd) }) // The drain outlasts ctx.
	n.stopFrontEndsBeforeLeaving()
	n.core.Drain(period)
	periodEnd, successors := time.Now().Add(period), n.NewSuccessorCheck()
	err := n.waitUntil(ctx, func() bool {
		if time.Now().After(marginStart) {
			n.SetAwaitsThirdCopies(false) // at each poll, since a later request sets it again
		}
		return n.core.HasLeft() || successors.LacksSuccessors() && time.Now().After(periodEnd)
	})
	if err == nil && !n.core.HasLeft() {
		err = ErrTooFewNodes
	}
	if err != nil {
		return fmt.Errorf("drain node %q: %w", n.config.Name, err)
	}
	return nil
}

// planDrain applies the defaults. They leave time before the deadline of ctx to hand over the replicas.
func (c Config) planDrain(ctx context.Context, handleCount int) (delay, period time.Duration) {
	delay, period = min(c.DrainDelay, clientapi.MaxDuration), min(c.DrainPeriod, clientapi.MaxDuration)
	if period != 0 || handleCount == 0 {
		return delay, cmp.Or(period, MinDrainPeriod)
	}
	timeout := clientapi.MaxDuration
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	period = max(MinDrainPeriod, min(time.Duration(handleCount)*time.Second/drainRate, maxDrainPeriod, (timeout-delay)/2))
	return cmp.Or(delay, max(0, min(period/2, maxDrainDelay, (timeout-period)/4))), period
}

// Decommission makes a later Drain keep three copies, for a node that will not return.
func (n *Node) Decommission() { n.core.Decommission() }

// SetAwaitsThirdCopies is core.Core.SetAwaitsThirdCopies.
func (n *Node) SetAwaitsThirdCopies(isAwaiting bool) { n.core.SetAwaitsThirdCopies(isAwaiting) }

// IsDraining reports whether Drain has been called.
func (n *Node) IsDraining() bool { return n.monitor.IsDraining() }

// HasLeft reports whether a drain has finished.
func (n *Node) HasLeft() bool { return n.core.HasLeft() }

// RemoveNode removes the named node permanently. Unless kind is RemoveOnly, partitions
// stop waiting for its disk (R8).
func (n *Node) RemoveNode(ctx context.Context, name string, kind clientapi.RemovalKind) error {
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	done := make(chan error, 1)
	n.core.RemoveNode(name, kind, func(err error) { done <- err })
	n.flushOutput()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return fmt.Errorf("remove node %q: %w", name, ctx.Err())
	case <-n.closed:
		return clientapi.ErrClosed
	}
}
