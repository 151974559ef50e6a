//go:build !roamkv_portable

package hugepages

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func skipPause(time.Duration) (isStopped bool) { return false }

func TestMappingOfAnchorHasLargeAllocations(t *testing.T) {
	allocated := make([]byte, 64*hugePageBytes)
	start, end, err := findMapping(uintptr(unsafe.Pointer(heapAnchor)))
	require.NoError(t, err)
	require.LessOrEqual(t, start, uintptr(unsafe.Pointer(&allocated[0])))
	require.Less(t, uintptr(unsafe.Pointer(&allocated[len(allocated)-1])), end)
	require.Less(t, uint64(end-start), readMetric("/memory/classes/total:bytes")+uint64(len(allocated)/2))
}

func TestCollapseKeepsContentsAndLeavesSparseMemoryAlone(t *testing.T) {
	if !isOnRequest() {
		t.Skip("transparent huge pages are not in the mode madvise")
	}
	mapping, err := unix.Mmap(-1, 0, 3*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	aligned := alignToHugePage(mapping)
	dense, sparse := aligned[:minPresentPageCount*smallPageBytes], aligned[hugePageBytes:][:(minPresentPageCount-1)*smallPageBytes]
	expected := bytes.Repeat([]byte{7}, len(dense))
	copy(dense, expected)
	copy(sparse, expected)
	// A kernel with multi-size huge pages has mapped more than was written.
	require.NoError(t, unix.Madvise(aligned[len(dense):hugePageBytes], unix.MADV_DONTNEED))
	require.NoError(t, unix.Madvise(aligned[hugePageBytes+len(sparse):2*hugePageBytes], unix.MADV_DONTNEED))

	start := uintptr(unsafe.Pointer(&aligned[0]))
	if err = collapseRange(start, start+2*hugePageBytes, skipPause); errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel does not support MADV_COLLAPSE")
	}
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, dense))
	require.Equal(t, minPresentPageCount-1, readPresentPageCount(t, start+hugePageBytes))
	// A kernel without a free huge page refuses.
	for attempt := 0; readPresentPageCount(t, start) != hugePageBytes/smallPageBytes; attempt++ {
		if attempt == 100 {
			require.Error(t, unix.Madvise(aligned[:hugePageBytes], unix.MADV_COLLAPSE))
			t.Skip("the kernel has no free huge page")
		}
		require.NoError(t, collapseRange(start, start+2*hugePageBytes, skipPause))
	}
}

func TestMemoryThatWasOnlyReadIsNotPresent(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) // fails only in a kernel without huge pages
	sparse := alignToHugePage(mapping)[:hugePageBytes]
	sparse[0] = 1
	require.Equal(t, 1, bytes.Count(sparse, []byte{1}))

	require.Equal(t, 1, readPresentPageCount(t, uintptr(unsafe.Pointer(&sparse[0]))))
}

func readPresentPageCount(t *testing.T, address uintptr) int {
	pageMap, err := os.Open("/proc/self/pagemap")
	require.NoError(t, err)
	defer pageMap.Close()
	count, err := countPresentPages(pageMap, address)
	require.NoError(t, err)
	return count
}
