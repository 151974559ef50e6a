package owner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// BenchmarkDenseShard reports the longest single call of each kind, during which a shard with 500,000 handles serves nobody.
func BenchmarkDenseShard(b *testing.B) {
	const handleCount, partitionCount = 500_000, 4096
	longest := map[string]time.Duration{}
	measure := func(name string, call func()) {
		startedAt := time.Now()
		call()
		longest[name] = max(longest[name], time.Since(startedAt))
	}
	for b.Loop() {
		c := &testCluster{
			now:        clock.Instant{Monotonic: time.Hour, Wall: 500000 * time.Hour, Cluster: 500000 * time.Hour},
			clusterMap: clustermap.New(clustermap.Settings{PartitionCount: partitionCount, FirstHomeTerm: 1, FormatVersion: wire.Version}),
			timeline:   presence.NewTimeline(maxGrantGap), nodes: map[clustermap.Incarnation]*testNode{},
		}
		moveHomes := func(stride int, members ...clustermap.Member) {
			delta := clustermap.Delta{BaseEpoch: c.clusterMap.Epoch, Members: members}
			for id := 0; id < partitionCount; id += stride {
				partition := clustermap.Partition{Home: homeNode, HomeTerm: delta.BaseEpoch + 1, HomeEpoch: delta.BaseEpoch + 1, ConfigNumber: 2, CopiedConfigNumber: 1}
				delta.Partitions = append(delta.Partitions, clustermap.PartitionChange{ID: clustermap.PartitionID(id), Partition: partition})
			}
			next, err := c.clusterMap.Apply(&delta)
			require.NoError(b, err)
			c.clusterMap = next
		}
		moveHomes(1, clustermap.Member{Incarnation: homeNode, JoinEpoch: 1}, clustermap.Member{Incarnation: nodeA, JoinEpoch: 1})
		c.startNode(nodeA, DefaultConfig())
		shard := c.nodes[nodeA].Shard
		for number := range handleCount {
			var e *entry
			key := fmt.Sprint("device:", number)
			measure("add", func() { e = shard.addEntry(key, 1) })
			shard.setCommitted(e, &versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}})
			shard.handles.attachHandle(e, &Handle{key: key, token: 1})
		}

		measure("stats", func() { shard.Stats() })
		moveHomes(48)
		measure("map", func() { shard.InstallMap(c.clusterMap) })
		measure("expulsion", func() { shard.Close() })
	}
	for name, duration := range longest {
		b.ReportMetric(float64(duration.Microseconds())/1000, name+"-ms")
	}
}
