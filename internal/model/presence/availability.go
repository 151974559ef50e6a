package presence

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// availability has the end of each partition's last outage (N6). Timelines share its
// maps, so a change replaces them.
type availability struct {
	// clusterSince is the end of the last outage of the whole cluster, or of the last
	// time about which this process knows nothing.
	clusterSince int64
	// interrupted has the partitions that were unavailable in any map since the last
	// grant. The value says whether the partition still is.
	interrupted map[clustermap.PartitionID]bool
	// recoveredAt has the end of the earlier outages, of which lastRecoveredAt is the latest.
	recoveredAt     map[clustermap.PartitionID]int64
	lastRecoveredAt int64
}

func (a *availability) getStart(partition clustermap.PartitionID) int64 {
	if _, isInterrupted := a.interrupted[partition]; isInterrupted {
		return Never
	}
	return max(a.clusterSince, a.recoveredAt[partition])
}

// getCommonStart returns the latest getStart of all partitions.
func (a *availability) getCommonStart() int64 {
	if len(a.interrupted) > 0 {
		return Never
	}
	return max(a.clusterSince, a.lastRecoveredAt)
}

// installMap interrupts the partitions in unavailable, or all if isClusterBlocked.
func (a *availability) installMap(next *clustermap.Map, unavailable []clustermap.PartitionID, isClusterBlocked bool) {
	interrupted := map[clustermap.PartitionID]bool{}
	for id := range a.interrupted {
		interrupted[id] = false
	}
	for _, id := range unavailable {
		interrupted[id] = true
	}
	for id := 0; isClusterBlocked && id < len(next.Partitions); id++ {
		interrupted[clustermap.PartitionID(id)] = true
	}
	a.interrupted = interrupted
}

// listUnavailablePartitions returns those in which next lets no acquire commit.
func listUnavailablePartitions(next *clustermap.Map) (unavailable []clustermap.PartitionID) {
	acceptsAcquires := slices.ContainsFunc(next.Members, func(member clustermap.Member) bool { return !member.Draining })
	zoneRule := next.GetZoneRule()
	for id, partition := range next.Partitions {
		if !acceptsAcquires || !canCommit(next, zoneRule, partition) {
			unavailable = append(unavailable, clustermap.PartitionID(id))
		}
	}
	return unavailable
}

// listBlockedLogs returns the sealed logs that lack the holders for a tail (L10).
func listBlockedLogs(clusterMap *clustermap.Map) (blocked []clustermap.LogID) {
	for _, log := range clusterMap.ListSealedLogs() {
		if len(clusterMap.ListAwaitedHolders(log, nil)) > 0 {
			blocked = append(blocked, log.ID)
		}
	}
	return blocked
}

// canCommit reports whether partition has a home, and a write quorum of replicas that can store a write.
func canCommit(clusterMap *clustermap.Map, zoneRule clustermap.ZoneRule, partition *clustermap.Partition) bool {
	return partition.Home != 0 && clusterMap.CanCommit(zoneRule, partition, clusterMap.IsWritable)
}

// confirm ends the outages that are over at the time of grant, and reports whether a start has changed.
func (a *availability) confirm(grant Grant, followsGap bool) bool {
	previous := a.clusterSince
	if followsGap {
		a.clusterSince = Never
	}
	// A gap may have affected only this process, in which case the leader knows better.
	a.clusterSince = min(a.clusterSince, grant.Time, grant.AvailableSince)
	return a.confirmRecoveries(grant.Time) || a.clusterSince != previous
}

func (a *availability) confirmRecoveries(now int64) bool {
	recoveredAt := map[clustermap.PartitionID]int64{}
	for id, isUnavailable := range a.interrupted {
		if !isUnavailable {
			recoveredAt[id] = now
		}
	}
	if len(recoveredAt) == 0 {
		return false
	}
	for id, earlier := range a.recoveredAt {
		recoveredAt[id] = max(recoveredAt[id], earlier)
	}
	a.interrupted, a.recoveredAt, a.lastRecoveredAt = maps.Clone(a.interrupted), recoveredAt, now
	maps.DeleteFunc(a.interrupted, func(_ clustermap.PartitionID, isUnavailable bool) bool { return !isUnavailable })
	return true
}
