package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// GetClusterTime takes no lock. It returns false while the node is unsynchronized (T3).
func (n *Node) GetClusterTime() (time.Time, bool) {
	now := n.core.Now()
	return time.Unix(0, int64(now.Cluster)), now.IsSynchronized()
}

// WaitForClusterTime is GetClusterTime once the node is synchronized and has contact (M20), without
// which it may have missed a step (T8). Its error is retryable.
func (n *Node) WaitForClusterTime(ctx context.Context) (time.Time, error) {
	now, isSynchronized := n.GetClusterTime()
	if isSynchronized && n.core.HasContact() {
		return now, nil
	}
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	var isolationErr error
	err := n.waitUntil(ctx, func() bool {
		if now, isSynchronized = n.GetClusterTime(); n.core.HasContact() {
			return isSynchronized
		}
		isolationErr = n.CheckIsolation()
		return isolationErr != nil
	})
	if err = cmp.Or(err, isolationErr); err != nil {
		return time.Time{}, fmt.Errorf("wait for cluster time: %w", err)
	}
	return now, nil
}

// GetTimeStatus compares the members' wall clocks with cluster time.
func (n *Node) GetTimeStatus() clustertime.Status { return n.core.GetTimeStatus() }

// PlanTimeStep returns the step from cluster time to the median of the wall clocks,
// or 0 if the two agree. While the start of cluster time waits (T6), the step is from the committed time.
func (n *Node) PlanTimeStep() (time.Duration, error) {
	switch status := n.core.GetTimeStatus(); {
	case status.Wait.IsAcceptable():
		return status.Wait.GetStep(), nil
	case status.ClusterTime.IsZero() || !n.core.HasLease():
		return 0, WrapUnavailable(errors.New("this node has no recent cluster time"))
	case !status.HasAgreement:
		return 0, monitor.ErrClocksDisagree
	case status.MedianOffset.Abs() <= clustertime.MaxClockOffset:
		return 0, nil
	default:
		return status.MedianOffset, nil
	}
}

// StepClusterTime applies the result of PlanTimeStep, and returns once this node has
// the new time (T8).
func (n *Node) StepClusterTime(ctx context.Context, step time.Duration) error {
	approved := clustertime.Step{Offset: step}
	_, hadTime := n.GetClusterTime()
	return n.waitUntil(ctx, func() bool {
		now := n.core.Now()
		if remaining, err := n.PlanTimeStep(); now.IsSynchronized() && (!hadTime || err == nil && remaining == 0) {
			return true
		}
		if offset, isKnown := approved.GetRemainingOffset(now, n.core.GetTimeStatus().Wait); isKnown {
			n.core.RequestTimeStep(offset)
			n.flushOutput()
		}
		return false
	})
}
