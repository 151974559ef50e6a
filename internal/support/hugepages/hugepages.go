// Package hugepages has the kernel back the dense parts of a large Go heap with transparent huge pages.
//
// A node reads records at random, so with small pages nearly every access also misses the TLB. In a
// virtual machine that almost doubles its cost. The package changes neither the contents of the heap nor
// a flag of its mappings, so no page fault waits for a huge page. See journal/design/huge-pages.md.
package hugepages

import (
	"errors"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

const (
	// minHeapBytes is far beyond what a TLB covers with small pages.
	minHeapBytes = 128 << 20
	passInterval = 2 * time.Second
	// pauseFactor limits a pass to a third of a core. Its collapses block the heap's page faults.
	pauseFactor = 2
)

// passMutex lets only one of the nodes of a process make a pass.
var passMutex sync.Mutex

// CollapseHeapUntil collapses the small pages of the heap until stop is closed. It returns
// early if the system uses huge pages by itself, or if it or the process has turned them off.
func CollapseHeapUntil(stop <-chan struct{}) {
	pause := func(duration time.Duration) (isStopped bool) {
		select {
		case <-time.After(duration):
			return false
		case <-stop:
			return true
		}
	}
	for isUseful := isOnRequest(); isUseful && !pause(passInterval); {
		if readHeapBytes() >= minHeapBytes && passMutex.TryLock() {
			isUseful = !errors.Is(collapseHeap(pause), syscall.EINVAL) // Other errors, such as a lack of descriptors, may pass.
			passMutex.Unlock()
		}
	}
}

func readHeapBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
