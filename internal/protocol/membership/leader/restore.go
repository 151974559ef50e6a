package leader

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// restorePlan has the latest requests to start a restore or a repair (Q5), and to end a restore (M10). Either may be nil.
type restorePlan struct{ start, end *messages.SettingsRequest }

func (l *Leader) updateRestore(next *clustermap.Settings) {
	plan, now := &l.settings.restore, l.time.GetCurrent()
	if plan.start != nil && plan.start.PreviousRestoreID == next.RestoreID {
		next.RestoreID = plan.start.NextRestoreID
		return // The end of the previous run must not share this change.
	}
	if !now.IsSynchronized() {
		return
	}
	if plan.end != nil && next.AwaitedBackup != "" && !next.IsStandby() && l.getMap().CheckRestoreRun(plan.end.Run) == nil {
		next.AwaitedBackup, next.RestoredAt = "", now.UnixMilli()
	}
	// After a step back, the former value would postpone every new idle timeout.
	next.RestoredAt = min(next.RestoredAt, now.UnixMilli())
}
