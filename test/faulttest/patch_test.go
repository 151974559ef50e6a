package faulttest

import (
	"testing"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// chainedRecords are large records whose latest writes are patches.
type chainedRecords struct {
	cluster  *cluster
	sessions []session
}

func (c *cluster) createChainedRecords() chainedRecords {
	const recordCount = 8
	records := chainedRecords{cluster: c}
	for range recordCount {
		key, owner := newKey(call.LargeKeyPrefix+"chained"), c.pickNode()
		owner.executeUntilAnswered(call.Request{Action: call.Set, Key: key, Value: newValue(), PaddingID: newID()})
		records.sessions = append(records.sessions, owner.openSession(key))
	}
	return records
}

// writePatches changes each record through a new handle on writer, and requires
// every byte of the record to be readable there.
func (r chainedRecords) writePatches(writer *node) {
	for index, previous := range r.sessions {
		r.sessions[index] = writer.openSession(previous.key)
		for _, action := range []call.Action{call.Increment, call.Increment, call.Get} {
			r.sessions[index].execute(action)
		}
	}
}

// waitForCompaction overwrites another record until every running node has
// relocated live entries.
func (c *cluster) waitForCompaction() {
	const counterName, writesPerPoll = "roamkv_storage_compacted_bytes_total", 16
	for _, n := range c.listRunning() {
		before, key := n.readCounter(counterName), newKey(call.LargeKeyPrefix+"garbage")
		c.waitUntil(n.name+" compacts its log", func() bool {
			for range writesPerPoll {
				n.attemptCall(call.Request{Action: call.Set, Key: key, Value: 1, PaddingID: newID()})
			}
			return n.readCounter(counterName) > before
		})
	}
}

// Each of three nodes stores every record. A crash of all nodes leaves only the
// disks' chains, of which one node's are outdated and the others' compacted.
func TestPatchesSurviveCompactionAndOldDisk(t *testing.T) {
	t.Parallel()
	for _, durability := range durabilities {
		t.Run(string(durability), func(t *testing.T) {
			runScenario(t, clusterOptions{nodeCount: 3, durability: durability, crashInterval: getCrashInterval(durability)}, func(c *cluster) {
				records := c.createChainedRecords()
				// The writer is embedded first, and then uses the Redis protocol.
				for _, writer := range c.nodes[1:] {
					outdated := c.pickNode(writer)
					records.writePatches(writer)
					outdated.kill()
					outdated.saveDisk()
					records.writePatches(writer)
					c.repairAll()
					records.writePatches(writer)
					c.waitForCompaction()
					records.writePatches(writer)

					outdated.kill()
					c.killAll()
					outdated.restoreDisk()
					c.repairAll()
					// Each load must now read the disk that was old.
					excludeNodes(c.nodes, outdated, writer)[0].kill()
					records.writePatches(outdated)
					c.repairAll()
				}
			})
		})
	}
}
