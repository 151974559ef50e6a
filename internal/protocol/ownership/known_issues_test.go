package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestTakeoverIsReportedPromptlyAfterCrashOfNewHolder(t *testing.T) {
	c, handle, _ := changeRecordDuringAbsence(t, true)
	c.expel(nodeB)
	c.rejoin(nodeA)

	c.runFor(time.Second)
	isPrompt := isLost(handle)
	c.runFor(10 * time.Second)

	require.True(t, isLost(handle))
	knownissue.ExpectFailure(t, "K39", func(t knownissue.T) { require.True(t, isPrompt, "the handle outlasted its node's return by over 1 s") })
}

func TestRefusalDuringLongAbsenceOfFailedAcquirerLeavesHolder(t *testing.T) {
	c := newEventCluster(t)
	c.failAcquire(nodeB, makeAcquire(5))
	c.expel(nodeB)
	c.runFor(DefaultConfig().DeferredTransferTimeout + time.Second)

	require.Error(t, c.call(nodeC, makeAcquire(3)).Err)
	c.rejoin(nodeB)
	c.runFor(2 * time.Second)

	err := c.call(nodeA, makeFencedRequest(c.handle)).Err
	knownissue.ExpectFailure(t, "K8", func(t knownissue.T) { require.NoError(t, err) })
}
