package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// splitOff separates group from all other nodes, and returns once it has been expelled.
func (s *script) splitOff(group []*node) (others []*node, heal func()) {
	others = slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(group, n) })
	heal = s.cutBothWays(group, others)
	for _, n := range group {
		s.awaitExpulsion(n)
	}
	return others, heal
}

// requireNoCommitAfterDeclaration cuts off group, whose first node has a handle of key and a quorum within group.
func (s *script) requireNoCommitAfterDeclaration(group []*node, key string, token uint64) {
	owner := group[0]
	others, heal := s.splitOff(group)
	s.execute(owner.process, &operation{key: key, token: token, confirmRead: true})
	clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
	var results []error
	for _, n := range group {
		others[0].process.runDeclaration(n.name, func(err error) { results = append(results, err) })
	}
	s.await("the declarations", func() bool { return len(results) == len(group) })
	require.Equal(s.t, make([]error, len(group)), results)

	read := s.startOperation(owner, &operation{key: key, token: token, confirmRead: true})
	write := s.startOperation(owner, &operation{key: key, action: actionIncrement, token: token})
	require.Error(s.t, s.awaitResult(read))
	require.Error(s.t, s.awaitResult(write))
	s.acquireAndIncrement(others[0], key)
	heal()
	s.awaitHealth()
}

// M20
func TestCutOffVotersCommitNothingAfterDeclaration(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(9), func(s *script, key string, voters []*node) {
		token := s.execute(voters[0].process, &operation{key: key, action: actionAcquire}).token
		s.requireNoCommitAfterDeclaration(voters, key, token)
	})
}

// M20
func TestCutOffHoldersCommitNothingAfterDeclaration(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		token := s.acquirePadded(s.owner)
		s.awaitTruncation()
		s.requireNoCommitAfterDeclaration(s.holders, s.key, token)
	})
}

// M20: most members keep serving without a leader, so the others must not declare them lost.
func TestMostMembersKeepCommittingAndCannotBeDeclaredLost(t *testing.T) {
	runWithPlainVoters(t, newStaticSettings(11), func(s *script, key string, voters []*node) {
		token := s.acquireAndIncrement(voters[0], key)
		group := s.shuffleNodes(s.isCoordinator)
		require.Greater(t, 2*len(group), len(s.nodes))
		others, heal := s.splitOff(group)
		s.runFor(3 * s.settings.config.Membership.ContactTimeout)

		require.ErrorIs(t, s.declareDiskLost(others[0], voters[0]), clientapi.ErrNodeMayRun)
		s.execute(voters[0].process, &operation{key: key, action: actionIncrement, token: token})
		heal()
		s.awaitHealth()
		require.EqualValues(t, 2, s.readValue(others[0], key))
	})
}

// M20: a cluster that has shrunk must not need half of its former size for a declaration.
func TestPeakMemberCountFallsOnceNoReplicaIsAwaited(t *testing.T) {
	runOnHealthyCluster(t, newQuietSettings(9), func(s *script) {
		s.stopNode(s.shuffleNodes(s.isCoordinator)[0], true)
		s.await("the peak", func() bool { return s.invariants.newest.Settings.PeakMemberCount == 9 })
		s.runFor(20 * s.settings.leaseDuration)
		s.stopNode(s.shuffleNodes(func(n *node) bool { return n.process == nil })[0], true)
		s.await("the second expulsion", func() bool { return len(s.invariants.newest.Members) == 7 })
		require.EqualValues(t, 8, s.invariants.newest.Settings.PeakMemberCount)
	})
}

// M20: nodes that are cut off never learn that the format has risen.
func TestVotersCutOffInFormerFormatCommitNothingAfterDeclaration(t *testing.T) {
	chosen := newStaticSettings(9)
	chosen.partitionCount = 16
	chosen.config.Membership.MaxFormatVersion, chosen.config.Membership.FormatRaiseDelay = wire.MinVersion, time.Hour
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.settings.config.Membership.MaxFormatVersion = wire.Version
		for _, n := range s.nodes {
			s.stopNode(n, false)
			s.startNode(n)
			s.awaitHealth()
		}
		key, voters := s.findKeyWithTwoPlainVoters()
		token := s.acquireAndIncrement(voters[0], key)
		s.runFor(s.settings.leaseDuration)
		require.EqualValues(t, wire.MinVersion, s.invariants.newest.GetFormatVersion())
		s.requireNoCommitAfterDeclaration(voters[:2], key, token)
	})
}
