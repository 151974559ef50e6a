//go:build !roamkv_portable

package transport

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps for a fraction of a millisecond. The runtime's timers cannot: an
// idle runtime waits for them in whole milliseconds, and does not look at them
// while it marks the heap. A busy runtime looks only at them, and not at
// descriptors. So it sets both a timerfd and a deadline.
type preciseTimer struct {
	file    *os.File
	raw     syscall.RawConn
	setting unix.ItimerSpec
	isSet   bool
	// setOnceFunc is the method value of setOnce, allocated once.
	setOnceFunc func(descriptor uintptr) bool
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	t.setOnceFunc = t.setOnce
	t.raw, err = t.file.SyscallConn()
	return t, err
}

// sleep returns after about duration. Every error only ends it sooner or later.
func (t *preciseTimer) sleep(duration time.Duration) {
	t.setting.Value, t.isSet = unix.NsecToTimespec(int64(duration)), false
	_ = t.file.SetReadDeadline(time.Now().Add(duration))
	_ = t.raw.Read(t.setOnceFunc)
}

// setOnce starts the timerfd and asks Read to wait; its next call ends the Read.
func (t *preciseTimer) setOnce(descriptor uintptr) (hasExpired bool) {
	if t.isSet {
		return true
	}
	t.isSet = true
	// A raw call, for the reason given in package nonblocking.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&t.setting)), 0, 0, 0)
	return false
}
