package roamkv

import (
	"context"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// Status is one node's view of itself and its cluster.
type Status struct {
	// Name and Address identify this node.
	Name, Address string
	// Ready is [Node.IsReady].
	Ready bool
	// OwnedRecords counts the records in this node's memory, OwnedBytes is
	// their size, and Handles counts those that a handle holds.
	OwnedRecords int
	OwnedBytes   int64
	Handles      int
	// UnverifiedHandles counts the Handles that wait to resume after an expulsion.
	UnverifiedHandles int

	// Leader is the name of the leading coordinator, or "" if none is known.
	Leader  string
	Members []Member
	// Settings is zero until the node has joined.
	Settings ClusterSettings
	// Settled is set if every partition has all its copies and none is moving.
	Settled bool
	// DegradedPartitions counts the partitions that lack a copy, and
	// UnavailablePartitions those that cannot be written.
	DegradedPartitions    int
	UnavailablePartitions int
	// ToleratedFailures is how many nodes can now fail at once, with their disks,
	// without the loss of an acknowledged write. It is 2 in a healthy cluster.
	ToleratedFailures int
	// Warnings says what needs an operator's attention.
	Warnings []string
}

// Member is a node that belongs to the cluster.
type Member struct {
	Name, Zone, Address string
	// Coordinator is set on the three to nine nodes that keep the member list.
	Coordinator bool
	Draining    bool
	// Demoted is set while other members have some of its roles, because it is slow,
	// flaps or has a bad disk. It still serves its handles. Warnings has the reason.
	Demoted bool
	// Ephemeral is its [Config.Ephemeral].
	Ephemeral bool
}

// Status returns the node's view, without contacting any other node.
func (n *Node) Status() Status {
	internal, stats, view := n.internal.Status(), n.internal.Monitor().ReadStats(), n.internal.Monitor().GetClusterView()
	owned, current, health := &stats.Ownership, view.Map, &view.Health
	status := Status{
		Name:              n.internal.Name(),
		Address:           n.internal.Address(),
		Ready:             n.internal.Monitor().IsReadyForClients(),
		OwnedRecords:      owned.OwnedRecords,
		OwnedBytes:        owned.OwnedBytes,
		Handles:           owned.Handles,
		UnverifiedHandles: owned.UnverifiedHandles,
		Leader:            internal.Leader,
		Warnings:          monitor.FormatProblems(slices.Concat(n.internal.Monitor().ListOwnProblems(), stats.ListProblems(), n.internal.Monitor().ListClusterProblems(view))),
	}
	if current == nil {
		return status
	}
	status.Settings = ClusterSettings(current.Settings.GetParameters())
	for _, member := range current.Members {
		isCoordinator := slices.ContainsFunc(internal.Coordinators, func(coordinator clustermap.Coordinator) bool {
			return coordinator.IsRaftVoter && coordinator.Name == member.Name
		})
		status.Members = append(status.Members, Member{member.Name, member.Zone, member.Address, isCoordinator, member.Draining, member.Demotion != 0, !member.IsStable()})
	}
	status.Settled, status.ToleratedFailures = health.IsSettled, health.ToleratedFailures
	status.DegradedPartitions, status.UnavailablePartitions = health.DegradedPartitions, health.UnavailablePartitions
	return status
}

// Location says where a record is. Nodes appear by name.
type Location struct {
	// Partition is the group of keys to which the key hashes.
	Partition int
	// Home is the node through which every move of the record passes.
	Home string
	// Owner is the node that has the record in memory, or "" if none has.
	Owner string
	// Sequence rises with each change of the owner. It is 0 if there is no owner.
	Sequence uint64
	// Replicas are the nodes that store the record's writes. One that has just
	// replaced another has the earlier writes only once the cluster is healthy again.
	Replicas []string
	// Holder is the node on which a handle holds the record, and Token is that handle's.
	// They are "" and 0 if there is none, or while its node is out of the cluster.
	Holder string
	Token  uint64
	// AcquiredAt is the cluster time, in whole seconds, at which that handle was acquired.
	AcquiredAt time.Time
	// RecordBytes is the size that counts towards the record limit. It is 0 if there is no owner.
	RecordBytes int
}

// Locate returns where a record is, without moving or creating it.
func (n *Node) Locate(ctx context.Context, key string) (Location, error) {
	location, err := n.internal.Locate(ctx, key)
	return Location(location), err
}
