package leader

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// raisePurgeCutoffs lets the partitions that delta changes purge the tombstones that are
// due (O19). It skips those that have just had an outage, because clients have yet to
// repeat the request ids in those tombstones (O20).
func (l *Leader) raisePurgeCutoffs(delta *clustermap.Delta) {
	// The default is 75 s, which exceeds the retention of a request id.
	delay := l.member.Config.Placement.RepairInterval / 8
	timeline := l.member.GetTimeline()
	now := timeline.GetConfirmedTime()
	for index := range delta.Partitions {
		if change := &delta.Partitions[index]; now >= timeline.GetAvailableSince(change.ID)+delay.Milliseconds() {
			change.Partition.PurgeCutoff = max(change.Partition.PurgeCutoff, now)
		}
	}
}
