package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
)

func withConfirmedReads(chosen settings) settings {
	chosen.config.Ownership.ConfirmReads = true
	return chosen
}

// awaitTicket reports whether the barrier of n confirms ticket for key within duration. n must have key in memory.
func (s *script) awaitTicket(n *node, key string, ticket readbarrier.Ticket, duration time.Duration) (isConfirmed bool) {
	p := n.process
	for deadline := s.now + duration; s.now < deadline && !isConfirmed; s.runFor(time.Millisecond) {
		p.runStep(func() {
			p.core.JoinReadRound(p.core.FindReference(key, 0), ticket, false)
			_, isConfirmed = p.core.ReadConfirmed(p.core.FindReference(key, 0), ticket)
		})
	}
	return isConfirmed
}

func (s *script) requireConfirmation(n *node, key string) {
	require.True(s.t, s.awaitTicket(n, key, n.process.core.TakeReadTicket(), s.settings.leaseDuration))
}

// requireNoConfirmation is for a former owner that does not know of its successor.
func (s *script) requireNoConfirmation(n *node, key string) {
	ticket := n.process.core.TakeReadTicket()
	require.False(s.t, s.awaitTicket(n, key, ticket, s.settings.leaseDuration), "confirmed an owner that has a successor")
	_, isOwned := n.process.step.before.findOwned(key)
	require.True(s.t, isOwned, "the former owner has learnt of its expulsion")
}

// requireNoStaleReadAfterStoppedClocks pauses owner with both clocks stopped, while successor takes key.
func (s *script) requireNoStaleReadAfterStoppedClocks(owner, successor *node, key string) {
	p, token := owner.process, s.acquireAndIncrement(owner, key)
	s.requireConfirmation(owner, key)
	// The echoes of this round wait in the owner's sockets during the pause.
	earlierTicket := p.core.TakeReadTicket()
	p.runStep(func() {
		require.NotNil(s.t, p.core.JoinReadRound(p.core.FindReference(key, token), earlierTicket, false))
	})
	pausedAt := owner.clock.Now()
	owner.clock.suspend()
	resumeProcess := p.beginStall(&p.paused)
	s.runFor(tickInterval)
	s.network.addCut(&cut{sources: s.nodes, targets: []*node{owner}}) // so that it does not learn of its expulsion
	s.awaitExpulsion(owner)
	s.acquireAndIncrement(successor, key)

	owner.clock.resume()
	skew := owner.clock.wallSkew
	owner.clock.setSkew(skew - (owner.clock.Now().Wall - pausedAt.Wall))
	require.True(s.t, p.core.HasLease())
	ticket := p.core.TakeReadTicket()
	require.NotNil(s.t, p.core.JoinReadRound(p.core.FindReference(key, token), ticket, false))
	_, isRead := p.core.ReadConfirmed(p.core.FindReference(key, token), ticket)
	require.False(s.t, isRead)

	// The invariant that an expelled node has no lease holds only with running clocks.
	owner.clock.setSkew(skew)
	resumeProcess()
	s.runFor(tickInterval)
	_, isRead = p.core.ReadConfirmed(p.core.FindReference(key, token), earlierTicket)
	require.True(s.t, isRead, "a read that began before the pause may return the earlier value")
	require.False(s.t, s.awaitTicket(owner, key, ticket, time.Second), "the echoes from before the pause confirmed a later read")
}

func TestVotersConfirmNoReadAfterStoppedClocks(t *testing.T) {
	runOnHealthyCluster(t, withConfirmedReads(newProductionSettings(5)), func(s *script) {
		others := s.listOthers()
		s.requireNoStaleReadAfterStoppedClocks(others[0], others[1], "key")
	})
}

func TestHoldersConfirmNoReadAfterStoppedClocks(t *testing.T) {
	runLogScript(t, withConfirmedReads(newLogSettings()), func(s *logScript) {
		s.requireNoStaleReadAfterStoppedClocks(s.owner, s.successors[0], s.key)
	})
}

// L8: one holder supplies the tail, so the other two prove nothing.
func TestBarrierNeedsEveryHolder(t *testing.T) {
	runLogScript(t, withConfirmedReads(newLogSettings()), func(s *logScript) {
		s.acquireAndIncrement(s.owner, s.key)
		s.requireConfirmation(s.owner, s.key)
		s.cutBothWays(s.holders[:2], slices.Concat(s.voters, s.successors, s.holders[2:]))
		s.awaitExpulsion(s.owner)
		s.acquireAndIncrement(s.successors[0], s.key)
		s.requireNoConfirmation(s.owner, s.key)
	})
}

// R4: one voter serves a load, so the other two prove nothing.
func TestBarrierNeedsEveryVoter(t *testing.T) {
	chosen := withConfirmedReads(newStaticSettings(9))
	chosen.keepThreeCoordinators()
	chosen.nodesPerVoter, chosen.config.Membership.Placement.MinVoterNodeCount = 4, fullCopyCount
	runOnHealthyCluster(t, chosen, func(s *script) {
		key := s.findKey()
		voters := s.listVoters(key)
		owner := s.listOthers(voters...)[0]
		isolated := []*node{owner, voters[0], voters[1]}
		others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(isolated, n) })
		s.acquireAndIncrement(owner, key)
		s.requireConfirmation(owner, key)
		s.cutBothWays(isolated, others)
		s.awaitExpulsion(owner)
		s.acquireAndIncrement(others[0], key)
		s.requireNoConfirmation(owner, key)
	})
}

func TestVotersConfirmReadsWhileHolderIsLate(t *testing.T) {
	runLogScript(t, withConfirmedReads(newLogSettings()), func(s *logScript) {
		s.acquireAndIncrement(s.owner, s.key)
		resumeHolder := s.dropMessagesTo(readbarrier.KindExchange, s.partners[0])
		for range 4 {
			require.EqualValues(t, 1, s.readValue(s.owner, s.key))
			s.requireConfirmation(s.owner, s.key)
		}

		resumeHolder()
		s.runFor(time.Second)
		s.dropMessagesTo(readbarrier.KindExchange, s.voters...)
		s.requireConfirmation(s.owner, s.key)
	})
}

func TestHoldersConfirmReadsWithoutLeaseAndVoters(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.acquireAndIncrement(s.owner, s.key)
		s.cutPower(slices.Concat(s.voters, s.successors)...)
		s.runFor(3 * s.lease)
		require.False(t, s.owner.process.core.HasLease())

		for range 2 {
			require.EqualValues(t, 1, s.readValue(s.owner, s.key))
		}
	})
}

// measureReadsThroughPause returns the longest of the reads that owner starts while witness is paused for witnessPauseTime.
func (s *script) measureReadsThroughPause(owner, witness *node, key string) (longest time.Duration) {
	s.acquireAndIncrement(owner, key)
	s.schedule(witnessPauseTime, witness.process.beginStall(&witness.process.paused))
	pendingCount := 0
	for index := range int(witnessPauseTime / tickInterval) {
		o, startedAt := &operation{key: key, isUnordered: index%2 == 0}, s.now
		pendingCount++
		s.history.recordCall(o)
		s.history.submit(owner.process, o, time.Minute, func() {
			require.NoError(s.t, o.err)
			longest, pendingCount = max(longest, s.now-startedAt), pendingCount-1
		})
		s.runFor(tickInterval)
	}
	s.await("the reads", func() bool { return pendingCount == 0 })
	return longest
}

const witnessPauseTime = 250 * time.Millisecond

func TestPauseOfVoterDelaysNoReadByMore(t *testing.T) {
	runOnHealthyCluster(t, withConfirmedReads(newProductionSettings(3)), func(s *script) {
		others := s.listOthers()
		require.InDelta(t, witnessPauseTime, s.measureReadsThroughPause(others[0], others[1], "key"), float64(tickInterval))
	})
}

func TestPauseOfHolderHardlyDelaysReads(t *testing.T) {
	chosen := withConfirmedReads(newProductionSettings(12))
	chosen.config.Membership.Placement.MinLogMemberCount = fullCopyCount
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.runFor(5 * chosen.leaseDuration)
		voters := s.listVoters("key")
		owner := s.listOthers(voters...)[0]
		holders := s.listLogs(owner)[0].Holders
		index := slices.IndexFunc(s.nodes, func(n *node) bool {
			return n != owner && !slices.Contains(voters, n) && clustermap.HasReplica(holders, n.process.core.Self())
		})
		require.Less(t, s.measureReadsThroughPause(owner, s.nodes[index], "key"), witnessPauseTime/5, "the voters stand in for a holder")
	})
}
