package faulttest

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// A first coordinator crashes as the first writes reach their voters, and returns
// with the disk that it had before its first start. Clients run from the beginning.
func TestFirstCoordinatorCrashesDuringCreation(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"bootstrap node", "other"} {
		t.Run(name, func(t *testing.T) {
			c := createCluster(t, clusterOptions{nodeCount: 4, durability: durabilities[index]})
			crashed, late := c.listFirstCoordinators()[index], c.listFirstCoordinators()[2]
			revertDisk := crashed.wipeDisk
			if index == 0 {
				crashed.saveDisk()
				revertDisk = crashed.restoreDisk
			}
			c.startLoad()
			for _, n := range excludeNodes(c.nodes, late) {
				n.start()
			}
			time.Sleep(faultDuration)
			hasFired := c.network.armTrigger(
				func(m message) bool { return m.hasType("replication.WriteReply") },
				func(message) { crashed.kill() })
			late.start()
			c.waitUntil("a voter acknowledges a write", hasFired)
			revertDisk()
			c.finishRound()
		})
	}
}

// One history spans the cluster that is backed up and the one that restores it, so
// a client that saw a record before its restore, or a lower token, fails the check.
func TestClientsNeverSeePartialRestore(t *testing.T) {
	c := createCluster(t, clusterOptions{nodeCount: 4})
	c.repairAll()
	const recordCount = 60
	var keys []string
	for index := range recordCount {
		keys = append(keys, newLoadKey("restored", index))
		c.pickNode().createIdleRecord(keys[index])
		c.pickNode().openSession(keys[index])
	}
	path := filepath.Join(c.directory, "backup")
	require.NoError(t, runBinary("backup", path, "--address", c.nodes[0].process.Load().httpAddress))
	c.replaceWithEmptyCluster(path)

	c.startLoad()
	stop := c.accessRecords(keys)
	defer stop()
	// The node that runs the restore crashes in the middle of it, and then all do.
	receiver := c.pickNode()
	hasFired := c.network.armTrigger(
		func(m message) bool { return m.hasType("replication.WriteRequest") },
		func(message) { receiver.kill() })
	c.waitUntil("the restore is interrupted", func() bool {
		c.logEvent("the restore returned %v", receiver.restoreBackup(path, time.Second))
		return hasFired()
	})
	c.killAll()
	c.repairAll()
	time.Sleep(faultDuration)
	require.NoError(t, c.pickNode().restoreBackup(path, waitTimeout))
	c.awaitsRestore = false
	c.waitForProgress()
	stop()
	c.finishRound()
}

func (n *node) restoreBackup(path string, timeout time.Duration) error {
	return runBinary("restore", path, "--timeout", timeout.String(), "--address", n.process.Load().httpAddress)
}

func (c *cluster) replaceWithEmptyCluster(backupPath string) {
	output, err := exec.Command(filepath.Join(binaryDirectory, "roamkv"), "restore", "--check", "--json", backupPath).Output()
	require.NoError(c.t, err)
	var summary struct{ ID string }
	require.NoError(c.t, json.Unmarshal(output, &summary))
	c.killAll()
	for _, n := range c.nodes {
		n.wipeDisk()
	}
	c.runInit("--restore", summary.ID)
	c.awaitsRestore = true
	c.repairAll()
}

// accessRecords reads and writes keys on every node.
func (c *cluster) accessRecords(keys []string) (stop func()) {
	var steps []func()
	for _, n := range c.nodes {
		for _, action := range []call.Action{call.Get, call.Increment, call.Acquire} {
			steps = append(steps, func() {
				n.execute(n.varyAcquire(call.Request{Action: action, Key: pickOne(keys)}))
				time.Sleep(pollInterval)
			})
		}
	}
	return repeatUntilStopped(steps...)
}
