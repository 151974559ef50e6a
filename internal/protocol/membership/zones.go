package membership

import "errors"

// ErrZoneRequired reports the first join of a node whose zone was not configured, and
// would be one of more than maxUnconfiguredZones (M7).
var ErrZoneRequired = errors.New("a cluster of more than three hosts requires the setting zone")

// maxUnconfiguredZones is the number of copies of a record. Up to this count every zone
// has a copy, so a wrong zone cannot affect placement.
const maxUnconfiguredZones = 3

// zoneSet holds the zones of a cluster.
type zoneSet struct {
	known map[string]bool
	// unknownCount is the number of first coordinators that have yet to join.
	unknownCount int
}

func (d *leader) collectZones() zoneSet {
	current, zones := d.getMap(), zoneSet{known: map[string]bool{}}
	for _, member := range current.Members {
		zones.known[member.Zone] = true
	}
	for _, entry := range d.layer.discovery.registry.Coordinators {
		if entry.Zone != "" {
			zones.known[entry.Zone] = true
		} else if current.FindMemberByName(entry.Name) == nil {
			zones.unknownCount++
		}
	}
	return zones
}

func (z zoneSet) admitsJoin(request *joinRequest) bool {
	return !request.NeedsZoneCheck || z.known[request.Zone] || len(z.known)+z.unknownCount < maxUnconfiguredZones
}

// endZoneCheck stores the registry. The log stays empty until then, so that a refused
// node is checked again after a restart, and an admitted one never.
func (l *Layer) endZoneCheck() {
	if l.needsZoneCheck {
		l.needsZoneCheck = false
		l.appendRecord(registryRecord, &l.discovery.registry)
	}
}
