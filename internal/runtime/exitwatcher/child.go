package exitwatcher

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	processName = "roamkv-watcher"
	// childVariable is set in the environment of a child that is a watcher.
	childVariable = "ROAMKV_IS_EXIT_WATCHER"

	// The descriptors that a child inherits.
	pageDescriptor  = 3
	crashDescriptor = 4

	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = time.Minute
)

// crashPipe is set by Enable. It becomes readable when the runtime starts to print a
// fatal error. The stacks of many goroutines can take longer to print than a lease lasts.
var crashPipe atomic.Pointer[os.File]

// Enable lets a Link run this executable as its watcher. In that child process,
// Enable does not return.
func Enable() {
	if os.Getenv(childVariable) != "" {
		if err := runChild(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
	if isSupported && !IsEnabled() {
		openCrashPipe()
	}
}

// IsEnabled reports whether Enable was called, on a system that supports watchers.
func IsEnabled() bool { return crashPipe.Load() != nil }

// openCrashPipe fails only without free descriptors, when no node could start either.
func openCrashPipe() {
	reader, writer, err := os.Pipe()
	if err != nil {
		return
	}
	defer writer.Close()
	descriptor := int(writer.Fd())
	if debug.SetCrashOutput(writer, debug.CrashOptions{}) == nil {
		_ = unix.SetNonblock(descriptor, true) // Nobody drains the pipe. The descriptor is valid.
		crashPipe.Store(reader)
	}
}

func runChild() error {
	// A service manager sends these to every process of the node's unit.
	signal.Ignore(unix.SIGINT, unix.SIGTERM, unix.SIGHUP, unix.SIGQUIT)
	closeInheritedDescriptors()
	_ = os.WriteFile("/proc/self/comm", []byte(processName), 0) // The name is only for ps and top.
	shared, err := mapPage(os.NewFile(pageDescriptor, "the inherited page"))
	if err != nil {
		return err
	}
	var isCrashing atomic.Bool
	go func() {
		if count, _ := os.NewFile(crashDescriptor, "the crash output").Read(make([]byte, 1)); count > 0 {
			isCrashing.Store(true)
			shared.futex.wake()
		}
	}()
	watchProcess(context.Background(), shared, isCrashing.Load)
	// An earlier exit would wake the goroutine that waits for this process. If the runtime is
	// printing that goroutine's stack then, it faults, and the rest of the crash report is lost.
	for isCrashing.Load() && shared.futex.isHeld() {
		shared.futex.waitForChange(true, pollInterval)
	}
	return nil
}

// closeInheritedDescriptors closes the locks, sockets and pipes that the node's
// process holds without close-on-exec, such as those from its own parent.
func closeInheritedDescriptors() {
	entries, _ := os.ReadDir("/proc/self/fd") // It exists, since /proc/self/exe did.
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0); err == nil && flags&unix.FD_CLOEXEC == 0 && descriptor > crashDescriptor {
			unix.Close(descriptor)
		}
	}
}

// superviseChild keeps a watcher running until ctx ends.
func (l *Link) superviseChild(ctx context.Context) {
	for delay := minRestartDelay; ; delay = min(2*delay, maxRestartDelay) {
		startedAt := time.Now()
		output, err := l.runChildProcess(ctx)
		if time.Since(startedAt) > max(delay, time.Second) {
			delay = minRestartDelay
		}
		if ctx.Err() == nil {
			l.config.Logger.Warn("the exit watcher has ended and will restart", "error", err, "output", output, "delay", delay)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

// removeTraceSettings keeps the other settings of a GODEBUG value, since some select the behaviour of TLS.
// The child's traces would accumulate in the node's memory, and block the child while the node does not read.
func removeTraceSettings(settings string) string {
	isTrace := func(setting string) bool { return strings.Contains(setting, "trace=") }
	return strings.Join(slices.DeleteFunc(strings.Split(settings, ","), isTrace), ",")
}

func (l *Link) runChildProcess(ctx context.Context) (output string, err error) {
	// This path stays valid if an upgrade replaces the executable.
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args = []string{processName}
	command.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1", "GODEBUG="+removeTraceSettings(os.Getenv("GODEBUG")))
	command.ExtraFiles = []*os.File{l.file, crashPipe.Load()}
	// In a session of its own, the child survives a signal to the node's process group.
	command.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	// The child ends by itself after its notice, and is killed only if it is paused.
	command.Cancel, command.WaitDelay = nil, 2*noticeTimeout
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	if err := command.Start(); err != nil {
		return "", err
	}
	l.childPID.Store(int64(command.Process.Pid))
	defer l.childPID.Store(0)
	err = command.Wait()
	return errorOutput.String(), err
}
