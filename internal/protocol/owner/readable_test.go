package owner

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestReadableRecordDistinguishesEmptyFromAbsent(t *testing.T) {
	var readable readableRecord
	_, isPresent := readable.load()
	require.False(t, isPresent)
	for _, expected := range []record.Record{"", "value"} {
		readable.store(expected, true)
		actual, isPresent := readable.load()
		require.True(t, isPresent)
		require.Equal(t, expected, actual)
		readable.clear()
		_, isPresent = readable.load()
		require.False(t, isPresent)
	}
}

func TestHiddenRecordIsKeptForTheWriter(t *testing.T) {
	var readable readableRecord
	readable.store("value", false)
	for _, isVisible := range []bool{false, true, false} {
		readable.setVisible(isVisible)
		_, isPresent := readable.load()
		require.Equal(t, isVisible, isPresent)
		require.Equal(t, record.Record("value"), readable.get())
	}
}

func TestReadableRecordNeverMixesTwoStores(t *testing.T) {
	values := []record.Record{"a", record.Record(strings.Repeat("b", 100))}
	var readable readableRecord
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer isStopped.Store(true)
	writer.Go(func() {
		for index := 0; !isStopped.Load(); index++ {
			readable.store(values[index%len(values)], true)
			if index%64 < len(values) {
				runtime.Gosched()
			}
		}
	})
	for loadCount := 0; loadCount < 200_000; {
		if value, isPresent := readable.load(); isPresent {
			require.True(t, slices.Contains(values, value), "loaded a record of %d bytes that was never stored", len(value))
			loadCount++
		}
	}
}
