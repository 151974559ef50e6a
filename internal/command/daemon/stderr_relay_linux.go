package daemon

import (
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// The Go runtime prints a crash to descriptor 2 with blocking writes, after it has stopped
// all goroutines. So that descriptor is a pipe to a child process, which always reads it.

const (
	relayName = "roamkv-stderr"
	// relayVariable is set in the environment of that child.
	relayVariable = "ROAMKV_IS_STDERR_RELAY"
	// relayPipeBytes limits what is lost at the end of a dump, if the child is killed together with a container's first process.
	relayPipeBytes = 4 << 10
	// relayStallTimeout is how long the child waits for the writes of one dump before it discards its input.
	relayStallTimeout = 5 * time.Second
)

// EnableStderrRelay lets RelayStderr run this executable. In that child process, it does not return.
func EnableStderrRelay() {
	if os.Getenv(relayVariable) == "" {
		return
	}
	// A service manager sends some of these to every process of the node's unit.
	signal.Ignore(unix.SIGINT, unix.SIGTERM, unix.SIGHUP, unix.SIGQUIT, unix.SIGPIPE)
	_ = os.WriteFile("/proc/self/comm", []byte(relayName), 0) // The name is only for ps and top.
	copyUnlessStalled(os.Stderr, os.Stdin, relayStallTimeout)
	os.Exit(0)
}

// copyUnlessStalled copies source to its end. Its waits for destination may exceed those for source
// only by timeout. Beyond that, it discards what arrives during a write.
func copyUnlessStalled(destination io.Writer, source io.Reader, timeout time.Duration) {
	isIdle := make(chan struct{}, 1)
	isIdle <- struct{}{}
	remainingTime := timeout
	for {
		chunk, readStartedAt := make([]byte, relayPipeBytes), time.Now()
		size, err := source.Read(chunk)
		if err != nil {
			return
		}
		remainingTime = min(remainingTime+time.Since(readStartedAt), timeout)
		deadline := time.Now().Add(remainingTime)
		select {
		case <-isIdle:
		default:
			continue
		}
		go func() {
			_, _ = destination.Write(chunk[:size]) // There is nowhere to report an error.
			isIdle <- struct{}{}
		}()
		select {
		case <-isIdle:
			isIdle <- struct{}{}
		case <-time.After(remainingTime):
		}
		remainingTime = max(time.Until(deadline), 0)
	}
}

// newRelayCommand clears GODEBUG, because the child's runtime would write its own traces to the blocked descriptor and stop reading.
func newRelayCommand() *exec.Cmd {
	command := exec.Command("/proc/self/exe")
	command.Args, command.Env = []string{relayName}, append(os.Environ(), relayVariable+"=1", "GOMAXPROCS=1", "GODEBUG=")
	return command
}

// RelayStderr keeps a crash from hanging on a blocked standard error, and returns a file
// that still writes there directly. It affects the whole process, so only a main function may call it.
// If the child cannot start, or once it has ended, descriptor 2 is as before.
func RelayStderr() *os.File {
	if info, err := os.Stderr.Stat(); err != nil || info.Mode().IsRegular() {
		return os.Stderr // A file has no reader that could stall.
	}
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.Stderr
	}
	original := os.NewFile(uintptr(descriptor), os.Stderr.Name())
	reader, writer, err := os.Pipe()
	if err != nil {
		return original
	}
	defer reader.Close()
	defer writer.Close()
	_, _ = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, relayPipeBytes) // A larger pipe works too.
	command := newRelayCommand()
	command.Stdin, command.Stderr = reader, original
	// In a session of its own, the child survives a signal to the node's process group.
	command.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	if command.Start() != nil {
		return original
	}
	_ = unix.Dup3(int(writer.Fd()), unix.Stderr, 0) // Both descriptors are valid.
	go func() {
		_ = command.Wait()
		_ = unix.Dup3(descriptor, unix.Stderr, 0)
		runtime.KeepAlive(original)
	}()
	return original
}
