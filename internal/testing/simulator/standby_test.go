package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// farSourceTerm is above the ceiling of the simulator's clocks.
const farSourceTerm = 1 << 32

// runOnStandby runs steps once a mirror has written the value 1 to key through owner, which keeps the record.
func runOnStandby(t *testing.T, steps func(s *script, key string, owner, other *node)) {
	chosen := newStaticSettings(6)
	createStandby(&chosen, nil)
	runOnHealthyCluster(t, chosen, func(s *script) {
		key := s.findKey()
		others := s.listOthers(s.getHome(key))
		s.beginMirrorCopy(farSourceTerm)
		s.runFor(s.settings.leaseDuration)
		s.await("the first write", s.startMirrorWrite(others[0], key, 1))
		steps(s, key, others[0], others[1])
	})
}

func (s *script) startMirrorWrite(n *node, key string, counter uint64) (isDone func() bool) {
	hasResult := false
	n.process.submitUnchecked(makeMirrorWrite(n.process, key, 1, counter), func(error) { hasResult = true })
	return func() bool { return hasResult }
}

func TestStandbyRefusesClientsUntilItsPromotion(t *testing.T) {
	runOnStandby(t, func(s *script, key string, _, other *node) {
		s.findLeader().process.core.RequestSettings(membership.SettingsRequest{EndsRestore: true})
		s.runFor(s.settings.leaseDuration)
		s.cutPower(s.nodes...)
		for _, n := range s.nodes {
			s.startNode(n)
		}
		s.awaitHealth()
		require.ErrorIs(t, s.awaitResult(s.startOperation(other, &operation{key: "client", action: actionSet})), clientapi.ErrUnavailable)
		require.Equal(t, clustermap.MirrorState{SourceID: "source", SourceTerm: farSourceTerm, CopyEpoch: 1, CopyID: 1}, s.invariants.newest.Settings.Standby.MirrorState)

		s.promoteStandby()
		require.Equal(t, "1", s.retryUnchecked(key, false, record.Get()).Value)
		require.Greater(t, s.invariants.newest.Settings.GetTerm(s.acquireAndIncrement(other, "client")), uint64(farSourceTerm))
	})
}

// requireNewSequence writes key through its former owner.
func (s *script) requireNewSequence(n *node, key string) {
	isDone := false
	request := owner.Request{Key: key, Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Set("client", 0)}}}}
	n.process.submitUnchecked(request, func(err error) {
		require.NoError(s.t, err)
		isDone = true
	})
	s.await("the client's write", func() bool { return isDone })
	require.Greater(s.t, s.invariants.newest.Settings.GetTerm(s.invariants.commits[key].Version.Sequence), uint64(farSourceTerm))
}

func TestPromotionGivesOwnedRecordNewSequence(t *testing.T) {
	runOnStandby(t, func(s *script, key string, first, _ *node) {
		s.promoteStandby()
		s.runFor(s.settings.leaseDuration / 4)
		s.requireNewSequence(first, key)
	})
}

func TestRaceTermEndsWhileRecordOfStandbyWaitsToLeave(t *testing.T) {
	runOnStandby(t, func(s *script, key string, first, other *node) {
		held := s.holdMessages("replication.WriteRequest")
		s.startMirrorWrite(first, key, 2)
		s.promoteStandby()
		s.runFor(s.settings.leaseDuration / 4)
		require.False(t, first.process.core.HasFencedMirror(s.invariants.newest.Epoch))
		acquire := &owner.Request{Key: key, Payload: new(owner.Acquire), Timeout: s.settings.leaseDuration / 4, Done: func(*owner.Request) {}}
		other.process.runStep(func() { other.process.core.Submit(acquire) })
		s.runFor(s.settings.leaseDuration / 2)
		home := s.getHome(key)
		s.stopNode(home, false)
		s.awaitExpulsion(home)
		s.runFor(s.settings.leaseDuration / 4)
		s.releaseMessages(held)

		s.requireNewSequence(first, key)
		require.True(t, first.process.core.HasFencedMirror(s.invariants.newest.Epoch))
	})
}

func TestRaceMirrorWriteReachesOwnerAfterPromotion(t *testing.T) {
	runOnStandby(t, func(s *script, key string, _, other *node) {
		heal := s.cutBothWays([]*node{other}, []*node{s.getHome(key)})
		held := s.holdMessages("lookup.Request")
		isDone := s.startMirrorWrite(other, key, 2)
		s.promoteStandby()
		heal()
		s.releaseMessages(held)
		s.await("the late write", isDone)
		require.Equal(t, "1", s.retryUnchecked(key, false, record.Get()).Value)
	})
}

func TestCopyFencesWritesOfEarlierCopy(t *testing.T) {
	runOnStandby(t, func(s *script, key string, first, other *node) {
		held := s.holdMessages("replication.WriteRequest")
		s.startMirrorWrite(first, key, 2)
		s.beginMirrorCopy(farSourceTerm)
		epoch := s.invariants.newest.Epoch
		s.runFor(s.settings.leaseDuration / 4)
		require.False(t, s.hasFencedMirror(epoch))
		s.releaseMessages(held)
		s.await("the fence", func() bool { return s.hasFencedMirror(epoch) })

		s.await("the late write", s.startMirrorWrite(other, key, 3))
		require.Equal(t, "2", s.retryUnchecked(key, true, record.Get()).Value)
	})
}
