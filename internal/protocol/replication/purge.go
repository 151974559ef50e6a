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
// listed (R9). Lists are sent once: if one is lost, its receiver keeps the
// tombstones, and the next reconfiguration tries again.
type purgeTask struct {
	partition clustermap.PartitionID
	// number is the sync mark with which the list was fixed.
	number uint64
	// tombstones is this node's list, less what other members did not list.
	tombstones []KeyVersion
	// listed holds the voters whose lists have been applied to tombstones.
	listed          replicaSet
	committed, sent bool
	deadline        time.Duration
	// needsBarrier is false if no owner log can have an entry that is older than a tombstone (L14).
	needsBarrier bool
}

// listTombstones fixes the list that goes with the sync mark number, and returns
// its cost. It omits tombstones whose Deadline has not passed or exceeds the cutoff (O19),
// and those with a Holder (H13).
func (v *Voter) listTombstones(partition clustermap.PartitionID, number uint64) (cost int) {
	maxDeadline := v.host.Now().UnixMilli()
	if v.clusterMap.HasPurgeCutoffs() {
		maxDeadline = min(maxDeadline, v.clusterMap.Partitions[partition].PurgeCutoff)
	}
	var tombstones []KeyVersion
	v.store.Range(uint32(partition), func(key string, header versioned.Header) bool {
		cost++
		if header.Tombstone && header.Holder == 0 && header.Deadline <= maxDeadline {
			tombstones = append(tombstones, KeyVersion{Key: key, Version: header.Version})
		}
		return true
	})
	// Members that must truncate their lists keep the same keys.
	slices.SortFunc(tombstones, compareKeys)
	count := 0
	for byteCount := 0; count < len(tombstones) && byteCount < v.config.MaxPurgeBytes; count++ {
		byteCount += len(tombstones[count].Key) + versionBytes
	}
	if count > 0 {
		v.partitions[partition].purge = &purgeTask{partition: partition, number: number, tombstones: tombstones[:count]}
	}
	return cost + partitionCost
}

// resolvePurge starts the purge if its reconfiguration committed, and cancels
// it otherwise. It also cancels it when another reconfiguration begins, so that
// a source never drops a copy that it has listed.
func (v *Voter) resolvePurge(partition clustermap.PartitionID, now time.Duration) {
	task, configuration := v.partitions[partition].purge, v.clusterMap.Partitions[partition]
	switch {
	case task == nil:
	case configuration.CopiedConfigNumber != task.number || len(configuration.Next) > 0:
		v.partitions[partition].purge = nil
	case !task.committed:
		task.committed, task.deadline = true, now+v.config.PurgeTimeout
		task.listed = findReplica(configuration.Voters, v.self)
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
	task.listed |= findReplica(v.clusterMap.Partitions[message.Partition].Voters, from)
	task.tombstones = slices.DeleteFunc(task.tombstones, func(own KeyVersion) bool {
		index, found := slices.BinarySearchFunc(message.Tombstones, own, compareKeys)
		return !found || message.Tombstones[index].Version != own.Version
	})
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

// stepPurge sends the list, then removes tombstones once all lists have
// arrived. It reports whether the task is over.
func (v *Voter) stepPurge(task *purgeTask, now time.Duration, budget *workBudget) bool {
	voters := v.clusterMap.Partitions[task.partition].Voters
	if !task.sent {
		if task.sent = true; v.clusterMap.MayHaveLogs() {
			task.needsBarrier = true
			v.host.RequestBarrier(task.partition)
		}
		message := &TombstoneList{Partition: task.partition, CopiedConfigNumber: task.number, Tombstones: task.tombstones}
		for _, replica := range voters {
			if replica.Incarnation != v.self && v.clusterMap.IsMember(replica.Incarnation) {
				v.host.Send(replica.Incarnation, wire.BulkLane, message)
				budget.spend(len(task.tombstones))
			}
		}
	}
	if task.listed.count() < len(voters) {
		return now >= task.deadline
	}
	if task.needsBarrier && !v.host.HasPassedBarrier(task.partition) {
		return false
	}
	for len(task.tombstones) > 0 && !budget.isExhausted() && !v.store.IsBacklogged() {
		tombstone := task.tombstones[0]
		task.tombstones = task.tombstones[1:]
		budget.spend(mutationCost)
		if held, found := v.store.GetHeader(uint32(task.partition), tombstone.Key); found && held.Version == tombstone.Version {
			v.store.Remove(uint32(task.partition), tombstone.Key)
			v.stats.PurgedTombstones++
		}
	}
	return len(task.tombstones) == 0
}
