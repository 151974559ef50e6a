package leader

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// restorePlan has the latest requests to start a restore or a repair (Q5), and to end a restore (M10). Either may be nil.
type restorePlan struct{ start, end *messages.SettingsRequest }

func (plan *restorePlan) isStarting(next *clustermap.Settings) bool {
	return plan.start != nil && plan.start.PreviousRestoreID == next.RestoreID
}

// planRestoreEnd returns nil unless a restore has asked for its end, and that is possible now.
func (l *Leader) planRestoreEnd() *clustermap.Delta {
	plan, now, current := &l.settings.restore, l.time.GetCurrent(), l.getMap()
	next := current.Settings
	// The end of the previous run must not share a change with the start of the next.
	if plan.end != nil && next.AwaitedBackup != "" && !next.IsStandby() && l.getMap().CheckRestoreRun(plan.end.Run) == nil && !plan.isStarting(&next) && now.IsSynchronized() {
		next.AwaitedBackup, next.RestoredAt = "", now.UnixMilli()
		changes := current.PlanRestoredTerm(&next, time.UnixMilli(now.UnixMilli()))
		return &clustermap.Delta{BaseEpoch: current.Epoch, Settings: &next, Partitions: changes}
	}
	return nil
}

func (l *Leader) updateRestore(next *clustermap.Settings) {
	plan, now := &l.settings.restore, l.time.GetCurrent()
	if plan.isStarting(next) {
		next.RestoreID = plan.start.NextRestoreID
	}
	if !now.IsSynchronized() {
		return
	}
	// After a step back, the former value would postpone every new idle timeout.
	next.RestoredAt = min(next.RestoredAt, now.UnixMilli())
}
