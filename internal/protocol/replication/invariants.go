package replication

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// These assertions run in production. Each precedes a step that would lose or
// reorder writes if it failed, which is worse than a crash. They cover only this
// node's own state: a stale message is refused, and never panics.

// assertVersionRises keeps one version from naming two values (R1).
func assertVersionRises(previous, next versioned.Version) {
	if next.Compare(previous) <= 0 {
		panic(fmt.Sprintf("replication: a write has version %v, expected more than %v", next, previous))
	}
}

// assertEpochDoesNotFall keeps a replaced configuration from counting again (R2).
func assertEpochDoesNotFall(previous, next *clustermap.Map) {
	if next.Epoch < previous.Epoch {
		panic(fmt.Sprintf("replication: a map has epoch %d, expected at least %d", next.Epoch, previous.Epoch))
	}
}

// assertIsQueued detects a request that is used after its return to the pool.
func (c *Client) assertIsQueued(outstanding *request) {
	if c.requests.get(uint64(outstanding.index)) != outstanding {
		panic(fmt.Sprintf("replication: a request is not at its index %d in a table of %d", outstanding.index, len(c.requests.all)))
	}
}

// assertWasWritten keeps later writes from being acknowledged without a sync (R1).
func (v *Voter) assertWasWritten(syncedPosition uint64) {
	if position := v.store.Position(); syncedPosition > position {
		panic(fmt.Sprintf("replication: the synced position is %d, expected at most %d", syncedPosition, position))
	}
}

// assertIsCurrent keeps an abandoned copy from writing a sync mark (R5).
func (v *Voter) assertIsCurrent(task *copyTask) {
	if number := v.clusterMap.Partitions[task.partition].ConfigNumber; number != task.configuration.ConfigNumber {
		panic(fmt.Sprintf("replication: the copy of partition %d has number %d, expected %d", task.partition, task.configuration.ConfigNumber, number))
	}
}

// assertIsNoReplica keeps a replica from discarding the data that it serves (R5).
func (v *Voter) assertIsNoReplica(partition clustermap.PartitionID) {
	if configuration := v.clusterMap.Partitions[partition]; v.servesWrites(configuration) {
		panic(fmt.Sprintf("replication: a replica of partition %d under number %d discards it", partition, configuration.ConfigNumber))
	}
}
