package replication

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// versionBytes is the approximate size of an encoded version.
const versionBytes = 12

// purgeTask removes the tombstones that every member of one reconfiguration
// listed (R9). Each page of a list is sent once: if it is lost, its receiver keeps
// the tombstones, and the next reconfiguration tries again.
type purgeTask struct {
	partition clustermap.PartitionID
	// number is the sync mark with which the list was fixed.
	number uint64
	// tombstones is this node's list in order of key, and listers has the voters that have listed each.
	tombstones []KeyVersion
	listers    []replicaMask
	// lists has the progress of each voter's list, including this node's.
	lists []listProgress
	// sentCount tombstones have been sent, and visitedCount have been removed or kept.
	sentCount, visitedCount int
	sentPageCount           int
	committed               bool
	// deadline ends the exchange of lists. Each page extends it.
	deadline time.Duration
	// needsBarrier is false if no owner log can have an entry that is older than a tombstone (L14).
	needsBarrier bool
}

type listProgress struct {
	pageCount  int
	isComplete bool
}

// listTombstones fixes the list that goes with the sync mark number, and returns
// its cost. It omits tombstones whose Deadline has not passed or exceeds the cutoff (O19),
// those with a Holder (H13), and those that the change feed still needs (F6).
func (v *Voter) listTombstones(partition clustermap.PartitionID, number uint64) (cost int) {
	if v.store.GetSummary(uint32(partition)).TombstoneCount == 0 {
		return partitionCost
	}
	maxDeadline := min(v.host.Now().UnixMilli(), v.clusterMap.Partitions[partition].PurgeCutoff)
	changeFloor := v.clusterMap.Partitions[partition].ChangeFloor
	var tombstones []KeyVersion
	v.store.Range(uint32(partition), func(key string, header versioned.Header) bool {
		cost++
		if header.Tombstone && header.Holder == 0 && header.Deadline <= maxDeadline && header.Time <= changeFloor && header.Time != versioned.UnconfirmedTime {
			tombstones = append(tombstones, KeyVersion{Key: key, Version: header.Version})
		}
		return true
	})
	slices.SortFunc(tombstones, compareKeys)
	if len(tombstones) > 0 {
		v.partitions[partition].purge = &purgeTask{partition: partition, number: number, tombstones: tombstones, listers: make([]replicaMask, len(tombstones))}
	}
	return cost + partitionCost
}

func (v *Voter) getFirstTombstonePage(tombstones []KeyVersion) []KeyVersion {
	count := 0
	for byteCount := 0; count < len(tombstones) && byteCount < v.config.MaxPurgeBytes; count++ {
		byteCount += len(tombstones[count].Key) + versionBytes
	}
	return tombstones[:count]
}

// resolvePurge starts the purge if its reconfiguration committed, and cancels
// it otherwise. It also cancels it when another reconfiguration begins, so that
// a source never drops a copy that it has listed.
func (v *Voter) resolvePurge(partition clustermap.PartitionID, now time.Duration) {
	task, configuration := v.partitions[partition].purge, v.clusterMap.Partitions[partition]
	switch {
	case task == nil:
	case configuration.CopiedConfigNumber != task.number || len(configuration.Next)+len(configuration.ClosedSets) > 0 || configuration.IsCopying:
		v.partitions[partition].purge = nil
	case !task.committed:
		task.committed, task.deadline = true, now+v.config.PurgeTimeout
		task.lists = make([]listProgress, len(configuration.Voters))
		v.purges = append(v.purges, task)
	}
}

func (v *Voter) handleTombstoneList(from clustermap.Incarnation, message *TombstoneList) {
	if int(message.Partition) >= len(v.partitions) {
		return
	}
	task := v.partitions[message.Partition].purge
	if task == nil || !task.committed || task.number != message.CopiedConfigNumber {
		return
	}
	task.recordPage(findReplica(v.clusterMap.Partitions[message.Partition].Voters, from), message)
	task.deadline = v.host.Now().Monotonic + v.config.PurgeTimeout
}

// recordPage notes a page that the voter in sender has sent.
func (t *purgeTask) recordPage(sender replicaMask, page *TombstoneList) {
	for index := range t.lists {
		if list := &t.lists[index]; sender.contains(index) {
			list.pageCount, list.isComplete = list.pageCount+1, list.isComplete || !page.HasMore
		}
	}
	for _, listed := range page.Tombstones {
		if index, found := slices.BinarySearchFunc(t.tombstones, listed, compareKeys); found && t.tombstones[index].Version == listed.Version {
			t.listers[index] |= sender
		}
	}
}

func (v *Voter) advancePurges(now time.Duration) {
	budget := workBudget(v.config.WorkPerTick)
	v.purges = slices.DeleteFunc(v.purges, func(task *purgeTask) bool {
		state := &v.partitions[task.partition]
		if state.purge == task && !budget.isExhausted() && v.stepPurge(task, now, &budget) {
			state.purge = nil
		}
		return state.purge != task
	})
}

// stepPurge exchanges the lists, and then removes the tombstones that are in all.
// It reports whether the task is over.
func (v *Voter) stepPurge(task *purgeTask, now time.Duration, budget *workBudget) bool {
	voters := v.clusterMap.Partitions[task.partition].Voters
	if task.sentCount == 0 && v.clusterMap.MayHaveLogs() {
		task.needsBarrier = true
		v.host.RequestBarrier(task.partition)
	}
	if task.isPageDue() {
		v.sendTombstonePage(task, voters, budget)
		task.deadline = now + v.config.PurgeTimeout
	}
	if now < task.deadline && slices.ContainsFunc(task.lists, func(list listProgress) bool { return !list.isComplete }) {
		return false
	}
	if task.needsBarrier && !v.host.HasPassedBarrier(task.partition) {
		return false
	}
	for ; task.visitedCount < len(task.tombstones) && !budget.isExhausted() && !v.store.IsBacklogged(); task.visitedCount++ {
		tombstone := task.tombstones[task.visitedCount]
		if budget.spend(1); task.listers[task.visitedCount].count() < len(voters) {
			continue
		}
		budget.spend(mutationCost)
		if held, found := v.store.GetHeader(uint32(task.partition), tombstone.Key); found && held.Version == tombstone.Version {
			v.store.Remove(uint32(task.partition), tombstone.Key)
			v.stats.PurgedTombstones++
		}
	}
	return task.visitedCount == len(task.tombstones)
}

// isPageDue keeps the voters within a page of each other, so that a long list fills no queue.
func (t *purgeTask) isPageDue() bool {
	return t.sentCount < len(t.tombstones) &&
		!slices.ContainsFunc(t.lists, func(list listProgress) bool { return !list.isComplete && list.pageCount < t.sentPageCount })
}

func (v *Voter) sendTombstonePage(task *purgeTask, voters []clustermap.Replica, budget *workBudget) {
	page := &TombstoneList{Partition: task.partition, CopiedConfigNumber: task.number, Tombstones: v.getFirstTombstonePage(task.tombstones[task.sentCount:])}
	task.sentCount, task.sentPageCount = task.sentCount+len(page.Tombstones), task.sentPageCount+1
	page.HasMore = task.sentCount < len(task.tombstones)
	task.recordPage(findReplica(voters, v.self), page)
	for _, replica := range voters {
		if replica.Incarnation != v.self && v.clusterMap.IsMember(replica.Incarnation) {
			v.host.Send(replica.Incarnation, wire.BulkLane, page)
			budget.spend(len(page.Tombstones))
		}
	}
}
