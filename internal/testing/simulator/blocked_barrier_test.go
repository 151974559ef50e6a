package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// dropWrites keeps the voters from getting any write of key, until end is called.
func (s *logScript) dropWrites(key string) (end func()) {
	s.network.intercept = func(sent *packet) bool {
		write, isWrite := sent.message.(*replication.WriteRequest)
		return isWrite && write.Key == key
	}
	return func() { s.network.intercept = nil }
}

// startPartitionBarrier returns a function that reports whether n may scan the partition of key.
func (s *script) startPartitionBarrier(n *node, key string) (hasPassed func() bool) {
	isPassed, p := false, n.process
	p.runStep(func() {
		p.core.BeginPartitionScan(s.invariants.newest.HashKey(key), time.Hour, func(err error) { isPassed = err == nil })
	})
	return func() bool { return isPassed }
}

// L13 to L15: the owner's log has entries of two partitions, and only one of them can be flushed.
func TestDirtyRecordStopsOnlyBarriersOfItsPartition(t *testing.T) {
	for name, interfere := range map[string]func(s *logScript){
		"the owner runs": func(*logScript) {},
		"the owner crashes": func(s *logScript) {
			s.cutPower(s.owner)
			s.awaitExpulsion(s.owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			chosen := newPurgingLogSettings()
			chosen.config.OwnerLog.FlushInterval, chosen.config.Membership.Placement.RepairInterval = chosen.leaseDuration/2, 10*chosen.leaseDuration
			runLogScript(t, chosen, func(s *logScript) {
				scanner := s.successors[1]
				blockedKey := s.findKeyWhere(func(partition *clustermap.Partition) bool { return partition != s.getPartition(s.key) })
				s.acquireAndIncrement(s.owner, blockedKey)
				s.acquireAndIncrement(s.owner, s.key)
				s.awaitTruncation()
				resumeWrites := s.dropWrites(blockedKey)
				s.execute(s.owner.process, &operation{key: blockedKey, action: actionIncrement})
				s.incrementValue(s.owner)
				interfere(s)

				hasPassedAll, hasPassedBlocked := s.startBarrier(scanner), s.startPartitionBarrier(scanner, blockedKey)
				s.await("the barrier of the other partition", s.startPartitionBarrier(scanner, s.key))
				require.EqualValues(t, 2, s.scanValue(scanner, s.key))
				s.acquireAndDelete(s.successors[0])
				s.await("the purge", s.isPurged)
				s.cutPower(s.successors[0])
				s.requireValue(0)
				require.False(t, hasPassedAll() || hasPassedBlocked())

				resumeWrites()
				s.await("the other barriers", func() bool { return hasPassedAll() && hasPassedBlocked() })
				require.EqualValues(t, 2, s.scanValue(scanner, blockedKey))
				s.await("the removal of the sealed logs", func() bool {
					return !slices.ContainsFunc(s.invariants.newest.ListSealedLogs(), func(log *clustermap.Log) bool { return log.ObsoletePartitions != "" })
				})
			})
		})
	}
}
