package messages

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/find"
)

// CoordinatorList is sorted by ID, and never modified in place.
type CoordinatorList []clustermap.Coordinator

// FindByID returns nil if no coordinator has the Raft ID id.
func (list CoordinatorList) FindByID(id uint64) *clustermap.Coordinator {
	return find.First(list, func(entry clustermap.Coordinator) bool { return entry.ID == id })
}

// FindByName returns nil if no coordinator has that name.
func (list CoordinatorList) FindByName(name string) *clustermap.Coordinator {
	return find.First(list, func(entry clustermap.Coordinator) bool { return entry.Name == name })
}

// ListRaftVoters returns a copy without the learners.
func (list CoordinatorList) ListRaftVoters() CoordinatorList {
	return slices.DeleteFunc(slices.Clone(list), func(entry clustermap.Coordinator) bool { return !entry.IsRaftVoter })
}

// ListNames returns the coordinators' names.
func (list CoordinatorList) ListNames() (names []string) {
	for _, entry := range list {
		names = append(names, entry.Name)
	}
	return names
}

// Registry lists the coordinators as of a committed checkpoint (M6).
// Every node stores the newest one that it has seen.
type Registry struct {
	// Index and Term identify the checkpoint in the Raft log.
	Index, Term uint64
	// LastID is the highest Raft ID ever assigned.
	LastID       uint64
	Coordinators CoordinatorList
}

// Code implements wire.Codable.
func (r *Registry) Code(c *wire.Codec) {
	wire.Uint(c, &r.Index)
	wire.Uint(c, &r.Term)
	wire.Uint(c, &r.LastID)
	wire.Slice(c, (*[]clustermap.Coordinator)(&r.Coordinators), wire.Struct)
}

// IsRetired reports whether id was removed and no quorum depends on it any more.
func (r *Registry) IsRetired(id uint64) bool {
	return id <= r.LastID && r.Coordinators.FindByID(id) == nil
}

// PermitsID reports whether the named node may still serve as the coordinator id.
// The ID belongs to another name only if the cluster was created a second time,
// because every bootstrap node takes ID 1 (M7).
func (r *Registry) PermitsID(id uint64, name string) bool {
	entry := r.Coordinators.FindByID(id)
	return !r.IsRetired(id) && (entry == nil || entry.Name == name)
}

// ExcludesNode reports whether the registry is that of another node's one-node cluster.
func (r *Registry) ExcludesNode(name string) bool {
	return len(r.Coordinators) == 1 && r.Coordinators[0].Name != name
}

// The limits of the number of Raft voters in a small cluster.
const (
	// MinRaftVoterCount is the floor of a cluster of several nodes: M6 needs
	// another Raft voter to confirm the log of a restarted one.
	MinRaftVoterCount     = 2
	DefaultRaftVoterCount = clustermap.BaseCoordinatorCount
)
