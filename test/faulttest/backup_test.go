package faulttest

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup"
)

// followedBackup is a series of 'roamkv backup --follow' processes with one directory.
type followedBackup struct {
	cluster *cluster
	path    string
	command *exec.Cmd
}

func (c *cluster) startFollowedBackup() *followedBackup {
	b := &followedBackup{cluster: c, path: filepath.Join(c.directory, "backup")}
	b.start()
	c.t.Cleanup(func() {
		if b.command != nil {
			_ = b.command.Process.Kill() // fails only if it has exited
			_ = b.command.Wait()
		}
	})
	return b
}

// listAddressFlags names first, and then every node's last process.
func (c *cluster) listAddressFlags(first *node) []string {
	flags := []string{"--address", first.process.Load().httpAddress}
	for _, n := range c.nodes {
		flags = append(flags, "--fallback-address", n.process.Load().httpAddress)
	}
	return flags
}

func (b *followedBackup) start() {
	c := b.cluster
	arguments := append([]string{"backup", "--follow", b.path, "--timeout", "8s"}, c.listAddressFlags(pickOne(c.nodes))...)
	b.command = exec.Command(filepath.Join(binaryDirectory, "roamkv"), arguments...)
	b.command.Env, b.command.Stderr, b.command.SysProcAttr = []string{}, new(bytes.Buffer), processAttributes
	require.NoError(c.t, startCommand(b.command))
}

// stop requires that the process has run until signal, and has met no gap.
func (b *followedBackup) stop(signal syscall.Signal) {
	t, command := b.cluster.t, b.command
	b.command = nil
	require.NoError(t, command.Process.Signal(signal))
	_ = command.Wait() // The exit code follows.
	require.Equal(t, map[syscall.Signal]int{syscall.SIGKILL: -1, syscall.SIGTERM: 0}[signal], command.ProcessState.ExitCode(), "%s", command.Stderr)
	require.NotContains(t, fmt.Sprint(command.Stderr), "GAP")
}

// waitUntilSaved returns a value for --until that follows every write so far, and precedes every later one.
func (b *followedBackup) waitUntilSaved() (until string) {
	c := b.cluster
	clock, err := backup.Connection{Client: c.pickNode().process.Load().admin, Timeout: waitTimeout}.ReadClock(c.t.Context())
	require.NoError(c.t, err)
	// The margin covers the differences between the nodes' estimates of cluster time.
	const margin = 200 * time.Millisecond
	for range 2 {
		instant := clock.Now().Add(margin)
		c.waitUntil("the backup has every write", func() bool {
			file, err := backup.OpenDirectory(c.t.Context(), b.path, backup.OpenOptions{}, func(string, int64, int64) {})
			if err != nil {
				return false
			}
			defer file.Close()
			return file.Summary.History.CompleteAt.After(instant.Add(margin))
		})
		until = backup.FormatTime(instant) // In the second pass, it also follows the full backup.
	}
	return until
}

// waitForSettledContents returns the contents once no record of a stopped churn has yet to expire.
func (c *cluster) waitForSettledContents() (settled contents) {
	c.waitUntil("the records of the churn expire", func() bool {
		settled = c.readContents()
		return !settled.hasPendingExpiry()
	})
	return settled
}

func TestFollowedBackupConvergesWhileNodesAndFollowerAreKilled(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]clusterOptions{
		"3 nodes":    {nodeCount: 3, durability: roamkv.DiskDurability},
		"owner logs": newLoggingOptions(6, roamkv.DiskDurability),
	} {
		t.Run(name, func(t *testing.T) {
			c := createCluster(t, options)
			c.repairAll()
			c.checkBackupConvergence()
		})
	}
}

func (c *cluster) checkBackupConvergence() {
	load := c.startChurn()
	load.waitForWrites()
	follower := c.startFollowedBackup()
	follower.waitUntilSaved()
	restartFollower := func() {
		time.Sleep(rand.N(faultDuration / 2))
		follower.stop(syscall.SIGKILL)
		follower.start()
	}
	injectFaults := func(faults []func(*cluster)) contents {
		for _, inject := range faults {
			load.waitForWrites()
			inject(c)
			restartFollower()
			c.repairAll()
			restartFollower()
		}
		load.waitForWrites()
		load.stop()
		return c.waitForSettledContents()
	}
	earlier := injectFaults(feedFaults[:len(feedFaults)/2])
	until := follower.waitUntilSaved()
	load = c.startChurn()
	load.mutex.Lock()
	load.coldKeys = slices.AppendSeq(load.coldKeys, maps.Keys(earlier))
	load.mutex.Unlock()
	latest := injectFaults(feedFaults[len(feedFaults)/2:])
	follower.waitUntilSaved()
	follower.stop(syscall.SIGTERM)

	require.NoError(c.t, runBinary(append([]string{"restore", follower.path, "--until", until, "--overwrite", "--delete"}, c.listAddressFlags(c.pickNode())...)...))
	c.requireEqualContents(earlier, c.readContents(), "the repaired cluster")

	c.replaceWithEmptyCluster(follower.path)
	require.NoError(c.t, c.pickNode().restoreBackup(follower.path, waitTimeout))
	c.awaitsRestore = false
	c.requireEqualContents(latest, c.readContents(), "the restored cluster")
}

// device is a session whose server counts its messages in the record.
type device struct {
	client     *redis.Client
	key, token string
}

// runFenced fails the test if the device has lost its handle. Any other error is returned.
func (d device) runFenced(t *testing.T, command string, arguments ...any) *redis.Cmd {
	reply := d.client.Do(t.Context(), append([]any{"ROAM.FENCED", d.token, command, d.key}, arguments...)...)
	assert.False(t, redis.HasErrorPrefix(reply.Err(), "FENCED"), "%s of %s: %v", command, d.key, reply.Err())
	return reply
}

// The node through which the repair runs crashes in the middle of it.
func TestCorruptedPrefixIsRepairedWhileDevicesStayConnected(t *testing.T) {
	const deviceCount = 100
	c := createCluster(t, clusterOptions{nodeCount: 5, durability: roamkv.DiskDurability})
	c.repairAll()
	ctx, holder, receiver := t.Context(), c.nodes[0], c.nodes[3]
	c.waitUntil("the holder accepts clients", func() bool { return holder.getRedisClient() != nil })
	client := holder.getRedisClient()
	runUntilAnswered := func(run func() *redis.Cmd) (reply *redis.Cmd) {
		c.waitUntil("a command succeeds", func() bool {
			reply = run()
			return reply.Err() == nil
		})
		return reply
	}
	runCommand := func(arguments ...any) *redis.Cmd {
		return runUntilAnswered(func() *redis.Cmd { return client.Do(ctx, arguments...) })
	}
	follower := c.startFollowedBackup()
	lease := runCommand("ROAM.LEASE", time.Hour.Milliseconds()).Val()
	var devices []device
	setStates := func(state string) {
		for _, d := range devices {
			runUntilAnswered(func() *redis.Cmd { return d.runFenced(t, "HSET", "state", state+d.key) })
		}
		runCommand("SET", "other", state)
	}
	for index := range deviceCount {
		key := fmt.Sprint("device:", index)
		token := runCommand("ROAM.ACQUIRE", key, "LEASE", lease, "CHANGES", "GRACE", time.Hour.Milliseconds()).Val()
		devices = append(devices, device{client, key, token.(string)})
	}
	setStates("good ")
	until := follower.waitUntilSaved()
	setStates("corrupt ")
	stop := repeatUntilStopped(func() {
		pickOne(devices).runFenced(t, "HINCRBY", "messages", 1)
		time.Sleep(time.Millisecond)
	})
	defer stop()

	hasFired := c.network.armTrigger(
		func(m message) bool { return m.hasType("lookup.ForwardedBatch") },
		func(message) { receiver.kill() })
	require.NoError(t, runBinary(append([]string{"restore", follower.path, "--until", until, "--overwrite", "--prefix", "device:"}, c.listAddressFlags(receiver)...)...))
	require.True(t, hasFired())
	stop()

	notified, cursor := map[any]bool{}, any(0)
	c.waitUntil("every device has a notice", func() bool {
		reply := runCommand("ROAM.NOTICES", lease, cursor, 100).Val().([]any)
		for _, notice := range reply[1].([]any) {
			require.Equal(t, "change", notice.([]any)[2])
			notified[notice.([]any)[0]] = true
		}
		cursor = reply[0]
		return len(notified) == deviceCount
	})
	for _, d := range devices {
		require.Equal(t, "good "+d.key, runUntilAnswered(func() *redis.Cmd { return d.runFenced(t, "HGET", "state") }).Val())
		successor := runCommand("ROAM.ACQUIRE", d.key).Val().(string)
		require.Positive(t, strings.Compare(fmt.Sprintf("%020s", successor), fmt.Sprintf("%020s", d.token)))
	}
	require.Equal(t, "corrupt ", runCommand("GET", "other").Val())
}
