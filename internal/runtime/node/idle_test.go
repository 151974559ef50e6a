package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalFollowsSlowTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticker := newAdjustableTicker()
		defer ticker.Stop()

		ticker.runTick(func() { time.Sleep(3 * tickInterval) })
		endedAt := time.Now()
		<-ticker.C

		require.Equal(t, tickInterval, time.Since(endedAt))
	})
}
