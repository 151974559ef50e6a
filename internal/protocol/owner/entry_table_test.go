package owner

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestEntryFitsItsSizeClass(t *testing.T) {
	require.LessOrEqual(t, unsafe.Sizeof(Handle{}), uintptr(80), "the public handle, which adds 32 bytes, fills the size class of 112")
	require.LessOrEqual(t, unsafe.Sizeof(entry{}), uintptr(160), "put what only a busy record needs in pipeline or contention")
}

func TestEntryTableMatchesMapAndReadersFindOnlyTheirKey(t *testing.T) {
	const keyCount = 760
	var table entryTable
	var isDone atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for number := 0; !isDone.Load(); number++ {
			key := strconv.Itoa(number % keyCount)
			if e := table.findConcurrently(key); e != nil && e.key != key {
				t.Errorf("a lookup of %q found %q", key, e.key)
			}
		}
	})
	defer reader.Wait()
	defer isDone.Store(true)

	random := rand.New(rand.NewPCG(1, 2))
	expected := map[string]*entry{}
	for range 200_000 {
		key := strconv.Itoa(random.IntN(keyCount))
		e := table.find(key)
		require.Same(t, expected[key], e)
		if e == nil {
			expected[key] = &entry{key: key, partition: clustermap.PartitionID(len(key))}
			table.add(expected[key])
		} else if random.IntN(8) == 0 {
			table.remove(e)
			delete(expected, key)
		}
	}
}

func TestCursorReachesEveryRemainingEntryWhileOthersComeAndGo(t *testing.T) {
	const remainingCount = 200
	var table entryTable
	var transient []*entry
	random := rand.New(rand.NewPCG(3, 4))
	addEntry := func(key string) *entry {
		e := &entry{key: key, partition: clustermap.PartitionID(3 * random.IntN(5))}
		table.add(e)
		return e
	}
	unvisited := map[*entry]bool{}
	for number := range remainingCount {
		unvisited[addEntry("remaining"+strconv.Itoa(number))] = true
		transient = append(transient, addEntry("first"+strconv.Itoa(number)))
	}

	var cursor entryCursor
	for number := range 2 * table.count {
		delete(unvisited, table.takeNext(&cursor))
		index := random.IntN(len(transient))
		table.remove(transient[index])
		transient[index] = addEntry(strconv.Itoa(number))
	}

	require.Empty(t, unvisited)
}

func TestHintNeverReplacesLookup(t *testing.T) {
	var shard, otherShard Shard
	addEntry := func(owner *Shard, key string) *entry {
		added := &entry{shard: owner, key: key}
		owner.entries.add(added)
		return added
	}
	removed := addEntry(&shard, "key")
	shard.entries.remove(removed)
	current, ofOtherKey := addEntry(&shard, "key"), addEntry(&shard, "other")
	for _, hint := range []*entry{nil, removed, addEntry(&otherShard, "key"), ofOtherKey, current} {
		shard.entries.setRecent(hint)
		require.Same(t, current, shard.entries.find("key"))
	}
	shard.entries.remove(current)
	require.Nil(t, shard.entries.find("key"))
}
