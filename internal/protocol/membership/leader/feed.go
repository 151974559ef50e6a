package leader

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// This file decides which cursors of the change feed stay valid (F6, F7).

// updateFeed completes next and the partitions of delta. It follows updateDataLoss and raisePurgeCutoffs.
func (l *Leader) updateFeed(next *clustermap.Settings, delta *clustermap.Delta) {
	current := l.getMap()
	if !current.HasWriteTimes() {
		return
	}
	hasAcceptedLoss, isSteppingBack := next.DataLoss.Epoch > current.Epoch, next.FeedResetEpoch < l.settings.requiredResetEpoch || l.hasEarlierStepBack()
	hasLoss := hasAcceptedLoss || mayLoseUnsyncedWrites(current, delta) ||
		slices.ContainsFunc(delta.Partitions, func(change clustermap.PartitionChange) bool { return change.Partition.LossEpoch > current.Epoch })
	if hasLoss {
		next.FeedResetEpoch = current.Epoch + 1
	} else if isSteppingBack || maySpreadOrphans(current, delta) {
		next.ResetFeed(current, current.Epoch+1)
	}
	base := current.GetWriteTimeBase()
	if isSteppingBack {
		if current.HasWriteTimeBase() {
			base += clustermap.WriteTimeBaseStep
		}
		clearChangeFloors(current, delta)
	}
	// A floor follows the cutoff, and so does not rise just after an outage.
	now, retention := l.time.GetCurrent().UnixMilli(), l.member.Config.ChangeRetention.Milliseconds()
	for index := range delta.Partitions {
		partition := &delta.Partitions[index].Partition
		partition.ChangeFloor = max(partition.ChangeFloor, base+max(0, min(now, partition.PurgeCutoff)-retention))
	}
}

// hasEarlierStepBack reports whether a step back in format 6 has left write times in the future. Cutoffs never fall, and so show it.
func (l *Leader) hasEarlierStepBack() bool {
	current, now := l.getMap(), l.time.GetCurrent()
	latest := (now.Cluster + clustertime.MaxUnsynchronizedOffset).Milliseconds()
	return current.HasWriteTimeBase() && current.GetWriteTimeBase() == 0 && now.IsSynchronized() &&
		slices.ContainsFunc(current.Partitions, func(partition *clustermap.Partition) bool { return partition.PurgeCutoff > latest })
}

// clearChangeFloors makes delta change every partition. The floors may be after the new time, and would refuse its cursors.
func clearChangeFloors(current *clustermap.Map, delta *clustermap.Delta) {
	changes := make([]clustermap.PartitionChange, len(current.Partitions))
	for id, partition := range current.Partitions {
		changes[id] = clustermap.PartitionChange{ID: clustermap.PartitionID(id), Partition: *partition}
	}
	for _, planned := range delta.Partitions {
		changes[planned.ID] = planned
	}
	for index := range changes {
		changes[index].Partition.ChangeFloor = 0
	}
	delta.Partitions = changes
}

// maySpreadOrphans reports whether delta ends a copy that could not tell all orphans from committed writes (F8).
func maySpreadOrphans(current *clustermap.Map, delta *clustermap.Delta) bool {
	return slices.ContainsFunc(delta.Partitions, func(change clustermap.PartitionChange) bool {
		copied := current.Partitions[change.ID]
		return change.Partition.CopiedConfigNumber != copied.CopiedConfigNumber && current.MayHideOrphans(copied)
	})
}

// mayLoseUnsyncedWrites reports whether delta removes the last member of a replica set or of a log, with memory durability.
// Voters sync the writes of a restore or a mirror (M10).
func mayLoseUnsyncedWrites(current *clustermap.Map, delta *clustermap.Delta) bool {
	if !current.Settings.MemoryDurability || current.Settings.AwaitedBackup != "" || len(delta.Removed) == 0 {
		return false
	}
	losesLastMember := func(set clustermap.ReplicaSet) (hasRemoval bool) {
		for index := range set.Members {
			if member := current.FindNode(&set.Members[index]); member != nil && set.Members[index].IsContinuous(member) {
				if !slices.Contains(delta.Removed, member.Incarnation) {
					return false
				}
				hasRemoval = true
			}
		}
		return hasRemoval
	}
	for _, partition := range current.Partitions {
		for _, set := range partition.ListSets() {
			if losesLastMember(set) {
				return true
			}
		}
	}
	return slices.ContainsFunc(current.Logs, func(log clustermap.Log) bool { return losesLastMember(log.GetSet()) })
}

// awaitsFeedReset reports whether commit steps cluster time back, and the map has yet to invalidate the cursors.
// No member has an estimate until that commit (T8), so the reset separates the cursors of the two times.
func (l *Leader) awaitsFeedReset(commit *clustertime.Commit) bool {
	plan, current := &l.settings, l.getMap()
	l.measureStepBack(commit.Time)
	if commit.Time >= l.coordinator.State.Committed.Time || !current.HasWriteTimes() {
		plan.requiredResetEpoch = 0
	} else if plan.requiredResetEpoch == 0 {
		plan.requiredResetEpoch = current.Epoch + 1
	}
	return current.Settings.FeedResetEpoch < plan.requiredResetEpoch
}
