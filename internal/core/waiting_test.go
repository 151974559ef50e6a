package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/ownership"
)

// startUnverifiedHandle returns a node whose owner has no incarnation, and its handle.
func startUnverifiedHandle(t *testing.T) (*testNode, *ownership.Handle) {
	n := newTestNode(t)
	acquire := &ownership.Request{Action: ownership.Acquire, Key: "key"}
	n.runUntil(t, n.submit(acquire).Load)
	n.installInOwner(&view{announcement: &announcement{clusterMap: n.Map()}})
	return n, acquire.Handle
}

func TestHandleWaitsBetweenIncarnations(t *testing.T) {
	n, handle := startUnverifiedHandle(t)
	write := newIncrement()
	write.Token, write.Timeout = handle.Token(), time.Second
	require.False(t, n.submit(write).Load())

	n.tickOwner(n.Now().Monotonic + time.Second)
	require.ErrorIs(t, write.Err, ownership.ErrUnavailable)
	require.Equal(t, ownership.NotLost, handle.LossReason())

	n.tickOwner(n.Now().Monotonic + n.config.Ownership.GracePeriod)
	require.Equal(t, ownership.Expired, handle.LossReason())
	require.True(t, n.submit(write).Load())
	require.ErrorIs(t, write.Err, ownership.ErrFenced)
}

func TestFailedReleaseBetweenIncarnationsEndsHandle(t *testing.T) {
	n, handle := startUnverifiedHandle(t)
	release := &ownership.Request{Action: ownership.Release, Key: handle.Key(), Token: handle.Token()}
	n.submit(release)
	n.Cancel(release)

	require.ErrorIs(t, release.Err, ownership.ErrOutcomeUnknown)
	require.Equal(t, ownership.Released, handle.LossReason())
}

func TestCloseEndsUnverifiedHandles(t *testing.T) {
	n, handle := startUnverifiedHandle(t)
	n.Close()
	require.Equal(t, ownership.Closed, handle.LossReason())
}

func TestDrainBetweenIncarnationsEndsHandles(t *testing.T) {
	n, handle := startUnverifiedHandle(t)
	n.Drain(time.Minute)
	require.Equal(t, ownership.Drained, handle.LossReason())
}
