package member

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// maxNameBytes limits the length of a node's name, zone and address.
const maxNameBytes = 255

// Config configures all roles of a node. Start from DefaultConfig.
type Config struct {
	// Name identifies the node across restarts. Zone is its failure domain, and
	// Address is where its peers reach it.
	Name, Zone, Address string
	// HasDefaultZone says that Zone is only the host name, in a cluster that may span hosts (M7).
	HasDefaultZone bool
	// IsEphemeral makes the node a member without roles, whose Log need not be durable (M26).
	IsEphemeral bool
	// ClusterID must match the ID in every cluster map (M7).
	ClusterID string
	// Seeds lists addresses of any nodes of the cluster.
	Seeds []string
	// Random must not repeat its sequence after a restart.
	Random *rand.Rand
	// Logger may be nil.
	Logger    *slog.Logger
	Placement placement.Config
	Health    health.Config
	// GetDiskEpoch, if not nil, returns an epoch that the replica store has durably stored (R8).
	GetDiskEpoch func() uint64
	// HadEmptyDisk says that the replica store had no such epoch at the start (R23).
	HadEmptyDisk bool
	// MaxFormatVersion is the newest format that the node supports. Tests vary it to
	// run several releases together.
	MaxFormatVersion uint32
	// FormatRaiseDelay is how long all members must support a newer format before the
	// cluster adopts it, so that a node that is briefly absent is not locked out (M12).
	FormatRaiseDelay time.Duration

	// LeaseDuration is the default lease of a cluster that CreateCluster creates.
	// Retransmission intervals are fractions of it, whatever the cluster's lease.
	LeaseDuration time.Duration
	// LeaseScalingSize is the member count above which leases grow in proportion,
	// up to three times LeaseDuration, to limit the leader's load. Only the value given
	// to CreateCluster counts.
	LeaseScalingSize int
	// MaxClockDrift is the largest relative difference between the rates of two hardware
	// clocks. It need not cover a time daemon's slews, which clock.SlewFilter removes.
	MaxClockDrift float64
	// RoundInterval is the time between the leader's ReadIndex rounds, which
	// also serve as Raft heartbeats.
	RoundInterval time.Duration
	// ElectionTimeout is how long a coordinator waits for a silent leader. It
	// campaigns up to a third of this later.
	ElectionTimeout time.Duration
	// DemotionDelay is how long a fault signal must last, and DemotionBackoff how long a
	// first demotion outlasts it (D3).
	DemotionDelay, DemotionBackoff time.Duration
	// ContactTimeout is for how long a member takes data messages without a grant or
	// answers from most members (M20). All nodes must agree on it.
	ContactTimeout time.Duration
	// MaxLeaderlessTime is for how long writes can go on without a leader before two restarted disks no longer suffice (R25).
	MaxLeaderlessTime time.Duration
	// RemovalTimeout limits RemoveNode, besides a declaration's wait for ContactTimeout.
	RemovalTimeout time.Duration
	// ChangeRetention is for how long tombstones stay for the change feed, and so how long its cursors last (F6).
	ChangeRetention time.Duration
	// EpochIntervalPerMember, times the member count, is the least time between
	// two map changes. Expulsions are exempt.
	EpochIntervalPerMember time.Duration

	// LargeClusterSize is the member count from which a cluster has more than three
	// coordinators, if its zones allow that (M17).
	LargeClusterSize int
	// SuspensionDelay is how long a third Raft voter may be silent before it counts as stopped (M18).
	SuspensionDelay time.Duration
	// CheckpointInterval is the least time between two checkpoints that record no change of members or coordinators (M21).
	CheckpointInterval time.Duration
	// IsRefused, if not nil, reports whether the last connection to address was refused, which
	// suggests that no process listens there (M18). It must not block.
	IsRefused func(address string) bool
	// IsKnownHealthy, if not nil, reports whether a test runs the member in this process without a fault.
	// Its silence and its slowness then do not count. It must not block.
	IsKnownHealthy func(clustermap.Incarnation) bool
	// HasExitWatcher is set if this node has an exit watcher, and so expects that of the others (M18).
	HasExitWatcher bool
	// IsWallClockSynchronized, if not nil, reports whether a time daemon has synchronized the wall clock (T6).
	IsWallClockSynchronized func() bool
	// ReadBootClock, if not nil, identifies the host's current boot and returns the time since, with suspends (T6).
	ReadBootClock func() (bootID uint64, uptime time.Duration)
	// FanOut is the size of the groups in which one member forwards a map
	// change to the others. Clusters of up to two groups do not forward.
	FanOut int
	// MaxMembers limits the member count. Further nodes wait to join.
	MaxMembers int
	// MaxLogEntries and MaxLogBytes are the Raft log sizes that trigger compaction.
	MaxLogEntries, MaxLogBytes int
	// MaxHistoryChanges and MaxHistoryBytes limit the map changes that a node
	// keeps for its peers. A peer that is further behind gets the full map.
	MaxHistoryChanges, MaxHistoryBytes int
	// MaxRetiredStarts is how many removed coordinators the start vector may
	// list before the leader prunes it, which costs an election.
	MaxRetiredStarts int
}

// DefaultConfig returns the default timeouts and limits. The caller sets the
// node's identity, Seeds and Random.
func DefaultConfig() Config {
	return Config{
		Placement:              placement.DefaultConfig(),
		Health:                 health.DefaultConfig(),
		MaxFormatVersion:       wire.Version,
		FormatRaiseDelay:       time.Minute,
		LeaseDuration:          clustermap.DefaultParameters.LeaseDuration,
		LeaseScalingSize:       192,
		MaxClockDrift:          0.05,
		RoundInterval:          25 * time.Millisecond,
		ElectionTimeout:        300 * time.Millisecond,
		DemotionDelay:          800 * time.Millisecond,
		DemotionBackoff:        4 * time.Second,
		ContactTimeout:         5 * time.Second,
		MaxLeaderlessTime:      5 * time.Minute,
		RemovalTimeout:         10 * time.Second,
		ChangeRetention:        time.Hour,
		EpochIntervalPerMember: 200 * time.Microsecond,
		LargeClusterSize:       messages.DefaultRaftVoterCount + 1,
		SuspensionDelay:        5 * time.Minute,
		CheckpointInterval:     30 * time.Second,
		FanOut:                 32,
		MaxMembers:             10_000,
		MaxLogEntries:          1024,
		MaxLogBytes:            2 << 20,
		MaxHistoryChanges:      128,
		MaxHistoryBytes:        512 << 10,
		MaxRetiredStarts:       16,
	}
}

// RenewalsPerLease is how many times a member renews within one lease duration.
const RenewalsPerLease = 5

// RetryInterval returns the base interval of retransmissions.
func (c *Config) RetryInterval() time.Duration { return c.LeaseDuration / RenewalsPerLease }

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	err := errors.Join(
		c.Health.Validate(),
		ValidateName("Name", c.Name),
		ValidateName("Zone", c.Zone),
		ValidateName("Address", c.Address),
		ValidatePositive("LeaseDuration", c.LeaseDuration),
		ValidatePositive("LeaseScalingSize", c.LeaseScalingSize),
		ValidatePositive("RoundInterval", c.RoundInterval),
		ValidatePositive("DemotionBackoff", c.DemotionBackoff),
		ValidatePositive("ContactTimeout", c.ContactTimeout),
		ValidatePositive("MaxLeaderlessTime", c.MaxLeaderlessTime),
		ValidatePositive("RemovalTimeout", c.RemovalTimeout),
		ValidatePositive("SuspensionDelay", c.SuspensionDelay),
		ValidatePositive("CheckpointInterval", c.CheckpointInterval),
		ValidatePositive("FanOut", c.FanOut),
		ValidatePositive("MaxMembers", c.MaxMembers),
		ValidatePositive("MaxLogEntries", c.MaxLogEntries),
		ValidatePositive("MaxLogBytes", c.MaxLogBytes),
	)
	switch {
	case err != nil:
		return err
	case c.MaxClockDrift < 0:
		return fmt.Errorf("MaxClockDrift is %v, expected at least 0", c.MaxClockDrift)
	case c.ElectionTimeout < 3*c.RoundInterval:
		return fmt.Errorf("ElectionTimeout is %v, expected at least 3 times RoundInterval %v", c.ElectionTimeout, c.RoundInterval)
	}
	return nil
}

// ValidateName checks the length of value, which the error calls parameter.
func ValidateName(parameter, value string) error {
	if value == "" || len(value) > maxNameBytes {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", parameter, len(value), maxNameBytes)
	}
	return nil
}

// ValidatePositive checks the sign of value, which the error calls parameter.
func ValidatePositive[T int | uint32 | uint64 | time.Duration](parameter string, value T) error {
	if value <= 0 {
		return fmt.Errorf("%s is %v, expected a positive value", parameter, value)
	}
	return nil
}

// NameConflictLeases is for how many lease durations the holder of a name must
// keep renewing before a join under that name fails (M7).
const NameConflictLeases = 2

// MaxLeaseScale limits the growth of leases with the cluster's size.
const MaxLeaseScale = 3
