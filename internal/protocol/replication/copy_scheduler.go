package replication

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// copyScheduler throttles the copies of a Voter (R5).
type copyScheduler struct {
	// active holds at most CopyWindow tasks, and waiting the others.
	active, waiting []*copyTask
	// unsynced holds, in order of position, the sync marks that await a sync.
	unsynced       []unsyncedMark
	budget         workBudget
	lastExchangeID uint64
	// indexes serve this node's own copies, and those for which it is a source.
	indexes map[clustermap.PartitionID]*hashIndex
	pace    copyPace
	fetched unsyncedCopies
}

type unsyncedMark struct {
	partition        clustermap.PartitionID
	number, position uint64
}

// updateCopy queues the partition's copy if this node has yet to make it, and again if its sources
// have changed. A copy that lacks sources is dropped, so that it takes no slot of the window.
func (v *Voter) updateCopy(partition clustermap.PartitionID) {
	state, configuration := &v.partitions[partition], v.clusterMap.Partitions[partition]
	isRequested := configuration.IsCopying || v.needsCatchUp(partition)
	isDue := clustermap.HasReplica(configuration.Next, v.self) || isRequested && clustermap.HasReplica(configuration.Voters, v.self) &&
		state.copiedNumber != configuration.ConfigNumber && (configuration.IsNew || v.clusterMap.CanRead(configuration))
	if !isDue || v.lacksRoomForCopy(configuration) {
		state.copy = nil
	} else if task := v.newCopyTask(partition); state.copy == nil || !slices.Equal(state.copy.peers, task.peers) {
		state.copy, v.copies.waiting = task, append(v.copies.waiting, task)
	}
}

// sortCopies drops abandoned tasks, and moves first those that are urgent.
func (v *Voter) sortCopies() {
	v.copies.active = slices.DeleteFunc(v.copies.active, v.isCopyOver)
	var urgent, others []*copyTask
	for _, task := range v.copies.waiting {
		switch {
		case v.isCopyOver(task):
		case !v.isCopyUrgent(task):
			others = append(others, task)
		default:
			urgent = append(urgent, task)
		}
	}
	v.copies.waiting = slices.Concat(urgent, others)
}

func (v *Voter) isCopyOver(task *copyTask) bool { return v.partitions[task.partition].copy != task }

// canCommit reports whether writes commit during the copy.
func (v *Voter) canCommit(configuration *clustermap.Partition) bool {
	return v.clusterMap.CanCommit(v.zoneRule, configuration, v.clusterMap.IsWritable)
}

// advanceCopies steps tasks until all in the window await a reply, the budget
// is spent or the disk is backlogged.
func (v *Voter) advanceCopies() {
	v.followDiskSpace()
	copies := &v.copies
	for len(copies.active)+len(copies.waiting) > 0 && !copies.budget.isExhausted() && !v.store.IsBacklogged() && !v.awaitsSyncOfCopies() {
		index := slices.IndexFunc(copies.active, func(task *copyTask) bool { return task.exchangeID == 0 })
		switch {
		case index >= 0:
			v.stepCopy(copies.active[index])
		case len(copies.waiting) > 0 && len(copies.active) < v.config.CopyWindow:
			copies.active = append(copies.active, copies.waiting[0])
			copies.waiting[0], copies.waiting = nil, copies.waiting[1:]
		default:
			return
		}
	}
}

// requeueOverdueCopies repeats the comparison of each task that timed out, or restarts its page if it was fetching.
// The task leaves the window, so that a dead source cannot block the others.
func (v *Voter) requeueOverdueCopies(now time.Duration) {
	v.copies.active = slices.DeleteFunc(v.copies.active, func(task *copyTask) bool {
		if task.exchangeID == 0 || now < task.deadline {
			return false
		}
		v.stats.CopyTimeouts++
		task.recordTimeout()
		if task.exchangeID = 0; task.page.compared {
			task.page = copyPage{}
		}
		task.timeout = max(task.timeout, min(2*task.timeout, v.config.MaxCopyTimeout))
		v.copies.waiting = append(v.copies.waiting, task)
		return true
	})
}

// beginExchange makes task wait for the replies to a new request.
func (v *Voter) beginExchange(task *copyTask) Exchange {
	v.copies.lastExchangeID++
	v.awaitExchange(task, v.copies.lastExchangeID)
	return Exchange{Partition: task.partition, ConfigNumber: task.configuration.ConfigNumber, ID: task.exchangeID}
}

func (v *Voter) awaitExchange(task *copyTask, exchangeID uint64) {
	task.exchangeID, task.deadline = exchangeID, v.host.Now().Monotonic+task.timeout
}

// findCopyTask returns the task that awaits exchange, or nil. Copy data under
// another number is discarded (R2).
func (v *Voter) findCopyTask(exchange Exchange) *copyTask {
	if int(exchange.Partition) >= len(v.partitions) {
		return nil
	}
	task := v.partitions[exchange.Partition].copy
	if task == nil || task.configuration.ConfigNumber != exchange.ConfigNumber || task.exchangeID == 0 || task.exchangeID != exchange.ID {
		return nil
	}
	return task
}

func (v *Voter) endCopy(task *copyTask) {
	v.partitions[task.partition].copy = nil
	v.copies.active = slices.DeleteFunc(v.copies.active, v.isCopyOver)
}

// writeSyncMark completes a copy. The store makes mutations durable in order,
// so the mark never reaches the disk before the data and removals (R5).
func (v *Voter) writeSyncMark(task *copyTask) {
	v.assertIsCurrent(task)
	number := task.configuration.ConfigNumber
	v.endCopy(task)
	v.partitions[task.partition].copiedNumber = number
	if !task.configuration.HasSets || task.configuration.IsRepairing() {
		v.copies.budget.spend(v.listTombstones(task.partition, number))
	}
	v.copies.budget.spend(v.recordUnconfirmedCopies(task.partition))
	v.store.SetSyncMark(uint32(task.partition), number)
	v.stats.CopiedPartitions++
	v.copies.unsynced = append(v.copies.unsynced, unsyncedMark{partition: task.partition, number: number, position: v.store.Position()})
}

func (v *Voter) reportSyncedCopies() {
	for len(v.copies.unsynced) > 0 && v.copies.unsynced[0].position <= v.syncedPosition {
		mark := v.copies.unsynced[0]
		v.copies.unsynced = v.copies.unsynced[1:]
		v.partitions[mark.partition].syncedNumber = mark.number
		v.reportSyncedCopy(mark.partition)
	}
}
