package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// T6: the other two clocks are right.
func TestFullRestartIgnoresOneClockThatIsBehind(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	c.crashAllForOutage(time.Minute)
	c.nodes[0].wallError = -40 * time.Second
	c.startAll()
	timeError := c.waitForFirstTime().getTimeError()
	require.Less(t, timeError, timeTolerance, "deadlines pass early")
	knownissue.ExpectFailure(t, "K610", func(t knownissue.T) {
		require.InDelta(t, 0, timeError, float64(timeTolerance))
	})
}
