package membership

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// start is the start number of one coordinator (M6, step 1). Random tells
// apart two starts from the same old disk.
type start struct {
	ID, Counter, Random uint64
}

func (s *start) Code(c *wire.Codec) {
	wire.Uint(c, &s.ID)
	wire.Uint(c, &s.Counter)
	wire.Uint(c, &s.Random)
}

// startVector holds the highest known start number of each coordinator (M6,
// step 2). A coordinator that has never restarted has no element.
type startVector struct {
	// Starts is sorted by ID, and never modified in place.
	Starts []start
	// Pruned is a registry reduced to IDs. Starts omits the IDs that it retires.
	Pruned registry
}

func (v *startVector) Code(c *wire.Codec) {
	wire.Slice(c, &v.Starts, wire.Struct)
	v.Pruned.Code(c)
}

func (v *startVector) getStart(id uint64) start {
	if found := findFunc(v.Starts, func(element start) bool { return element.ID == id }); found != nil {
		return *found
	}
	return start{ID: id}
}

func (v *startVector) equals(other *startVector) bool {
	return v.Pruned.Index == other.Pruned.Index && slices.Equal(v.Starts, other.Starts)
}

// merge returns the maximum of the two vectors.
func (v *startVector) merge(other *startVector) startVector {
	merged := startVector{Starts: slices.Concat(v.Starts, other.Starts), Pruned: v.Pruned}
	if other.Pruned.Index > v.Pruned.Index {
		merged.Pruned = other.Pruned
	}
	slices.SortFunc(merged.Starts, func(a, b start) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Counter, a.Counter), cmp.Compare(b.Random, a.Random))
	})
	merged.Starts = slices.CompactFunc(merged.Starts, func(a, b start) bool { return a.ID == b.ID })
	merged.Starts = slices.DeleteFunc(merged.Starts, func(element start) bool { return merged.Pruned.isRetired(element.ID) })
	return merged
}

// countRetired returns how many elements belong to IDs that current retires.
func (v *startVector) countRetired(current *registry) int {
	count := 0
	for _, element := range v.Starts {
		if current.isRetired(element.ID) {
			count++
		}
	}
	return count
}

// prune returns the vector without the IDs that current retires. The result
// differs from every earlier vector, so it still invalidates every vote and
// acknowledgement that the dropped elements did.
func (v *startVector) prune(current *registry) startVector {
	pruned := registry{Index: current.Index, LastID: current.LastID}
	for _, entry := range current.Coordinators {
		pruned.Coordinators = append(pruned.Coordinators, clustermap.Coordinator{ID: entry.ID})
	}
	return v.merge(&startVector{Pruned: pruned})
}
