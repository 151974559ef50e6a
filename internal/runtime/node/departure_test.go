package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDefaultDrainSuitsHandleCountAndDeadline(t *testing.T) {
	const second = time.Second
	for _, test := range []struct {
		config                                 Config
		handleCount                            int
		timeout, expectedDelay, expectedPeriod time.Duration
	}{
		{Config{}, 0, time.Hour, 0, 5 * second},
		{Config{}, 10, time.Hour, 5 * second / 2, 5 * second},
		{Config{}, 25_000, time.Hour, 10 * second, 50 * second},
		{Config{}, 1_000_000, time.Hour, 10 * second, 60 * second},
		{Config{}, 25_000, 32 * second, 4 * second, 16 * second},
		{Config{}, 25_000, second, 0, 5 * second},
		{Config{DrainPeriod: second}, 25_000, time.Hour, 0, second},
		{Config{DrainDelay: 20 * second}, 25_000, 60 * second, 20 * second, 20 * second},
		{Config{DrainDelay: second}, 0, time.Hour, second, 5 * second},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			delay, period := test.config.planDrain(ctx, test.handleCount)
			require.Equal(t, []time.Duration{test.expectedDelay, test.expectedPeriod}, []time.Duration{delay, period}, "%+v", test)
		})
	}
}
