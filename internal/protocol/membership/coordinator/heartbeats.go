package coordinator

import (
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// heartbeatLog has the monotonic time of each member's last heartbeat. Every coordinator
// keeps one, so that a new leader knows at once whose watchers reach it.
type heartbeatLog map[clustermap.Incarnation]time.Duration

func (h heartbeatLog) record(current *clustermap.Map, incarnation clustermap.Incarnation, now time.Duration) {
	if h[incarnation] = now; len(h) > len(current.Members) {
		maps.DeleteFunc(h, func(known clustermap.Incarnation, _ time.Duration) bool { return !current.IsMember(known) })
	}
}

func (h heartbeatLog) hasWatcher(incarnation clustermap.Incarnation, now time.Duration) bool {
	heardAt, wasHeard := h[incarnation]
	return wasHeard && now-heardAt < 2*health.HeartbeatInterval
}

// RecordHeartbeat notes that the watcher of a member reaches this coordinator.
func (c *Coordinator) RecordHeartbeat(incarnation clustermap.Incarnation) {
	if c.State.Map != nil {
		c.heartbeats.record(c.State.Map, incarnation, c.member.Now.Monotonic)
	}
}

// HasWatcher reports whether a heartbeat of the member has recently arrived.
func (c *Coordinator) HasWatcher(incarnation clustermap.Incarnation) bool {
	return c.heartbeats.hasWatcher(incarnation, c.member.Now.Monotonic)
}
