package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/admission"
)

func TestAbandonedLoadsAreReleased(t *testing.T) {
	for name, isForwarded := range map[string]bool{"local callers": false, "forwarded batches": true} {
		t.Run(name, func(t *testing.T) {
			const keyCount = 20
			c := newTestCluster(t)
			node := c.nodes[nodeB]
			node.isQuorumBlocked = true
			for index := range keyCount {
				c.submitIncrement(strconv.Itoa(index), time.Second)
				if c.runUntilIdle(); isForwarded {
					c.submit(nodeA, Request{
						Key:     strconv.Itoa(index),
						Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}, KeepsOwner: true},
						Timeout: time.Second,
					})
				}
			}
			c.runUntilIdle()
			require.Equal(t, keyCount, node.Stats().OwnedRecords)

			c.runFor(DefaultConfig().RequestTimeout + 2*time.Second)

			require.Zero(t, node.Stats().OwnedRecords)
			require.Len(t, node.cancelledKeys, keyCount)
			require.Zero(t, c.nodes[homeNode].Stats().DirectoryEntries)
		})
	}
}

func TestAwaitedLoadIsKept(t *testing.T) {
	for name, isForwarded := range map[string]bool{"local caller": false, "forwarded batch": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			node, caller := c.nodes[nodeB], nodeB
			node.isQuorumBlocked = true
			c.submitIncrement(testKey, time.Second)
			if c.runUntilIdle(); isForwarded {
				caller = nodeA
			}
			read := c.submit(caller, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}, KeepsOwner: true}, Timeout: time.Minute})

			c.runFor(8 * time.Second)
			node.isQuorumBlocked = false
			c.runFor(2 * time.Second)

			c.requireSuccess(read)
			require.Empty(t, node.cancelledKeys)
		})
	}
}

// blockPartition makes the timeline show that the partition has no voter.
func (c *testCluster) blockPartition() {
	c.timeline = c.timeline.WithMap(c.clusterMap)
	for _, node := range c.nodes {
		node.isQuorumBlocked = true
	}
}

func TestWorkOfBlockedPartitionHoldsNoSlot(t *testing.T) {
	const keyCount = 40
	increment := makeRequest(record.Increment(1))
	for name, submit := range map[string]func(c *testCluster, key string){
		"loads": func(c *testCluster, key string) {
			c.submit(nodeA, Request{Key: "new" + key, Payload: &Acquire{}, Unordered: true})
		},
		"takeovers": func(c *testCluster, key string) { c.submit(nodeA, Request{Key: key, Payload: &Acquire{}}) },
		"writes":    func(c *testCluster, key string) { c.submitIncrement(key, 0) },
		"reads": func(c *testCluster, key string) {
			c.submit(nodeB, Request{Key: key, Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}, ConfirmRead: true})
		},
		"forwards": func(c *testCluster, key string) {
			c.submit(nodeA, Request{Key: key, Payload: &Execute{Step: Step{Operations: increment.GetOperations()}}})
		},
		"resumes": func(c *testCluster, key string) {
			if key == "0" {
				c.rejoin(nodeB)
				c.blockPartition()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, func(config *Config) {
				config.MaxLookups, config.MaxLocalWrites, config.MaxOtherCommits, config.MaxSweepResumes = 2, 2, 2, 2
			})
			c.acquireKeys(keyCount)
			c.blockPartition()

			for index := range keyCount {
				submit(c, strconv.Itoa(index))
			}
			// Each tick frees the windows once, long before a slot that backs off would expire.
			for range 2 * keyCount {
				c.runUntilIdle()
				c.tick(time.Millisecond)
			}

			for _, node := range c.listMembers() {
				require.False(t, node.IsBacklogged())
				for _, class := range []admission.Class{
					admission.Commits, admission.Writes, admission.Loads, admission.Resumes, admission.Acquires, admission.Forwards, admission.Sweeps,
				} {
					require.Equal(t, 2, node.scheduler.CountFreeSlots(class), "class %d of node %d", class, node.self)
				}
			}
		})
	}
}

func TestBlockedLogCausesNoBackOff(t *testing.T) {
	const keyCount = 40
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	blocked := addLiveVoter(c.clusterMap)
	blocked.Logs = []clustermap.Log{{ID: clustermap.LogID{Owner: nodeC + 1}, Holders: []clustermap.Replica{{Name: "absent"}}}}
	c.timeline = c.timeline.WithMap(blocked)
	require.True(t, c.timeline.HasBlockedLog())
	acquires := c.submitAcquires(keyCount, Request{Payload: &Acquire{}})

	for range 3 * keyCount {
		c.packets = nil // A home answers no lookup that awaits a tail.
		c.tick(10 * time.Millisecond)
	}

	for _, acquire := range acquires {
		require.NotZero(t, acquire.AttemptCount)
	}
}
