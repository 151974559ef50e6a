//go:build !roamkv_portable

package hugepages

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	smallPageBytes = 4 << 10
	hugePageBytes  = 2 << 20
	// minPresentPageCount of a huge page's small pages must be resident, so the process grows by at most a 32nd.
	minPresentPageCount = hugePageBytes / smallPageBytes * 31 / 32
	// An entry of /proc/self/pagemap describes one small page.
	pageEntryBytes = 8
	// presentBits are "present" and "exclusively mapped". The shared zero page, which a read of untouched memory maps, lacks the latter.
	presentBits = 1<<63 | 1<<56
	// minWorkTime precedes each pause, which a timer could not make shorter.
	minWorkTime = 500 * time.Microsecond
)

// heapAnchor is on the heap, because its size is no constant.
var heapAnchor = &make([]byte, os.Getpagesize())[0]

// wasCollapsed is guarded by passMutex. A repeated collapse costs nothing, unless the runtime has released a part of the page.
var wasCollapsed = map[uintptr]bool{}

// isOnRequest reports whether the kernel uses huge pages only where a process asks for them.
func isOnRequest() bool {
	modes, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && bytes.Contains(modes, []byte("[madvise]")) && os.Getpagesize() == smallPageBytes
}

// collapseHeap makes one pass over the heap. It ends early if pause returns true.
func collapseHeap(pause func(workTime time.Duration) (isStopped bool)) error {
	start, end, err := findMapping(uintptr(unsafe.Pointer(heapAnchor)))
	if err != nil {
		return err
	}
	return collapseRange(start, end, pause)
}

// findMapping returns the range of the adjacent private, writable mappings around address.
func findMapping(address uintptr) (start, end uintptr, _ error) {
	file, err := os.Open("/proc/self/maps")
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		var mappingStart, mappingEnd uintptr
		if _, err := fmt.Sscanf(lines.Text(), "%x-%x rw-p", &mappingStart, &mappingEnd); err != nil {
			continue
		}
		if mappingStart != end {
			if address < end {
				break
			}
			start = mappingStart
		}
		end = mappingEnd
	}
	return start, end, lines.Err()
}

func collapseRange(start, end uintptr, pause func(workTime time.Duration) (isStopped bool)) error {
	pageMap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return err
	}
	defer pageMap.Close()
	var workTime time.Duration
	for address := (start + hugePageBytes - 1) &^ (hugePageBytes - 1); address+hugePageBytes <= end; address += hugePageBytes {
		if count, err := countPresentPages(pageMap, address); err != nil {
			return err
		} else if count < minPresentPageCount {
			continue
		}
		startedAt := time.Now()
		if !wasCollapsed[address] {
			wasCollapsed[address] = true
			touchFreeHugePages(hugePageBytes)
		}
		switch _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE); errno {
		case 0, unix.EAGAIN:
		case unix.ENOMEM, unix.EBUSY:
			return nil // The kernel has no free huge page now.
		default:
			return errno // Linux is older than 6.1, or the process has turned huge pages off.
		}
		if workTime += time.Since(startedAt); workTime >= minWorkTime {
			if pause(workTime) {
				return nil
			}
			workTime = 0
		}
	}
	return nil
}

// touchFreeHugePages uses and frees the huge pages that the next collapse will probably get. A hypervisor can take
// milliseconds to map a page at its first use, and a collapse blocks the heap's page faults. Errors only forgo that gain.
func touchFreeHugePages(byteCount int) {
	mapping, err := unix.Mmap(-1, 0, byteCount+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	if pages := alignToHugePage(mapping)[:byteCount]; unix.Madvise(pages, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE)
	}
	_ = unix.Munmap(mapping)
}

func alignToHugePage(mapping []byte) []byte {
	return mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageBytes:]
}

// countPresentPages counts the resident small pages in the range of the huge page at address.
func countPresentPages(pageMap *os.File, address uintptr) (count int, err error) {
	var entries [hugePageBytes / smallPageBytes * pageEntryBytes]byte
	_, err = pageMap.ReadAt(entries[:], int64(address/smallPageBytes*pageEntryBytes))
	for entry := range slices.Chunk(entries[:], pageEntryBytes) {
		if binary.NativeEndian.Uint64(entry)&presentBits == presentBits {
			count++
		}
	}
	return count, err
}
