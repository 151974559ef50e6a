package leader

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
)

// listLostDisks returns the names of the nodes whose disks the map should mark as lost. It assesses each
// declaration together with the earlier ones, which the same change of the map applies.
func (l *Leader) listLostDisks() (names []string) {
	l.expireRemovals()
	var loss clustermap.DataLoss
	for index := range l.removals {
		request, wait := &l.removals[index].request, &l.removals[index].contactWait
		if !request.DiskLost || slices.Contains(names, request.Name) || !member.IsDeclarable(l.getMap(), request) || !l.hasLostContact(request.Name, wait) {
			continue
		}
		extended := append(slices.Clip(names), request.Name)
		if extendedLoss := l.getMap().AssessDeclaration(extended, clustermap.LossPossible); extendedLoss == loss || request.AcceptsDataLoss {
			names, loss = extended, extendedLoss
		}
	}
	if !loss.IsZero() {
		l.member.Logger.Warn("an operator has accepted the loss of data", "nodes", names, "loss", loss.String())
	}
	if names != nil {
		possible := l.getMap().AssessDeclaration(names, clustermap.LossIfDiskIsOld)
		if l.getMap().GetFormatVersion() >= wire.Format7 {
			// The last disk's process may only be cut off. The planner records the loss if it has restarted (R23).
			possible.Partitions = loss.Partitions
		}
		l.settings.unrecordedLoss = l.settings.unrecordedLoss.Add(possible)
	}
	return names
}

// updateDataLoss removes an acknowledged loss from next, and adds a new one. In format 5, only the running nodes remember that.
func (l *Leader) updateDataLoss(next *clustermap.Settings) {
	plan, current := &l.settings, l.getMap()
	if !current.RecordsDataLoss() {
		return
	}
	if next.DataLoss.Epoch == plan.acknowledgedLossEpoch {
		next.DataLoss = clustermap.DataLoss{}
	}
	if !current.Settings.DataLoss.HasCoordinatorLog && l.coordinator.HasDeclaredVoter() {
		plan.unrecordedLoss.HasCoordinatorLog = true
	}
	l.recordFormat5Loss(l.member.Format5Loss)
	if !plan.unrecordedLoss.IsZero() {
		next.DataLoss = next.DataLoss.Add(plan.unrecordedLoss)
		next.DataLoss.Epoch, plan.unrecordedLoss = current.Epoch+1, clustermap.DataLoss{}
	}
	if !next.DataLoss.IsZero() && (next.DataLoss.Time == 0 || next.DataLoss.Epoch > current.Epoch) && l.time.GetCurrent().IsSynchronized() {
		next.DataLoss.Time = l.time.GetCurrent().UnixMilli()
	}
}

// recordFormat5Loss takes that field of a renewal. All members describe the same declarations.
func (l *Leader) recordFormat5Loss(seen clustermap.DataLoss) {
	if unrecorded := &l.settings.unrecordedLoss; !seen.IsZero() && l.getMap().GetLossEpoch() == 0 {
		unrecorded.Partitions, unrecorded.LogCount = unrecorded.Partitions.Union(seen.Partitions), max(unrecorded.LogCount, seen.LogCount)
	}
}
