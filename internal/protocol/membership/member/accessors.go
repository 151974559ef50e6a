package member

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// This file has what the other roles may read of a member. They must not modify the results.

// GetRegistry returns the newest registry that the node has seen.
func (m *Member) GetRegistry() *messages.Registry { return &m.discovery.registry }

// GetLeaderInfo returns the latest known leader, which may have failed since.
func (m *Member) GetLeaderInfo() messages.LeaderInfo { return m.discovery.leader }

// GetSeeds returns the configured seeds, without the node's own address.
func (m *Member) GetSeeds() []string { return m.discovery.seeds }

// HasOtherSeed reports whether a seed is another node.
func (m *Member) HasOtherSeed() bool { return m.discovery.hasOtherSeed() }

// GetMap returns the installed map, or nil before the first.
func (m *Member) GetMap() *clustermap.Map { return m.maps.current }

// GetSelf returns the node's incarnation in GetMap, or 0.
func (m *Member) GetSelf() clustermap.Incarnation { return m.maps.self }

// GetAcceptedIncarnation returns the incarnation that the leader has accepted, which GetMap may lack, or 0.
func (m *Member) GetAcceptedIncarnation() clustermap.Incarnation { return m.state.incarnation }

// GetLeaseDuration returns the duration that paces renewals and timeouts.
func (m *Member) GetLeaseDuration() time.Duration { return m.state.leaseDuration }

// IsClusterOverloaded reports whether the latest grant has said so (D4).
func (m *Member) IsClusterOverloaded() bool { return m.state.assessment.IsOverloaded }

// IsDiskLost reports whether an operator has declared the node's former disk lost (M6).
func (m *Member) IsDiskLost() bool { return m.state.isDiskLost }

// GetJoinError returns why the leader refuses the join, or nil.
func (m *Member) GetJoinError() error { return m.state.joinError }

// GetTimeEstimate returns the member's knowledge of cluster time.
func (m *Member) GetTimeEstimate() *clustertime.Estimate { return &m.state.time }

// IsDraining reports whether Drain or Leave has been called.
func (m *Member) IsDraining() bool { return m.departure.draining }

// IsDecommissioning reports whether Decommission has been called.
func (m *Member) IsDecommissioning() bool { return m.departure.decommissioning }

// GetRecentExpulsions returns the remembered removals, oldest first.
func (m *Member) GetRecentExpulsions() []clustermap.Expulsion { return m.expulsions.entries }

// GetStableExpulsions is GetRecentExpulsions for the stable members, which it remembers for longer.
func (m *Member) GetStableExpulsions() []clustermap.Expulsion { return m.expulsions.stableEntries }

// ListLatestExpulsions returns a copy of the removals for the status.
func (m *Member) ListLatestExpulsions() []clustermap.Expulsion { return m.expulsions.listLatest() }

// GetLogError returns an error while writes to the Log fail or hang.
func (m *Member) GetLogError() error { return m.log.err }

// IsLogSynced reports whether every record so far is durable.
func (m *Member) IsLogSynced() bool { return m.log.isSynced() }

// GetAppendCount returns the number of records since the Log was last replaced.
func (m *Member) GetAppendCount() int { return m.log.appendCount }

// GetFatalError returns the argument of Stop, or nil.
func (m *Member) GetFatalError() error { return m.fatalError }

// CountObservedNodes counts the nodes whose addresses discovery has observed, and this one (M21).
func (m *Member) CountObservedNodes() int {
	count := len(m.discovery.addresses)
	if _, hasOwn := m.discovery.addresses[m.Config.Name]; !hasOwn {
		count++
	}
	return count
}
