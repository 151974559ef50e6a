package membership

import (
	"cmp"
	"math"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// SettingsRequest asks the leader to change the cluster's settings. It has no reply.
type SettingsRequest struct {
	// Parameters has the fields to change. They are ignored if another request has
	// taken effect after Epoch, so a delayed request reverts nothing (M11).
	Parameters clustermap.Parameters
	Epoch      uint64
	// EndsRestore says that every record of the awaited backup has committed, which
	// remains true however late it arrives (M10).
	EndsRestore bool
	// AcknowledgedLossEpoch, unless it is 0, removes the Settings.DataLoss that has this epoch (M22).
	AcknowledgedLossEpoch uint64
}

// Kind implements wire.Message.
func (*SettingsRequest) Kind() wire.Kind { return settingsRequestKind }

// Code implements wire.Codable.
func (m *SettingsRequest) Code(c *wire.Codec) {
	m.Parameters.Code(c)
	wire.Uint(c, &m.Epoch)
	wire.Bool(c, &m.EndsRestore)
	if c.Version() >= 6 {
		wire.Uint(c, &m.AcknowledgedLossEpoch)
	}
}

// RequestSettings sends request to the leader. The caller repeats it until the map
// shows the change.
func (l *Layer) RequestSettings(request SettingsRequest) {
	if l.discovery.leader.Term != 0 {
		l.host.Send(l.discovery.leader.Address, &request)
	}
}

// settingsPlan is the leader's input for changes of the settings. Its times are in
// lease table time.
type settingsPlan struct {
	request           SettingsRequest
	isRestoreComplete bool
	// unrecordedLoss awaits Settings.DataLoss, and acknowledgedLossEpoch is the highest of the requests (M22).
	unrecordedLoss        clustermap.DataLoss
	acknowledgedLossEpoch uint64
	// observedEpoch is the latest Settings.ConfiguredEpoch, first seen at observedAt.
	observedEpoch uint64
	observedAt    time.Duration
}

func (d *leader) handleSettingsRequest(request *SettingsRequest) {
	switch {
	case request.EndsRestore:
		d.settings.isRestoreComplete = true
	case request.AcknowledgedLossEpoch != 0:
		d.settings.acknowledgedLossEpoch = max(d.settings.acknowledgedLossEpoch, request.AcknowledgedLossEpoch)
	default:
		d.settings.request = *request
	}
}

// addSettingsChange completes the new members of planned, which may be nil, and adds
// any change of the settings.
func (d *leader) addSettingsChange(planned *clustermap.Delta, absentNodes []clustermap.Member) *clustermap.Delta {
	current := d.getMap()
	next, delta := current.Settings, cmp.Or(planned, &clustermap.Delta{BaseEpoch: current.Epoch})
	if delta.Settings != nil {
		next = *delta.Settings
	}
	for index := range delta.Members {
		if member := &delta.Members[index]; member.Incarnation > current.LastIncarnation {
			request := &d.joiners[member.Name].request
			member.MaxFormatVersion = request.MaxFormatVersion
		}
	}
	d.raisePurgeCutoffs(delta)
	removedNames := d.listRemovedNames()
	for _, name := range removedNames {
		d.layer.ReportRemoval(name)
	}
	next.AbsentZones = placement.PlanAbsentZones(current, delta, removedNames, absentNodes)
	if d.settings.isRestoreComplete && next.AwaitedBackup != "" && d.time.GetCurrent().IsSynchronized() {
		next.AwaitedBackup, next.RestoredAt = "", d.time.GetCurrent().UnixMilli()
	}
	// After a step back, the former value would postpone every new idle timeout.
	if d.time.GetCurrent().IsSynchronized() {
		next.RestoredAt = min(next.RestoredAt, d.time.GetCurrent().UnixMilli())
	}
	d.expireFormerLeases(&next)
	d.updatePeakMemberCount(&next, planned)
	d.applyRequest(&next)
	d.updateDataLoss(&next)
	d.raiseFormatVersion(&next, delta.Members)
	if next == current.Settings {
		return planned
	}
	delta.Settings = new(next)
	return delta
}

// listRemovedNames returns the nodes that an operator is removing, and that are no members.
func (d *leader) listRemovedNames() (names []string) {
	for _, removal := range d.removals {
		if d.getMap().FindMemberByName(removal.request.Name) == nil {
			names = append(names, removal.request.Name)
		}
	}
	return names
}

func (d *leader) applyRequest(next *clustermap.Settings) {
	request, previous := &d.settings.request, next.GetParameters()
	if request.Parameters == (clustermap.Parameters{}) || request.Epoch < next.ConfiguredEpoch || request.Parameters.ValidateChange(previous) != nil {
		return
	}
	next.Configured, next.ConfiguredEpoch = request.Parameters.WithDefaults(next.Configured), d.getMap().Epoch+1
	if next.GetParameters().LeaseDuration < previous.LeaseDuration {
		next.FormerLeaseDuration = max(next.FormerLeaseDuration, previous.LeaseDuration)
	}
}

// expireFormerLeases lets a lowered lease duration count for expulsions once the
// longer leases have ended. Each was requested before this leader saw the change.
func (d *leader) expireFormerLeases(next *clustermap.Settings) {
	plan := &d.settings
	if plan.observedEpoch != next.ConfiguredEpoch {
		plan.observedEpoch, plan.observedAt = next.ConfiguredEpoch, d.getTableTime()
	}
	if plan.observedAt <= d.getExpiryCutoff() {
		next.FormerLeaseDuration = 0
	}
}

func findCommonVersion(members []clustermap.Member) uint32 {
	version := uint32(math.MaxUint32)
	for index := range members {
		version = min(version, members[index].MaxFormatVersion)
	}
	return version
}

// SetMinLogMemberCount replaces that field of Config.Placement.
func (l *Layer) SetMinLogMemberCount(count int) {
	l.config.Placement.MinLogMemberCount = count
	if l.coordinator != nil && l.coordinator.leader != nil {
		l.coordinator.leader.planner.SetMinLogMemberCount(count)
	}
}
