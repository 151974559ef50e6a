package replication

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// A restarted node's disk may be old without any sign of it. So the node is not ready
// until it has every write again, or no reader depends on that disk (R21).

// HasCaughtUp reports whether another node's disk may now be replaced by an old copy.
func (v *Voter) HasCaughtUp() bool {
	for partition, configuration := range v.listPartitions() {
		if v.namesEarlierIncarnation(configuration) && !v.mayServeBeforeCopy(partition) {
			return false
		}
	}
	return true
}

func (v *Voter) namesEarlierIncarnation(configuration *clustermap.Partition) bool {
	for replica := range configuration.ListReplicas() {
		if replica.Name == v.member.Name && replica.Incarnation != v.self {
			return true
		}
	}
	return false
}

// mayServeBeforeCopy reports whether this node has copied partition, and the other voters' copy
// must replace an absent node. Waiting for that would keep clients from every voter after a power cut.
func (v *Voter) mayServeBeforeCopy(partition clustermap.PartitionID) bool {
	configuration := v.clusterMap.Partitions[partition]
	return v.partitions[partition].syncedNumber != 0 && v.hasAbsentSource(configuration) && v.clusterMap.CanRead(configuration)
}

func (v *Voter) hasAbsentSource(configuration *clustermap.Partition) bool {
	return len(configuration.ClosedSets) > 0 &&
		slices.ContainsFunc(configuration.GetCopiedSet(), func(replica clustermap.Replica) bool { return v.clusterMap.FindNode(&replica) == nil })
}

// needsCatchUp reports whether this node copies partition although the leader defers the copy.
func (v *Voter) needsCatchUp(partition clustermap.PartitionID) bool {
	configuration := v.clusterMap.Partitions[partition]
	return v.partitions[partition].copiedNumber == 0 && v.hasAbsentSource(configuration) && v.namesEarlierIncarnation(configuration)
}

// delaysReadiness reports whether this process has yet to make its first copy of a partition that an earlier one had
// copied. That fetches only the differences, and until then the node takes no devices from the others.
func (v *Voter) delaysReadiness(task *copyTask) bool {
	state := &v.partitions[task.partition]
	if state.copiedNumber != 0 || state.isStale || v.getMarks(task.partition).SyncMark == 0 {
		return false
	}
	for replica := range task.configuration.ListReplicas() {
		if replica.Name == v.member.Name && replica.Process != v.member.GetProcess() && replica.Incarnation != v.self {
			return true
		}
	}
	return false
}

// reportSyncedCopy tells the leader of a durable copy under the present number, if the leader awaits that (R5).
func (v *Voter) reportSyncedCopy(partition clustermap.PartitionID) {
	configuration := v.clusterMap.Partitions[partition]
	if v.partitions[partition].syncedNumber == configuration.ConfigNumber && (configuration.IsCopying || !configuration.HasSets) {
		v.host.ReportSync(partition, configuration.ConfigNumber, false)
	}
}
