package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// This file fits GOGC to the heap and the load. Go's default lets garbage double
// the heap. The collector's CPU time is proportional to the allocation rate
// divided by GOGC, so a node far below its peak can afford a low value. See
// journal/design/memory.md.

const (
	heapSampleInterval         = time.Second
	minGCPercent, maxGCPercent = 15, 100
	// minGarbageBytes is too little memory to be worth more frequent collections.
	minGarbageBytes = 32 << 20
	// allocationRatePerPercent, in bytes per second, limits the collector to
	// about a twentieth of a core until GOGC reaches maxGCPercent.
	allocationRatePerPercent = 1 << 20
	// gcPercentStep makes changes rare, because each one stops the world.
	gcPercentStep = 5
)

func computeGCPercent(liveBytes, allocatedBytesPerSecond uint64) int {
	percent := max(100*minGarbageBytes/max(liveBytes, 1), allocatedBytesPerSecond/allocationRatePerPercent)
	return int(min(max(percent-percent%gcPercentStep, minGCPercent), maxGCPercent))
}

// ScaleGCPercent adjusts GOGC, up to Go's default, until ctx ends. It does nothing
// if the environment sets GOGC. It affects the whole process, so only a main
// function may call it.
func ScaleGCPercent(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(maxGCPercent)
	ticker := time.NewTicker(heapSampleInterval)
	defer ticker.Stop()
	for percent, previous := maxGCPercent, readHeapSample(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		sample := readHeapSample()
		rate := float64(sample.allocatedBytes-previous.allocatedBytes) / heapSampleInterval.Seconds()
		if next := computeGCPercent(sample.liveBytes, uint64(rate)); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		previous = sample
	}
}

type heapSample struct{ liveBytes, allocatedBytes uint64 }

func readHeapSample() heapSample {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return heapSample{liveBytes: samples[0].Value.Uint64(), allocatedBytes: samples[1].Value.Uint64()}
}
