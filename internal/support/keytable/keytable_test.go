package keytable

import (
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type fields [MaxFieldCount]uint64

func decodeRow(row Row) (decoded fields) {
	row.Decode(decoded[:])
	return decoded
}

func collectRows(table *Table) map[string]fields {
	collected := map[string]fields{}
	for key, row := range table.All() {
		collected[key] = decodeRow(row)
	}
	return collected
}

func TestTableMatchesMap(t *testing.T) {
	t.Run("long keys", func(t *testing.T) { requireMatchWithMap(t, 500, 64) })
	t.Run("extensions", func(t *testing.T) { requireMatchWithMap(t, 3000, 4) })
}

func requireMatchWithMap(t *testing.T, keyCount, repeatLimit int) {
	random := rand.New(rand.NewPCG(1, 2))
	var table Table
	expected := map[string]fields{}
	for step := range 200_000 {
		// Key 0 is empty, and the longest have a length of two bytes.
		number := random.IntN(keyCount)
		key := strings.Repeat(strconv.Itoa(number), number%repeatLimit)
		row, found := table.Get(key)
		expectedFields, isExpected := expected[key]
		require.Equal(t, isExpected, found)
		require.Equal(t, expectedFields, decodeRow(row))

		if deletePercent := []int{10, 50, 100}[step/5000%3]; random.IntN(100) < deletePercent {
			table.Delete(key)
			delete(expected, key)
		} else {
			var added fields
			for index := range random.IntN(MaxFieldCount + 1) {
				added[index] = random.Uint64() >> random.IntN(72)
			}
			table.Put(key, added[:]...)
			expected[key] = added
		}
		require.Equal(t, len(expected), table.Len())
		if step%1000 == 0 {
			require.Equal(t, expected, collectRows(&table))
		}
	}
}

func TestLargestRowFits(t *testing.T) {
	largest := fields(slices.Repeat([]uint64{math.MaxUint64}, MaxFieldCount))
	var table Table
	expected := map[string]fields{}
	for keyLength := range rowAlignment {
		key := strings.Repeat("k", keyLength)
		table.Put(key, largest[:]...)
		expected[key] = largest
	}
	require.Equal(t, expected, collectRows(&table))
}

func TestIterationMayDeleteAndKeepKeys(t *testing.T) {
	var table Table
	var expected, visited []string
	for number := range 1000 {
		expected = append(expected, strconv.Itoa(number))
		table.Put(expected[number], uint64(number))
	}
	for key := range table.All() {
		if visited = append(visited, key); key != "7" {
			table.Delete(key)
		}
	}
	require.Equal(t, []string{"7"}, slices.Collect(maps.Keys(collectRows(&table))))
	require.Less(t, cap(table.rows), 64, "the memory of deleted rows is released")
	table.Put("another", 1)
	require.Equal(t, expected, visited)
}

func TestOverwriteDoesNotAllocate(t *testing.T) {
	var table Table
	table.Put("key", 1000, 2)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		table.Put("key", 3, 4)
		row, _ := table.Get("key")
		decodeRow(row)
	}))
}

func countAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestGrowthAllocatesFewCopies(t *testing.T) {
	keys := make([]string, 10_000)
	for number := range keys {
		keys[number] = "device:" + strconv.Itoa(1_000_000+number)
	}
	var table Table
	allocatedBytes := countAllocatedBytes(func() {
		for _, key := range keys {
			table.Put(key, math.MaxUint64, math.MaxUint64)
		}
	})
	// Under the race detector, slices.Grow allocates twice.
	const blockBytes = 1 << 20
	allocationsPerBlock := countAllocatedBytes(func() { runtime.KeepAlive(allocateBlock(blockBytes)) }) / blockBytes
	capacityBytes := 0
	for _, block := range table.listBlocks() {
		capacityBytes += cap(block)
	}
	require.Less(t, capacityBytes, table.CountRowBytes()*9/8)
	require.Less(t, allocatedBytes/allocationsPerBlock, 4*table.CountRowBytes())
}
