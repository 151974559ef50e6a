package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestRequestEndsAtEarlierOfDeadlineAndTimeout(t *testing.T) {
	const timeout, tolerance = 2 * time.Second, 50 * time.Millisecond
	for untilDeadline, expected := range map[time.Duration]time.Duration{-time.Second: 0, time.Second: time.Second, time.Minute: timeout} {
		c := newTestCluster(t)
		c.runFor(2 * time.Second)
		c.blockPartition()
		startedAt := c.now.Monotonic
		request := c.submit(nodeA, Request{
			Key:     testKey,
			Payload: &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}},
			Timeout: timeout, Deadline: startedAt + untilDeadline,
		})

		for !request.isDone && c.now.Monotonic < startedAt+time.Minute {
			c.runFor(10 * time.Millisecond)
		}

		require.Error(t, request.Err)
		require.InDelta(t, expected, c.now.Monotonic-startedAt, float64(tolerance), untilDeadline)
	}
}
