// Package hugepages has the kernel back the dense parts of a Go heap, and those that it is about to use, with transparent huge pages.
//
// A node reads records at random, so with small pages nearly every access also misses the TLB. In a
// virtual machine that almost doubles its cost. The package changes neither the contents of the heap nor
// a flag of its mappings, so no page fault waits for a huge page. See journal/design/huge-pages.md.
package hugepages

import (
	"errors"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

const (
	// Below minHeapBytes, the collapses pay off only in a steady load, whose wake-ups each find the TLB cold.
	minHeapBytes, minSteadyHeapBytes = 512 << 20, 16 << 20
	passInterval                     = 2 * time.Second
	// A pause is pauseFactor times as long as the work before it, or busyPauseFactor times while goroutines wait for processors.
	pauseFactor, busyPauseFactor = 2, 50
)

// passMutex lets only one of the nodes of a process make a pass.
var passMutex sync.Mutex

// CollapseHeapUntil collapses the small pages of the heap until stop is closed. It returns
// early if the system uses huge pages by itself, or if it or the process has turned them off.
func CollapseHeapUntil(stop <-chan struct{}, hasSteadyLoad func() bool) {
	sleep := func(duration time.Duration) (isStopped bool) {
		select {
		case <-time.After(duration):
			return false
		case <-stop:
			return true
		}
	}
	isDue := func() bool {
		return isWorthCollapsing(readMetric("/memory/classes/heap/objects:bytes"), hasSteadyLoad())
	}
	pause := func(workTime time.Duration) (isStopped bool) {
		if readMetric("/sched/goroutines/runnable:goroutines") >= uint64(runtime.GOMAXPROCS(0)) {
			return sleep(busyPauseFactor*workTime) || !isDue()
		}
		return sleep(pauseFactor*workTime) || !isDue()
	}
	for isUseful := isOnRequest(); isUseful && !sleep(passInterval); {
		if isDue() && passMutex.TryLock() {
			isUseful = !errors.Is(collapseHeap(pause), syscall.EINVAL) // Other errors, such as a lack of descriptors, may pass.
			passMutex.Unlock()
		}
	}
}

func isWorthCollapsing(heapBytes uint64, hasSteadyLoad bool) bool {
	return heapBytes >= minHeapBytes || hasSteadyLoad && heapBytes >= minSteadyHeapBytes
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
