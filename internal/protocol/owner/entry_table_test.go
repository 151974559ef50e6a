package owner

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestEntryFitsItsSizeClass(t *testing.T) {
	require.LessOrEqual(t, unsafe.Sizeof(entry{}), uintptr(160), "put what only a busy record needs in pipeline or contention")
}

func TestEntryTableMatchesMapAndReadersFindOnlyTheirKey(t *testing.T) {
	const keyCount = 760 // nearly fills 1,024 slots
	var table entryTable
	var isDone atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for number := 0; !isDone.Load(); number++ {
			key := strconv.Itoa(number % keyCount)
			if e := table.find(key); e != nil && e.key != key {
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
			expected[key] = &entry{key: key}
			table.add(expected[key])
		} else if random.IntN(8) == 0 {
			table.remove(e)
			delete(expected, key)
		}
	}
}
