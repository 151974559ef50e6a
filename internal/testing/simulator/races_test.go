package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// These races span layers. Those within one layer are tested in its package.

// M1: the restarted requester numbers its lookups from the start again, so only
// the incarnation in the header tells the old grant from the one it awaits.
func TestRaceGrantDelayedPastRestart(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		key := s.findKey()
		others := s.listOthers(s.getHome(key))
		requester, competitor := others[0], others[1]
		grants := s.holdMessages("lookup.Answer")
		s.startOperation(requester, &operation{key: key, action: actionAcquire})
		s.await("the grant", func() bool { return len(*grants) > 0 })
		s.network.intercept = nil
		s.stopNode(requester, true)
		s.startNode(requester)
		s.awaitHealth()
		competitorToken := s.acquireAndIncrement(competitor, key)

		lookups := s.holdMessages("lookup.Request")
		acquire := s.startOperation(requester, &operation{key: key, action: actionAcquire})
		s.network.deliver((*grants)[0])
		require.Empty(t, requester.process.core.ListOwned())

		s.releaseMessages(lookups)
		require.NoError(t, s.awaitResult(acquire))
		require.Greater(t, acquire.operation.result.token, competitorToken)
	})
}

// M4: without a new term, the new home would start with an empty directory and
// grant a record that has an owner.
func TestRaceDrainMovesHome(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		key := s.findKey()
		home, term := s.getHome(key), s.getPartition(key).HomeTerm
		others := s.listOthers(home)
		token := s.acquireAndIncrement(others[0], key)

		reports := s.holdMessages("lookup.Report")
		home.process.core.Drain(time.Minute)
		s.await("a new home", func() bool { return s.getHome(key) != home })
		// The old home serves until the nodes have installed the map.
		s.runFor(2 * tickInterval)
		require.Len(t, s.invariants.maps[s.getPartition(key).HomeEpoch].Members, len(s.nodes), "no expulsion moved the home")
		acquire := s.startOperation(others[1], &operation{key: key, action: actionAcquire})
		s.runFor(s.settings.leaseDuration)
		require.False(t, acquire.isDone, "the acquire must wait for the owner's report")
		require.Greater(t, s.getPartition(key).HomeTerm, term)
		s.execute(others[0].process, &operation{key: key, action: actionIncrement, token: token})

		s.releaseMessages(reports)
		require.NoError(t, s.awaitResult(acquire))
		require.EqualValues(t, 2, s.readValue(others[1], key))
	})
}

// O8: the joiner's first map begins the home term, so it sees no change of term.
func TestRaceJoinAndHomeChangeShareEpoch(t *testing.T) {
	chosen := newStaticSettings(4)
	// Joins then wait for the next epoch, which the expulsion brings forward.
	chosen.config.Membership.EpochIntervalPerMember = chosen.leaseDuration
	runOnHealthyCluster(t, chosen, func(s *script) {
		key, epoch := s.findKey(), s.invariants.newest.Epoch
		s.startNode(s.addNode())
		s.await("a new epoch", func() bool { return s.invariants.newest.Epoch > epoch })
		joiner := s.addNode()
		s.stopNode(s.getHome(key), true)
		s.startNode(joiner)
		s.await("the join", func() bool { return joiner.process.core.Self() != 0 })
		require.Equal(t, s.getPartition(key).HomeEpoch, s.invariants.newest.FindMemberByName(joiner.name).JoinEpoch)

		s.acquireAndIncrement(s.findLeader(), key)
		require.EqualValues(t, 1, s.readValue(joiner, key))
	})
}

// M3 and O7: the former owner does not know that it has been expelled.
func TestRaceExpelledOwnerAnswersFromMemory(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		key := s.findKey()
		others := s.listOthers(s.getHome(key))
		former, successor := others[0], others[1]
		token := s.acquireAndIncrement(former, key)
		heal := s.cutBothWays([]*node{former}, s.nodes)
		s.acquireAndIncrement(successor, key)
		require.NotEmpty(t, former.process.core.ListOwned())

		attempts := []*attempt{
			s.startOperation(former, &operation{key: key}),
			s.startOperation(former, &operation{key: key, token: token}),
			s.startOperation(former, &operation{key: key, action: actionCompareAndSwap, expected: snapshot{value: 2}}),
			s.startOperation(former, &operation{key: key, action: actionIncrement, token: token}),
		}
		s.runFor(s.settings.leaseDuration)
		for _, pending := range attempts {
			require.False(t, pending.isDone)
		}
		heal()
		for _, pending := range attempts {
			if err := s.awaitResult(pending); pending.operation.token != 0 {
				require.ErrorIs(t, err, clientapi.ErrFenced)
			} else {
				require.EqualValues(t, 2, pending.operation.result.observed.value)
			}
		}
		s.awaitHealth()
		require.ErrorIs(t, s.awaitResult(s.startOperation(former, &operation{key: key, token: token})), clientapi.ErrFenced)
		require.Equal(t, attempts[2].operation.getValue(), s.readValue(former, key))
	})
}

// M2: a suspend stops the monotonic clock, so only the wall clock ends the lease.
func TestRaceOwnerResumesFromSuspend(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		key := s.findKey()
		others := s.listOthers(s.getHome(key))
		former := others[0]
		s.acquireAndIncrement(former, key)
		former.clock.suspend()
		resume := former.process.beginStall(&former.process.paused)
		s.acquireAndIncrement(others[1], key)
		former.clock.resume()
		resume()
		_, isRead := former.process.core.ReadLocal(key)
		require.False(t, isRead)
	})
}

// R1 and R8: the only sync marks are those of the first placement, and power
// fails at the instant of the acknowledgement.
func TestRacePowerLossBeforeAnyReconfiguration(t *testing.T) {
	chosen := newStaticSettings(3)
	chosen.maxSyncTime = 500 * time.Millisecond
	runOnHealthyCluster(t, chosen, func(s *script) {
		token := s.acquireAndIncrement(s.nodes[0], "key")
		for _, n := range s.nodes {
			n.disk = n.disk.clone(0)
			s.stopNode(n, true)
		}
		s.nodes[1].disk = newEmptyDisk()
		s.startNodes()
		s.awaitHealth()
		require.EqualValues(t, 1, s.readValue(s.nodes[1], "key"))
		require.Greater(t, s.acquireAndIncrement(s.nodes[2], "key"), token)
	})
}

// An operator replaces each disk as soon as the previous node is ready.
func TestRaceDisksAreReplacedInTurn(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(3), func(s *script) {
		s.acquireAndIncrement(s.nodes[0], "key")
		for _, n := range s.nodes {
			held := s.holdMessages("replication.CompareReply")
			s.stopNode(n, true)
			n.disk = newEmptyDisk()
			s.startNode(n)
			s.await("a lease", n.process.core.HasLease)
			require.False(t, n.process.core.IsReady())
			s.releaseMessages(held)
			s.await("readiness", n.process.core.IsReady)
		}
		require.EqualValues(t, 1, s.readValue(s.nodes[1], "key"))
	})
}

// M1: a home that has not installed its term would drop the lookup.
func TestRaceMessageOvertakesMap(t *testing.T) {
	chosen := newStaticSettings(6)
	// The new home must be no coordinator, which would get the map from its Raft log.
	chosen.keepThreeCoordinators()
	chosen.config.Ownership.RetryInterval, chosen.config.Ownership.MaxRetryInterval = time.Hour, time.Hour
	runOnHealthyCluster(t, chosen, func(s *script) {
		key, leader := s.findKey(), s.findLeader()
		home := s.getHome(key)
		updates := s.holdMessages("messages.MapUpdate")
		home.process.core.Drain(time.Minute)
		s.await("a new home", func() bool { return s.getHome(key) != home })
		s.runFor(2 * tickInterval) // the leader's data layers install the map at their next tick
		require.Less(t, s.getHome(key).process.core.Map().Epoch, leader.process.core.Map().Epoch)
		acquire := s.startOperation(leader, &operation{key: key, action: actionAcquire})
		s.runFor(2 * tickInterval)

		s.releaseMessages(updates)
		require.NoError(t, s.awaitResult(acquire))
		require.Equal(t, 1, acquire.request.AttemptCount)
	})
}

// M5 and H6: no transfer reaches an expelled owner, so only the resume finds the takeover.
func TestExpulsionEndsOnlyReplacedHandles(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		former, successor := s.listOthers()[0], s.listOthers()[1]
		kept, replaced := s.acquireHandle(former, "kept"), s.acquireHandle(former, "replaced")
		heal := s.isolateUntilExpelled(former)
		s.acquireAndIncrement(successor, "replaced")
		heal()
		s.awaitHealth()
		s.awaitResumes()

		require.Equal(t, clientapi.TakenOver, replaced.LossReason())
		s.execute(former.process, &operation{key: "kept", action: actionIncrement, token: kept.Token()})
	})
}
