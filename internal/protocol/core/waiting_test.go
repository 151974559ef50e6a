package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// startUnverifiedHandle returns a node whose owner has no incarnation, and its handle.
func startUnverifiedHandle(t *testing.T) (*testNode, *owner.Handle) {
	n := newTestNode(t)
	acquire := &owner.Request{Key: "key", Payload: &owner.Acquire{}}
	n.runUntil(t, n.submit(acquire).Load)
	n.replaceOwners(&view{announcement: &announcement{clusterMap: n.Map()}})
	return n, acquire.GetHandle()
}

func TestHandleWaitsBetweenIncarnations(t *testing.T) {
	n, handle := startUnverifiedHandle(t)
	write := newIncrement()
	write.AsExecute().Token, write.Timeout = handle.Token(), time.Second
	require.False(t, n.submit(write).Load())

	n.tickOwner(n.Now().Monotonic + time.Second)
	require.ErrorIs(t, write.Err, clientapi.ErrUnavailable)
	require.Equal(t, clientapi.NotLost, handle.LossReason())

	gracePeriod := n.config.Ownership.GracePeriod
	n.tickOwner(n.Now().Monotonic + gracePeriod*104/100)
	require.Equal(t, clientapi.NotLost, handle.LossReason(), "the monotonic clock may be 5% fast")

	n.tickOwner(n.Now().Monotonic + gracePeriod*105/100)
	require.Equal(t, clientapi.Expired, handle.LossReason())
	require.True(t, n.submit(write).Load())
	require.ErrorIs(t, write.Err, clientapi.ErrFenced)
}

func TestFailedReleaseBetweenIncarnationsEndsHandle(t *testing.T) {
	n, handle := startUnverifiedHandle(t)
	release := &owner.Request{Key: handle.Key(), Payload: &owner.Release{Token: handle.Token()}}
	n.submit(release)
	n.Cancel(release)

	require.ErrorIs(t, release.Err, clientapi.ErrOutcomeUnknown)
	require.Equal(t, clientapi.Released, handle.LossReason())
}

func TestCloseEndsUnverifiedHandles(t *testing.T) {
	n, handle := startUnverifiedHandle(t)
	n.Close()
	require.Equal(t, clientapi.Closed, handle.LossReason())
}

func TestDrainBetweenIncarnationsEndsHandles(t *testing.T) {
	n, handle := startUnverifiedHandle(t)
	n.Drain(10 * time.Second)
	require.Equal(t, clientapi.NotLost, handle.LossReason())

	n.tickOwner(n.Now().Monotonic + time.Second)
	require.Equal(t, clientapi.Drained, handle.LossReason())
}

func TestRefusedReleaseOrDetachmentBetweenIncarnationsEndsHandle(t *testing.T) {
	for _, isDraining := range []bool{false, true} {
		for _, isRelease := range []bool{false, true} {
			n, handle := startUnverifiedHandle(t)
			if isDraining {
				n.Drain(time.Hour)
			}
			request := owner.Request{Key: handle.Key(), Payload: &owner.Detach{Token: handle.Token()}}
			if isRelease {
				request.Payload = &owner.Release{Token: handle.Token()}
			}
			n.submit(&request)
			n.Cancel(&request)

			assert.ErrorIs(t, request.Err, clientapi.ErrOutcomeUnknown, "isDraining %v, action %v", isDraining, request.GetAction())
			assert.Equal(t, clientapi.Released, handle.LossReason())
		}
	}
}
