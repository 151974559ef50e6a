package monitor

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// Readiness decides whether clients should use the node.
type Readiness struct {
	source       *Source
	liveness     *Liveness
	capacity     capacityDetector
	blockedHomes blockedHomeSampler
	isDraining   atomic.Bool
	// drainRequestCount counts the operators' requests for a drain that are in progress.
	drainRequestCount atomic.Int32
}

// AnnounceDrainRequest makes the node's Report show a drain that may still be refused, until withdraw is called.
func (r *Readiness) AnnounceDrainRequest() (withdraw func()) {
	r.drainRequestCount.Add(1)
	return func() { r.drainRequestCount.Add(-1) }
}

// AnnounceDrain turns new clients away permanently, before the core starts to drain.
func (r *Readiness) AnnounceDrain() { r.isDraining.Store(true) }

// IsDraining reports whether AnnounceDrain has been called.
func (r *Readiness) IsDraining() bool { return r.isDraining.Load() }

// IsReadyForClients is the readiness probe. Unlike the core's IsReady, it needs no lease while most
// members answer, and is false while most partitions are unavailable or a restore is awaited.
func (r *Readiness) IsReadyForClients() bool { return r.source.Core.ServesClients() && r.canServe() }

// IsReadyForRestore reports whether the node waits for nothing but the restore of a backup.
func (r *Readiness) IsReadyForRestore() bool {
	return r.canServe() && r.source.Core.Map().Settings.AwaitedBackup != ""
}

func (r *Readiness) canServe() bool {
	if r.IsDraining() || !r.source.Core.IsReadyExceptForLease() || r.source.GetDataPathError() != nil {
		return false
	}
	view := r.liveness.GetClusterView()
	return r.liveness.reachesMajority(view) && !view.isMostlyUnavailable() && !r.isMostlyBlocked(view)
}

// DescribeUnreadiness says what a node that is not ready waits for.
func (r *Readiness) DescribeUnreadiness() string {
	view, status := r.liveness.GetClusterView(), r.source.Core.Status()
	timeWait := r.source.Core.GetTimeStatus().Wait
	switch current := view.Map; {
	case status.FatalError != nil:
		return status.FatalError.Error()
	case r.source.GetDiskError() != nil:
		return r.source.GetDiskError().Error()
	case r.IsDraining():
		return "it is draining"
	case len(status.EmptyCoordinators) > 0:
		return fmt.Sprintf("it waits for the data directories of the coordinators %q, or for 'roamkv remove NODE --disk-lost' for each, "+
			"which can lose acknowledged writes and needs --accept-data-loss", status.EmptyCoordinators)
	case len(status.MissingWitnessNames) > 0:
		return fmt.Sprintf("a coordinator's disk is empty, so it waits for the members %q to start", status.MissingWitnessNames)
	case status.MissingWitnessCount > 0:
		return fmt.Sprintf("it waits for %d more nodes to start, so that most members run", status.MissingWitnessCount)
	case len(status.AwaitedCoordinators) > 0:
		return fmt.Sprintf("it waits for the coordinators %q to start", status.AwaitedCoordinators)
	case status.RefusesToRunAlone:
		return "its data directory knows no other node, so it waits to find a running cluster; a cluster of one node takes no join addresses"
	case r.source.Core.Self() == 0 && r.source.Core.GetLinkMonitor().GetStatus().IsInMinority:
		return "it lacks a direct link to most members, and joins again once they answer; " + brokenLinkRepair
	case errors.Is(status.JoinError, membership.ErrAwaitsName):
		return status.JoinError.Error()
	case current == nil || r.source.Core.Self() == 0:
		return r.describeFailedJoin()
	case current.CountStableMembers() < int(current.Settings.InitialNodeCount) && current.Partitions[0].ConfigNumber == 0:
		return fmt.Sprintf("%d of the first %d nodes have joined", current.CountStableMembers(), current.Settings.InitialNodeCount)
	case timeWait.IsAcceptable():
		return timeWait.Reason.String() + "; " + timeWaitRepair
	case !r.liveness.reachesMajority(view):
		return "it reaches neither a leader nor a majority of the members"
	case len(view.Health.Waiting) > 0:
		return "its partitions wait for another disk: " + view.Health.Waiting[0].Advice
	case r.isMostlyBlocked(view):
		return "most partitions wait for the owner log of a failed node"
	case view.Health.IsPlaced && view.isMostlyUnavailable():
		return "most partitions have no write quorum"
	case !r.source.Core.Now().IsSynchronized():
		return timeWait.Reason.String()
	default:
		return "it waits for a lease, for the placement of partitions, or for the partitions that it stored before its restart to be copied"
	}
}

func (r *Readiness) describeFailedJoin() string {
	if err := r.source.GetCreationError(); err != nil {
		return "it has not joined, because " + err.Error()
	}
	description := "it has not joined; check that the cluster was created, that most of its coordinators are running, and that the credentials match"
	for _, seed := range r.source.Join {
		if err := r.source.GetDialError(seed); err != nil {
			description += fmt.Sprintf("; %s: %v", seed, err)
		}
	}
	return description
}
