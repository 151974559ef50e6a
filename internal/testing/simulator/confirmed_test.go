package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// O7: a hypervisor stops both of a guest's clocks during a pause, so its lease
// looks valid afterwards.
func TestPauseWithStoppedClocksGivesNoStaleRead(t *testing.T) {
	chosen := newProductionSettings(5)
	chosen.config.Ownership.ConfirmReads = true
	runOnHealthyCluster(t, chosen, func(s *script) {
		others := s.listOthers()
		paused, successor := others[0], others[1]
		token := s.acquireAndIncrement(paused, "key")
		require.EqualValues(t, 1, s.readValue(paused, "key"))
		pausedAt := paused.clock.Now()
		paused.clock.suspend()
		resumeProcess := paused.process.beginStall(&paused.process.paused)
		s.runFor(5 * time.Second)
		s.acquireAndIncrement(successor, "key")

		paused.clock.resume()
		skew := paused.clock.wallSkew
		paused.clock.setSkew(skew - (paused.clock.Now().Wall - pausedAt.Wall))
		require.True(t, paused.process.core.HasLease())
		value, isRead := paused.process.core.ReadFenced("key", token)
		require.False(t, isRead, "the fenced handle read %q, and the acknowledged value is 2", value.Value())
		request, isDone := (&operation{key: "key", token: token}).buildRequest(), false
		request.Done = func(*owner.Request) { isDone = true }
		paused.process.core.Submit(&request)
		require.False(t, isDone, "the read did not wait for the replicas")

		// The invariant that an expelled node has no lease holds only with running clocks.
		paused.clock.setSkew(skew)
		resumeProcess()
		s.await("the read", func() bool { return isDone })
		require.ErrorIs(t, request.Err, clientapi.ErrFenced)
	})
}
