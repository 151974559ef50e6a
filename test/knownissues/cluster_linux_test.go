package knownissues

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

const (
	// waitTimeout only ends a set-up that is stuck. It asserts no speed.
	waitTimeout  = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
	// leaseDuration keeps a busy machine from expelling nodes.
	leaseDuration = 2 * time.Second
	zoneCount     = 3
)

type clusterOptions struct {
	// nodeCount is 3 if zero.
	nodeCount int
	// executable is defaultExecutable if nil.
	executable executable
	// initFlags and serveFlags override the defaults.
	initFlags, serveFlags []string
	keepsDefaultLease     bool
}

type cluster struct {
	t         *testing.T
	options   clusterOptions
	directory string
	nodes     []*node
}

// startCluster makes the test parallel, and returns a cluster whose map has stopped changing.
func startCluster(t *testing.T, options clusterOptions) *cluster {
	skipIfShort(t)
	t.Parallel()
	c := createCluster(t, options)
	c.startAll()
	return c
}

// createCluster starts no node.
func createCluster(t *testing.T, options clusterOptions) *cluster {
	if options.executable == nil {
		options.executable = defaultExecutable
	}
	c := &cluster{t: t, options: options, directory: t.TempDir()}
	var names []string
	for index := range cmp.Or(options.nodeCount, zoneCount) {
		firstPort, err := freeport.Default.Reserve(3)
		require.NoError(t, err)
		names = append(names, fmt.Sprint("node-", index))
		c.nodes = append(c.nodes, &node{
			cluster: c, name: names[index], zone: fmt.Sprint("zone-", index%zoneCount), executablePath: options.executable.getPath(t),
			peerAddress: freeport.FormatAddress(firstPort), clientAddress: freeport.FormatAddress(firstPort + 1), httpAddress: freeport.FormatAddress(firstPort + 2),
		})
	}
	c.requireSuccess("credentials", "create", c.getCredentialsDirectory())
	if !options.keepsDefaultLease {
		options.initFlags = append(options.initFlags, "--lease-duration", leaseDuration.String())
	}
	c.requireSuccess(slices.Concat([]string{
		"init", "--nodes", strconv.Itoa(len(names)), "--coordinators", strings.Join(names[:membership.CountFirstCoordinators(len(names))], ","),
		"--partitions", "64",
	}, c.nodes[0].listFlags(), options.initFlags)...)
	return c
}

func (c *cluster) getCredentialsDirectory() string { return filepath.Join(c.directory, "credentials") }

func (c *cluster) newCommand(executablePath string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), executablePath, arguments...)
	command.Env = []string{"GOMAXPROCS=2", "PATH=" + os.Getenv("PATH")}
	// The kernel sends SIGHUP to an orphaned group that has a stopped process.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

// runProgram runs one command of roamkv.
func (c *cluster) runProgram(arguments ...string) (exitCode int, output string) {
	command := c.newCommand(c.options.executable.getPath(c.t), arguments...)
	content, err := command.CombinedOutput()
	require.NotNil(c.t, command.ProcessState, "%v", err)
	c.t.Logf("roamkv %s exited with %d: %s", arguments[0], command.ProcessState.ExitCode(), content)
	return command.ProcessState.ExitCode(), string(content)
}

func (c *cluster) requireSuccess(arguments ...string) string {
	c.t.Helper()
	exitCode, output := c.runProgram(arguments...)
	require.Zero(c.t, exitCode, output)
	return output
}

func (c *cluster) startAll() {
	for _, n := range c.nodes {
		n.start()
	}
	c.waitUntilBalanced()
}

// killTogether leaves no node the time to react to the exit of another.
func (c *cluster) killTogether(nodes ...*node) {
	for _, n := range nodes {
		n.sendSignal(syscall.SIGSTOP)
	}
	for _, n := range nodes {
		n.kill()
	}
}

// listRunning returns the running nodes that are not excluded.
func (c *cluster) listRunning(excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.isRunning() || slices.Contains(excluded, n) })
}

func (c *cluster) findNodes(names ...string) (nodes []*node) {
	for _, name := range names {
		index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name })
		require.NotEqual(c.t, -1, index, "no node is named %q", name)
		nodes = append(nodes, c.nodes[index])
	}
	return nodes
}

// pollUntil reports whether condition became true within timeout.
func pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	if !pollUntil(waitTimeout, condition) {
		for _, n := range c.listRunning() {
			c.t.Logf("problems of %s: %v", n.name, n.getStatus().Problems)
		}
		c.t.Fatalf("timed out after %v waiting until %s", waitTimeout, description)
	}
}

// skipUnlessTriggered ends a test whose fault, by its timing, did not lead to the state that the bug needs.
func (c *cluster) skipUnlessTriggered(isTriggered bool, description string) {
	c.t.Helper()
	if !isTriggered {
		c.t.Skip("this run missed its trigger: " + description)
	}
}

// waitUntilHealthy waits until the running nodes are the members, and all are ready.
func (c *cluster) waitUntilHealthy() (status admin.Status) {
	c.t.Helper()
	c.waitUntil("the cluster is healthy", func() bool {
		running := c.listRunning()
		return !slices.ContainsFunc(running, func(n *node) bool {
			status = n.getStatus()
			return status.State != admin.StateHealthy || !status.Self.IsReady || status.Leader == "" || len(status.Nodes) != len(running)
		})
	})
	return status
}

// waitUntilBalanced waits for longer than the planner delays a rebalance.
func (c *cluster) waitUntilBalanced() (status admin.Status) {
	c.t.Helper()
	c.waitUntil("the map stops changing", func() bool {
		previousEpoch := c.waitUntilHealthy().Epoch
		time.Sleep(2500 * time.Millisecond)
		status = c.waitUntilHealthy()
		return status.Epoch == previousEpoch
	})
	return status
}

func (c *cluster) waitUntilExpelled(target, observer *node) {
	c.t.Helper()
	c.waitUntil(target.name+" is expelled", func() bool {
		status := observer.getStatus()
		return len(status.Nodes) > 0 && status.FindMember(target.name) == nil
	})
}

// pauseUntilExpelled returns once target has rejoined. Its idle handles are then unverified (H14).
func (c *cluster) pauseUntilExpelled(target *node) {
	c.t.Helper()
	observer := c.listRunning(target)[0]
	target.sendSignal(syscall.SIGSTOP)
	c.waitUntilExpelled(target, observer)
	target.sendSignal(syscall.SIGCONT)
	c.waitUntil(target.name+" has rejoined", func() bool { return target.getStatus().Self.IsReady && observer.seesMember(target) })
}

// findKeyWithFewCoordinators returns a key whose voters can all fail without the loss of
// Raft's quorum, and those voters.
func (c *cluster) findKeyWithFewCoordinators() (key string, voters []*node) {
	status := c.waitUntilHealthy()
	for _, key := range listKeys("key", 200) {
		if _, voters := c.nodes[0].locateKey(key); keepsQuorum(status, voters) {
			return key, voters
		}
	}
	c.skipUnlessTriggered(false, "every partition has most coordinators as its voters")
	return "", nil
}

func keepsQuorum(status admin.Status, stopped []*node) bool {
	balance := 0
	for _, member := range status.Nodes {
		if isStopped := slices.ContainsFunc(stopped, func(n *node) bool { return n.name == member.Name }); member.IsCoordinator && isStopped {
			balance--
		} else if member.IsCoordinator {
			balance++
		}
	}
	return balance > 0
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, ":", index))
	}
	return keys
}
