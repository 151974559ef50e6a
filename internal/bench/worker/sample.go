package worker

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// counterInterval is long because reading a store's counters may block its traffic.
const counterInterval = 2 * time.Second

type sampler struct {
	mutex          sync.Mutex
	nextCountersAt time.Duration
	// The exit watcher's usage is read with the counters, and counts as the node's.
	watcherCPU   time.Duration
	watcherBytes int64
	incarnation  uint64
	wasExpelled  atomic.Bool
}

// sendSamples samples at the boundaries of the timeline's intervals.
func (w *worker) sendSamples(ctx context.Context) {
	for {
		origin := time.Duration(w.start.Load()) % SampleInterval
		next := origin + (w.clock.Now() - origin).Truncate(SampleInterval) + SampleInterval
		if w.clock.SleepUntil(ctx, next) != nil {
			return
		}
		w.sendSample(false)
	}
}

func (w *worker) recordReadiness(ctx context.Context) {
	if w.client.WaitUntilReady(ctx) == nil {
		w.readyAt.Store(int64(w.clock.Now()))
	}
}

func (w *worker) sendSample(needsCounters bool) {
	w.sampler.mutex.Lock()
	defer w.sampler.mutex.Unlock()
	sample := Sample{At: w.clock.Now(), LoadedKeys: w.loadedKeys.Load(), ReadKeys: w.readKeys.Load(), Health: w.client.GetHealth()}
	sample.ReadyAt = time.Duration(w.readyAt.Load())
	sample.CPU, sample.ResidentBytes = measureProcess()
	if was := w.sampler.incarnation; was != 0 && was != sample.Health.Incarnation {
		w.sampler.wasExpelled.Store(true)
	}
	w.sampler.incarnation = sample.Health.Incarnation
	if needsCounters || sample.At >= w.sampler.nextCountersAt {
		sample.Counters, sample.Takeovers = new(w.client.GetCounters()), w.takeovers.takeSummaries()
		w.sampler.nextCountersAt = sample.At + counterInterval
		w.sampler.measureWatcher(sample.Health.WatcherPID)
	}
	sample.CPU, sample.ResidentBytes = sample.CPU+w.sampler.watcherCPU, sample.ResidentBytes+w.sampler.watcherBytes
	w.sendMessage(Message{Sample: &sample})
}

// measureWatcher omits the pages of the executable, which the node's process has too.
func (s *sampler) measureWatcher(pid int) {
	watcher, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := watcher.Stat(); err == nil {
		s.watcherCPU = max(s.watcherCPU, time.Duration(stat.CPUTime()*float64(time.Second)))
	}
	if memory, err := watcher.Statm(); err == nil {
		s.watcherBytes = int64(memory.Resident-memory.Shared) * int64(os.Getpagesize())
	}
}

func measureProcess() (cpu time.Duration, residentBytes int64) {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	cpu = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	if process, err := procfs.NewProc(os.Getpid()); err == nil {
		if memory, err := process.Statm(); err == nil {
			return cpu, int64(memory.Resident) * int64(os.Getpagesize())
		}
	}
	// macOS has no /proc, and reports the peak in bytes.
	return cpu, usage.Maxrss
}

// runProfiled calls run, with profiling if the configuration asks for it.
func (w *worker) runProfiled(run func() error) (err error) {
	if w.config.ProfilePrefix == "" {
		return run()
	}
	cpuFile, err := os.Create(w.config.ProfilePrefix + ".cpu.pprof")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cpuFile.Close()) }()
	if err := pprof.StartCPUProfile(cpuFile); err != nil {
		return err
	}
	err = run()
	pprof.StopCPUProfile()
	return errors.Join(err, writeHeapProfile(w.config.ProfilePrefix+".heap.pprof"))
}

func writeHeapProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	runtime.GC()
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}
