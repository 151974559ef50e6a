package core

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/ownership"
)

func TestRequestIsRefusedIfQueueOutlastsItsTimeout(t *testing.T) {
	n := newTestNode(t, 1)
	n.runUntil(t, n.IsReady)
	writeKeys := func() {
		for index := range 4 * n.config.Replication.MaxRequestsInFlight {
			request := newIncrement()
			request.Key, request.Timeout = strconv.Itoa(index), time.Hour
			n.submit(request)
		}
	}
	commitAll := func() { n.runUntil(t, func() bool { return n.Stats().Ownership.PendingRequests == 0 }) }
	writeKeys()
	commitAll()
	// Each commit now takes one tick of 10 ms, and three windows wait.
	writeKeys()
	commitAll()
	writeKeys()

	short, long := newIncrement(), newIncrement()
	short.Timeout, long.Timeout = 40*time.Millisecond, time.Second
	require.True(t, n.submit(short).Load())
	require.ErrorIs(t, short.Err, ownership.ErrUnavailable)
	require.EqualValues(t, 1, n.Stats().Ownership.Refusals)
	n.runUntil(t, n.submit(long).Load)
	require.EqualValues(t, 1, long.Results[0].Number, "the refused request must not have run")

	commitAll()
	n.runUntil(t, n.submit(short).Load)
	require.NoError(t, short.Err)
}
