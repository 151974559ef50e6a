package faulttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/testing/mutation"
	"github.com/roamkv/roamkv/internal/testing/release"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// previousLoggingPatches are setMinLogMemberCount and logUnbatchedWrites for the source of each release that can roll.
var previousLoggingPatches = map[string][]mutation.Patch{
	release.Commit: {
		{Scope: "protocol/placement", Old: "p.config.MinLogMemberCount", New: strconv.Itoa(logHolderCount)},
		{Scope: "protocol/ownerlog", Old: "w.config.OverlapTimeout", New: "0"},
	},
	release.LatestCommit: {
		{Scope: "protocol/placement", Old: "p.config.MinLogMemberCount", New: strconv.Itoa(logHolderCount)},
		{Scope: "protocol/commit", Old: "r.config.OverlapTimeout", New: "0"},
	},
}

// M12, with the real code of both releases. Much of the time is the minute before the format rises.
func TestRollFromPreviousRelease(t *testing.T) {
	for commit, formatVersion := range release.RollableFormats {
		previousDirectory := buildPreviousRelease(t, commit)
		loggingPreviousDirectory := buildPreviousRelease(t, commit, previousLoggingPatches[commit]...)
		for name, roll := range map[string]struct{ fromDirectory, toDirectory string }{
			"without logs": {previousDirectory, binaryDirectory},
			"with logs":    {loggingPreviousDirectory, loggingBinaryDirectory},
		} {
			name = fmt.Sprintf("format %d %s", formatVersion, name)
			options := clusterOptions{binaryDirectory: roll.fromDirectory, isPreviousRelease: commit == release.Commit, timeout: retryWindow / 2}
			t.Run(name, func(t *testing.T) {
				runScenario(t, options, func(c *cluster) { c.rollFromPreviousRelease(roll.toDirectory, formatVersion) })
			})
			t.Run(name+", after a crash of all nodes", func(t *testing.T) {
				runScenario(t, options, func(c *cluster) { c.upgradeAfterCrash(roll.toDirectory) })
			})
		}
	}
	t.Parallel() // The builds precede the other scenarios, which compilers would stall.
}

// upgradeAfterCrash kills the previous release under load, while a node with outdated copies is rejoining.
func (c *cluster) upgradeAfterCrash(directory string) {
	u := startUpgrade(c)
	outdated := c.pickNode()
	outdated.kill()
	c.waitUntilExpelled(outdated)
	c.waitForProgress()
	u.stopSessions()
	outdated.start()
	c.waitUntil("the node has joined", func() bool { return getIncarnation(c.pickNode(outdated).getStatus(), outdated) != 0 })
	c.killAll()
	for _, n := range c.nodes {
		n.binaryDirectory = directory
	}
	u.repairAll()
	c.waitUntil("the format rises", func() bool { return c.waitUntilHealthy().FormatVersion == wire.Version })
	u.crashNode(c.pickNode())
	u.wills.requireEvents()
	u.stopClients()
	u.queue.requireAllEntries(c, c.listRedisNodes()[0])
}

// rollFromPreviousRelease begins with the previous release, and ends with the executables in directory on every node.
func (c *cluster) rollFromPreviousRelease(directory string, previousFormatVersion int) {
	t, previousDirectory := c.t, c.options.binaryDirectory
	u := startUpgrade(c)
	// Each release gets nodes of both interfaces, and a coordinator.
	first, last := c.nodes[:2], c.nodes[2:]
	u.rollNodes(directory, first...)
	for _, n := range []*node{first[0], first[1], last[0], last[2], c.findLeader()} {
		u.pauseNode(n)
		u.crashNode(n)
	}

	// The previous release must read whatever this one has written so far, also after a crash.
	u.rollNodes(previousDirectory, first[0])
	first[1].binaryDirectory = previousDirectory
	u.crashNode(first[1])
	require.EqualValues(t, previousFormatVersion, c.waitUntilHealthy().FormatVersion)

	u.rollNodes(directory, slices.Concat(last, first)...)
	c.waitUntil("the format rises", func() bool { return c.waitUntilHealthy().FormatVersion == wire.Version })
	if directory == loggingBinaryDirectory {
		c.waitUntilLogging()
	}
	for _, n := range c.listOneNodeOfEachKind() {
		u.pauseNode(n) // It resumes handles of the former format.
	}
	u.stopSessions()
	for _, n := range c.nodes {
		u.wills.requireHeldSessions(n)
	}

	// All logs now have entries of both formats.
	c.killAll()
	u.repairAll()
	c.waitUntilHealthy()
	refused := c.pickNode()
	refused.kill()
	refused.requireRefusal(previousDirectory)
	u.repairAll()
	u.wills.requireEvents()
	u.stopClients()
	u.queue.requireAllEntries(c, c.listRedisNodes()[0])
}

// buildPreviousRelease returns a value for clusterOptions.binaryDirectory.
func buildPreviousRelease(t *testing.T, commit string, patches ...mutation.Patch) (outputDirectory string) {
	if testing.Short() {
		t.Skip("the fault suite does not run with -short")
	}
	suiteDirectory, outputDirectory := filepath.Join(release.Extract(t, commit), "test/faulttest"), t.TempDir()
	sources, err := mutation.Apply(filepath.Join(suiteDirectory, "../../internal"), patches)
	require.NoError(t, err)
	for path, source := range sources {
		require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
	}
	// With -trimpath, the build cache does not depend on the temporary directory.
	release.RunCommand(t, suiteDirectory, "go", "build", "-trimpath", "-o", outputDirectory, "github.com/roamkv/roamkv/cmd/roamkv", "./embeddednode")
	return outputDirectory
}

// upgrade adds a queue, wills and late repeats of request ids to the load of a cluster.
type upgrade struct {
	cluster                   *cluster
	queue                     *queueChecker
	wills                     *willChecker
	stopClients, stopSessions func()
}

func startUpgrade(c *cluster) *upgrade {
	u := &upgrade{cluster: c, queue: &queueChecker{t: c.t, key: newKey("queue")}, wills: newWillChecker(c)}
	onAnyOf := func(nodes []*node, step func(messenger)) func() {
		return func() {
			if client := pickOne(nodes).getMessenger(); client != nil && !c.t.Failed() {
				step(client)
			}
			time.Sleep(rand.N(5 * maxThinkTime))
		}
	}
	// Apply and a transaction are different operations, so they cannot share a request id.
	redisNodes, repeats := c.listRedisNodes(), &repeatChecker{t: c.t}
	u.stopSessions = repeatUntilStopped(onAnyOf(c.nodes, u.wills.openSession))
	u.stopClients = repeatUntilStopped(
		onAnyOf(redisNodes, u.queue.newProducer()), onAnyOf(excludeNodes(c.nodes, redisNodes...), u.queue.newProducer()),
		onAnyOf(c.nodes, u.queue.consumeEntries), onAnyOf(c.nodes, repeats.writeAndRepeat))
	c.goroutines.Go(func() {
		<-c.t.Context().Done()
		u.stopSessions()
		u.stopClients()
	})
	for _, n := range c.nodes {
		c.goroutines.Go(func() {
			for subscribe := onAnyOf([]*node{n}, u.wills.logEvents); c.t.Context().Err() == nil; {
				subscribe()
			}
		})
	}
	u.repairAll()
	return u
}

// repairAll also waits for the progress of the load and the queue.
func (u *upgrade) repairAll() {
	u.cluster.repairAll()
	u.cluster.waitForProgress()
	u.queue.waitForEntries(u.cluster)
}

// rollNodes drains each node, restarts it from directory, and continues one of its sessions elsewhere.
func (u *upgrade) rollNodes(directory string, nodes ...*node) {
	c := u.cluster
	for _, n := range nodes {
		u.wills.requireHeldSessions(n)
		openedAt, continued := time.Now(), n.openSession(newKey("continued"))
		n.binaryDirectory = directory
		c.drainWithoutErrors(n)
		reply := c.pickNode(n).execute(call.Request{Action: call.Acquire, Key: continued.key, IfToken: continued.token})
		c.requireUnlessStalled(reply.Outcome == call.Succeeded, newIntervalSince(openedAt), "a session continues on another node, but: "+reply.Error)
		u.repairAll()
	}
}

func (u *upgrade) pauseNode(n *node) {
	n.pause()
	u.cluster.waitUntilExpelled(n)
	u.repairAll()
}

func (u *upgrade) crashNode(n *node) {
	u.wills.requireHeldSessions(n)
	n.kill()
	u.cluster.waitUntilExpelled(n)
	u.repairAll()
}

// requireRefusal requires the release in directory to exit with advice, and to discard no log of n.
func (n *node) requireRefusal(directory string) {
	t := n.cluster.t
	n.waitForExit()
	listFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(n.getDataDirectory(), "*"))
		require.NoError(t, err)
		return paths
	}
	expected := listFiles()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	// Nothing serves the node's proxy, so this process advertises its own address.
	address := pickAddress(t)
	output, err := exec.CommandContext(ctx, filepath.Join(directory, "roamkv"), slices.Concat([]string{"serve"}, n.listIdentityFlags(), []string{
		"--advertise-address", address, "--listen-address", address, "--client-address", pickAddress(t), "--http-address", pickAddress(t),
		"--join", strings.Join(n.cluster.listSeeds(), ","), "--no-password",
	})...).CombinedOutput()
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "%s", output)
	require.Contains(t, string(output), "upgrade roamkv")
	require.Equal(t, expected, listFiles())
}

// repeatChecker repeats increments for as long as their request ids must be remembered.
type repeatChecker struct {
	t      *testing.T
	writes []operation
}

func (k *repeatChecker) writeAndRepeat(client messenger) {
	isExpired := func(o operation) bool { return time.Since(o.CalledAt) >= retryWindow }
	request := call.Request{Action: call.Increment, Key: newKey("repeated"), RequestID: newRequestID()}
	k.writes = append(slices.DeleteFunc(k.writes, isExpired), operation{Request: request, CalledAt: time.Now()})
	for _, o := range []operation{k.writes[len(k.writes)-1], pickOne(k.writes)} {
		if reply := client.execute(o.Request); !isExpired(o) && isAnswered(k.t, reply) {
			assert.EqualValues(k.t, 1, reply.Value, "the result of %+v after %v", o.Request, time.Since(o.CalledAt))
		}
	}
}
