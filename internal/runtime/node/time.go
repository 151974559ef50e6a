package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// ErrClocksDisagree refuses a step of cluster time.
var ErrClocksDisagree = errors.New("no majority of the nodes' wall clocks agrees to within " + membership.MaxClockOffset.String())

// GetClusterTime takes no lock. It returns false while the node is unsynchronized (T3).
func (n *Node) GetClusterTime() (time.Time, bool) {
	now := n.core.Now()
	return time.Unix(0, int64(now.Cluster)), now.IsSynchronized()
}

// WaitForClusterTime is GetClusterTime once the node is synchronized. Its error is retryable.
func (n *Node) WaitForClusterTime(ctx context.Context) (time.Time, error) {
	now, isSynchronized := n.GetClusterTime()
	if isSynchronized {
		return now, nil
	}
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	err := n.waitUntil(ctx, func() bool {
		now, isSynchronized = n.GetClusterTime()
		return isSynchronized
	})
	if err != nil {
		return time.Time{}, fmt.Errorf("wait for cluster time: %w", err)
	}
	return now, nil
}

// GetTimeStatus compares the members' wall clocks with cluster time.
func (n *Node) GetTimeStatus() membership.TimeStatus { return n.core.GetTimeStatus() }

// PlanTimeStep returns the step from cluster time to the median of the wall clocks,
// or 0 if the two agree.
func (n *Node) PlanTimeStep() (time.Duration, error) {
	switch status := n.core.GetTimeStatus(); {
	case status.ClusterTime.IsZero() || !n.core.HasLease():
		return 0, WrapUnavailable(errors.New("this node has no recent cluster time"))
	case !status.HasAgreement:
		return 0, ErrClocksDisagree
	case status.MedianOffset.Abs() <= membership.MaxClockOffset:
		return 0, nil
	default:
		return status.MedianOffset, nil
	}
}

// StepClusterTime applies the result of PlanTimeStep, and returns once this node has
// the new time (T8).
func (n *Node) StepClusterTime(ctx context.Context, step time.Duration) error {
	approved := membership.TimeStep{Offset: step}
	return n.waitUntil(ctx, func() bool {
		if remaining, err := n.PlanTimeStep(); err == nil && remaining == 0 {
			return true
		}
		if offset, isKnown := approved.GetRemainingOffset(n.core.Now()); isKnown {
			n.core.RequestTimeStep(offset)
			n.flushOutput()
		}
		return false
	})
}

func (n *Node) listTimeProblems() (problems []Problem) {
	const resolution, clockRepair = 100 * time.Millisecond, "run NTP, as with 'timedatectl set-ntp true'"
	status, current := n.core.GetTimeStatus(), n.core.Map()
	if status.WrongClockCount == 0 || current == nil {
		return nil
	}
	// Clocks that agree with the majority are presumably right, and cluster time wrong.
	var expectedOffset time.Duration
	if !status.HasAgreement {
		problems = append(problems, Problem{Cause: ErrClocksDisagree.Error() + ", so nothing corrects the drift of cluster time", Repair: clockRepair})
	} else if status.MedianOffset.Abs() > membership.MaxClockOffset {
		expectedOffset = status.MedianOffset
		problems = append(problems, Problem{
			Cause:  fmt.Sprintf("most wall clocks are %s cluster time, which approaches them by 3 s a minute", describeOffset(expectedOffset.Round(resolution))),
			Repair: "correct them if they are wrong, or else run 'roamkv step-time'",
		})
	}
	if status.IsAhead {
		problems = append(problems, Problem{
			IsCritical: true, Cause: "absolute expiry times and restores are refused while cluster time is far ahead of the wall clocks",
			Repair: "check the clocks, and run 'roamkv step-time'",
		})
	}
	for _, member := range current.Members {
		offset, isListed := status.MemberOffsets[member.Incarnation]
		if isListed && min(offset.Abs(), (offset-expectedOffset).Abs()) > membership.MaxClockOffset {
			cause := fmt.Sprintf("the wall clock of node %q is %s cluster time", member.Name, describeOffset(offset.Round(resolution)))
			problems = append(problems, Problem{Cause: cause, Repair: clockRepair, Nodes: []string{member.Name}})
		}
	}
	return problems
}

func describeOffset(offset time.Duration) string {
	if offset < 0 {
		return offset.Abs().String() + " behind"
	}
	return offset.String() + " ahead of"
}
