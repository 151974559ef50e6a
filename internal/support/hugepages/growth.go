package hugepages

import (
	"cmp"
	"errors"
	"math"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

const (
	// extensionBytes is the most that is made resident before its use. It is a power of two, like every stack.
	extensionBytes = 64 << 20
	// minPrefaultHeapBytes keeps the extension a small part of the heap.
	minPrefaultHeapBytes = 4 * extensionBytes
	// The heap is sampled at idleSampleInterval, and at growthSampleInterval while it may soon need new pages.
	idleSampleInterval, growthSampleInterval = 200 * time.Millisecond, 20 * time.Millisecond
)

// prefaultMutex lets only one of the nodes of a process extend the heap.
var prefaultMutex sync.Mutex

// heapSample has the runtime's statistics, in bytes.
type heapSample struct {
	// free is resident, as far as the runtime knows.
	objects, stacks, free uint64
	// goal is the value of objects at which a collection ends.
	goal uint64
	// retained counts towards limit, which is the least of GOMEMLIMIT and the available memory.
	retained, limit uint64
}

// readHeapSample takes an availableBytes of 0 as unlimited.
func readHeapSample(availableBytes int64) heapSample {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	get := func(index int) uint64 { return samples[index].Value.Uint64() }
	limit := min(get(6), uint64(cmp.Or(availableBytes, math.MaxInt64)))
	return heapSample{objects: get(0), stacks: get(1), free: get(2), goal: get(3), retained: get(4) - get(5), limit: limit}
}

// predictDemand returns how many bytes the heap will take from its free pages within
// a second at its present rate, unless a collection frees some first. It returns 0 for
// a small heap, and near the limit, where an extension could hasten a collection or exceed a cgroup's memory.
func (s heapSample) predictDemand(previous heapSample, elapsed time.Duration) uint64 {
	extrapolate := func(earlier, later uint64) uint64 {
		return uint64(float64(later-min(earlier, later)) / elapsed.Seconds())
	}
	if s.objects < minPrefaultHeapBytes || s.retained+2*extensionBytes > s.limit {
		return 0
	}
	// A collection starts at about 95% of its goal.
	headroom := max(s.goal/20*19, s.objects) - s.objects
	return min(extrapolate(previous.objects, s.objects), headroom) + extrapolate(previous.stacks, s.stacks)
}

// PrefaultHeapUntil gives a growing heap its next pages in advance, as huge ones, until stop is closed.
// It returns early in the same cases as CollapseHeapUntil. availableBytes is the memory that the process may use, or 0 if unknown.
func PrefaultHeapUntil(stop <-chan struct{}, availableBytes int64) {
	if !isOnRequest() {
		return
	}
	previous, previousAt := readHeapSample(availableBytes), time.Now()
	var prefaultedEnd uintptr
	for timer := time.NewTimer(idleSampleInterval); ; {
		select {
		case <-timer.C:
		case <-stop:
			return
		}
		sample, now := readHeapSample(availableBytes), time.Now()
		demand := sample.predictDemand(previous, now.Sub(previousAt))
		previous, previousAt = sample, now
		if demand < sample.free+extensionBytes/2 {
			timer.Reset(idleSampleInterval)
			prefaultedEnd = 0
			continue
		}
		if sample.free < extensionBytes/2 && prefaultMutex.TryLock() {
			var err error
			prefaultedEnd, err = prefaultHeap(prefaultedEnd)
			if prefaultMutex.Unlock(); errors.Is(err, syscall.EINVAL) {
				return
			}
		}
		timer.Reset(growthSampleInterval)
	}
}
