package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := newRefusalPacer(), time.Now()
		for range maxRefusalRate {
			pacer.wait(t.Context(), time.Second)
		}
		require.Zero(t, time.Since(start))

		pacer.wait(t.Context(), time.Microsecond)
		require.Equal(t, time.Microsecond, time.Since(start), "a refusal waits no longer than its timeout")

		for range 2 * maxRefusalRate {
			pacer.wait(t.Context(), time.Second)
		}
		require.InDelta(t, 2, time.Since(start).Seconds(), 0.01)
	})
}
