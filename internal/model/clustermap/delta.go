package clustermap

import (
	"fmt"
	"slices"
)

// Delta turns the map of BaseEpoch into the map of the next epoch. It applies
// to no other map, so a change never takes effect on a state other than the
// one on which it was decided (M1).
type Delta struct {
	BaseEpoch uint64
	// Removed lists the members that were expelled or left.
	Removed []Incarnation
	// Members lists the changed members and, in ascending order, the new ones.
	Members    []Member
	Partitions []PartitionChange
	// Logs lists the new and the changed owner logs.
	Logs        []Log
	RemovedLogs []LogID
	// Settings replaces the settings, unless it is nil.
	Settings *Settings
	// EndsRestore clears Settings.AwaitedBackup. Only deltas of format 2 have it.
	EndsRestore bool
}

// PartitionChange replaces one partition.
type PartitionChange struct {
	ID        PartitionID
	Partition Partition
}

// Apply returns the map that follows m by delta.
func (m *Map) Apply(delta *Delta) (*Map, error) {
	if delta.BaseEpoch != m.Epoch {
		return nil, fmt.Errorf("delta has base epoch %d, but the map has epoch %d", delta.BaseEpoch, m.Epoch)
	}
	next := *m
	next.Epoch++
	if delta.Settings != nil {
		next.Settings = *delta.Settings
	}
	if delta.EndsRestore {
		next.Settings.AwaitedBackup = ""
	}
	if len(delta.Removed)+len(delta.Members) > 0 {
		next.Members = slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool {
			return slices.Contains(delta.Removed, member.Incarnation)
		})
	}
	for _, member := range delta.Members {
		switch existing := next.FindMember(member.Incarnation); {
		case existing != nil:
			*existing = member
		case member.Incarnation > next.LastIncarnation:
			next.Members = append(next.Members, member)
			next.LastIncarnation = member.Incarnation
		default:
			return nil, fmt.Errorf("delta reuses incarnation %d", member.Incarnation)
		}
	}
	next.applyLogChanges(delta)
	next.Partitions = slices.Clone(m.Partitions)
	changed := newInterner()
	for index := range delta.Partitions {
		change := &delta.Partitions[index]
		if int(change.ID) >= len(next.Partitions) {
			return nil, fmt.Errorf("delta changes partition %d of %d", change.ID, len(next.Partitions))
		}
		next.Partitions[change.ID] = changed.internPartition(&change.Partition)
	}
	return &next, nil
}
