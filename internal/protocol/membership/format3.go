package membership

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
)

// Until the format is raised to 4, members neither relay nor resign, so the leader must act
// on their reports of unreachable peers. Delete this file together with format 3.

// reportedMember has appeared in the most reports, on either side, since a table time.
type reportedMember struct {
	incarnation clustermap.Incarnation
	since       time.Duration
}

// selectReportedMember stops granting to that member. A few reports must last much longer,
// because queues cause them routinely.
func (d *leader) selectReportedMember() {
	current, config := d.getMap(), &d.layer.config.Health
	if current.GetFormatVersion() >= health.FormatVersion {
		return
	}
	counts := map[clustermap.Incarnation]int{}
	for sender, entry := range d.leases.members {
		for _, target := range entry.unreachable {
			if d.isRenewing(sender) && d.isRenewing(target) {
				counts[sender]++
				counts[target]++
			}
		}
	}
	var selected clustermap.Incarnation
	for _, member := range current.Members {
		if counts[member.Incarnation] >= max(counts[selected], 1) {
			selected = member.Incarnation
		}
	}
	timeout := config.ConnectionTimeout
	if 2*counts[selected] > len(current.Members) && !d.isOverloaded() {
		timeout = config.PeerTimeout
	}
	if selected != d.reported.incarnation {
		d.reported = reportedMember{selected, d.getTableTime()}
	} else if entry := d.leases.members[selected]; entry != nil && d.getTableTime()-d.reported.since >= timeout {
		entry.removalReason = cmp.Or(entry.removalReason, clustermap.ReasonUnreachable)
	}
}
