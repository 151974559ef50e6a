package runner

import (
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// injectWatcherFault keeps the process's exit watcher, if it has one, from reporting
// the kill that follows.
func (p *process) injectWatcherFault(fault workload.WatcherFault) {
	pid := int(p.watcherPID.Load())
	if fault == "" || pid == 0 {
		return
	}
	// These calls fail only if the watcher has ended.
	watcher, _ := os.FindProcess(pid)
	if fault == workload.WatcherKill {
		_ = watcher.Kill()
		return
	}
	p.frozenWatcher.Store(watcher)
	for watcher.Signal(syscall.SIGSTOP) == nil && hasRunnableThread(pid) {
		time.Sleep(100 * time.Microsecond)
	}
}

// hasRunnableThread is true for a moment after SIGSTOP, which stops threads in turn.
func hasRunnableThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "S")
	})
}

// resumeWatcher lets a frozen watcher send its late notice and end.
func (p *process) resumeWatcher() {
	if watcher := p.frozenWatcher.Swap(nil); watcher != nil {
		_ = watcher.Signal(syscall.SIGCONT)
	}
}
