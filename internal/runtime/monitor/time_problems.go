package monitor

import (
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// ErrClocksDisagree refuses a step of cluster time.
var ErrClocksDisagree = errors.New("no majority of the nodes' wall clocks agrees to within " + clustertime.MaxClockOffset.String())

// timeWaitRepair ends a wait for the start of cluster time (T6).
const timeWaitRepair = "check the coordinators' clocks and their NTP, or accept the clocks as they are with 'roamkv step-time'"

func (r *Reporter) listTimeProblems() (problems []Problem) {
	const resolution, clockRepair = 100 * time.Millisecond, "run NTP, as with 'timedatectl set-ntp true'"
	status, current := r.source.Core.GetTimeStatus(), r.source.Core.Map()
	if status.Wait.IsAcceptable() {
		return []Problem{{IsCritical: true, Cause: status.Wait.Reason.String(), Repair: timeWaitRepair}}
	}
	if status.WrongClockCount == 0 || current == nil {
		return nil
	}
	// Clocks that agree with the majority are presumably right, and cluster time wrong.
	var expectedOffset time.Duration
	if !status.HasAgreement {
		problems = append(problems, Problem{Cause: ErrClocksDisagree.Error() + ", so nothing corrects the drift of cluster time", Repair: clockRepair})
	} else if status.MedianOffset.Abs() > clustertime.MaxClockOffset {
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
		if isListed && min(offset.Abs(), (offset-expectedOffset).Abs()) > clustertime.MaxClockOffset {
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
