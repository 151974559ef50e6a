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
// must replace another node. That is deferred or a full copy, and a power cut would keep clients from every voter meanwhile.
func (v *Voter) mayServeBeforeCopy(partition clustermap.PartitionID) bool {
	configuration := v.clusterMap.Partitions[partition]
	return v.partitions[partition].syncedNumber != 0 && v.hasReplacedSource(configuration) && v.clusterMap.CanRead(configuration)
}

// hasReplacedSource reports whether a node that took part in the last copy is absent or no voter.
func (v *Voter) hasReplacedSource(configuration *clustermap.Partition) bool {
	return len(configuration.ClosedSets) > 0 && slices.ContainsFunc(configuration.GetCopiedSet(), func(replica clustermap.Replica) bool {
		return v.clusterMap.FindNode(&replica) == nil || !namesNode(configuration.Voters, replica.Name)
	})
}

// needsCatchUp reports whether this node copies partition although the leader defers the copy.
func (v *Voter) needsCatchUp(partition clustermap.PartitionID) bool {
	configuration := v.clusterMap.Partitions[partition]
	return v.partitions[partition].copiedNumber == 0 && v.hasReplacedSource(configuration) && v.namesEarlierIncarnation(configuration)
}

// delaysReadiness reports whether this process has yet to make its first copy of a partition that an earlier one had
// copied. That fetches only the differences, and until then the node takes no devices from the others.
func (v *Voter) delaysReadiness(task *copyTask) bool {
	state := &v.partitions[task.partition]
	if state.copiedNumber != 0 || state.isStale || v.getMarks(task.partition).SyncMark == 0 {
		return false
	}
	for replica := range task.configuration.ListReplicas() {
		if replica.Name == v.member.Name && replica.HasRestarted(v.member) {
			return true
		}
	}
	return false
}

// delaysFormerVoter reports whether a node outside the open set awaits the removal of a closed set, to finish
// its drain or to be ready after a restart. It makes no copy that could end that wait.
func (v *Voter) delaysFormerVoter(configuration *clustermap.Partition) bool {
	for replica := range configuration.ListReplicas() {
		member := v.clusterMap.FindNode(replica)
		if member == nil || namesNode(configuration.Voters, replica.Name) {
			continue
		}
		if member.Draining || replica.HasRestarted(member) {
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
