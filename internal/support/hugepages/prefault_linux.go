//go:build !roamkv_portable

package hugepages

import (
	"math"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// collapseBatchBytes limits the system calls, after each of which a busy process may be slow to resume the goroutine.
const collapseBatchBytes = 4 * hugePageBytes

// prefaultHeap makes the lowest extensionBytes of contiguous free heap, which the runtime allocates next,
// resident in huge pages. It returns their end, and skips them if that is previousEnd. That happens
// during a collection, until whose end the runtime keeps a large stack for reuse.
func prefaultHeap(previousEnd uintptr) (end uintptr, err error) {
	if end = extendHeap(); end == 0 || end == previousEnd {
		return end, nil
	}
	for start := end - extensionBytes + hugePageBytes; start < end && err == nil; start += collapseBatchBytes {
		err = prefaultRange(start, min(collapseBatchBytes, end-start))
	}
	return end, err
}

// prefaultRange does not change the contents of the range, so the runtime may already be using it.
func prefaultRange(start, length uintptr) error {
	// A collapse requires one resident page in each huge page.
	for address := start; address < start+length; address += hugePageBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, smallPageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return errno
		}
	}
	touchFreeHugePages(int(length))
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, length, unix.MADV_COLLAPSE); errno != 0 && errno != unix.EAGAIN {
		return errno
	}
	return nil
}

// extendHeap makes the runtime map extensionBytes of contiguous free heap, and returns their end, rounded down
// to a huge page. It returns 0 if the application has lowered the limit of stacks.
//
// The runtime maps its heap only just before the first use, which discards earlier pages and advice. A goroutine's
// stack is the one allocation from that heap that the collector does not count, and that is freed without a collection.
func extendHeap() uintptr {
	// The runtime has no other getter, and aborts the process if a stack exceeds the limit.
	maxStackBytes := debug.SetMaxStack(math.MaxInt32)
	if debug.SetMaxStack(maxStackBytes); maxStackBytes < extensionBytes {
		return 0
	}
	ends := make(chan uintptr, 1)
	go func() { ends <- growStack(false) }()
	return <-ends &^ (hugePageBytes - 1)
}

// growStack has a frame that only a stack of extensionBytes can hold. It writes only to the
// top of that, whose address it returns. isFrameUsed is always false.
//
//go:noinline
//go:norace
func growStack(isFrameUsed bool) uintptr {
	if isFrameUsed {
		makeFrame()
	}
	return uintptr(unsafe.Pointer(&isFrameUsed))
}

//go:noinline
func makeFrame() (result [extensionBytes / 2]byte) { return result }
