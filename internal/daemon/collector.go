package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// This file fits GOGC to the heap. Go's default lets garbage double the heap.
// Most of a node's heap is values, which the collector does not scan, so
// collecting a large heap more often costs little. See journal/memory.md.

const (
	heapSampleInterval = 250 * time.Millisecond
	// Garbage may reach garbageBytes, within these percentages of the live heap.
	garbageBytes               = 32 << 20
	minGCPercent, maxGCPercent = 15, 100
	// gcPercentStep makes changes rare, because each one stops the world.
	gcPercentStep = 5
)

func computeGCPercent(liveBytes uint64) int {
	percent := 100 * garbageBytes / max(liveBytes, 1) / gcPercentStep * gcPercentStep
	return int(min(max(percent, minGCPercent), maxGCPercent))
}

// ScaleGCPercent lowers GOGC as the heap grows, until ctx ends. It does nothing
// if the environment sets GOGC. It affects the whole process, so only a main
// function may call it.
func ScaleGCPercent(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(maxGCPercent)
	ticker := time.NewTicker(heapSampleInterval)
	defer ticker.Stop()
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := maxGCPercent; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(liveHeap)
		if next := computeGCPercent(liveHeap[0].Value.Uint64()); next != current {
			current = next
			debug.SetGCPercent(next)
		}
	}
}
