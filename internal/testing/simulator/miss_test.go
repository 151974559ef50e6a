package simulator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// listKeyVoters returns the voters of key, and the nodes that have no role for it.
func (s *script) listKeyVoters(key string) (voters, others []*node) {
	for _, voter := range s.getPartition(key).Voters {
		voters = append(voters, s.findNode(voter.Incarnation))
	}
	return voters, s.listOthers(append(slices.Clone(voters), s.getHome(key))...)
}

// O17: a miss does not settle a write that one voter holds. That write may take effect
// later, but once a read has returned it, no read may miss it.
func TestRaceMissesFollowWriteOnOneVoter(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(9), func(s *script) {
		key := s.findKey()
		voters, others := s.listKeyVoters(key)
		writes := s.holdMessages("replication.WriteRequest")
		s.startOperation(others[0], &operation{key: key, action: actionIncrement})
		s.await("the write", func() bool { return len(*writes) > 0 })
		s.network.intercept = nil
		s.network.deliver((*writes)[0])
		s.stopNode(others[0], true)
		partition := uint32(s.invariants.newest.HashKey(key))
		hasKey := func(n *node) bool { _, found := n.process.disk.replicas.GetHeader(partition, key); return found }
		holderIndex := slices.IndexFunc(voters, hasKey)
		s.await("the expulsion", func() bool { return s.invariants.expulsionCount > 0 })

		for index, expected := range []int64{0, 1, 1} {
			// Only the second read reaches the voter with the write.
			reader, unreachable := others[1+index], voters[holderIndex:holderIndex+1]
			if index == 1 {
				unreachable = slices.Delete(slices.Clone(voters), holderIndex, holderIndex+1)
			}
			endCut := s.network.addCut(&cut{sources: []*node{reader}, targets: unreachable, kind: replication.KindLoadRequest})
			require.Equal(t, expected, s.readValue(reader, key))
			endCut()
		}
	})
}

// O17: the replies of a load arrive after the reader's expulsion and another node's write.
func TestRaceMissArrivesAfterExpulsion(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(9), func(s *script) {
		key := s.findKey()
		_, others := s.listKeyVoters(key)
		reader := others[0]
		replies := s.holdMessages("replication.LoadReply")
		s.startOperation(reader, &operation{key: key})
		s.await("a read quorum", func() bool { return len(*replies) > 0 })
		s.network.intercept = nil
		endCut := s.cutBothWays([]*node{reader}, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == reader }))
		s.acquireAndIncrement(others[1], key)
		read := s.startOperation(reader, &operation{key: key})

		endCut()
		s.releaseMessages(replies)

		if s.awaitResult(read) == nil {
			require.EqualValues(t, 1, read.operation.result.observed.value)
		}
	})
}
