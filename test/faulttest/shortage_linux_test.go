package faulttest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// exhaustResource sets the soft limit of resource to 0 in each of nodes.
func (c *cluster) exhaustResource(resource int, nodes ...*node) (restore func()) {
	c.logEvent("exhaust resource %d of %v", resource, nodes)
	previousLimits := map[int]*unix.Rlimit{}
	for _, n := range nodes {
		pid, previous := n.process.Load().command.Process.Pid, new(unix.Rlimit)
		require.NoError(c.t, unix.Prlimit(pid, resource, nil, previous))
		require.NoError(c.t, unix.Prlimit(pid, resource, &unix.Rlimit{Max: previous.Max}, nil))
		previousLimits[pid] = previous
	}
	return func() {
		for pid, previous := range previousLimits {
			require.NoError(c.t, unix.Prlimit(pid, resource, previous, nil))
		}
	}
}

// The writes fill several segments, for which no file can be opened.
func TestWritesContinueWithoutFreeDescriptors(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 3}, func(c *cluster) {
		const writeCount = 150
		defer c.exhaustResource(unix.RLIMIT_NOFILE, c.nodes...)()
		key := newKey(call.LargeKeyPrefix + "garbage")
		for range writeCount {
			reply := c.nodes[0].executeUntilAnswered(call.Request{Action: call.Set, Key: key, Value: newValue(), PaddingID: newID()})
			require.Equal(t, call.Succeeded, reply.Outcome, reply.Error)
		}
	})
}

// Every write to a file fails, as on full disks. The leader's crash makes the
// other coordinators write to their control logs.
func TestClusterRecoversFromFailedWritesOnAllDisks(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		leader := c.findLeader()
		leader.kill()
		defer c.exhaustResource(unix.RLIMIT_FSIZE, c.listRunning()...)()
		reply := c.pickNode(leader).attemptCall(call.Request{Action: call.Set, Key: newKey("unsaved"), Value: 1})
		require.NotEqual(t, call.Succeeded, reply.Outcome)
	})
}

func TestHolderWithFailingDiskIsReplaced(t *testing.T) {
	runHolderFault(t, func(holder *node) (repair func()) { return holder.cluster.exhaustResource(unix.RLIMIT_FSIZE, holder) })
}
