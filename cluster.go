package roamkv

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// CreateCredentials creates the identity of a new cluster in directory: a
// certificate authority, and a certificate for the cluster's nodes. Every node
// needs a copy as its [Config.CredentialsDir]. Existing credentials are never
// overwritten.
func CreateCredentials(directory string) error {
	_, err := credentials.Create(directory)
	return err
}

// Durability says when a write is acknowledged.
type Durability string

const (
	// DiskDurability acknowledges a write once three nodes have synced it to
	// disk, or two while the cluster has no usable third. It survives the loss of
	// any two nodes, and the power loss of the whole cluster.
	DiskDurability Durability = "disk"

	// MemoryDurability acknowledges a write once three nodes have it in memory,
	// and syncs it about 50 ms later. It survives the loss of any one zone.
	// If two zones crash or lose power together, the latest writes can be lost.
	// While the cluster has no usable third node, a write waits for the syncs of the two.
	// Otherwise this takes the fsync out of a write's latency, so choose it for slow
	// disks; see journal/design/group-commit.md.
	MemoryDurability Durability = "memory"
)

const (
	defaultNodeCount      = 3
	defaultPartitionCount = 4096
	defaultNodesPerVoter  = 2
	defaultMinVoterCount  = 48
	maxNodesPerVoter      = 64
	maxPartitionCount     = 1 << 16
	maxInitialNodeCount   = 1 << 16
	// maxTokenFloor leaves the cluster half of all tokens.
	maxTokenFloor = 1 << 62
)

// ClusterOptions describe a new cluster. Only Settings can be changed later.
type ClusterOptions struct {
	// Nodes is how many stable nodes must join before the cluster starts to serve.
	// If zero, it is 3. More can join at any time, unless it is 1: a cluster of
	// one node is meant for development. It keeps one copy of each record, has
	// no [Config.Join], and cannot grow.
	Nodes int

	// Coordinators holds the [Config.Name] of three of those nodes, or of both if
	// there are two, including the one that creates the cluster. They form the
	// cluster together, so that no old copy of one disk can form it again. Any
	// node can replace them afterwards. A cluster of one node may omit it.
	Coordinators []string

	// Partitions is the number of groups into which keys are hashed. Allow at
	// least four for each node that the cluster may grow to. If zero, it is 4096.
	Partitions int

	// Durability is [DiskDurability] if empty.
	Durability Durability

	// NodesPerVoter concentrates the copies of records on one node in this many,
	// and on at least six. The cluster chooses them. Writes then cost less CPU in
	// total, but those nodes need that many times the disk, and limit the peak
	// rate. With 1, every node stores copies. If zero, it is 2, but a cluster
	// of 16 or more stores copies on at least 48 nodes, or on all. A higher value
	// suits a steady load without bursts; see journal/design/voter-subset.md.
	NodesPerVoter int

	// TokenFloor makes every fencing token of the cluster higher than this one.
	// Set it when the cluster replaces another whose tokens are still in use.
	TokenFloor uint64

	// AwaitedBackup is the id of a backup, which 'roamkv restore --check' prints.
	// If it is not empty, the cluster accepts that backup, and operations wait
	// and fail with [ErrUnavailable] until 'roamkv restore' has written all of it.
	// Its fencing tokens are above those of the cluster that was backed up, and of
	// every cluster that has restored it before. They are derived from this host's clock.
	AwaitedBackup string

	// Standby creates a cluster that only 'roamkv mirror' can write. Operations fail
	// with [ErrUnavailable] until 'roamkv promote'. It excludes AwaitedBackup.
	Standby bool

	// Settings has the size limits and the lease. A zero field selects its default.
	Settings ClusterSettings
}

// CreateCluster writes a new cluster to the empty DataDir of its first node.
// Call it once in the life of the cluster, on one node, before [Open]. The
// other nodes join through [Config.Join].
//
// If DataDir already belongs to a cluster, it returns [ErrClusterExists].
func CreateCluster(config Config, options ClusterOptions) error {
	if config.Ephemeral {
		return node.NewOptionError(errors.New("config: Ephemeral is set, but only a stable node can create a cluster"))
	}
	resolved, err := config.resolve()
	if err != nil {
		return err
	}
	settings, err := options.resolve()
	if err != nil {
		return node.NewOptionError(err)
	}
	return node.CreateCluster(resolved, settings, trimElements(options.Coordinators))
}

func (o ClusterOptions) resolve() (clustermap.Settings, error) {
	err := errors.Join(
		checkRange("Nodes", o.Nodes, maxInitialNodeCount),
		checkRange("Partitions", o.Partitions, maxPartitionCount),
		checkRange("NodesPerVoter", o.NodesPerVoter, maxNodesPerVoter),
		checkRange("TokenFloor", o.TokenFloor, maxTokenFloor),
		clustermap.Parameters(o.Settings).ValidateChange(clustermap.Parameters{}),
	)
	if err != nil {
		return clustermap.Settings{}, err
	}
	durability := cmp.Or(o.Durability, DiskDurability)
	if durability != DiskDurability && durability != MemoryDurability {
		return clustermap.Settings{}, fmt.Errorf("config: Durability is %q, but must be %q or %q", durability, DiskDurability, MemoryDurability)
	}
	settings := clustermap.Settings{
		PartitionCount:   uint32(cmp.Or(o.Partitions, defaultPartitionCount)),
		InitialNodeCount: uint32(cmp.Or(o.Nodes, defaultNodeCount)),
		MemoryDurability: durability == MemoryDurability,
		AwaitedBackup:    o.AwaitedBackup,
		Configured:       clustermap.Parameters(o.Settings),
		NodesPerVoter:    uint32(cmp.Or(o.NodesPerVoter, defaultNodesPerVoter)),
	}
	if o.NodesPerVoter == 0 {
		settings.MinVoterCount = defaultMinVoterCount
	}
	switch {
	case o.AwaitedBackup != "" && (o.Standby || settings.IsStandby()):
		return clustermap.Settings{}, fmt.Errorf("config: AwaitedBackup is %q, but a standby awaits no backup; set only Standby", o.AwaitedBackup)
	case o.Standby:
		settings.AwaitedBackup = clustermap.StandbyBackupID
	}
	if err := settings.StartTerms(o.TokenFloor, time.Now()); err != nil {
		return clustermap.Settings{}, fmt.Errorf("config: AwaitedBackup: %w", err)
	}
	return settings, nil
}
