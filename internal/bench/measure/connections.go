package measure

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
)

// lagResolution is the error of history.Entry.ScheduledAt.
const lagResolution = time.Microsecond

// connection is the takeover or the creation with which a device connected during the traffic.
type connection struct {
	node uint16
	// endedAt is history.Never unless it succeeded.
	scheduledAt, endedAt time.Duration
}

func compareConnections(a, b connection) int {
	return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.scheduledAt, b.scheduledAt))
}

// listConnections sets m.connections to those of one record, sorted by node and time.
func (m *Meter) listConnections(entries []history.Entry) {
	m.connections = m.connections[:0]
	for index := range entries {
		entry := &entries[index]
		if entry.Completion == 0 || entry.Class != history.ClassTakeover && entry.Class != history.ClassCreate {
			continue
		}
		added := connection{node: entry.Node, scheduledAt: entry.ScheduledAt(), endedAt: history.Never}
		if entry.Completion == history.Succeeded {
			added.endedAt = entry.Returned
		}
		m.connections = append(m.connections, added)
	}
	slices.SortFunc(m.connections, compareConnections)
}

// isConnected reports whether entry ends an operation that counts in Connected.
func (m *Meter) isConnected(entry *history.Entry) bool {
	if entry.Class != history.ClassRead && entry.Class != history.ClassWrite {
		return false
	}
	laterIndex, _ := slices.BinarySearchFunc(m.connections, connection{node: entry.Node, scheduledAt: entry.ScheduledAt() + lagResolution}, compareConnections)
	return laterIndex == 0 || m.connections[laterIndex-1].node != entry.Node || m.connections[laterIndex-1].endedAt <= entry.ScheduledAt()
}

// isOfflineTakeover reports whether entry ends an operation that counts in OfflineTakeovers.
func (m *Meter) isOfflineTakeover(entry *history.Entry) bool {
	return entry.Class == history.ClassTakeover && m.run.Workload.IsOfflineKey(entry.Key) &&
		!slices.ContainsFunc(m.connections, func(other connection) bool { return other.scheduledAt < entry.ScheduledAt() })
}
