package exitwatcher

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/transport"
)

const (
	testTimeout = time.Minute
	// hostArgument makes the test binary run runHost.
	hostArgument = "run-host"
	// starvationNotice is sent whenever a host uses the CPU, because none records ticks.
	starvationNotice = "starved"
)

func TestMain(m *testing.M) {
	Enable()
	if len(os.Args) == 4 && os.Args[1] == hostArgument {
		runHost(&coordinator{credentialsDirectory: os.Args[2], address: os.Args[3]})
	}
	os.Exit(m.Run())
}

// runHost stands in for a node's process. It prints its watcher's id, and then ends
// as its input says.
func runHost(c *coordinator) {
	link, err := c.openLink("")
	if err != nil {
		panic(err)
	}
	link.SetPlan(c.buildPlan(1))
	for link.GetChildPID() == 0 {
		time.Sleep(time.Millisecond)
	}
	fmt.Println(link.GetChildPID())
	switch ending, _ := bufio.NewReader(os.Stdin).ReadString('\n'); strings.TrimSpace(ending) {
	case "panic":
		panic(strings.Repeat("This message fills the pipe of standard error. ", 1<<16))
	case "kill while starved":
		for {
			runtime.Gosched()
		}
	case "out of memory":
		const limitBytes = 1 << 30
		_ = unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: limitBytes, Max: limitBytes})
		_, _ = os.Stdin.Read(make([]byte, limitBytes))
	}
	os.Exit(0)
}

// coordinator collects the frames that watchers send.
type coordinator struct {
	credentialsDirectory, address string
	frames                        chan string
	starvationNoticeCount         atomic.Int64
	listener                      *transport.Transport
}

func startCoordinator(t *testing.T) *coordinator {
	c := &coordinator{credentialsDirectory: filepath.Join(t.TempDir(), "credentials"), frames: make(chan string, 16)}
	_, err := credentials.Create(c.credentialsDirectory)
	require.NoError(t, err)
	loaded, err := credentials.Load(c.credentialsDirectory)
	require.NoError(t, err)
	listener, err := transport.Listen(transport.Config{ListenAddress: "127.0.0.1:0", Credentials: loaded, Handler: c})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	c.listener, c.address = listener, listener.Address()
	return c
}

func (c *coordinator) HandleFrame(_ string, frame []byte) error {
	if string(frame) == starvationNotice {
		c.starvationNoticeCount.Add(1)
	} else {
		c.frames <- string(frame)
	}
	return nil
}

func (*coordinator) HandleBatchEnd(wire.Lane) {}

func (c *coordinator) openLink(sharedFile string) (*Link, error) {
	return Open(Config{SharedFile: sharedFile, CredentialsDirectory: c.credentialsDirectory, Logger: slog.New(slog.DiscardHandler)})
}

func (c *coordinator) buildPlan(incarnation clustermap.Incarnation) membership.ExitPlan {
	return membership.ExitPlan{
		Incarnation: incarnation, Coordinators: []string{c.address},
		Notice: fmt.Append(nil, "exit ", incarnation), StarvationNotice: []byte(starvationNotice),
	}
}

func (c *coordinator) requireNotice(t *testing.T, incarnation clustermap.Incarnation) {
	t.Helper()
	select {
	case frame := <-c.frames:
		require.Equal(t, string(c.buildPlan(incarnation).Notice), frame)
	case <-time.After(testTimeout):
		t.Fatalf("no notice within %v", testTimeout)
	}
}

// waitUntilEnded accepts a zombie, because the init process of a container may reap late.
func waitUntilEnded(t *testing.T, pid int) {
	t.Helper()
	require.Eventually(t, func() bool { return hasEnded(pid) }, testTimeout, time.Millisecond)
}

func hasEnded(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err != nil || strings.Contains(string(stat), ") Z ")
}

type host struct {
	*exec.Cmd
	input      io.Writer
	watcherPID int
}

// startHost passes inherited to the host without close-on-exec. Nobody reads the
// host's standard error.
func startHost(t *testing.T, c *coordinator, inherited ...*os.File) host {
	h := host{Cmd: exec.CommandContext(t.Context(), "/proc/self/exe", hostArgument, c.credentialsDirectory, c.address)}
	h.ExtraFiles = inherited
	output, err := h.StdoutPipe()
	require.NoError(t, err)
	h.input, err = h.StdinPipe()
	require.NoError(t, err)
	_, err = h.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, h.Start())
	t.Cleanup(func() { _ = h.Wait() }) // It fails, as the test asked.
	_, err = fmt.Fscan(output, &h.watcherPID)
	require.NoError(t, err)
	// After the exit, a handshake would have only noticeTimeout.
	require.Eventually(t, func() bool { return c.listener.Stats().Handshakes > 0 }, testTimeout, time.Millisecond)
	return h
}

func TestWatcherReportsEveryKindOfExitAndEnds(t *testing.T) {
	for _, ending := range []string{"kill", "kill while starved", "exit", "panic", "out of memory"} {
		t.Run(ending, func(t *testing.T) {
			c := startCoordinator(t)
			h := startHost(t, c)
			switch ending {
			case "kill":
				require.NoError(t, h.Process.Kill())
			case "kill while starved":
				fmt.Fprintln(h.input, ending)
				require.Eventually(t, func() bool { return c.starvationNoticeCount.Load() > 0 }, testTimeout, time.Millisecond)
				require.NoError(t, h.Process.Kill())
			default:
				fmt.Fprintln(h.input, ending)
			}
			c.requireNotice(t, 1)
			require.Zero(t, c.listener.Stats().MalformedFrames)
			if ending == "panic" {
				// The host is blocked in its crash report, which the exit of its child could cut short.
				require.Never(t, func() bool { return hasEnded(h.watcherPID) }, 500*time.Millisecond, time.Millisecond)
				require.NoError(t, h.Process.Kill())
			}
			waitUntilEnded(t, h.watcherPID)
		})
	}
}

func TestPausedWatcherHoldsNoDescriptorOfItsNode(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	c := startCoordinator(t)
	h := startHost(t, c, writer, writer, writer, writer)
	require.NoError(t, writer.Close())
	require.Eventually(t, func() bool {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", h.watcherPID))
		return string(name) == processName+"\n"
	}, testTimeout, time.Millisecond)

	require.NoError(t, unix.Kill(h.watcherPID, unix.SIGTERM)) // as from a service manager
	require.NoError(t, unix.Kill(h.watcherPID, unix.SIGSTOP))
	assert.NoError(t, h.Process.Kill())
	assert.NoError(t, reader.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err = io.ReadAll(reader)
	assert.NoError(t, err, "the pipe must close with the node")
	require.NoError(t, unix.Kill(h.watcherPID, unix.SIGCONT))
	c.requireNotice(t, 1)
}

func waitForChild(t *testing.T, link *Link, formerPID int) (pid int) {
	require.Eventually(t, func() bool { return link.GetChildPID() != formerPID && link.GetChildPID() != 0 }, testTimeout, time.Millisecond)
	return link.GetChildPID()
}

func TestKilledWatcherIsRestartedAndRevokesBeforeItsNotice(t *testing.T) {
	c := startCoordinator(t)
	link, err := c.openLink("")
	require.NoError(t, err)
	link.SetPlan(c.buildPlan(3))
	link.SetPlan(c.buildPlan(5))
	first := waitForChild(t, link, 0)
	require.NoError(t, unix.Kill(first, unix.SIGKILL))
	waitForChild(t, link, first)
	require.False(t, link.IsRevoked(5))

	closed := make(chan error)
	go func() { closed <- link.Close() }()
	c.requireNotice(t, 5)
	require.True(t, link.IsRevoked(5))
	require.NoError(t, <-closed)
}

func TestWatcherInheritsNoRuntimeTrace(t *testing.T) {
	t.Setenv("GODEBUG", "schedtrace=1000,madvdontneed=1,gctrace=1")
	link, err := startCoordinator(t).openLink("")
	require.NoError(t, err)
	defer link.Close()
	path := fmt.Sprintf("/proc/%d/environ", waitForChild(t, link, 0))

	var environment []byte
	require.Eventually(t, func() bool {
		environment, _ = os.ReadFile(path) // It is empty until the exec has finished.
		return strings.Contains(string(environment), childVariable)
	}, testTimeout, time.Millisecond)
	_, settings, _ := strings.Cut("\x00"+string(environment), "\x00GODEBUG=")
	settings, _, _ = strings.Cut(settings, "\x00")
	require.Equal(t, "madvdontneed=1", settings)
}

func TestCloseEndsPausedWatcher(t *testing.T) {
	link, err := startCoordinator(t).openLink("")
	require.NoError(t, err)
	pid := waitForChild(t, link, 0)
	require.NoError(t, unix.Kill(pid, unix.SIGSTOP))
	require.NoError(t, link.Close())
	require.ErrorIs(t, unix.Kill(pid, 0), unix.ESRCH)
}

func TestRevocationLastsAndDoesNotAffectLaterIncarnations(t *testing.T) {
	c, path := startCoordinator(t), filepath.Join(t.TempDir(), "page")
	link, err := c.openLink(path)
	require.NoError(t, err)
	link.SetPlan(c.buildPlan(5))
	require.True(t, link.page.revokeLease(5))
	link.SetPlan(c.buildPlan(5))
	require.True(t, link.IsRevoked(5))
	link.SetPlan(c.buildPlan(6))
	link.page.revokeLease(5)
	require.True(t, link.IsRevoked(5))
	require.False(t, link.IsRevoked(6))
	require.NoError(t, link.Close())

	// The successor belongs to a new cluster, whose incarnations start again.
	successor, err := c.openLink(path)
	require.NoError(t, err)
	successor.SetPlan(c.buildPlan(2))
	require.False(t, successor.page.revokeLease(6))
	require.False(t, successor.IsRevoked(2))
	require.NoError(t, successor.Close())
}

func TestSeparateWatcherReportsSuccessiveNodes(t *testing.T) {
	c, path := startCoordinator(t), filepath.Join(t.TempDir(), "page")
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- WatchFile(ctx, path) }()
	for incarnation := clustermap.Incarnation(1); incarnation <= 2; incarnation++ {
		// The watcher may connect before SetPlan, by the predecessor's plan.
		handshakeCount := c.listener.Stats().Handshakes
		link, err := c.openLink(path)
		require.NoError(t, err)
		_, err = c.openLink(path)
		require.ErrorContains(t, err, "only one node")
		link.SetPlan(c.buildPlan(incarnation))
		require.Eventually(t, func() bool { return c.listener.Stats().Handshakes > handshakeCount }, testTimeout, time.Millisecond)
		require.NoError(t, link.Close())
		c.requireNotice(t, incarnation)
	}
	cancel()
	require.NoError(t, <-stopped)
}

func TestSeparateWatcherReportsStarvation(t *testing.T) {
	c, path := startCoordinator(t), filepath.Join(t.TempDir(), "page")
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- WatchFile(ctx, path) }()
	link, err := c.openLink(path)
	require.NoError(t, err)
	link.SetPlan(c.buildPlan(1))

	require.Eventually(t, func() bool { return c.starvationNoticeCount.Load() > 0 }, testTimeout, time.Millisecond)

	cancel()
	require.NoError(t, <-stopped)
	require.NoError(t, link.Close())
}

func TestNoticesKeepTheirSpacing(t *testing.T) {
	c, path := startCoordinator(t), filepath.Join(t.TempDir(), "page")
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- WatchFile(ctx, path) }()
	link, err := c.openLink(path)
	require.NoError(t, err)
	spaced, startedAt := c.buildPlan(1), time.Now()
	spaced.NoticeSpacing = 8 * pollInterval
	link.SetPlan(spaced)

	require.Eventually(t, func() bool { return c.starvationNoticeCount.Load() >= 2 }, testTimeout, time.Millisecond)
	require.GreaterOrEqual(t, time.Since(startedAt), spaced.NoticeSpacing)

	cancel()
	require.NoError(t, <-stopped)
	require.NoError(t, link.Close())
}

func TestProcessOfAnotherNamespaceIsNotSampled(t *testing.T) {
	var detector starvationDetector
	for range 2 * starvedPollCount {
		require.False(t, detector.isStarved(processID{PID: os.Getpid(), Namespace: "pid:[1]"}, 0))
	}
}

func TestHeartbeatsNeedTicksAndFollowTheirRate(t *testing.T) {
	var detector starvationDetector
	link := &Link{page: new(page)}
	current := &plan{ExitPlan: membership.ExitPlan{Heartbeat: []byte("heartbeat")}, Process: getOwnProcessID()}
	require.LessOrEqual(t, int(unsafe.Sizeof(page{})), pageBytes)

	link.RecordTick(health.RareHeartbeats, false)
	require.Equal(t, current.Heartbeat, detector.selectNotice(current, link.page))
	detector.heartbeatAt = time.Now().Add(time.Hour)
	link.RecordTick(health.RareHeartbeats, false)
	require.Nil(t, detector.selectNotice(current, link.page))
	link.RecordTick(health.FrequentHeartbeats, false)
	require.Equal(t, current.Heartbeat, detector.selectNotice(current, link.page))
	require.Nil(t, detector.selectNotice(current, link.page), "the node has not ticked")
	detector.heartbeatAt = time.Time{}
	link.RecordTick(health.NoHeartbeats, false)
	require.Nil(t, detector.selectNotice(current, link.page))
}

func TestStarvedNodeThatTicksGetsNoticesWhileItsGrantIsOverdue(t *testing.T) {
	var detector starvationDetector
	link := &Link{page: new(page)}
	current := &plan{ExitPlan: membership.ExitPlan{Heartbeat: []byte("heartbeat"), StarvationNotice: []byte("starved")}, Process: getOwnProcessID()}
	link.RecordTick(health.RareHeartbeats, true)
	require.Equal(t, current.Heartbeat, detector.selectNotice(current, link.page))
	for _, rate := range []health.HeartbeatRate{health.FrequentHeartbeats, health.NoHeartbeats} {
		link.RecordTick(rate, true)
		require.Equal(t, current.StarvationNotice, detector.selectNotice(current, link.page))
		require.Equal(t, current.StarvationNotice, detector.selectNotice(current, link.page), "its ticks may be two polls apart")
	}
}

// K1120.
func TestStarvedNodeGetsNoticesWhileItStaysBusyWithoutGrant(t *testing.T) {
	var detector starvationDetector
	link := &Link{page: new(page)}
	current := &plan{ExitPlan: membership.ExitPlan{Heartbeat: []byte("heartbeat"), StarvationNotice: []byte("starved")}, Process: getOwnProcessID()}
	selectAfterTick := func(rate health.HeartbeatRate, isStarved bool, usedTime time.Duration) []byte {
		link.RecordTick(rate, isStarved)
		detector.cpuTime = unix.NsecToTimespec(detector.cpuTime.Nano() - int64(usedTime))
		return detector.selectNotice(current, link.page)
	}
	const busyTime, idleTime = pollInterval, -time.Hour

	require.Nil(t, selectAfterTick(health.NoHeartbeats, false, busyTime))
	require.Equal(t, current.StarvationNotice, selectAfterTick(health.NoHeartbeats, true, busyTime))
	require.Equal(t, current.StarvationNotice, selectAfterTick(health.NoHeartbeats, false, busyTime))
	require.Nil(t, selectAfterTick(health.NoHeartbeats, false, idleTime))
	require.Equal(t, current.Heartbeat, selectAfterTick(health.RareHeartbeats, false, busyTime))
	require.Nil(t, selectAfterTick(health.NoHeartbeats, false, busyTime))
}

func TestForeignFileIsRefusedAndUnchanged(t *testing.T) {
	for _, content := range []string{"text", strings.Repeat("x", pageBytes)} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := new(coordinator).openLink(path)
		require.ErrorContains(t, err, "neither empty nor")
		require.ErrorContains(t, WatchFile(t.Context(), path), "neither empty nor")
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(after))
	}
}
