package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// K900: the later declarations need no flag only because the first disk has returned.
func TestDeclaredDiskThatHasReturnedIsAwaitedAgain(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, key string, voters []*node) {
		lease, returning := s.settings.leaseDuration, voters[0]
		s.execute(returning.process, &operation{key: key, action: actionIncrement})
		s.cutPower(voters...)
		clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
		require.NoError(t, s.declareDiskLost(s.findLeader(), returning))
		s.startNode(returning)
		s.runFor(10 * lease)

		resumeCopies := s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindFetchReply})
		for _, n := range voters[1:] {
			require.NoError(t, s.declareDiskLost(s.findLeader(), n))
		}
		require.Zero(t, s.counters["declarations that accept a loss"])
		s.stopNode(returning, false)
		resumeCopies()
		s.runFor(40 * lease)
		read := s.startOperation(s.findLeader(), &operation{key: key})
		s.runFor(5 * lease)
		s.startNode(returning)

		require.NoError(t, s.awaitResult(read))
		require.EqualValues(t, 1, read.operation.result.observed.value)
	})
}

// K900 in an owner log, which the leader removes once all of its holders are declared lost.
func TestDeclaredHolderThatHasReturnedProvidesTail(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		s.cutPower(s.holders...)
		require.NoError(t, s.declareDiskLost(s.findLeader(), s.owner))
		s.startNode(s.owner)
		s.runFor(10 * s.lease)
		for _, n := range s.partners {
			require.NoError(t, s.declareDiskLost(s.findLeader(), n))
		}

		require.Zero(t, s.counters["declarations that accept a loss"])
		s.requireValue(2)
	})
}
