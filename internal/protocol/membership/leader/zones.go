package leader

import (
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// maxUnconfiguredZones is the number of copies of a record. Up to this count every zone
// has a copy, so a wrong zone cannot affect placement.
const maxUnconfiguredZones = 3

// zoneSet holds the zones of a cluster.
type zoneSet struct {
	known map[string]bool
	// unknownCount is the number of first coordinators that have yet to join.
	unknownCount int
}

func (l *Leader) collectZones() zoneSet {
	current, zones := l.getMap(), zoneSet{known: map[string]bool{}}
	for member := range current.ListStableMembers() {
		zones.known[member.Zone] = true
	}
	for _, entry := range l.member.GetRegistry().Coordinators {
		if entry.Zone != "" {
			zones.known[entry.Zone] = true
		} else if current.FindMemberByName(entry.Name) == nil {
			zones.unknownCount++
		}
	}
	return zones
}

func (z zoneSet) admitsJoin(request *messages.JoinRequest) bool {
	return !request.NeedsZoneCheck || z.known[request.Zone] || len(z.known)+z.unknownCount < maxUnconfiguredZones
}
