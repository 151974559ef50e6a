package member

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// outageLeases is how many lease durations without a grant make an outage (N6). An election takes fewer.
const outageLeases = 5

// GetTimeline returns what the maps and grants so far say about absences and outages.
// Unlike the other methods, it is safe for concurrent use.
func (m *Member) GetTimeline() *presence.Timeline { return m.timeline.Load() }

// confirmTimeline takes the newest grant (H15, N6).
func (m *Member) confirmTimeline(reply *messages.LeaseReply) {
	if reply.Time.Time != 0 {
		m.timeline.Store(m.GetTimeline().WithGrant(presence.Grant{
			Epoch: reply.Epoch, Time: reply.Time.Time.Milliseconds(), AvailableSince: cmp.Or(reply.AvailableSince, presence.Never),
		}))
		m.requestAbsences()
	}
}

// ReportAvailability returns LeaseReply.AvailableSince for a grant at clusterTime.
func (m *Member) ReportAvailability(clusterTime time.Duration) int64 {
	if since := m.GetTimeline().GetClusterAvailableSince(clusterTime.Milliseconds()); since != presence.Never {
		return since
	}
	return 0
}

// InheritAvailability gives a leader that has had no grant since its restart the knowledge
// of a member. Otherwise its restart would count as an outage for every later process (N6).
func (m *Member) InheritAvailability(request *messages.LeaseRequest) {
	if request.AvailableSince != 0 && m.GetTimeline().GetConfirmedTime() == 0 {
		m.timeline.Store(m.GetTimeline().WithGrant(presence.Grant{
			Epoch: request.Epoch, Time: request.Time.Estimate.Milliseconds(), AvailableSince: request.AvailableSince,
		}))
	}
}
