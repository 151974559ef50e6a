package membership

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/presence"
)

// outageLeases is how many lease durations without a grant make an outage (N6). An election takes fewer.
const outageLeases = 5

// GetTimeline returns what the maps and grants so far say about absences and outages.
// Unlike the other methods, it is safe for concurrent use.
func (l *Layer) GetTimeline() *presence.Timeline { return l.timeline.Load() }

// confirmTimeline takes the newest grant (H15, N6).
func (l *Layer) confirmTimeline(reply *leaseReply) {
	if reply.Time.Time != 0 {
		l.timeline.Store(l.GetTimeline().WithGrant(presence.Grant{
			Epoch: reply.Epoch, Time: reply.Time.Time.Milliseconds(), AvailableSince: cmp.Or(reply.AvailableSince, presence.Never),
		}))
		l.requestAbsences()
	}
}

// reportAvailability returns leaseReply.AvailableSince for a grant at clusterTime.
func (l *Layer) reportAvailability(clusterTime time.Duration) int64 {
	if since := l.GetTimeline().GetClusterAvailableSince(clusterTime.Milliseconds()); since != presence.Never {
		return since
	}
	return 0
}

// inheritAvailability gives a leader that has had no grant since its restart the knowledge
// of a member. Otherwise its restart would count as an outage for every later process (N6).
func (d *leader) inheritAvailability(request *leaseRequest) {
	if l := d.layer; request.AvailableSince != 0 && l.GetTimeline().GetConfirmedTime() == 0 {
		l.timeline.Store(l.GetTimeline().WithGrant(presence.Grant{
			Epoch: request.Epoch, Time: request.Time.Estimate.Milliseconds(), AvailableSince: request.AvailableSince,
		}))
	}
}
