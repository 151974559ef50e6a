package faulttest

import (
	"cmp"
	"context"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

var (
	processAttributes *syscall.SysProcAttr
	startCommand      = (*exec.Cmd).Start
)

// nodeHost is the loopback address on which nodes listen.
var nodeHost = freeport.Host

// portCursor starts at a random value, which keeps concurrent test binaries apart.
var portCursor atomic.Uint32

// pickAddress returns a free loopback address. The suite takes thousands, so its
// range is below that of other packages' tests, whose stopped nodes need theirs back.
func pickAddress(t *testing.T) string {
	const firstPort, portCount = 2000, 4000
	// A concurrent fork would keep the probe's listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	portCursor.CompareAndSwap(0, rand.Uint32N(portCount))
	for range portCount {
		address := net.JoinHostPort(nodeHost, strconv.Itoa(firstPort+int(portCursor.Add(1)%portCount)))
		if listener, err := net.Listen("tcp", address); err == nil && listener.Close() == nil {
			return address
		}
	}
	t.Fatalf("no port from %d to %d is free", firstPort, firstPort+portCount-1)
	return ""
}

// node is a name, a zone and a disk, on which processes run one after another.
type node struct {
	cluster    *cluster
	name, zone string
	isEmbedded bool
	// isEphemeral also leaves the node without a data directory.
	isEphemeral bool
	// scalesProcessors leaves GOMAXPROCS to 'roamkv serve', as in production.
	scalesProcessors bool
	// fixedClientAddress, if set, is the Redis address of every later process.
	fixedClientAddress string
	// address is that of the node's proxy, which the node advertises.
	address string
	// binaryDirectory, if set, replaces that of the cluster's options.
	binaryDirectory string
	// isRetired keeps repairAll from starting the node.
	isRetired bool
	process   atomic.Pointer[process]
}

// process is one run of a node.
type process struct {
	// id is unique, unlike a pid, which the kernel can use again within one run.
	id                                      int64
	command                                 *exec.Cmd
	peerAddress, clientAddress, httpAddress string
	admin                                   *admin.Client
	// connection is nil until the client port accepts.
	connection atomic.Pointer[connection]
	isKilled   atomic.Bool
	isDraining atomic.Bool
	exited     chan struct{}
}

func (p *process) isRunning() bool { return !p.isKilled.Load() && !isClosed(p.exited) }

func (n *node) String() string { return n.name }

func (n *node) isRunning() bool {
	current := n.process.Load()
	return current != nil && current.isRunning()
}

func (n *node) getDataDirectory() string { return filepath.Join(n.cluster.directory, n.name) }

func (n *node) listIdentityFlags() []string {
	flags := []string{"--name", n.name, "--zone", n.zone, "--credentials-dir", n.cluster.getCredentialsDirectory(), "--advertise-address", n.address}
	if n.isEphemeral {
		return append(flags, "--ephemeral")
	}
	return append(flags, "--data-dir", n.getDataDirectory())
}

// start starts a process once the previous one has exited. It does not wait for readiness.
func (n *node) start() {
	c, t := n.cluster, n.cluster.t
	n.waitForExit()
	c.logEvent("start %s", n)
	p := &process{id: newID(), peerAddress: pickAddress(t), clientAddress: cmp.Or(n.fixedClientAddress, pickAddress(t)), httpAddress: pickAddress(t), exited: make(chan struct{})}
	if c.options.bypassesProxies {
		p.peerAddress = n.address
	}
	arguments := append(n.listIdentityFlags(),
		"--listen-address", p.peerAddress, "--client-address", p.clientAddress, "--http-address", p.httpAddress,
		"--join", strings.Join(c.listSeeds(), ","), "--timeout", c.options.timeout.String(),
		"--drain-period", "300ms", "--idle-release", "2s", "--no-password")
	directory := cmp.Or(n.binaryDirectory, c.options.binaryDirectory)
	// Half of this build's processes trust their leases, so that every scenario covers both kinds of read (O7).
	if isCurrentBuild(directory) && pickOne([]bool{false, true}) {
		arguments = append(arguments, "--lease-reads")
	}
	p.command = exec.Command(filepath.Join(directory, "roamkv"), append([]string{"serve"}, arguments...)...)
	if n.isEmbedded {
		p.command = exec.Command(filepath.Join(directory, "embeddednode"), arguments...)
	}
	logFile, err := os.OpenFile(n.getDataDirectory()+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer logFile.Close()
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = logFile, logFile, processAttributes
	if p.command.Env = []string{"GORACE=halt_on_error=1"}; !n.scalesProcessors {
		p.command.Env = append(p.command.Env, "GOMAXPROCS=2")
	}
	p.admin, err = admin.NewClient(admin.ClientConfig{Address: p.httpAddress})
	require.NoError(t, err)
	require.NoError(t, startCommand(p.command))
	n.process.Store(p)

	c.goroutines.Go(func() {
		defer close(p.exited)
		if err := p.command.Wait(); !p.isKilled.Load() && (err != nil || !p.isDraining.Load()) {
			t.Errorf("%s exited unexpectedly with %s; see %s", n, p.command.ProcessState, logFile.Name())
		}
	})
	c.goroutines.Go(func() { n.maintainConnection(p) })
}

func (n *node) maintainConnection(p *process) {
	for ; p.isRunning(); time.Sleep(pollInterval) {
		if n.getStatus().Self.Name != n.name {
			continue
		}
		if socket, err := net.Dial("tcp", p.clientAddress); err == nil {
			established := newConnection(socket, n.isEmbedded, n.cluster.options.timeout+time.Second)
			defer established.Close()
			p.connection.Store(&established)
			<-p.exited
		}
	}
}

// sendSignal is safe on any goroutine, and does nothing to a process that has exited.
func (n *node) sendSignal(signal syscall.Signal) {
	if current := n.process.Load(); current != nil && current.isRunning() {
		current.isKilled.Store(signal == syscall.SIGKILL)
		current.isDraining.Store(current.isDraining.Load() || signal == syscall.SIGTERM)
		_ = current.command.Process.Signal(signal)
		if signal != syscall.SIGCONT {
			n.cluster.logEvent("signal %q to %s", signal, n)
		}
	}
}

func (n *node) kill() { n.cluster.killTogether(n) }

// killTogether counts as one crash for crashInterval.
func (c *cluster) killTogether(nodes ...*node) {
	c.crashMutex.Lock()
	defer c.crashMutex.Unlock()
	time.Sleep(time.Until(c.nextCrashAt))
	if c.isPinned.Load() && len(nodes) > 1 {
		// A leader that outlived one of nodes would replace it upon its exit notice (M13).
		for _, n := range nodes {
			n.pause()
		}
	}
	for _, n := range nodes {
		n.sendSignal(syscall.SIGKILL)
	}
	c.unpinLayout()
	c.nextCrashAt = time.Now().Add(c.options.crashInterval)
}

func (n *node) pause()  { n.sendSignal(syscall.SIGSTOP) }
func (n *node) resume() { n.sendSignal(syscall.SIGCONT) }

func (n *node) beginDrain() { n.sendSignal(syscall.SIGTERM) }

func (n *node) waitForExit() {
	if current := n.process.Load(); current != nil {
		select {
		case <-current.exited:
		case <-time.After(waitTimeout):
			n.cluster.t.Fatalf("%s has not exited after %v", n, waitTimeout)
		}
	}
}

// getStatus returns the zero status if the node does not answer.
func (n *node) getStatus() admin.Status {
	if !n.isRunning() {
		return admin.Status{}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	status, _ := n.process.Load().admin.GetStatus(ctx)
	return status
}

func (n *node) waitUntilReady() {
	n.cluster.waitUntil(n.name+" is ready", func() bool { return n.getStatus().Self.IsReady })
}

// saveDisk copies the disk of a stopped node, for restoreDisk.
func (n *node) saveDisk() {
	n.waitForExit()
	n.copyDirectory(n.getDataDirectory(), n.getDataDirectory()+".old")
}

func (n *node) restoreDisk() {
	n.waitForExit()
	n.cluster.logEvent("restore the old disk of %s", n)
	n.copyDirectory(n.getDataDirectory()+".old", n.getDataDirectory())
}

func (n *node) copyDirectory(source, destination string) {
	require.NoError(n.cluster.t, os.RemoveAll(destination))
	require.NoError(n.cluster.t, os.CopyFS(destination, os.DirFS(source)))
}

func (n *node) wipeDisk() {
	n.waitForExit()
	n.cluster.logEvent("wipe the disk of %s", n)
	require.NoError(n.cluster.t, os.RemoveAll(n.getDataDirectory()))
}

// corruptDisk inverts one written byte in each file of one log, or of several.
func (n *node) corruptDisk() {
	n.waitForExit()
	logs := pickOne([][]string{{"replicas"}, {"control"}, {"replicas", "control"}})
	if rand.IntN(2) == 0 {
		logs = append(logs, "owner-logs")
	}
	n.cluster.logEvent("corrupt %q of %s", logs, n)
	for _, name := range logs {
		require.NoError(n.cluster.t, filepath.WalkDir(filepath.Join(n.getDataDirectory(), name), corruptFile))
	}
}

func corruptFile(path string, entry fs.DirEntry, err error) error {
	if err != nil || entry.IsDir() {
		return err
	}
	content, err := os.ReadFile(path)
	writtenBytes := len(strings.TrimRight(string(content), "\x00"))
	if err != nil || writtenBytes == 0 || entry.Name() == "manifest" {
		return err
	}
	content[writtenBytes/2] ^= 0xff
	return os.WriteFile(path, content, 0o600)
}

// changeAddress gives a stopped node a new advertised address. The old one stops answering.
func (n *node) changeAddress() {
	n.waitForExit()
	n.address = n.cluster.network.openProxy(n)
	n.cluster.logEvent("move %s to %s", n, n.address)
}
