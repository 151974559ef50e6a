package faulttest

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Nodes that run 'roamkv serve' have an exit watcher, and embedded ones have none.
// So every other scenario kills nodes of both kinds.

// pickWatchedNode returns a running node that has a watcher.
func (c *cluster) pickWatchedNode(excluded ...*node) *node {
	for {
		if picked := c.pickNode(excluded...); !picked.isEmbedded {
			return picked
		}
	}
}

// findWatcher returns the child of the node's process, once that is not former.
func (n *node) findWatcher(former *os.Process) (watcher *os.Process) {
	n.cluster.waitUntil(n.name+" has a new watcher", func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", n.process.Load().command.Process.Pid))
		for _, path := range paths {
			children, _ := os.ReadFile(path) // The thread may have ended.
			if pid, err := strconv.Atoi(strings.TrimSpace(string(children))); err == nil && (former == nil || pid != former.Pid) {
				watcher, _ = os.FindProcess(pid) // It cannot fail on Unix.
			}
		}
		return watcher != nil
	})
	return watcher
}

func (n *node) pauseWatcher() *os.Process {
	watcher := n.findWatcher(nil)
	require.NoError(n.cluster.t, watcher.Signal(syscall.SIGSTOP))
	n.cluster.t.Cleanup(func() { _ = watcher.Kill() }) // It has usually ended.
	return watcher
}

// requireDeparture waits until observer has seen the removal that inject causes.
func (c *cluster) requireDeparture(observer, target *node, expectedReason string, inject func()) {
	incarnation := getIncarnation(c.waitUntilHealthy(), target)
	injectedAt := time.Now()
	inject()
	reason := ""
	c.waitUntil(target.name+" is removed", func() bool {
		status := observer.getStatus()
		for _, departure := range status.Departures {
			if departure.Name == target.name {
				reason = departure.Reason
			}
		}
		return status.Self.IsReady && getIncarnation(status, target) != incarnation
	})
	c.requireUnlessStalled(reason == expectedReason, newIntervalSince(injectedAt), fmt.Sprintf("%s was removed as %q, expected %q", target, reason, expectedReason))
}

func TestWatcherReportsCrashAfterItsOwnRestart(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		target := c.pickWatchedNode()
		first := target.findWatcher(nil)
		require.NoError(t, first.Kill())
		target.findWatcher(first)
		c.requireDeparture(c.pickNode(target), target, "exited", target.kill)
	})
}

func TestLateWatcherDoesNotExpelRestartedNode(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		target := c.pickWatchedNode()
		watcher := target.pauseWatcher()
		c.requireDeparture(c.pickNode(target), target, "silent", target.kill)
		c.repairAll()
		c.network.resetSilence()
		incarnation := getIncarnation(c.waitUntilHealthy(), target)
		require.NoError(t, watcher.Signal(syscall.SIGCONT))
		c.waitUntil("the watcher has ended", func() bool {
			_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", watcher.Pid))
			return err != nil
		})
		c.waitForProgress()
		after := c.waitUntilHealthy()
		c.requireUnlessStalled(getIncarnation(after, target) == incarnation, getDepartureInterval(after.Departures, target), target.name+" was expelled again")
	})
}

// The owner hears nothing, so only the revocation ends its local reads before the move.
func TestFalseExitNoticeForOwnerThatCannotReceive(t *testing.T) {
	const crashDescriptor = 4
	runScenario(t, clusterOptions{}, func(c *cluster) {
		r := c.assignRoles()
		for r.owner.isEmbedded {
			r = c.assignRoles()
		}
		crashOutput := fmt.Sprintf("/proc/%d/fd/%d", r.owner.findWatcher(nil).Pid, crashDescriptor)
		c.requireDeparture(r.requester, r.owner, "exited", func() {
			c.network.setLinks(excludeNodes(c.nodes, r.owner), []*node{r.owner}, linkDropping)
			require.NoError(t, os.WriteFile(crashOutput, []byte{0}, 0))
			r.probeRecord()
		})
	})
}
