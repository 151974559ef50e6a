package leader

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// standbyPlan has the requests to the leader of a standby (M30, M31).
type standbyPlan struct {
	// report is the latest, or nil. Its sender repeats it until the map has it.
	report               *clustermap.MirrorReport
	isPromotionRequested bool
	// stepBack is the size of the step of cluster time for which settingsPlan.requiredResetEpoch is set.
	stepBack time.Duration
	// lastCommit is the cluster time of this leader's last commit of it, with the monotonic time.
	lastCommit clock.Instant
}

// updateStandby follows updateDataLoss.
func (l *Leader) updateStandby(next *clustermap.Settings) {
	if next.DataLoss.Epoch > l.getMap().Epoch {
		next.RequireFullCopy()
	}
	if l.getMap().Settings.FeedResetEpoch < l.settings.requiredResetEpoch {
		next.StepStandbyBack(l.settings.standby.stepBack)
	}
	if plan, now := &l.settings.standby, l.time.GetCurrent(); plan.report != nil && now.IsSynchronized() {
		next.ApplyMirrorReport(plan.report, time.UnixMilli(now.UnixMilli()))
		plan.report = nil
	}
}

// measureStepBack notes by how much a commit of clusterTime is behind the time that has passed since the last one.
func (l *Leader) measureStepBack(clusterTime time.Duration) {
	plan, committed, now := &l.settings.standby, l.coordinator.State.Committed.Time, l.time.GetCurrent().Monotonic
	if clusterTime >= committed {
		plan.lastCommit = clock.Instant{Monotonic: now, Cluster: clusterTime}
	} else if plan.stepBack = committed - clusterTime; plan.lastCommit.IsSynchronized() {
		plan.stepBack = max(plan.stepBack, plan.lastCommit.Cluster+(now-plan.lastCommit.Monotonic)-clusterTime)
	}
}

// planStandbyPromotion returns nil unless an operator has asked for a promotion that is possible now.
func (l *Leader) planStandbyPromotion() *clustermap.Delta {
	plan, now := &l.settings.standby, l.time.GetCurrent()
	if !plan.isPromotionRequested || !now.IsSynchronized() {
		return nil
	}
	// The operator's node repeats the request, and reports the error.
	plan.isPromotionRequested = false
	delta, _ := l.getMap().PlanPromotion(time.UnixMilli(now.UnixMilli()))
	return delta
}
