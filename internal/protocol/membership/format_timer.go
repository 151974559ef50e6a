package membership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file decides when the cluster may adopt a newer format (M12).

const (
	// maxAbsenceForFormat is for how long a node that has gone without a word keeps the format that it supports.
	maxAbsenceForFormat = 24 * time.Hour
	// formatCheckInterval is how often a coordinator finds the common format of an unchanged map.
	formatCheckInterval = time.Second
)

// formatTimer runs on every coordinator, so that an election does not restart it.
type formatTimer struct {
	// version is the newest format that all nodes support, and elapsed for how long they have done so under a leader.
	version             uint32
	elapsed             time.Duration
	checkedMap          *clustermap.Map
	checkedAt, tickedAt time.Duration
}

func (c *coordinator) advanceFormatTimer() {
	t, current, now := &c.formatTimer, c.state.Map, c.layer.now.Monotonic
	if c.hasLeader() {
		t.elapsed += min(now-t.tickedAt, c.layer.config.ElectionTimeout)
	}
	if t.tickedAt = now; current == nil || current == t.checkedMap && now-t.checkedAt < formatCheckInterval {
		return
	}
	version := findCommonVersion(current.Members)
	if version > current.GetFormatVersion() {
		version = min(version, findCommonVersion(c.listAbsentNodes()))
	}
	if t.checkedMap, t.checkedAt = current, now; version != t.version {
		t.version, t.elapsed = version, 0
	}
}

// listAbsentNodes returns the last incarnations of the nodes that may return.
func (c *coordinator) listAbsentNodes() (absent []clustermap.Member) {
	seen := map[string]bool{}
	for _, member := range c.state.Map.Members {
		seen[member.Name] = true
	}
	for _, removal := range slices.Backward(c.layer.expulsions.entries) {
		isRecent := c.layer.now.Wall-time.Duration(removal.Time.UnixNano()) < maxAbsenceForFormat
		if isRecent && !seen[removal.Name] && !removal.Decommissioning && removal.Incarnation > c.layer.removedUpTo[removal.Name] {
			absent = append(absent, removal.Member)
		}
		seen[removal.Name] = true
	}
	for name, absentSince := range c.layer.reportedAbsences {
		if !seen[name] && c.layer.now.Wall-time.Duration(absentSince.UnixNano()) < maxAbsenceForFormat {
			absent = append(absent, clustermap.Member{Name: name, MaxFormatVersion: c.state.Map.GetFormatVersion()})
		}
	}
	return absent
}

// ReportAbsences replaces the times since which nodes have been absent, by name. A node
// that left before this process started may support no newer format. The layer keeps absentSince.
func (l *Layer) ReportAbsences(absentSince map[string]time.Time) { l.reportedAbsences = absentSince }

// ReportRemoval says that an operator has removed the named node, so that neither the format nor its zone
// awaits its incarnations so far. The map does not record that, and any member may become the leader.
func (l *Layer) ReportRemoval(name string) {
	if current := l.maps.current; current != nil {
		if l.removedUpTo == nil {
			l.removedUpTo = map[string]clustermap.Incarnation{}
		}
		l.removedUpTo[name] = current.LastIncarnation
	}
}

// raiseFormatVersion adopts the newest format that all nodes have supported for FormatRaiseDelay.
func (d *leader) raiseFormatVersion(next *clustermap.Settings, changedMembers []clustermap.Member) {
	t, config := &d.coordinator.formatTimer, &d.layer.config
	// After a full stop, the stored format can be one that this release only reads.
	next.FormatVersion = max(next.FormatVersion, wire.MinVersion)
	if next.FormatVersion >= config.MaxFormatVersion || len(d.getMap().Members) == 0 {
		return
	}
	if t.elapsed >= config.FormatRaiseDelay && t.checkedMap == d.getMap() {
		next.FormatVersion = max(next.FormatVersion, min(t.version, findCommonVersion(changedMembers), config.MaxFormatVersion))
	}
}
