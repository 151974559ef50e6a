//go:build !roamkv_portable

package transport

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm sleeps for a fraction of a millisecond. The runtime's timers cannot: an
// idle runtime waits for them in whole milliseconds, and does not look at them
// while it marks the heap. A busy runtime looks only at them, and not at
// descriptors. So the alarm sets both a timerfd and a deadline.
type alarm struct {
	file    *os.File
	raw     syscall.RawConn
	setting unix.ItimerSpec
	isSet   bool
	// setOnceFunc is the method value of setOnce, allocated once.
	setOnceFunc func(descriptor uintptr) bool
}

func newAlarm() (*alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(descriptor), "timerfd")}
	a.setOnceFunc = a.setOnce
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// sleep returns after about duration. Every error only ends it sooner or later.
func (a *alarm) sleep(duration time.Duration) {
	a.setting.Value, a.isSet = unix.NsecToTimespec(int64(duration)), false
	_ = a.file.SetReadDeadline(time.Now().Add(duration))
	_ = a.raw.Read(a.setOnceFunc)
}

// setOnce starts the timerfd and asks Read to wait; its next call ends the Read.
func (a *alarm) setOnce(descriptor uintptr) (hasExpired bool) {
	if a.isSet {
		return true
	}
	a.isSet = true
	// A raw call, for the reason given in package nonblocking.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&a.setting)), 0, 0, 0)
	return false
}
