package exitwatcher

import (
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const isSupported = true

// From linux/futex.h.
const (
	futexWait      = 0
	futexWake      = 1
	futexWaiters   = 1 << 31
	futexOwnerDied = 1 << 30
)

// robustFutex is a futex that the kernel releases when its thread exits. See
// set_robust_list(2).
type robustFutex struct {
	// word holds the id of the owning thread and the flags above.
	word atomic.Uint32
	// head and entry are the kernel's robust_list_head and robust_list. They hold
	// addresses of the owning process.
	head  struct{ next, futexOffset, pending uintptr }
	entry struct{ next uintptr }
}

// acquire parks a thread that holds f until release is called or the process exits.
func (f *robustFutex) acquire() (release func(), err error) {
	registered, released := make(chan unix.Errno), make(chan struct{})
	go func() {
		runtime.LockOSThread() // The thread exits with the goroutine.
		f.head.next, f.entry.next = uintptr(unsafe.Pointer(&f.entry)), uintptr(unsafe.Pointer(&f.head))
		f.head.futexOffset = uintptr(unsafe.Pointer(&f.word)) - f.head.next
		f.word.Store(uint32(unix.Gettid()) | futexWaiters)
		_, _, errno := unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, f.entry.next, unsafe.Sizeof(f.head), 0)
		registered <- errno
		<-released
	}()
	release = func() {
		f.word.Store(futexOwnerDied)
		f.wake()
		close(released)
	}
	if errno := <-registered; errno != 0 {
		release()
		return nil, os.NewSyscallError("set_robust_list", errno)
	}
	f.wake()
	return release, nil
}

func isHeld(word uint32) bool { return word != 0 && word&futexOwnerDied == 0 }

func (f *robustFutex) isHeld() bool { return isHeld(f.word.Load()) }

// waitForChange returns once isHeld differs from wasHeld, or after a wake or the timeout.
func (f *robustFutex) waitForChange(wasHeld bool, timeout time.Duration) {
	if word := f.word.Load(); isHeld(word) == wasHeld {
		duration := unix.NsecToTimespec(int64(timeout))
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&f.word)), futexWait, uintptr(word), uintptr(unsafe.Pointer(&duration)), 0, 0)
	}
}

func (f *robustFutex) wake() {
	_, _, _ = unix.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&f.word)), futexWake, math.MaxInt32)
}

func createAnonymousFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate(processName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), processName), nil
}

// allocateFile reserves the page, because a store to a mapped hole of a full file
// system would raise SIGBUS.
func allocateFile(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, pageBytes) }
