package replication

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file keeps copies and large writes out of the disk's reserve (R27).

func hasExhaustedMember(clusterMap *clustermap.Map) bool {
	return slices.ContainsFunc(clusterMap.Members, func(member clustermap.Member) bool { return member.DiskSpace >= clustermap.SpaceExhausted })
}

// followDiskSpace ends or resumes the copies of the partitions that this node lacks. They wait until the map
// has its level, because the same change takes it out of the sets for which it has no room.
func (v *Voter) followDiskSpace() {
	space := v.store.GetDiskSpace()
	pausesCopies := space >= clustermap.SpaceExhausted || space > v.member.DiskSpace
	if pausesCopies == v.pausesCopies {
		return
	}
	v.pausesCopies = pausesCopies
	for partition, configuration := range v.listPartitions() {
		if len(configuration.ClosedSets) > 0 {
			v.updateCopy(partition)
		}
	}
	v.sortCopies()
}

// lacksRoomForCopy is false for a member of the last copy, which fetches only the differences.
func (v *Voter) lacksRoomForCopy(configuration *clustermap.Partition) bool {
	return v.pausesCopies && configuration.HasSets && !namesNode(configuration.GetCopiedSet(), v.member.Name)
}

func (m *FetchReply) countBytes() (byteCount int) {
	for index := range m.Entries {
		byteCount += m.Entries[index].countBytes()
	}
	return byteCount
}

// lacksRoomFor reports whether the voter must drop data of byteCount, until the owners and the leader have
// learnt of the shortage. Those of an earlier release cannot, and only a failed disk leaves its sets.
func (v *Voter) lacksRoomFor(byteCount int) bool {
	return v.store.LacksRoom(byteCount) && v.clusterMap.SharesDiskSpace()
}
