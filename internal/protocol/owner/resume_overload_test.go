package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/admission"
)

// rejoinWithHandles returns the next incarnation of a node that held the keys "0" to count-1.
func (c *testCluster) rejoinWithHandles(count int) *testNode {
	c.acquireKeys(count)
	return c.nodes[c.rejoin(nodeB)]
}

func TestHandlesResumeWhileOtherWindowsAreFull(t *testing.T) {
	const handleCount = 4
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 1 })
	node := c.rejoinWithHandles(handleCount)
	for _, class := range []admission.Class{admission.Writes, admission.Acquires, admission.Forwards} {
		for range DefaultConfig().MaxLocalWrites {
			node.scheduler.Hold(new(admission.Slot), class, c.now.Monotonic)
		}
	}

	c.tick(time.Millisecond)
	c.runUntilIdle()

	require.Equal(t, handleCount, node.Stats().Handles)
}

// Narrowed windows would take longer than the grace period.
func TestSlowResumesKeepTheirWindows(t *testing.T) {
	const handleCount, windowSize, roundTripTime = 400, 16, 500 * time.Millisecond
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes, config.MaxLookups = windowSize, windowSize })
	node := c.rejoinWithHandles(handleCount)
	for range 300 {
		for _, class := range []admission.Class{admission.Resumes, admission.Sweeps} {
			var slot admission.Slot
			node.scheduler.Hold(&slot, class, 0)
			slot.Complete(3 * roundTripTime)
		}
	}

	for range DefaultConfig().GracePeriod / roundTripTime {
		c.tick(roundTripTime)
		c.completeRoundTrip(node)
	}

	require.Equal(t, handleCount, node.Stats().Handles)
}

// completeRoundTrip answers the lookups and quorum calls of node, but not those that the answers cause.
func (c *testCluster) completeRoundTrip(node *testNode) {
	calls := node.quorumCalls
	node.quorumCalls, node.isQuorumBlocked = nil, true
	c.runUntilIdle()
	for _, complete := range calls {
		complete()
	}
}

func TestResumeOutlastsTheCallThatBeganIt(t *testing.T) {
	const handleCount = 4
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 0 })
	node := c.rejoinWithHandles(handleCount)
	node.isQuorumBlocked = true
	for index := range handleCount {
		request := makeFencedRequest(node.handles.unverified.byKey[strconv.Itoa(index)].Handle, record.Get())
		request.Key = strconv.Itoa(index)
		c.submit(node.self, request)
	}
	c.runFor(2 * DefaultConfig().RequestTimeout)

	node.isQuorumBlocked = false
	c.runUntilIdle()

	require.Equal(t, handleCount, node.Stats().Handles)
}

func TestSweepRepeatsResumeThatFailsAfterItsCallTimedOut(t *testing.T) {
	c := newTestCluster(t)
	node := c.rejoinWithHandles(1)
	node.isQuorumBlocked = true
	c.runFor(2 * DefaultConfig().RequestTimeout)

	node.isQuorumBlocked, node.quorumCalls = false, nil
	node.OnSuperseded("0", node.entries.find("0").sequence)
	c.runFor(reportTimeout + time.Second)

	require.Equal(t, 1, node.Stats().Handles)
}

func TestCallNeedsNoTicksUntilItsResumeFails(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	node := c.nodes[c.rejoin(nodeA)]
	node.isQuorumBlocked = true
	read := c.submit(node.self, makeFencedRequest(handle, record.Get()))
	c.runUntilIdle()
	require.Empty(t, node.origins.ticked)

	node.isQuorumBlocked, node.quorumCalls = false, nil
	node.OnSuperseded(testKey, node.entries.find(testKey).sequence)
	c.runFor(time.Second)

	c.requireSuccess(read)
}
