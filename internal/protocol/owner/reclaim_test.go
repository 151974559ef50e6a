package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func enableReclaims(config *Config) { config.MaxReclaimedKeys = DefaultConfig().MaxReclaimedKeys }

// startCounter returns a handle on id, whose record has the value 1.
func (c *testCluster) startCounter(id clustermap.Incarnation) *Handle {
	handle := c.acquire(id)
	c.requireSuccess(c.call(id, makeFencedRequest(handle, record.Increment(1))))
	return handle
}

func (c *testCluster) incrementThrough(id clustermap.Incarnation, handle *Handle) int64 {
	c.t.Helper()
	return c.requireSuccess(c.callWithTicks(id, makeFencedRequest(handle, record.Increment(1)))).GetResults()[0].Number
}

func TestUnchangedRecordsAreReclaimedWithoutVoters(t *testing.T) {
	const handleCount = 100
	c := newTestCluster(t, enableReclaims, func(config *Config) { config.MaxKeysPerMessage = 7 })
	c.acquireKeys(handleCount)
	handle := c.startCounter(nodeB)

	node := c.nodes[c.rejoin(nodeB)]
	c.tick(time.Millisecond)
	node.isQuorumBlocked = true
	c.runUntilIdle()

	require.EqualValues(t, handleCount+1, node.Stats().ReclaimedHandles)
	require.Empty(t, node.quorumCalls)
	require.Zero(t, node.process.CountUnverified())
	require.Zero(t, node.handles.unverified.recordBytes)
	node.isQuorumBlocked = false
	require.EqualValues(t, 2, c.incrementThrough(node.self, handle))
	c.acquire(nodeA)
	require.Equal(t, clientapi.TakenOver, handle.LossReason())
}

// The write leaves the token unchanged, and its owner may have released the record since.
func TestRecordThatAnotherNodeHasWrittenIsNotReclaimed(t *testing.T) {
	for _, former := range []clustermap.Incarnation{nodeA, homeNode} {
		for _, isReleased := range []bool{false, true} {
			c := newTestCluster(t, enableReclaims)
			handle := c.startCounter(former)
			c.expelWithHome(former)
			c.execute(nodeB, record.Increment(1))
			if isReleased {
				c.nodes[nodeB].EvictRecords([]string{testKey})
				c.runUntilIdle()
			}

			returned := c.rejoin(former)
			c.runUntilIdleExcept(KindTokenReport)

			require.EqualValues(t, 3, c.incrementThrough(returned, handle), "former %d, released %v", former, isReleased)
		}
	}
}

// expelWithHome moves the partition to nodeC if id is its home.
func (c *testCluster) expelWithHome(id clustermap.Incarnation) {
	var delta clustermap.Delta
	if c.clusterMap.Partitions[0].Home == id {
		delta = c.makeHomeChange(nodeC)
	}
	delta.Removed, c.nodes[id].hasLease = []clustermap.Incarnation{id}, false
	c.changeMap(delta)
}

func TestFormerHomeReclaimsOnceRebuildHasFinished(t *testing.T) {
	c := newTestCluster(t, enableReclaims)
	handle := c.startCounter(homeNode)
	c.expelWithHome(homeNode)
	node := c.nodes[c.rejoin(homeNode)]

	c.runUntilIdleExcept(lookup.KindReport)
	require.Zero(t, node.Stats().Handles)
	c.runUntilIdle()
	c.runFor(10 * time.Millisecond)

	require.EqualValues(t, 1, node.Stats().ReclaimedHandles)
	require.EqualValues(t, 2, c.incrementThrough(node.self, handle))
}

// The home between the two has granted the record, and the next one cannot know that.
func TestRecordIsNotReclaimedFromLaterHome(t *testing.T) {
	for _, former := range []clustermap.Incarnation{nodeA, homeNode} {
		c := newTestCluster(t, enableReclaims)
		handle := c.startCounter(former)
		c.expelWithHome(former)
		c.execute(nodeB, record.Increment(1))
		c.nodes[nodeB].EvictRecords([]string{testKey})
		c.changeMap(c.makeHomeChange(nodeB))
		c.runUntilIdle()

		returned := c.rejoin(former)
		c.runUntilIdle()

		require.EqualValues(t, 3, c.incrementThrough(returned, handle), "former %d", former)
	}
}

// In each case the home has given the record to nodeB before its answer arrives.
func TestRaceReclaimAnswerIsOvertaken(t *testing.T) {
	for name, interfere := range map[string]func(*testCluster){
		"transfer": func(c *testCluster) { c.submit(nodeB, Request{Payload: &Acquire{}}) },
		"forward":  func(c *testCluster) { c.submit(nodeB, makeRequest(record.Increment(1))) },
		"audit": func(c *testCluster) {
			c.nodes[homeNode].home.AuditDirectories(c.now.Monotonic + DefaultConfig().AuditInterval)
			c.runUntilIdle()
			c.submit(nodeB, makeRequest(record.Increment(1)))
		},
		"new home": func(c *testCluster) {
			c.changeMap(c.makeHomeChange(nodeC))
			c.submit(nodeB, makeRequest(record.Increment(1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, enableReclaims)
			c.startCounter(nodeA)
			node := c.nodes[c.rejoin(nodeA)]
			answer := c.intercept(lookup.KindReclaimAnswer)
			interfere(c)
			c.runUntilIdleExcept(KindTokenReport)
			require.Len(t, c.nodes[nodeB].ListOwned(), 1)

			c.deliver(answer)

			require.Empty(t, node.ListOwned())
		})
	}
}

func TestHandleResumesIfItsReclaimIsLost(t *testing.T) {
	for _, lostKind := range []wire.Kind{lookup.KindReclaim, lookup.KindReclaimAnswer} {
		c := newTestCluster(t, enableReclaims)
		handle := c.startCounter(nodeA)
		node := c.nodes[c.rejoin(nodeA)]
		c.intercept(lostKind)

		c.runFor(time.Second)

		require.Equal(t, 1, node.Stats().Handles)
		require.EqualValues(t, 2, c.incrementThrough(node.self, handle))
	}
}

func TestSlowReclaimIsNotAbandoned(t *testing.T) {
	c := newTestCluster(t, enableReclaims)
	c.startCounter(nodeA)
	node := c.nodes[c.rejoin(nodeA)]
	delayed := c.packets
	c.packets, c.congested = nil, homeNode

	c.runFor(10 * DefaultConfig().MaxRetryInterval)
	c.packets, c.congested = append(delayed, c.packets...), 0
	c.runUntilIdle()

	require.EqualValues(t, 1, node.Stats().ReclaimedHandles)
	require.Zero(t, node.Stats().Loads)
}

func TestSweepResumesHandleOnceHomeHasConsumedItsLostReclaim(t *testing.T) {
	c := newTestCluster(t, enableReclaims)
	c.startCounter(nodeA)
	node := c.nodes[c.rejoin(nodeA)]
	c.packets, c.congested = nil, homeNode
	c.runFor(3 * DefaultConfig().MaxRetryInterval)

	c.congested = 0
	c.runFor(100 * time.Millisecond)

	require.Equal(t, 1, node.Stats().Handles)
}

func TestLostReclaimDoesNotWaitForAnotherHome(t *testing.T) {
	c := newTestCluster(t, enableReclaims)
	c.startCounter(nodeA)
	node := c.nodes[c.rejoin(nodeA)]
	// The test cluster has one partition, so unanswered stands for the page of another.
	unanswered := &reclaimPage{home: nodeC}
	unanswered.timer.Schedule(c.now.Monotonic, node.config.getBackoff())
	node.reclaims.pages = append(node.reclaims.pages, unanswered)
	c.packets, c.congested = nil, nodeC

	c.runFor(time.Second)

	require.True(t, node.reclaims.isActive())
	require.Equal(t, 1, node.Stats().Handles)
}

func TestSlowNodeSendsFewReclaimsAtOnce(t *testing.T) {
	c := newTestCluster(t, enableReclaims)
	c.startCounter(nodeA)
	previous := c.nodes[nodeA]
	c.expel(nodeA)
	previous.Close()
	slow := clustermap.Member{Incarnation: clustermap.Incarnation(len(c.nodes) + 1), JoinEpoch: c.clusterMap.Epoch + 1, Process: nodeA, Demotion: clustermap.Slow}
	c.changeMap(clustermap.Delta{Members: []clustermap.Member{slow}})

	c.startIncarnation(slow.Incarnation, previous.config, previous.process)

	reclaims := &c.nodes[slow.Incarnation].reclaims
	require.Equal(t, minReclaimWindow, reclaims.window)
	c.runUntilIdle()
	require.Equal(t, minReclaimWindow+minPageWeight, reclaims.window, "after a prompt answer")
}

// B14: the calls hold no origin and no resume while they wait, and then use the window of writes.
func TestCallsAwaitReclaimInIntake(t *testing.T) {
	const handleCount, windowSize = 10, 2
	c := newTestCluster(t, enableReclaims, func(config *Config) { config.MaxLocalWrites = windowSize })
	c.acquireKeys(handleCount)
	var requests []Request
	for index := range handleCount {
		request := makeFencedRequest(c.nodes[nodeB].entries.find(strconv.Itoa(index)).handle, record.Increment(1))
		request.Key = strconv.Itoa(index)
		requests = append(requests, request)
	}
	node := c.nodes[c.rejoin(nodeB)]
	var slots []*admission.Slot
	for node.scheduler.CountFreeSlots(admission.Resumes) > 0 {
		slots = append(slots, new(admission.Slot))
		node.scheduler.Hold(slots[len(slots)-1], admission.Resumes, c.now.Monotonic)
	}
	var writes []*testRequest
	for _, request := range requests {
		writes = append(writes, c.submit(node.self, request))
	}
	require.Empty(t, node.origins.byKey)

	node.isQuorumBlocked = true
	c.runUntilIdle()
	for _, slot := range slots {
		slot.Release()
	}
	c.tick(time.Millisecond)

	require.Len(t, node.quorumCalls, windowSize)
	node.isQuorumBlocked = false
	c.runUntilIdle()
	for _, write := range writes {
		c.requireSuccess(write)
	}
	require.EqualValues(t, handleCount, node.Stats().ReclaimedHandles)
}

func TestCallInIntakeLearnsOfTakeoverWithoutSlot(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 0 })
	handle := c.acquire(nodeA)
	node := c.nodes[c.rejoin(nodeA)]
	for node.scheduler.CountFreeSlots(admission.Resumes) > 0 {
		node.scheduler.Hold(new(admission.Slot), admission.Resumes, c.now.Monotonic)
	}
	write := c.submit(node.self, makeFencedRequest(handle, record.Increment(1)))

	c.acquire(nodeB)

	require.ErrorIs(t, write.Err, clientapi.ErrFenced)
}
