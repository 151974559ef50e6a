package clustermap

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file has the one definition of the copies that survive the loss of a zone (R19). The
// planner, the quorums, the grace periods, the status and the operator's guards all use it.

// MaxZoneCount is the number of zones beyond which a further one changes no rule.
const MaxZoneCount = 3

// maxEarlierNodeCount limits AbsentZone.EarlierNodes, which is an array to keep Settings comparable.
const maxEarlierNodeCount = 7

// AbsentZone is a zone that has no member, and still counts as part of the cluster.
// The absence ends when all of its nodes have been removed.
type AbsentZone struct {
	// LastNode names the node that left the zone last, and has not been removed.
	Zone, LastNode string
	// EarlierNodes names those that left before it, latest first. It ends with zero values.
	EarlierNodes [maxEarlierNodeCount]string
}

// NewAbsentZone keeps as many of names as fit. There must be at least one.
func NewAbsentZone(zone string, names []string) AbsentZone {
	absent := AbsentZone{Zone: zone, LastNode: names[0]}
	copy(absent.EarlierNodes[:], names[1:])
	return absent
}

// ListNodes returns LastNode and EarlierNodes.
func (z *AbsentZone) ListNodes() []string {
	return slices.DeleteFunc(append([]string{z.LastNode}, z.EarlierNodes[:]...), func(name string) bool { return name == "" })
}

// AbsentZones ends with zero values.
type AbsentZones [MaxZoneCount]AbsentZone

// List returns the entries that are in use.
func (z AbsentZones) List() []AbsentZone {
	return slices.DeleteFunc(z[:], func(absent AbsentZone) bool { return absent == AbsentZone{} })
}

// Code implements wire.Codable.
func (z *AbsentZones) Code(c *wire.Codec) {
	for index := range z {
		wire.String(c, &z[index].Zone)
		if wire.String(c, &z[index].LastNode); z[index].LastNode != "" {
			for earlier := range z[index].EarlierNodes {
				wire.String(c, &z[index].EarlierNodes[earlier])
			}
		}
	}
}

// ZoneRule is the number of zones of a cluster, up to MaxZoneCount.
type ZoneRule int

// GetZoneRule counts the zones of the stable members that are not decommissioning, the absent zones, and
// those of absent voters whose disks are not declared lost. Failures therefore never lower it.
// With fewer than MaxZoneCount zones it visits every partition, so call it once for a map.
func (m *Map) GetZoneRule() ZoneRule {
	zones := make([]string, 0, MaxZoneCount)
	isNew := func(zone string) bool { return len(zones) < MaxZoneCount && !slices.Contains(zones, zone) }
	for index := 0; index < len(m.Members) && len(zones) < MaxZoneCount; index++ {
		if member := &m.Members[index]; member.IsStable() && !member.Decommissioning && isNew(member.Zone) {
			zones = append(zones, member.Zone)
		}
	}
	for index := range m.Settings.AbsentZones {
		if absent := &m.Settings.AbsentZones[index]; absent.LastNode != "" && isNew(absent.Zone) {
			zones = append(zones, absent.Zone)
		}
	}
	for id := 0; id < len(m.Partitions) && len(zones) < MaxZoneCount; id++ {
		for _, set := range m.Partitions[id].ListSets() {
			for _, voter := range set.Members {
				if isNew(voter.Zone) && m.mayReturn(voter) {
					zones = append(zones, voter.Zone)
				}
			}
		}
	}
	return ZoneRule(len(zones))
}

func (m *Map) mayReturn(voter Replica) bool {
	return !voter.DiskLost && m.FindMemberByName(voter.Name) == nil
}

// ListAbsentZoneNodes returns, for each zone that GetZoneRule counts without a member, the sorted
// names of the nodes for which it counts. It stops counting once all are removed with lost disks.
func (m *Map) ListAbsentZoneNodes() map[string][]string {
	namesByZone, hasMember := map[string][]string{}, map[string]bool{}
	for member := range m.ListStableMembers() {
		if !member.Decommissioning {
			hasMember[member.Zone] = true
		}
	}
	for _, absent := range m.Settings.AbsentZones.List() {
		namesByZone[absent.Zone] = absent.ListNodes()
	}
	for _, partition := range m.Partitions {
		for _, set := range partition.ListSets() {
			for _, voter := range set.Members {
				if !hasMember[voter.Zone] && !slices.Contains(namesByZone[voter.Zone], voter.Name) && m.mayReturn(voter) {
					namesByZone[voter.Zone] = append(namesByZone[voter.Zone], voter.Name)
				}
			}
		}
	}
	for _, names := range namesByZone {
		slices.Sort(names)
	}
	return namesByZone
}

// SurvivesZoneLoss reports whether one of replicas remains after the loss of any zone.
// A cluster of one zone waives that.
func (r ZoneRule) SurvivesZoneLoss(replicas []Replica) bool {
	for index := 1; index < len(replicas); index++ {
		if replicas[index].Zone != replicas[0].Zone {
			return true
		}
	}
	return r < 2
}

// KeepsMajorityAfterZoneLoss reports whether a majority of replicas remains after the loss
// of any zone. No placement achieves that in fewer than MaxZoneCount zones, which waive it.
func (r ZoneRule) KeepsMajorityAfterZoneLoss(replicas []Replica) bool {
	return r < MaxZoneCount || !slices.ContainsFunc(replicas, func(lost Replica) bool {
		remainingCount := 0
		for index := range replicas {
			if replicas[index].Zone != lost.Zone {
				remainingCount++
			}
		}
		return remainingCount < WriteQuorumSize(len(replicas))
	})
}

// CountZones returns the number of different zones of replicas.
func CountZones(replicas []Replica) (zoneCount int) {
	for index := range replicas {
		if !slices.ContainsFunc(replicas[:index], func(earlier Replica) bool { return earlier.Zone == replicas[index].Zone }) {
			zoneCount++
		}
	}
	return zoneCount
}

// IsWritable reports whether the disk of replica is known to be current and can store
// a write: its incarnation is still a member, and is not demoted for a failed disk.
func (m *Map) IsWritable(replica Replica) bool {
	member := m.FindMember(replica.Incarnation)
	return member != nil && !member.Demotion.Has(FailedDisk)
}

// MakeReplica returns the replica that m would hold.
func (m *Member) MakeReplica() Replica {
	return Replica{Incarnation: m.Incarnation, Name: m.Name, Zone: m.Zone}
}
