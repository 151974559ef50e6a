package benchmark

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// One node's share of the fleet.
const (
	benchmarkRecordCount = 25000
	benchmarkValueBytes  = 1024
)

// shardedMap is what a server would use if it needed no other node.
type shardedMap struct {
	seed   maphash.Seed
	shards [256]mapShard
}

type mapShard struct {
	mutex  sync.RWMutex
	values map[string]string
}

func newShardedMap(keys []string) *shardedMap {
	m := &shardedMap{seed: maphash.MakeSeed()}
	for index := range m.shards {
		m.shards[index].values = map[string]string{}
	}
	for _, key := range keys {
		m.findShard(key).values[key] = strings.Repeat("v", benchmarkValueBytes)
	}
	return m
}

func (m *shardedMap) findShard(key string) *mapShard {
	return &m.shards[maphash.String(m.seed, key)%uint64(len(m.shards))]
}

func (m *shardedMap) getValue(key string) string {
	shard := m.findShard(key)
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	return shard.values[key]
}

// runConcurrently calls run for each index below count.
func runConcurrently(b *testing.B, count int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(256)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(b, group.Wait())
}

func loadRecords(b *testing.B, node *roamkv.Node, firstNumber, count int) (keys []string, handles []*roamkv.Handle) {
	keys, handles = make([]string, count), make([]*roamkv.Handle, count)
	runConcurrently(b, count, func(index int) (err error) {
		keys[index] = fmt.Sprint("device:", firstNumber+index)
		handles[index], err = node.Acquire(b.Context(), keys[index])
		return err
	})
	overwriteRecords(b, handles, 1)
	return keys, handles
}

func overwriteRecords(b *testing.B, handles []*roamkv.Handle, passCount int) {
	value := strings.Repeat("v", benchmarkValueBytes)
	runConcurrently(b, passCount*len(handles), func(index int) error {
		return handles[index%len(handles)].Set(b.Context(), value)
	})
}

// BenchmarkLocalRead compares a read of an owned record with a read of a Go map.
func BenchmarkLocalRead(b *testing.B) {
	node, ctx := testcluster.Start(b, testcluster.Options{Configure: testcluster.EnableLeaseReads}).Node(0), b.Context()
	keys, handles := loadRecords(b, node, 0, benchmarkRecordCount)
	baseline, start := newShardedMap(keys), time.Now()
	run := func(name string, read func(index int) string) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			const stride = 7919 // a prime, so that every record is read out of order
			for index := 0; b.Loop(); index = (index + stride) % benchmarkRecordCount {
				if !strings.HasPrefix(read(index), "v") {
					b.Fatalf("wrong value for %s", keys[index])
				}
			}
		})
	}
	run("handle", func(index int) string {
		record, _ := handles[index].Get(ctx)
		return record.Value()
	})
	run("key", func(index int) string {
		record, _ := node.Get(ctx, keys[index])
		return record.Value()
	})
	run("sharded map", func(index int) string { return baseline.getValue(keys[index]) })
	run("sharded map with expiry", func(index int) string {
		if time.Since(start) > time.Hour {
			return ""
		}
		return baseline.getValue(keys[index])
	})
}

// BenchmarkWrite measures 64 concurrent writers per core on three nodes.
func BenchmarkWrite(b *testing.B) {
	node, ctx := testcluster.Start(b, testcluster.Options{}).Node(0), b.Context()
	_, handles := loadRecords(b, node, 0, benchmarkRecordCount)
	value := strings.Repeat("w", benchmarkValueBytes)
	b.ReportAllocs()
	b.SetParallelism(64)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if err := handles[rand.IntN(len(handles))].Set(ctx, value); err != nil {
				b.Error(err)
				return
			}
		}
	})
}

// BenchmarkTakeover measures the latency of moving one record between two nodes.
func BenchmarkTakeover(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Options{})
	require.NoError(b, cluster.Node(0).Set(b.Context(), "key", strings.Repeat("v", benchmarkValueBytes)))
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		_, err := cluster.Node(index%2).Acquire(b.Context(), "key")
		require.NoError(b, err)
	}
}

// BenchmarkBareMove moves records between three nodes at saturation, with no
// write, and reports the CPU time of all three for each move.
func BenchmarkBareMove(b *testing.B) {
	measureMoves(b, func(node *roamkv.Node, key string, _ uint64) error {
		_, err := node.Acquire(b.Context(), key)
		return err
	})
}

// BenchmarkMoveAndWrite is a move that also commits a generation and a first write.
func BenchmarkMoveAndWrite(b *testing.B) {
	changes := []roamkv.Change{roamkv.Set(strings.Repeat("v", benchmarkValueBytes))}
	measureMoves(b, func(node *roamkv.Node, key string, generation uint64) error {
		_, _, err := node.AcquireAndApply(b.Context(), key, changes, roamkv.WithGeneration(generation))
		return err
	})
}

// measureMoves moves every record to the next node in each iteration.
func measureMoves(b *testing.B, move func(node *roamkv.Node, key string, generation uint64) error) {
	cluster := testcluster.Start(b, testcluster.Options{})
	keys, _ := loadRecords(b, cluster.Node(0), 0, benchmarkRecordCount)
	const callerCount = 256
	start, passCount := readCPUTime(b), 0
	for b.Loop() {
		passCount++
		runConcurrently(b, callerCount, func(first int) (err error) {
			for index := first; index < len(keys) && err == nil; index += callerCount {
				err = move(cluster.Node(passCount%cluster.Len()), keys[index], uint64(passCount))
			}
			return err
		})
	}
	b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(passCount*len(keys)), "cpu-µs/move")
}
