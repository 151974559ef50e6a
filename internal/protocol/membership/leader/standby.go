package leader

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// standbyPlan has the requests to the leader of a standby (M30, M31).
type standbyPlan struct {
	// report is the latest, or nil. Its sender repeats it until the map has it.
	report               *clustermap.MirrorReport
	isPromotionRequested bool
}

// updateStandby follows updateDataLoss.
func (l *Leader) updateStandby(next *clustermap.Settings) {
	if next.DataLoss.Epoch > l.getMap().Epoch {
		next.RequireFullCopy()
	}
	if plan, now := &l.settings.standby, l.time.GetCurrent(); plan.report != nil && now.IsSynchronized() {
		next.ApplyMirrorReport(plan.report, time.UnixMilli(now.UnixMilli()))
		plan.report = nil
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
