package ownership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// N6: no message of the node that has the continuation arrives before the deadline.
func TestContinuationThatReachesNoOtherNodeRestartsGracePeriod(t *testing.T) {
	c := newAbsenceCluster(t, time.Second)
	request := makeConditionalAcquire(c.handle)
	request.Timeout = 2 * time.Second
	failed := c.submit(nodeC, request)
	for range 30 {
		c.packets = slices.DeleteFunc(c.packets, func(sent packet) bool { return sent.from == nodeC })
		c.runUntilIdle()
		c.tick(100 * time.Millisecond)
	}
	require.ErrorIs(t, failed.Err, clientapi.ErrUnavailable)
	c.hint(nodeB)

	delivered := c.takeDelivered()
	knownissue.ExpectFailure(t, "K392", func(t knownissue.T) { require.Empty(t, delivered) })
}
