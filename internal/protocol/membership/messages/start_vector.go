package messages

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/find"
)

// Start is the start number of one coordinator (M6, step 1). Random tells
// apart two starts from the same old disk.
type Start struct {
	ID, Counter, Random uint64
}

// Code implements wire.Codable.
func (s *Start) Code(c *wire.Codec) {
	wire.Uint(c, &s.ID)
	wire.Uint(c, &s.Counter)
	wire.Uint(c, &s.Random)
}

// StartVector holds the highest known start number of each coordinator (M6,
// step 2). A coordinator that has never restarted has no element.
type StartVector struct {
	// Starts is sorted by ID, and never modified in place.
	Starts []Start
	// Pruned is a registry reduced to IDs. Starts omits the IDs that it retires.
	Pruned Registry
}

// Code implements wire.Codable.
func (v *StartVector) Code(c *wire.Codec) {
	wire.Slice(c, &v.Starts, wire.Struct)
	v.Pruned.Code(c)
}

// GetStart returns the start number of the coordinator id.
func (v *StartVector) GetStart(id uint64) Start {
	if found := find.First(v.Starts, func(element Start) bool { return element.ID == id }); found != nil {
		return *found
	}
	return Start{ID: id}
}

// Equals reports whether both vectors have the same start numbers.
func (v *StartVector) Equals(other *StartVector) bool {
	return v.Pruned.Index == other.Pruned.Index && slices.Equal(v.Starts, other.Starts)
}

// Merge returns the maximum of the two vectors.
func (v *StartVector) Merge(other *StartVector) StartVector {
	merged := StartVector{Starts: slices.Concat(v.Starts, other.Starts), Pruned: v.Pruned}
	if other.Pruned.Index > v.Pruned.Index {
		merged.Pruned = other.Pruned
	}
	slices.SortFunc(merged.Starts, func(a, b Start) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Counter, a.Counter), cmp.Compare(b.Random, a.Random))
	})
	merged.Starts = slices.CompactFunc(merged.Starts, func(a, b Start) bool { return a.ID == b.ID })
	merged.Starts = slices.DeleteFunc(merged.Starts, func(element Start) bool { return merged.Pruned.IsRetired(element.ID) })
	return merged
}

// CountRetired returns how many elements belong to IDs that current retires.
func (v *StartVector) CountRetired(current *Registry) int {
	count := 0
	for _, element := range v.Starts {
		if current.IsRetired(element.ID) {
			count++
		}
	}
	return count
}

// Prune returns the vector without the IDs that current retires. The result
// differs from every earlier vector, so it still invalidates every vote and
// acknowledgement that the dropped elements did.
func (v *StartVector) Prune(current *Registry) StartVector {
	pruned := Registry{Index: current.Index, LastID: current.LastID}
	for _, entry := range current.Coordinators {
		pruned.Coordinators = append(pruned.Coordinators, clustermap.Coordinator{ID: entry.ID})
	}
	return v.Merge(&StartVector{Pruned: pruned})
}

// A third Raft voter that nobody can replace stays in Raft while it is absent, so that
// it can form a majority with either of the others when it returns. But they would
// need its report for every restart (M6). So once it has stopped, the leader suspends
// it (M18): it fences the absent process with a start number that no process uses, and
// then commits that number. The suspension ends when the start vector exceeds it.

// IsFence reports whether the leader chose the start number, rather than a process.
func (s Start) IsFence() bool { return s.Counter > 0 && s.Random == 0 }

// IsSuspended reports whether entry records the fence that v has for it.
func (v *StartVector) IsSuspended(entry clustermap.Coordinator) bool {
	known := v.GetStart(entry.ID)
	return known.IsFence() && known.Counter == entry.FencedCounter
}

// ExcludeSuspended returns the Raft voters that can have taken part in a quorum since the
// checkpoint of raftVoters. A suspended one needs both others' reports to return, so one
// of them has its new start number on a good disk.
func (v *StartVector) ExcludeSuspended(raftVoters CoordinatorList) CoordinatorList {
	index := slices.IndexFunc(raftVoters, v.IsSuspended)
	if index < 0 || len(raftVoters) != DefaultRaftVoterCount {
		return raftVoters
	}
	return slices.Delete(slices.Clone(raftVoters), index, index+1)
}
