package simulator

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

func (s *script) acquireHandle(n *node, key string) *owner.Handle {
	acquire := s.startOperation(n, &operation{key: key, action: actionAcquire})
	require.NoError(s.t, s.awaitResult(acquire))
	return acquire.request.GetHandle()
}

// isolateUntilExpelled returns the function that ends the cut.
func (s *script) isolateUntilExpelled(n *node) func() {
	incarnation, heal := n.process.core.Self(), s.cutBothWays([]*node{n}, s.nodes)
	s.await("the expulsion", func() bool { return !s.invariants.newest.IsMember(incarnation) })
	return heal
}

func TestRaceNodeIsExpelledWhileDraining(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		drained, successor := s.listOthers()[0], s.listOthers()[1]
		handle := s.acquireHandle(drained, "first")
		s.acquireHandle(drained, "second")
		p := drained.process
		const period = 10 * time.Second
		p.runStep(func() { p.beginDrain(period) })
		heal := s.isolateUntilExpelled(drained)
		require.Equal(t, clientapi.NotLost, handle.LossReason())
		heal()

		s.runFor(period / 4)
		require.Equal(t, 1, p.core.Stats().Ownership.Handles)
		s.runFor(period * 3 / 4)
		require.Zero(t, p.core.Stats().Ownership.Handles)
		require.Equal(t, clientapi.Drained, handle.LossReason())
		s.execute(successor.process, &operation{key: "first", action: actionAcquire, condition: clientapi.Condition{Token: handle.Token()}})
	})
}

// H10 and H12: no client touches the records, of which one has no contents.
func TestSessionsOfAbsentNodeExpire(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		absent, other := s.listOthers()[0], s.listOthers()[1]
		idle, empty := s.acquireHandle(absent, "idle"), s.acquireHandle(absent, "empty")
		s.execute(absent.process, &operation{key: "idle", action: actionSetIdleTimeout, timeToLive: time.Second})
		s.execute(absent.process, &operation{key: "idle", action: actionSet})
		heal := s.isolateUntilExpelled(absent)

		s.runFor(2 * s.settings.config.Ownership.GracePeriod)
		for _, key := range []string{"idle", "empty"} {
			require.True(t, s.invariants.commits[key].Tombstone, key)
			require.Zero(t, s.invariants.commits[key].Holder, key)
		}
		heal()
		s.awaitHealth()
		s.awaitResumes()
		require.Equal(t, clientapi.Expired, idle.LossReason())
		require.Equal(t, clientapi.Expired, empty.LossReason())
		require.Zero(t, s.readValue(other, "idle"))
	})
}

// H11: the header of a held record does not show its pending event.
func TestLostEventOfHeldRecordIsRepeated(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(3), func(s *script) {
		holder, key := s.nodes[0], s.keys[0].name
		token := s.execute(holder.process, &operation{key: key, action: actionAcquire, options: clientapi.TokenOptions{ReportsLoss: true}}).token
		isDropped := false
		s.onEvent = func(clientapi.Event) { isDropped, s.onEvent = true, s.receiveEvent }
		s.execute(holder.process, &operation{key: key, action: actionRelease, token: token, isAbandoned: true})
		s.await("the first delivery", func() bool { return isDropped })
		s.acquireHandle(holder, key)

		s.awaitExpiries()
		require.Empty(t, s.history.reportedAt)
		s.checkMissingEvents()

		require.Contains(t, s.history.reportedAt, keyToken{key, token})
	})
}

// H17: the holder's node is absent briefly, and cannot resume for two grace periods.
func TestHandleOfMemberOutlastsOutageOfItsPartition(t *testing.T) {
	chosen := newStaticSettings(5)
	chosen.config.Ownership.MaxReclaimedKeys = 0 // A reclaim would need no voter (H27).
	runOnHealthyCluster(t, chosen, func(s *script) {
		holder := s.listOthers()[0]
		handle := s.acquireHandle(holder, "key")
		heal := s.isolateUntilExpelled(holder)
		s.holdMessages("replication.LoadRequest")
		heal()

		s.runFor(2 * s.settings.config.Ownership.GracePeriod)
		require.Equal(t, 1, holder.process.core.Stats().Ownership.UnverifiedHandles)
		s.network.intercept = nil

		s.execute(holder.process, &operation{key: "key", action: actionIncrement, token: handle.Token()})
	})
}

// H17, N6: the node knows of its expulsion, but no leader can admit it for longer than the grace period.
func TestHandleOfExpelledNodeOutlastsOutage(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		holder := s.listOthers()[0]
		handle := s.acquireHandle(holder, "key")
		heal := s.isolateUntilExpelled(holder)
		s.holdMessages("messages.JoinRequest")
		heal()
		s.await("the news of the expulsion", func() bool { return holder.process.core.Self() == 0 })
		var heals []func()
		for _, n := range s.nodes {
			heals = append(heals, s.cutBothWays([]*node{n}, s.nodes))
		}

		s.runFor(2 * s.settings.config.Ownership.GracePeriod)
		require.Equal(t, clientapi.NotLost, handle.LossReason())
		s.network.intercept = nil
		for _, heal := range heals {
			heal()
		}

		s.await("the rejoin", func() bool { return holder.process.core.Self() != 0 })
		s.execute(holder.process, &operation{key: "key", action: actionIncrement, token: handle.Token()})
	})
}

// O7: the node that is cut off is the key's home and its owner.
func TestCutOffNodeDoesNotLocateReplacedHolder(t *testing.T) {
	for _, confirmsReads := range []bool{false, true} {
		t.Run(strconv.FormatBool(confirmsReads), func(t *testing.T) {
			chosen := newStaticSettings(5)
			chosen.config.Ownership.ConfirmReads = confirmsReads
			runOnHealthyCluster(t, chosen, func(s *script) {
				const key = "key"
				cutOff := s.getHome(key)
				s.acquireHandle(cutOff, key)
				s.isolateUntilExpelled(cutOff)
				s.acquireHandle(s.listOthers(cutOff)[0], key)

				located := s.startOperation(cutOff, &operation{key: key, action: actionLocate})

				require.ErrorIs(t, s.awaitResult(located), clientapi.ErrUnavailable)
			})
		})
	}
}
