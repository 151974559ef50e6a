package membership

import (
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// watcherNotice comes from a member's exit watcher. It says that the member's process
// runs, although it may not renew (M14).
type watcherNotice struct {
	Incarnation clustermap.Incarnation
	// IsHeartbeat says that its membership layer runs too. Otherwise other goroutines starve it.
	IsHeartbeat bool
	// IsReceiving says that it receives frames, although a grant is overdue.
	IsReceiving bool
}

func (*watcherNotice) Kind() wire.Kind { return watcherNoticeKind }

func (m *watcherNotice) Code(c *wire.Codec) {
	wire.Uint(c, &m.Incarnation)
	wire.Bool(c, &m.IsHeartbeat)
	wire.Bool(c, &m.IsReceiving)
}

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

func (l *Layer) handleWatcherNotice(notice *watcherNotice) {
	c := l.coordinator
	if c != nil && c.state.Map != nil && notice.IsHeartbeat {
		c.heartbeats.record(c.state.Map, notice.Incarnation, l.now.Monotonic)
	}
	switch {
	case !l.isLeader():
	case notice.IsHeartbeat:
		c.leader.leases.detector.RecordHeartbeat(notice.Incarnation, notice.IsReceiving, c.leader.getTableTime())
	default:
		c.leader.leases.detector.RecordStarvation(notice.Incarnation, c.leader.getTableTime())
	}
}
