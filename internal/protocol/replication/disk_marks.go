package replication

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// The store's sync marks say how old its data is (R6, R8):
//
//	partition's mark    number                    the node has copied the partition under number
//	                    number | erasedFlag       it has erased its stale data under number or found its disk old, and has not copied since
//	one further mark    process                   the first process that ran on this disk
//	DiskEpochIndex      epoch                     a recent map that the node has installed

const (
	erasedFlag = 1 << 62
	// DiskEpochIndex follows the other marks of any cluster.
	DiskEpochIndex = 1<<16 + 1
)

// diskEpoch tracks the mark at DiskEpochIndex.
type diskEpoch struct {
	// stored is durable once the store has synced position, and synced is durable already.
	stored, position, synced uint64
}

// GetDiskEpoch returns an epoch that the disk has durably stored, or 0 if it has no marks (R8).
// isKnown is false until the first sync of marks that exist.
func (v *Voter) GetDiskEpoch() (epoch uint64, isKnown bool) {
	return v.diskEpoch.synced, v.diskEpoch.synced != 0 || v.diskEpoch.stored == 0
}

// loadDiskMarks takes a disk for a new one if a set expects a later epoch of it. Only a reported
// epoch is certain to have been durable, so only that also overrides the partition's mark.
func (v *Voter) loadDiskMarks() {
	if v.config.voterShard.Index > 0 {
		return
	}
	v.firstProcess = clustermap.Incarnation(v.store.GetSyncMark(v.getFirstProcessIndex()))
	v.diskEpoch = diskEpoch{stored: v.store.GetSyncMark(DiskEpochIndex), position: v.store.Position()}
	member := v.clusterMap.FindMember(v.self)
	for partition, configuration := range v.clusterMap.Partitions {
		for replica := range configuration.ListReplicas() {
			if replica.Name != member.Name || replica.Process == member.GetProcess() {
				continue
			}
			if max(replica.SyncMark, replica.ReportedEpoch) > v.diskEpoch.stored {
				v.firstProcess = 0
			}
			if replica.ReportedEpoch > v.diskEpoch.stored && v.getMarks(clustermap.PartitionID(partition)).SyncMark != 0 {
				v.store.SetSyncMark(uint32(partition), v.store.GetSyncMark(uint32(partition))|erasedFlag)
			}
		}
	}
}

// updateDiskMarks writes the marks of the whole disk in the first shard, which installs each map before the others.
func (v *Voter) updateDiskMarks() {
	if v.config.voterShard.Index > 0 {
		v.firstProcess = clustermap.Incarnation(v.store.GetSyncMark(v.getFirstProcessIndex()))
		return
	}
	v.updateFirstProcess()
	v.updateDiskEpoch()
}

// updateDiskEpoch follows updateFirstProcess, so that an old disk is marked as new before it loses its old epoch.
func (v *Voter) updateDiskEpoch() {
	epoch, stored := v.clusterMap.Epoch, v.diskEpoch.stored
	if v.firstProcess == 0 {
		epoch = 0
	}
	if epoch != stored && (epoch == 0 || stored < v.member.JoinEpoch || epoch >= stored+clustermap.DiskEpochInterval) {
		v.store.SetSyncMark(DiskEpochIndex, epoch)
		v.diskEpoch = diskEpoch{stored: epoch, position: v.store.Position(), synced: min(v.diskEpoch.synced, epoch)}
	}
}

// getFirstProcessIndex returns the index of the mark that follows those of the partitions.
func (v *Voter) getFirstProcessIndex() uint32 { return uint32(len(v.partitions)) }

func (v *Voter) getMarks(partition clustermap.PartitionID) clustermap.DiskMarks {
	marks := clustermap.DiskMarks{FirstProcess: v.firstProcess}
	if mark := v.store.GetSyncMark(uint32(partition)); mark&erasedFlag == 0 {
		marks.SyncMark = mark
	}
	return marks
}

// updateFirstProcess marks a new disk. A failed disk that has nothing to keep loses
// the mark, because a full store frees its space only once it is empty.
func (v *Voter) updateFirstProcess() {
	first := v.firstProcess
	if v.isClearingFailedDisk() {
		first = 0
	} else if first == 0 && v.clusterMap.HasReplicaSets() {
		first = v.member.GetProcess()
	}
	if first != v.firstProcess {
		v.firstProcess = first
		v.store.SetSyncMark(v.getFirstProcessIndex(), uint64(first))
		v.awaitedPosition = v.store.Position()
	}
}

// hasMissedPurge reports whether the store may have a record whose tombstone the others have purged (R6), or that they have lost (R23).
func (v *Voter) hasMissedPurge(partition clustermap.PartitionID) bool {
	configuration := v.clusterMap.Partitions[partition]
	return configuration.HasSets && v.store.GetSyncMark(uint32(partition))&^erasedFlag < configuration.GetMinSyncMark(v.member.Name)
}

// getHeader is Store.GetHeader, except that stale data counts as absent.
func (v *Voter) getHeader(partition clustermap.PartitionID, key string) (header versioned.Header, found bool) {
	if v.partitions[partition].isStale {
		return header, false
	}
	return v.store.GetHeader(uint32(partition), key)
}

// eraseStaleData precedes every mutation of a partition. The mark is durable before whatever follows it.
func (v *Voter) eraseStaleData(partition clustermap.PartitionID) {
	state := &v.partitions[partition]
	if !state.isStale {
		return
	}
	v.stats.DiscardedCopies += uint64(v.store.GetSummary(uint32(partition)).KeyCount)
	v.store.RemoveAll(uint32(partition))
	v.store.SetSyncMark(uint32(partition), v.clusterMap.Partitions[partition].ConfigNumber|erasedFlag)
	state.isStale = false
	state.expiry.lowerCheckTime(0)
}

// reportEmptyDisk tells the leader if readers of partition count on this node's disk in vain (R8).
func (v *Voter) reportEmptyDisk(partition clustermap.PartitionID) {
	configuration := v.clusterMap.Partitions[partition]
	// The report would replace that of a finished copy.
	hasCopied := v.partitions[partition].copiedNumber == configuration.ConfigNumber
	if configuration.HasSets && !hasCopied && v.servesReads(configuration) && v.clusterMap.HasUnreportedEmptyDisk(configuration, v.makeSource(partition)) {
		v.host.ReportSync(partition, configuration.ConfigNumber, true)
	}
}

func (v *Voter) makeSource(partition clustermap.PartitionID) clustermap.Source {
	return clustermap.Source{Member: v.member, Marks: v.getMarks(partition)}
}
