//go:build !roamkv_portable

package hugepages

import (
	"bytes"
	"errors"
	"runtime/debug"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// This test fails if a Go release changes how the runtime allocates or frees stacks.
func TestExtensionIsFreeHeapThatTheCollectorDoesNotCount(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	debug.FreeOSMemory()
	before := readHeapSample(0)

	end := extendHeap()

	require.Eventually(t, func() bool {
		return readHeapSample(0).free >= extensionBytes-hugePageBytes
	}, time.Minute, time.Millisecond)
	after := readHeapSample(0)
	require.Less(t, after.objects, before.objects+extensionBytes/4)
	require.Less(t, after.stacks, before.stacks+extensionBytes/4)
	heapStart, heapEnd, err := findMapping(uintptr(unsafe.Pointer(heapAnchor)))
	require.NoError(t, err)
	require.LessOrEqual(t, heapStart, end-extensionBytes+hugePageBytes)
	require.LessOrEqual(t, end, heapEnd)
}

func TestExtensionRespectsLoweredStackLimit(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(extensionBytes - 1))
	require.Zero(t, extendHeap())
	require.Equal(t, extensionBytes-1, debug.SetMaxStack(extensionBytes))
	require.NotZero(t, extendHeap())
}

func TestPrefaultKeepsContents(t *testing.T) {
	if !isOnRequest() {
		t.Skip("transparent huge pages are not in the mode madvise")
	}
	mapping, err := unix.Mmap(-1, 0, 3*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	aligned, expected := alignToHugePage(mapping)[:2*hugePageBytes], make([]byte, 2*hugePageBytes)
	copy(aligned, "in use")
	copy(expected, "in use")

	start := uintptr(unsafe.Pointer(&aligned[0]))
	if err = prefaultRange(start, 2*hugePageBytes); errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel does not support MADV_COLLAPSE")
	}
	// A kernel without a free huge page refuses, and so does one that holds a reference to a small page.
	for attempt := 0; readPresentPageCount(t, start+hugePageBytes) != hugePageBytes/smallPageBytes; attempt++ {
		if err = prefaultRange(start, 2*hugePageBytes); attempt == 100 {
			require.Error(t, err)
			t.Skip("the kernel has no free huge page")
		}
	}
	require.True(t, bytes.Equal(expected, aligned))
}
