package monitor

import (
	"errors"
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/storage"
)

const (
	failedDiskRepair    = "free space on the disk, or repair it. Restart the node on an empty one only while no partition is unavailable"
	damagedLogRepair    = "restart the node, which then sets its damaged log aside and copies its partitions again"
	brokenLinkRepair    = "check the firewall and the routes between the nodes' peer ports"
	stuckDataPathRepair = "end the process with 'kill -QUIT', which logs its goroutines, and start it again"
)

// ListOwnProblems returns the problems of this node. Their causes do not name it.
func (r *Reporter) ListOwnProblems() (problems []Problem) {
	addError := func(err error, isCritical bool, repair string) {
		if err != nil {
			problems = append(problems, Problem{IsCritical: isCritical, Cause: err.Error(), Repair: repair})
		}
	}
	status := r.source.Core.Status()
	addError(status.FatalError, true, chooseMembershipRepair(status.FatalError))
	addError(status.JoinError, true, chooseMembershipRepair(status.JoinError))
	addError(r.source.GetCreationError(), true, "")
	addError(r.source.GetDataPathError(), true, stuckDataPathRepair)
	diskErr := r.source.GetDiskError()
	addError(diskErr, false, chooseDiskRepair(diskErr))
	addError(status.LogError, false, failedDiskRepair)
	addError(r.source.GetAddressError(), false, "")
	if !HasCritical(problems) && !r.readiness.IsReadyForClients() && !r.readiness.IsReadyForRestore() {
		problems = append(problems, Problem{IsCritical: !r.readiness.IsDraining(), Cause: "not ready: " + r.readiness.DescribeUnreadiness()})
	}
	if names := r.source.Core.GetLinkMonitor().GetStatus().RelayedPeers; len(names) > 0 {
		problems = append(problems, Problem{Cause: "it reaches " + FormatNames(names) + " only through other nodes", Repair: brokenLinkRepair})
	}
	return problems
}

// HasCritical reports whether one of problems makes requests fail.
func HasCritical(problems []Problem) bool {
	return slices.ContainsFunc(problems, func(problem Problem) bool { return problem.IsCritical })
}

func chooseDiskRepair(err error) string {
	if errors.Is(err, storage.ErrCorrupt) {
		return damagedLogRepair
	}
	return failedDiskRepair
}

func chooseMembershipRepair(err error) string {
	switch {
	case errors.Is(err, membership.ErrNameInUse):
		return "stop this duplicate process, or start it with another --name and an empty data directory"
	case errors.Is(err, membership.ErrEphemeralUnsupported):
		return "start it again after the upgrade"
	case errors.Is(err, wire.ErrNewerFormat), errors.Is(err, wire.ErrOlderFormat):
		return "restart it with the release that the other nodes run"
	default:
		return "correct its configuration, and restart it with 'roamkv serve'"
	}
}
