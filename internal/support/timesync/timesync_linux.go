//go:build !roamkv_portable

package timesync

import (
	"errors"
	"os"
	"regexp"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// unsynchronizedErrorMicroseconds is the kernel's limit of Timex.Maxerror, which a boot or a step sets.
// STA_UNSYNC would say the same, but chrony clears that only with its rtcsync option.
const unsynchronizedErrorMicroseconds = 16_000_000

// ntpdStartErrorMicroseconds is what NTPsec and older versions of ntpd store in both errors before they have reached a server. They mean 16 seconds.
const ntpdStartErrorMicroseconds = 16

func querySynchronization() bool {
	if !isQuerySafe() {
		return false
	}
	var state unix.Timex // With Modes 0, the call only reads.
	_, err := unix.Adjtimex(&state)
	return err == nil && isCorrected(&state)
}

// isCorrected reports whether state follows a measurement of the clock. ntpd enables the kernel's loop as it
// starts, with an offset of 0, and the kernel then raises only Maxerror, which stays low for nine hours.
func isCorrected(state *unix.Timex) bool {
	isStarting := state.Status&unix.STA_PLL != 0 && state.Offset == 0 && state.Esterror == ntpdStartErrorMicroseconds
	return state.Maxerror < unsynchronizedErrorMicroseconds && !isStarting
}

// isQuerySafe reports whether the process survives adjtimex. A seccomp filter may answer it with a fatal
// SIGSYS, as systemd's SystemCallFilter=@system-service does. No call reveals that, so a child process tries it.
var isQuerySafe = sync.OnceValue(func() bool {
	status, err := os.ReadFile("/proc/self/status")
	isUnfiltered := err == nil && !regexp.MustCompile(`(?m)^Seccomp:\s*[^0\s]`).Match(status)
	return isUnfiltered || survivesQueryInChild()
})

func survivesQueryInChild() bool {
	// The child has no Go runtime, so it must run no signal handler.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, previous unix.Sigset_t
	for index := range all.Val {
		all.Val[index] = ^all.Val[index]
	}
	if unix.PthreadSigmask(unix.SIG_SETMASK, &all, &previous) != nil {
		return false
	}
	pid, errno := forkQuery(new(unix.Timex))
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) // It has just accepted the same arguments.
	if errno != 0 {
		return false
	}
	for {
		var status unix.WaitStatus
		if _, err := unix.Wait4(int(pid), &status, unix.WALL, nil); !errors.Is(err, unix.EINTR) {
			return err == nil && status.Exited()
		}
	}
}

// forkQuery starts a child that calls adjtimex and exits. It sends no SIGCHLD, so the application's own
// handling of children does not see it, and it leaves no core dump.
//
//go:nosplit
//go:norace
func forkQuery(state *unix.Timex) (pid uintptr, errno syscall.Errno) {
	if pid, _, errno = syscall.RawSyscall6(unix.SYS_CLONE, 0, 0, 0, 0, 0, 0); errno == 0 && pid == 0 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0, 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(unix.SYS_ADJTIMEX, uintptr(unsafe.Pointer(state)), 0, 0, 0, 0, 0) //nolint:gosec // The kernel writes only to state.
		_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, 0, 0, 0, 0, 0, 0)
	}
	return pid, errno
}
