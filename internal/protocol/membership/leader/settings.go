package leader

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// settingsPlan is the leader's input for changes of the settings. Its times are in
// lease table time.
type settingsPlan struct {
	request messages.SettingsRequest
	restore restorePlan
	standby standbyPlan
	// unrecordedLoss awaits Settings.DataLoss, and acknowledgedLossEpoch is the highest of the requests (M22).
	unrecordedLoss        clustermap.DataLoss
	acknowledgedLossEpoch uint64
	// observedEpoch is the latest Settings.ConfiguredEpoch, first seen at observedAt.
	observedEpoch uint64
	observedAt    time.Duration
	// requiredResetEpoch is the Settings.FeedResetEpoch for which a step back of cluster time waits, or 0 (F7).
	requiredResetEpoch uint64
}

func (l *Leader) handleSettingsRequest(request *messages.SettingsRequest) {
	switch {
	case request.EndsRestore:
		l.settings.restore.end = new(*request)
	case request.NextRestoreID != 0:
		l.settings.restore.start = new(*request)
	case request.Mirror != nil:
		l.settings.standby.report = request.Mirror
	case request.Promotes:
		l.settings.standby.isPromotionRequested = true
	case request.AcknowledgedLossEpoch != 0:
		l.settings.acknowledgedLossEpoch = max(l.settings.acknowledgedLossEpoch, request.AcknowledgedLossEpoch)
	default:
		l.settings.request = *request
	}
}

// addSettingsChange completes the new members of planned, which may be nil, and adds
// any change of the settings.
func (l *Leader) addSettingsChange(planned *clustermap.Delta, absentNodes []clustermap.Member) *clustermap.Delta {
	current := l.getMap()
	next, delta := current.Settings, cmp.Or(planned, &clustermap.Delta{BaseEpoch: current.Epoch})
	if delta.Settings != nil {
		next = *delta.Settings
	}
	for index := range delta.Members {
		if member := &delta.Members[index]; member.Incarnation > current.LastIncarnation {
			request := &l.joiners[member.Name].request
			member.MaxFormatVersion = request.MaxFormatVersion
		}
	}
	l.raisePurgeCutoffs(delta)
	removedNames := l.listRemovedNames()
	for _, name := range removedNames {
		l.member.ReportRemoval(name)
	}
	next.AbsentZones = placement.PlanAbsentZones(current, delta, removedNames, absentNodes)
	l.updateRestore(&next)
	l.expireFormerLeases(&next)
	l.updatePeakMemberCount(&next, planned)
	l.applyRequest(&next)
	l.updateDataLoss(&next)
	l.updateFeed(&next, delta)
	l.updateStandby(&next)
	l.raiseFormatVersion(&next, delta.Members)
	if next == current.Settings {
		return planned
	}
	delta.Settings = new(next)
	return delta
}

// listRemovedNames returns the nodes that an operator is removing, and that are no members.
func (l *Leader) listRemovedNames() (names []string) {
	for _, removal := range l.removals {
		if l.getMap().FindMemberByName(removal.request.Name) == nil {
			names = append(names, removal.request.Name)
		}
	}
	return names
}

func (l *Leader) applyRequest(next *clustermap.Settings) {
	request, previous := &l.settings.request, next.GetParameters()
	if request.Parameters == (clustermap.Parameters{}) || request.Epoch < next.ConfiguredEpoch || request.Parameters.ValidateChange(previous) != nil {
		return
	}
	next.Configured, next.ConfiguredEpoch = request.Parameters.WithDefaults(next.Configured), l.getMap().Epoch+1
	if next.GetParameters().LeaseDuration < previous.LeaseDuration {
		next.FormerLeaseDuration = max(next.FormerLeaseDuration, previous.LeaseDuration)
	}
}

// expireFormerLeases lets a lowered lease duration count for expulsions once the
// longer leases have ended. Each was requested before this leader saw the change.
func (l *Leader) expireFormerLeases(next *clustermap.Settings) {
	plan := &l.settings
	if plan.observedEpoch != next.ConfiguredEpoch {
		plan.observedEpoch, plan.observedAt = next.ConfiguredEpoch, l.getTableTime()
	}
	if plan.observedAt <= l.getExpiryCutoff() {
		next.FormerLeaseDuration = 0
	}
}

// raiseFormatVersion adopts the newest format that all nodes have supported for FormatRaiseDelay.
func (l *Leader) raiseFormatVersion(next *clustermap.Settings, changedMembers []clustermap.Member) {
	config := &l.member.Config
	// After a full stop, the stored format can be one that this release only reads.
	next.FormatVersion = max(next.FormatVersion, wire.MinVersion)
	if next.FormatVersion >= config.MaxFormatVersion || len(l.getMap().Members) == 0 {
		return
	}
	// The renewals of a later format lack the boot clocks from which cluster time has yet to start (T6).
	if next.FormatVersion < clustertime.ClockStateFormatVersion && !l.time.GetCurrent().IsSynchronized() {
		return
	}
	if version, isDue := l.coordinator.GetCommonFormat(); isDue {
		next.FormatVersion = max(next.FormatVersion, min(version, coordinator.FindCommonVersion(changedMembers), config.MaxFormatVersion))
	}
}
