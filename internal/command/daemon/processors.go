package daemon

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"
)

// This file fits GOMAXPROCS to the load. While a processor is idle, the Go
// scheduler wakes a thread for almost every goroutine that becomes runnable, and
// on a large machine that costs more than the requests do. See
// journal/design/redis-front-end.md.

const (
	processorSampleInterval = 100 * time.Millisecond
	// The count doubles above growthUtilization. It falls after
	// shrinkSampleCount consecutive samples that would stay below
	// shrinkUtilization with one processor fewer.
	growthUtilization = 0.95
	shrinkUtilization = 0.85
	shrinkSampleCount = 3
)

// processorScaler chooses a number of processors from 1 to maxCount.
type processorScaler struct {
	count, maxCount int
	lowSampleCount  int
}

// addSample returns the count for a process that has just kept busyCores busy.
func (s *processorScaler) addSample(busyCores float64) int {
	switch {
	case busyCores > growthUtilization*float64(s.count):
		s.count, s.lowSampleCount = min(2*s.count, s.maxCount), 0
	case busyCores >= shrinkUtilization*float64(s.count-1):
		s.lowSampleCount = 0
	default:
		if s.lowSampleCount++; s.lowSampleCount == shrinkSampleCount {
			s.count, s.lowSampleCount = min(s.count-1, int(busyCores/shrinkUtilization)+1), 0
		}
	}
	return s.count
}

// ScaleProcessors adjusts GOMAXPROCS, up to its initial value, until ctx ends.
// It does nothing if the environment sets GOMAXPROCS. It affects the whole
// process, so only a main function may call it.
func ScaleProcessors(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	maxCount := runtime.GOMAXPROCS(0)
	defer runtime.SetDefaultGOMAXPROCS()
	scaler := processorScaler{count: maxCount, maxCount: maxCount}
	ticker := time.NewTicker(processorSampleInterval)
	defer ticker.Stop()
	for sampledAt, sampledCPUTime := time.Now(), readCPUTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, cpuTime := time.Now(), readCPUTime()
		runtime.GOMAXPROCS(scaler.addSample(float64(cpuTime-sampledCPUTime) / float64(now.Sub(sampledAt))))
		sampledAt, sampledCPUTime = now, cpuTime
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
