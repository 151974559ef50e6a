package presence

import (
	"fmt"
	"testing"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// BenchmarkWithMap has the part of each map's installation that precedes the data layers'.
func BenchmarkWithMap(b *testing.B) {
	const memberCount, zoneCount = 48, 3
	next := clustermap.New(clustermap.Settings{PartitionCount: 4096})
	for index := range memberCount {
		next.Members = append(next.Members, clustermap.Member{Incarnation: clustermap.Incarnation(index + 1), Zone: fmt.Sprint("zone-", index%zoneCount)})
	}
	for id := range next.Partitions {
		next.Partitions[id] = &clustermap.Partition{Home: 1, ConfigNumber: 1, HasSets: true}
		for slot := range clustermap.ReplicaCount {
			next.Partitions[id].Voters = append(next.Partitions[id].Voters, next.Members[(id*zoneCount+slot)%memberCount].MakeReplica())
		}
	}
	timeline := NewTimeline(time.Second).WithMap(next)
	for b.Loop() {
		timeline.WithMap(next)
	}
}
