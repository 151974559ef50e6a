package clustermap

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file says which nodes can show that a version never committed (F8).

// HasUnconfirmedCopies reports whether voters mark the copies that may never have committed.
func (m *Map) HasUnconfirmedCopies() bool { return m.GetFormatVersion() >= wire.Format7 }

// IsInAllSets reports whether every set of p has the named node. Each round of the change feed has then read its disk.
func (p *Partition) IsInAllSets(name string) bool {
	for _, set := range p.ListSets() {
		if !slices.ContainsFunc(set.Members, func(replica Replica) bool { return replica.Name == name }) {
			return false
		}
	}
	return true
}

// HasVoterInAllSets reports whether IsInAllSets is true of any voter.
func (p *Partition) HasVoterInAllSets() bool {
	return slices.ContainsFunc(p.Voters, func(voter Replica) bool { return p.IsInAllSets(voter.Name) })
}

// MayHideOrphans reports whether the copy of p may lack all disks from which the change feed has read one of its sets.
func (m *Map) MayHideOrphans(p *Partition) bool {
	if !m.HasUnconfirmedCopies() || p.HasVoterInAllSets() {
		return false
	}
	return slices.ContainsFunc(p.ClosedSets, func(set ReplicaSet) bool {
		return !m.hasAnyMember(set.Members) &&
			slices.ContainsFunc(set.Members, func(replica Replica) bool { return m.predictState(&replica, nil) < SourceCurrent })
	})
}

// ResetFeed invalidates all cursors in the map of epoch, for another reason than a loss (F7). previous is an earlier map.
func (s *Settings) ResetFeed(previous *Map, epoch uint64) {
	if s.FeedResetEpoch = epoch; previous.GetFormatVersion() >= wire.Format7 {
		s.LosslessResetEpoch, s.EarlierLossEpoch = epoch, previous.GetLossEpoch()
	}
}
