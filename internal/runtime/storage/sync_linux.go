//go:build !roamkv_portable

package storage

import (
	"errors"
	"os"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// Sync uses fdatasync, which skips the file system's journal when only
// existing blocks were overwritten. Other systems use (*os.File).Sync.
func (f osFile) Sync() error { return f.syncData(mayBlock()) }

// mayBlock reports whether to wait for the disk in a system call. While the runtime
// has idle processors it leaves a blocked thread its own, and a
// blocking call is the cheapest. Otherwise it would wake two threads to take over
// the processor, and the goroutine would return to the end of the run queue.
// See journal/design/group-commit.md.
func mayBlock() bool {
	schedulerSamples.Do(func() { isBlockingCheap.Store(hasIdleProcessors()) })
	return isBlockingCheap.Load()
}

var (
	schedulerSamples = rate.Sometimes{Interval: 10 * time.Millisecond}
	isBlockingCheap  atomic.Bool
)

// hasIdleProcessors reports whether at least two processors run no goroutine.
func hasIdleProcessors() bool {
	samples := []metrics.Sample{{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() >= samples[1].Value.Uint64()+2
}

func (f osFile) syncData(mayBlock bool) (err error) {
	isSubmitted := false
	if !mayBlock {
		_, isSubmitted, err = runAsynchronously(controlBlock{opcode: opcodeDataSync, descriptor: uint32(f.Fd())})
	}
	for isPending := !isSubmitted; isPending; isPending = errors.Is(err, syscall.EINTR) {
		err = syscall.Fdatasync(int(f.Fd()))
	}
	if err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

// asyncSyncer runs one fdatasync or synchronous write at a time through the kernel's asynchronous I/O
// interface. A goroutine then waits in the runtime's poller.
type asyncSyncer struct {
	context uintptr
	// completion is an eventfd that the kernel signals.
	completion *os.File
	raw        syscall.RawConn
	request    *controlBlock
	event      completionEvent
}

// controlBlock is struct iocb of linux/aio_abi.h. The fields that depend on the
// byte order are both 0.
type controlBlock struct {
	_                 [2]uint64
	opcode            uint16
	_                 int16
	descriptor        uint32
	buffer, byteCount uint64
	offset            int64
	_                 uint64
	flags             uint32
	resultDescriptor  uint32
}

// completionEvent is struct io_event.
type completionEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

const (
	opcodeWrite          = 1 // IOCB_CMD_PWRITE
	opcodeDataSync       = 3 // IOCB_CMD_FDSYNC
	flagResultDescriptor = 1 // IOCB_FLAG_RESFD
)

// idleSyncers keeps syncers for reuse, because destroying one takes milliseconds.
var idleSyncers = make(chan *asyncSyncer, 64)

// runAsynchronously submits nothing if the kernel lacks or refuses the interface.
func runAsynchronously(request controlBlock) (result int, isSubmitted bool, err error) {
	var s *asyncSyncer
	select {
	case s = <-idleSyncers:
	default:
		if s = newAsyncSyncer(); s == nil {
			return 0, false, nil
		}
	}
	if isSubmitted, err = s.run(request); err != nil {
		// Its request may still be in flight, and would complete the next one early.
		s.destroy()
		return 0, isSubmitted, err
	}
	result = int(s.event.result)
	select {
	case idleSyncers <- s:
	default:
		s.destroy()
	}
	return result, isSubmitted, err
}

func newAsyncSyncer() *asyncSyncer {
	s := new(asyncSyncer)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&s.context)), 0); errno != 0 {
		return nil
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err == nil {
		s.completion = os.NewFile(uintptr(descriptor), "eventfd")
		s.raw, err = s.completion.SyscallConn()
	}
	if err != nil {
		s.destroy()
		return nil
	}
	s.request = &controlBlock{resultDescriptor: uint32(descriptor)}
	return s
}

func (s *asyncSyncer) destroy() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, s.context, 0, 0)
	s.completion.Close()
}

// run never reads the eventfd: each completion is a new edge for the poller.
func (s *asyncSyncer) run(request controlBlock) (isSubmitted bool, err error) {
	request.flags, request.resultDescriptor = flagResultDescriptor, s.request.resultDescriptor
	*s.request = request
	poll := func(uintptr) (isDone bool) {
		if !isSubmitted {
			// The kernel begins a write within this call, which blocks on a frozen file
			// system. RawSyscall would keep the processor from all other goroutines.
			count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.request)))
			isSubmitted = errno == 0 && count == 1
			return !isSubmitted
		}
		var noWait unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, s.context, 0, 1,
			uintptr(unsafe.Pointer(&s.event)), uintptr(unsafe.Pointer(&noWait)), 0)
		return errno == 0 && count == 1
	}
	// A runtime that is never idle notices the eventfd up to 10 ms late, but it
	// runs timers on time. See journal/design/recovery-time.md.
	const firstInterval, maxInterval = 500 * time.Microsecond, 100 * time.Millisecond
	for start := time.Now(); ; {
		interval := min(max(firstInterval, time.Since(start)/4), maxInterval)
		if err = s.completion.SetReadDeadline(time.Now().Add(interval)); err == nil {
			err = s.raw.Read(poll)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	if err == nil && isSubmitted && s.event.result < 0 {
		err = syscall.Errno(-s.event.result)
	}
	return isSubmitted, err
}
