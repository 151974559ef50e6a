package membership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// starvationNotice comes from a member's exit watcher. It says that the member's
// process runs, but that other goroutines keep it from renewing (M14).
type starvationNotice struct {
	Incarnation clustermap.Incarnation
}

func (*starvationNotice) Kind() wire.Kind { return starvationNoticeKind }

func (m *starvationNotice) Code(c *wire.Codec) { wire.Uint(c, &m.Incarnation) }

// handleStarvationNotice postpones an expulsion, which is always safe. It grants no lease.
func (l *Layer) handleStarvationNotice(notice *starvationNotice) {
	if !l.isLeader() {
		return
	}
	d := l.coordinator.leader
	if entry := d.leases.members[notice.Incarnation]; entry != nil && d.getTableTime()-entry.renewedAt < l.config.StarvationTimeout {
		entry.starvedAt = d.getTableTime()
	}
}

// getHeardAt returns when the member was last known to run.
func (e *lease) getHeardAt() time.Duration { return max(e.renewedAt, e.starvedAt) }

// isExplainedByStarvation reports whether an end of a silent link was recently starved.
// Its control loop may run while the readers of its connections do not.
func (d *leader) isExplainedByStarvation(sender *lease, report unreachabilityReport) bool {
	cutoff := max(d.getTableTime()-d.layer.config.StarvationTimeout, 0)
	return report.since > cutoff && max(sender.starvedAt, d.leases.members[report.target].starvedAt) > cutoff
}
