package stalls

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// StartProcessorProbes runs a probe on each processor until the process exits. A hypervisor stops each one
// separately. The kernel does not notice, so a thread waits there while a probe on another runs on time.
func StartProcessorProbes() error {
	var remaining unix.CPUSet
	if err := unix.SchedGetaffinity(0, &remaining); err != nil {
		return err
	}
	for index := 0; remaining.Count() > 0; index++ {
		if remaining.IsSet(index) {
			remaining.Clear(index)
			go probeProcessor(index)
		}
	}
	return nil
}

func probeProcessor(index int) {
	runtime.LockOSThread()
	var processors unix.CPUSet
	processors.Set(index)
	runProbe(func() error { return unix.SchedSetaffinity(0, &processors) })
}
