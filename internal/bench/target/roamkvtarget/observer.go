package roamkvtarget

import (
	"slices"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

const (
	fullCopyCount = 3
	// slowOwnerReason is the reason for the expulsion of an owner that is too slow to hand its records over.
	slowOwnerReason = "slow"
)

// observer provides the measurements and the fault injection that the public
// API does not offer.
type observer struct {
	internal       *node.Node
	nodesByAddress map[string]int
	copyCount      int
	// health is cached for its epoch.
	health target.Health
}

func newObserver(plan *target.Plan, internal *node.Node) *observer {
	nodesByAddress := make(map[string]int)
	for index := range plan.Workload.CountAllNodes() {
		nodesByAddress[plan.GetAddress(index, peerPortOffset)] = index
	}
	return &observer{internal: internal, nodesByAddress: nodesByAddress, copyCount: min(fullCopyCount, plan.Workload.CountStableNodes())}
}

func (o *observer) SetPartition(shouldDrop func(node int, outbound bool) bool) {
	if shouldDrop == nil {
		o.internal.SetFilter(nil)
		return
	}
	o.internal.SetFilter(func(address string, outbound bool) bool {
		return shouldDrop(o.nodesByAddress[address], outbound)
	})
}

func (o *observer) SetLimits(limits target.Limits) {
	o.internal.SetBandwidthLimit(limits.BytesPerSecond)
	o.internal.SetSyncHook(func() error {
		time.Sleep(limits.SyncDelay)
		if limits.IsDiskFull {
			return syscall.ENOSPC
		}
		return nil
	})
}

func (o *observer) GetHealth() target.Health {
	if current := o.internal.Map(); current != nil && current.Epoch != o.health.Epoch {
		o.health.Epoch = current.Epoch
		o.health.IsDegraded = slices.ContainsFunc(current.Partitions, func(partition *clustermap.Partition) bool {
			return placement.CountCopies(current, partition) < o.copyCount
		})
		self := o.internal.Self()
		o.health.IsVoter = slices.ContainsFunc(current.Partitions, func(partition *clustermap.Partition) bool {
			return clustermap.HasReplica(partition.Voters, self)
		})
	}
	status := o.internal.Status()
	o.health.Incarnation, o.health.IsLeader, o.health.SlowOwners = uint64(o.internal.Self()), status.IsLeader, nil
	for _, expulsion := range status.Expulsions {
		if expulsion.Reason.String() == slowOwnerReason {
			o.health.SlowOwners = append(o.health.SlowOwners, uint64(expulsion.Incarnation))
		}
	}
	o.health.WatcherPID = o.internal.GetExitWatcherPID()
	return o.health
}

func (o *observer) GetCounters() target.Counters {
	stats := o.internal.Stats().Ownership
	return target.Counters{
		MaxHops: stats.MaxHops, Lookups: stats.Lookups, LookupRetries: stats.LookupRetries, ImplicitMoves: stats.ImplicitMovesIn,
	}
}

func (o *observer) GetHomes() target.Homes {
	current := o.internal.Map()
	if current == nil {
		return nil
	}
	homes := make(target.Homes, len(current.Partitions))
	for index, partition := range current.Partitions {
		homes[index] = -1
		if member := current.FindMember(partition.Home); member != nil {
			homes[index] = o.nodesByAddress[member.Address]
		}
	}
	return homes
}
