package member

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// MaxAbsenceForFormat is for how long a node that has failed without a notice keeps the format that it supports (M12).
const MaxAbsenceForFormat = 24 * time.Hour

// rollbackDelayCount is for how many of Config.FormatRaiseDelay the format awaits any node after its planned stop.
const rollbackDelayCount = 10

// ReportAbsences replaces the times since which nodes have been absent, by name. A node
// that left before this process started may support no newer format. The layer keeps absentSince.
func (m *Member) ReportAbsences(absentSince map[string]time.Time) { m.reportedAbsences = absentSince }

// ReportRemoval says that an operator has removed the named node, so that neither the format nor its zone
// awaits its incarnations so far. The map does not record that, and any member may become the leader.
func (m *Member) ReportRemoval(name string) {
	if current := m.maps.current; current != nil {
		if m.removedUpTo == nil {
			m.removedUpTo = map[string]clustermap.Incarnation{}
		}
		m.removedUpTo[name] = current.LastIncarnation
	}
}

// ListAbsentNodes returns the last incarnations of the stable nodes that are no members of current, and may return.
func (m *Member) ListAbsentNodes(current *clustermap.Map) (absent []clustermap.Member) {
	seen := map[string]bool{}
	for _, member := range current.Members {
		seen[member.Name] = true
	}
	for _, removal := range slices.Backward(m.expulsions.stableEntries) {
		absence := m.Now.Wall - time.Duration(removal.Time.UnixNano())
		if removal.Draining && absence < rollbackDelayCount*m.Config.FormatRaiseDelay {
			removal.MaxFormatVersion = current.GetFormatVersion() // It may return with the former release.
		}
		if absence < MaxAbsenceForFormat && !seen[removal.Name] && !removal.Decommissioning && removal.Incarnation > m.removedUpTo[removal.Name] {
			absent = append(absent, removal.Member)
		}
		seen[removal.Name] = true
	}
	for name, absentSince := range m.reportedAbsences {
		if !seen[name] && m.Now.Wall-time.Duration(absentSince.UnixNano()) < MaxAbsenceForFormat {
			absent = append(absent, clustermap.Member{Name: name, MaxFormatVersion: current.GetFormatVersion()})
		}
	}
	return absent
}
