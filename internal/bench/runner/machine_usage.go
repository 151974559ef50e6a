package runner

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/worker"
)

// sampleMachine samples the CPU time of the whole machine until ctx ends. It does nothing without /proc.
func (m *monitor) sampleMachine(ctx context.Context, start time.Duration) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	convertSeconds := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	meter := measure.NewMachineMeter(m.totals)
	for next := start; m.clock.SleepUntil(ctx, next) == nil; next += worker.SampleInterval {
		stat, err := fileSystem.Stat()
		if err != nil {
			return
		}
		cpu := stat.CPUTotal
		m.mutex.Lock()
		meter.AddSample(m.clock.Now()-start, convertSeconds(cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ), convertSeconds(cpu.Steal))
		m.mutex.Unlock()
	}
}
