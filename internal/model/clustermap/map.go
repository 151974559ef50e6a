// Package clustermap defines the cluster map, which lists the members and each
// partition's home and voters, and the deltas that change it.
package clustermap

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Incarnation identifies one membership of a node, from a join to its
// expulsion. It is never reused, and 0 means none.
type Incarnation uint64

// PartitionID is the index of a partition in the map.
type PartitionID uint32

// Settings are chosen when the cluster is created. AwaitedBackup and the fields from
// FormatVersion on change later.
type Settings struct {
	ClusterID      string
	PartitionCount uint32
	// InitialNodeCount stable members must join before any partition is placed.
	InitialNodeCount uint32
	// MemoryDurability lets voters acknowledge a write before they sync it.
	MemoryDurability bool
	// FirstHomeTerm is at least 1. A cluster that restores a backup starts
	// above the backup's terms, so that fencing tokens keep rising.
	FirstHomeTerm uint64
	// CounterBits is the part of a sequence below the home term (O1), and TermCeiling limits the terms (M23).
	// Both are 0 in a cluster that was created before format 6.
	CounterBits uint32
	TermCeiling Ceiling
	// AwaitedBackup is the id of the backup that the cluster restores before it
	// serves clients. It is empty from the end of that restore on (M10).
	AwaitedBackup string
	// NodesPerVoter is the number of members for each one that holds replicas (R12).
	// 0 means 1.
	NodesPerVoter uint32
	// MinVoterCount members, or all, hold replicas in a cluster that is large enough for owner logs, whatever
	// NodesPerVoter is. It is 0 in a cluster that was created before format 7.
	MinVoterCount uint32

	// CreationID is random, and tells apart clusters that were created with the same
	// credentials. It is 0 in a cluster that was created before format 5.
	CreationID uint64
	// RestoredAt is the cluster time, in Unix milliseconds, at which a restore ended, or 0 (M10).
	RestoredAt int64
	// PeakMemberCount, unless it is 0, is at least the number of stable members of every map
	// that an expelled voter or holder can have (M20).
	PeakMemberCount uint32

	// FormatVersion is read with Map.GetFormatVersion (M12).
	FormatVersion uint32
	// Configured has what an operator has chosen, most recently at ConfiguredEpoch.
	// Inherited fills in the rest (M11): the lease of the creation, and the limits that nodes of earlier releases have set.
	Configured, Inherited Parameters
	ConfiguredEpoch       uint64
	// FormerLeaseDuration is not 0 while leases of a longer, earlier duration may be valid.
	FormerLeaseDuration time.Duration
	// LogEpoch is the epoch since which the map may list owner logs, or 0 (L1).
	LogEpoch uint64
	// AbsentZones is read by Map.GetZoneRule (R19). It is zero before format 5.
	AbsentZones AbsentZones
	// RepairStep is the next batch of the periodic repairs, at which a new leader continues (R9).
	// It is 0 before format 5.
	RepairStep uint32
	// DataLoss has what declarations may have lost, until an operator acknowledges it (M22).
	DataLoss DataLoss
	// FeedResetEpoch is that of the last map that invalidated all cursors of the change feed, or 0 (F7).
	FeedResetEpoch uint64
	// LosslessResetEpoch is the last FeedResetEpoch that no loss has caused, and
	// EarlierLossEpoch the result of Map.GetLossEpoch then. Both are 0 before format 7.
	LosslessResetEpoch, EarlierLossEpoch uint64
	// LeaderlessEpoch is the highest for which the replicas were marked as overdue, or 0 (R25).
	LeaderlessEpoch uint64
	// Standby is the progress of a mirror, and the promotion (M30, M31).
	Standby Standby
	// RestoreID is random, and names the last restore or repair that has begun, or is 0. Overwrites must have it (Q5).
	RestoreID uint64
	// RestoredTerm is the home term that the end of a restore began, or 0 (M23). It needs format 7.
	RestoredTerm uint64
}

// Member is one incarnation of a node.
type Member struct {
	Incarnation Incarnation
	// Process is read with GetProcess. It is 0 unless the process has rejoined.
	Process Incarnation
	Name    string
	Zone    string
	Address string
	// JoinEpoch is the epoch of the first map that lists this incarnation.
	JoinEpoch uint64
	// DiskEpoch is an epoch that the member's disk had stored when it asked to join, or 0 (R8).
	DiskEpoch uint64
	// MaxFormatVersion is the newest format that its release supports (M12).
	MaxFormatVersion uint32
	Draining         bool
	// Decommissioning is set on a draining member that will not return, so that its
	// replicas are replaced rather than reserved (M9).
	Decommissioning bool
	Demotion        Demotion
	// DiskSpace is what the member has last reported (R27). It counts only with SharesDiskSpace.
	DiskSpace DiskSpace
	// Ephemeral is read with IsStable. It never changes.
	Ephemeral bool
}

// GetProcess returns the id of the member's process, which outlasts its rejoins: its
// first incarnation, or the one that it had when the format was raised to 4 (H14).
func (m *Member) GetProcess() Incarnation { return cmp.Or(m.Process, m.Incarnation) }

// Partition is the placement of the keys that hash to one PartitionID.
type Partition struct {
	// Home is 0 while no member can be the home.
	Home Incarnation
	// HomeTerm rises with every change of Home (M4), and before its sequences run out (M24). It is 0 before placement.
	HomeTerm uint64
	// HomeEpoch is the epoch that began HomeTerm.
	HomeEpoch uint64

	// ConfigNumber identifies the configuration, and rises with every change of its
	// replicas (R2). It is 0 before placement.
	ConfigNumber uint64
	// Voters are the members of the open replica set.
	Voters []Replica
	// ClosedSets has the earlier sets that Voters have yet to copy, oldest first (R5).
	ClosedSets []ReplicaSet
	// IsCopying tells Voters to copy. IsNew is set until the first copy has finished.
	IsCopying, IsNew bool
	// HasSets is false for a configuration of format 5, which uses MajorityConfiguration instead.
	HasSets bool
	MajorityConfiguration
	// CopiedConfigNumber is the number under which the oldest set copied its data.
	CopiedConfigNumber uint64
	// PurgedConfigNumber is that of the last copy after which tombstones may have been purged (R6).
	PurgedConfigNumber uint64
	// PurgeCutoff is the latest deadline, in Unix milliseconds, of a tombstone that may
	// have been purged (O19). It never falls, and is 0 before format 4.
	PurgeCutoff int64
	// ChangeFloor is the latest write time of a tombstone that may have been purged (F6). It is 0 before format 6.
	// It includes Map.GetWriteTimeBase.
	ChangeFloor int64
	// LossEpoch is that of the last map from which on the disks may lack acknowledged writes, and LossNumber
	// is its ConfigNumber until the next copy has finished (R23). Both are 0 before format 7.
	LossEpoch, LossNumber uint64
}

// Map is an immutable snapshot. Successive maps share the *Partition values
// that did not change, so comparing pointers finds the candidates that did.
type Map struct {
	Settings Settings
	Epoch    uint64
	// LastIncarnation is the highest incarnation ever assigned.
	LastIncarnation Incarnation
	// Members is sorted by incarnation.
	Members    []Member
	Partitions []*Partition
	// Logs is sorted by ID.
	Logs []Log
}

// New returns the map of epoch 0, with no members and no placement.
func New(settings Settings) *Map {
	unplaced := []*Partition{{}}
	return &Map{Settings: settings, Partitions: slices.Repeat(unplaced, int(settings.PartitionCount))}
}

// GetFormatVersion returns the format in which the cluster encodes what it stores
// and forwards. Every member supports it, and it never falls. m may be nil.
func (m *Map) GetFormatVersion() uint32 {
	if m == nil {
		return wire.MinVersion
	}
	return max(m.Settings.FormatVersion, wire.MinVersion)
}

// HasWriteTimes reports whether voters store the time of each write, which the change feed needs (F1).
func (m *Map) HasWriteTimes() bool { return m.GetFormatVersion() >= 6 }

// HashKey returns the partition of key.
func (m *Map) HashKey(key string) PartitionID { return HashKey(key, len(m.Partitions)) }

// HashKey returns the partition of key in a cluster of partitionCount partitions.
func HashKey(key string, partitionCount int) PartitionID {
	return PartitionID(xxh3.HashString(key) % uint64(partitionCount))
}

// FindMember returns the member with the given incarnation, or nil.
func (m *Map) FindMember(incarnation Incarnation) *Member {
	lastIndex := len(m.Members) - 1
	if lastIndex < 0 || incarnation < m.Members[0].Incarnation || incarnation > m.Members[lastIndex].Incarnation {
		return nil
	}
	// Incarnations are distinct integers, so the range of the index is only as wide as their gaps.
	lowest := lastIndex - int(min(m.Members[lastIndex].Incarnation-incarnation, Incarnation(lastIndex)))
	highest := int(min(incarnation-m.Members[0].Incarnation, Incarnation(lastIndex)))
	// slices.BinarySearchFunc would copy each Member that it visits.
	index := lowest + sort.Search(highest-lowest, func(offset int) bool { return m.Members[lowest+offset].Incarnation >= incarnation })
	if m.Members[index].Incarnation != incarnation {
		return nil
	}
	return &m.Members[index]
}

// FindMemberByName returns the member with the given name, or nil.
func (m *Map) FindMemberByName(name string) *Member {
	for index := range m.Members {
		if m.Members[index].Name == name {
			return &m.Members[index]
		}
	}
	return nil
}

// FindMemberByProcess returns the member with the given process id, or nil.
func (m *Map) FindMemberByProcess(process Incarnation) *Member {
	if member := m.FindMember(process); member != nil {
		return member
	}
	for index := len(m.Members) - 1; index >= 0 && m.Members[index].Incarnation > process; index-- {
		if m.Members[index].GetProcess() == process {
			return &m.Members[index]
		}
	}
	return nil
}

// IsMember reports whether incarnation has joined and has not been expelled.
func (m *Map) IsMember(incarnation Incarnation) bool {
	return m.FindMember(incarnation) != nil
}

// HasReplica reports whether incarnation holds one of replicas.
func HasReplica(replicas []Replica, incarnation Incarnation) bool {
	return slices.ContainsFunc(replicas, func(replica Replica) bool { return replica.Incarnation == incarnation })
}

// FindNewestVoter returns one voter that stands for all of those of p, or 0.
func (p *Partition) FindNewestVoter() (newest Incarnation) {
	for index := range p.Voters {
		newest = max(newest, p.Voters[index].Incarnation)
	}
	return newest
}

// WriteQuorumSize returns the size of a majority of voterCount replicas.
func WriteQuorumSize(voterCount int) int { return voterCount/2 + 1 }

// RequiresResignation reports whether one of memberCount members must resign if brokenCount of its
// direct links are broken (M8). One that reaches exactly half stays while its relays work.
func RequiresResignation(brokenCount, memberCount int, hasUnreachablePeer bool) bool {
	return 2*brokenCount > memberCount || 2*brokenCount == memberCount && hasUnreachablePeer
}

// membersPerSizeFactor is the largest member count whose size factor is 1.
const membersPerSizeFactor = 125

// GetSizeFactor returns one for every 125 members begun, and 1 for a nil map.
// Messages that every member may send to one node at once are that much rarer,
// so that their total rate does not grow with the cluster.
func (m *Map) GetSizeFactor() int {
	if m == nil {
		return 1
	}
	return 1 + max(len(m.Members)-1, 0)/membersPerSizeFactor
}
