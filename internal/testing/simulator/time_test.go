package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// suspendNode returns the function that ends the suspend.
func (s *script) suspendNode(n *node) func() {
	n.clock.suspend()
	resume := n.process.beginStall(&n.process.paused)
	return func() {
		n.clock.resume()
		resume()
	}
}

// T1, T7: the node with the wrong clock has no clients and owns nothing before the step.
func TestClockStepOnOneNodeDeletesNothing(t *testing.T) {
	const keyCount = 300
	runOnHealthyCluster(t, newProductionSettings(3), func(s *script) {
		stepped := s.findNode(s.getPartition("0").Voters[0].Incarnation)
		client := s.listOthers(stepped)[0]
		for index := range keyCount {
			s.execute(client.process, &operation{key: fmt.Sprint(index), action: actionSetExpiring, timeToLive: time.Hour})
		}
		s.runFor(3 * s.settings.config.Ownership.IdleTimeout)

		stepped.clock.wallSkew += 2 * time.Hour
		s.runFor(3 * time.Second)
		stepped.clock.wallSkew -= 2 * time.Hour

		deletedCount := 0
		for index := range keyCount {
			if s.readValue(client, fmt.Sprint(index)) == 0 {
				deletedCount++
			}
		}
		require.Zero(t, deletedCount, "records of %d that were deleted 57 minutes early", keyCount)
	})
}

// T1: the lock moves through every node.
func TestLockLastsItsTimeWhicheverClocksStep(t *testing.T) {
	const timeToLive = 10 * time.Second
	for _, counts := range [][2]int{{1, 1}, {1, 2}, {1, 3}, {2, 3}, {3, 3}} {
		for _, step := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprintf("%d of %d by %v", counts[0], counts[1], step), func(t *testing.T) {
				chosen := newQuietSettings(counts[1])
				chosen.hasWrongClocks = true
				runOnHealthyCluster(t, chosen, func(s *script) {
					tryLock := func(n *node) bool {
						s.execute(n.process, &operation{key: "key", action: actionAcquire})
						return s.execute(n.process, &operation{key: "key", action: actionLock, timeToLive: timeToLive}).isApplied
					}
					stepClocks := func(skew time.Duration) {
						for _, n := range s.nodes[:counts[0]] {
							n.clock.wallSkew = skew
						}
					}
					// The correction of a slow clock is a step forward too.
					stepClocks(min(step, 0))
					lockedAt := s.now
					require.True(t, tryLock(s.nodes[0]))
					stepClocks(max(step, 0))
					for index := 0; !tryLock(s.nodes[index%len(s.nodes)]); index++ {
						require.Less(t, s.now-lockedAt, timeToLive*11/10)
					}
					require.Greater(t, s.now-lockedAt, timeToLive*95/100)
				})
			})
		}
	}
}

// T3: a lock from the owner's estimate would have expired for the next owner.
func TestRaceSuspendedOwnerWakesWithoutGrant(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		key := s.findKey()
		others := s.listOthers(s.getHome(key))
		owner, successor := others[0], others[1]
		token := s.acquireAndIncrement(owner, key)
		s.holdMessages("messages.CoordinatorMessage")
		resume := s.suspendNode(owner)
		s.runFor(20 * time.Second)
		resume()

		lock := s.startOperation(owner, &operation{key: key, action: actionLock, timeToLive: 15 * time.Second, token: token, hasID: true})
		require.NoError(t, s.awaitResult(lock))

		// T5: no node needs a leader.
		s.execute(successor.process, &operation{key: key, action: actionAcquire})
		s.runFor(14 * time.Second)
		require.Equal(t, lock.operation.id, s.execute(successor.process, &operation{key: key}).observed.lockHolder)
		s.runFor(time.Second)
		require.True(t, s.execute(successor.process, &operation{key: key, action: actionLock, timeToLive: time.Second}).isApplied)
		s.runFor(time.Second)
		require.Zero(t, s.execute(successor.process, &operation{key: key}).observed.lockHolder)
	})
}

// T3: the operations wait for the grant, and then run in order.
func TestRaceNodeHasMapButNoGrant(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(3), func(s *script) {
		joiner := s.addNode()
		grants := s.holdMessages("messages.LeaseReply")
		s.startNode(joiner)
		s.await("the join", func() bool { return joiner.process.core.Self() != 0 })
		first := s.startOperation(joiner, &operation{key: "key", action: actionLock, timeToLive: time.Minute})
		second := s.startOperation(joiner, &operation{key: "key", action: actionLock, timeToLive: time.Minute})
		s.runFor(s.settings.leaseDuration / 2)
		require.False(t, first.isDone)

		s.releaseMessages(grants)
		require.NoError(t, s.awaitResult(second))
		require.Equal(t, first.operation.id, s.execute(s.nodes[0].process, &operation{key: "key"}).observed.lockHolder)
	})
}

// T3: a step back leaves the lease valid.
func TestUnsynchronizedOwnerServesNoExpiredRecord(t *testing.T) {
	runOnHealthyCluster(t, newProductionSettings(3), func(s *script) {
		owner := s.listOthers()[0]
		s.acquireAndIncrement(owner, "plain")
		s.execute(owner.process, &operation{key: "expiring", action: actionSetExpiring, timeToLive: 100 * time.Millisecond})
		s.runFor(100 * time.Millisecond)
		owner.clock.wallSkew = -time.Hour
		_, isRead := owner.process.core.ReadLocal("plain")
		require.True(t, isRead)
		_, isRead = owner.process.core.ReadLocal("expiring")
		require.False(t, isRead)
	})
}

// T2, O13: neither an expiry nor a dropped stored result is undone.
func TestRaceTimeGoesBack(t *testing.T) {
	chosen := newStaticSettings(5)
	chosen.config.Ownership.BatchWindow = tickInterval
	chosen.config.Ownership.RetryInterval, chosen.config.Ownership.MaxRetryInterval = 5*time.Second, 5*time.Second
	runOnHealthyCluster(t, chosen, func(s *script) {
		key := s.findKey()
		others := s.listOthers(s.getHome(key))
		owner, origin := others[0], others[1]
		s.execute(owner.process, &operation{key: "expiring", action: actionSetExpiring, timeToLive: tickInterval})
		token := s.acquireAndIncrement(owner, key)
		s.holdMessages("lookup.Answer")
		forwarded := s.startOperation(origin, &operation{key: key, action: actionIncrement})
		s.runFor(s.settings.leaseDuration / 2)
		s.network.intercept = nil
		require.EqualValues(t, 2, s.execute(owner.process, &operation{key: key, action: actionIncrement, token: token}).observed.value)
		require.Zero(t, s.readValue(owner, "expiring"))

		before := owner.process.core.Now().Cluster
		for _, n := range s.nodes {
			n.clock.setSkew(-time.Hour)
		}
		s.invariants.allowStepToWallClocks()
		s.await("the step", func() bool {
			owner.process.core.RequestTimeStep(-time.Hour)
			now := owner.process.core.Now()
			return now.IsSynchronized() && now.Cluster < before-time.Minute
		})
		require.False(t, forwarded.isDone)
		require.ErrorIs(t, s.awaitResult(forwarded), clientapi.ErrOutcomeUnknown)
		require.EqualValues(t, 3, s.readValue(origin, key))
		require.Zero(t, s.readValue(origin, "expiring"))
	})
}

// T6: the node with the wrong clock starts first.
func TestRaceFullRestartWithOneFastClock(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runOnHealthyCluster(t, newQuietSettings(3), func(s *script) {
				fast := s.nodes[index]
				s.execute(fast.process, &operation{key: "live", action: actionSetExpiring, timeToLive: time.Minute})
				s.execute(fast.process, &operation{key: "expired", action: actionSetExpiring, timeToLive: 5 * time.Second})
				for _, n := range s.nodes {
					s.stopNode(n, true)
				}
				fast.clock.wallSkew = 5 * time.Hour
				s.startNode(fast)
				s.runFor(10 * time.Second)
				s.startNodes()
				s.awaitHealth()
				require.NotZero(t, s.readValue(fast, "live"))
				require.Zero(t, s.readValue(fast, "expired"))
			})
		})
	}
}

// T6: two readings disagree, and the third arrives long after the timeout of the poll.
func TestFullRestartAwaitsClockThatBreaksTie(t *testing.T) {
	runOnHealthyCluster(t, newQuietSettings(3), func(s *script) {
		correct, wrong, late := s.nodes[0], s.nodes[1], s.nodes[2]
		s.execute(correct.process, &operation{key: "expired", action: actionSetExpiring, timeToLive: 30 * time.Second})
		for _, n := range s.nodes {
			s.stopNode(n, true)
		}
		s.runFor(time.Minute)
		wrong.clock.wallSkew = -time.Hour
		s.startNodes()
		s.await("a leader", func() bool { return s.findLeader() != nil })
		if s.findLeader() == late {
			correct, late = late, correct
		}
		heal := s.network.addCut(&cut{sources: []*node{late}, targets: s.nodes, kind: new(membership.JoinRequest).Kind()})
		s.runFor(5 * time.Second)
		heal()
		s.awaitHealth()
		require.Zero(t, s.readValue(correct, "expired"))
	})
}

// T6: the wall clock is wrong before the outage, so only a boot clock can measure that.
func TestOneHostWithWrongClockCountsOutageUnlessItReboots(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		t.Run(fmt.Sprintf("reboots=%t", reboots), func(t *testing.T) {
			chosen := newQuietSettings(1)
			chosen.hasWrongClocks = true
			runOnHealthyCluster(t, chosen, func(s *script) {
				n := s.nodes[0]
				n.clock.setSkew(time.Hour)
				s.runFor(3 * time.Second)
				s.execute(n.process, &operation{key: "short", action: actionSetExpiring, timeToLive: 20 * time.Second})
				s.execute(n.process, &operation{key: "long", action: actionSetExpiring, timeToLive: 10 * time.Minute})
				s.stopNode(n, reboots)
				s.runFor(time.Minute)
				s.startNode(n)
				s.awaitHealth()
				require.NotZero(t, s.readValue(n, "long"))
				require.Equal(t, reboots, s.readValue(n, "short") != 0)
			})
		})
	}
}
