package owner

import (
	"cmp"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func makeRequestWithID(id string, operations ...record.Operation) Request {
	return Request{Payload: &Execute{Step: Step{RequestID: id, Operations: operations}}}
}

// resolveRequestID returns the id for name, which has the time of its first use. An id, or no name, stays as it is.
func (c *testCluster) resolveRequestID(name string) string {
	if _, err := clientapi.ParseRequestIDTime(name); err == nil || name == "" {
		return name
	}
	if c.requestIDs == nil {
		c.requestIDs = map[string]string{}
	}
	c.requestIDs[name] = cmp.Or(c.requestIDs[name], clientapi.FormatTimedRequestID(time.UnixMilli(c.now.UnixMilli()), name))
	return c.requestIDs[name]
}

func TestRefusalIsNotStoredUnderRequestID(t *testing.T) {
	c := newTestCluster(t)
	request := makeRequestWithID("id", record.AcceptAnyRevision(), record.Increment(1))
	request.AsExecute().Token = clientapi.InvalidToken
	require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrFenced)
	conflict := c.requireSuccess(c.call(nodeA, makeRequestWithID("id", record.RejectAnyRevision(), record.Increment(1))))
	require.True(t, record.HasFailedGuard(conflict.GetResults()))

	// The retry window starts with the run that was applied.
	request.AsExecute().Token = 0
	for range 2 {
		c.runFor(DefaultConfig().RetryWindow * 2 / 3)
		require.Equal(t, int64(1), c.requireSuccess(c.call(nodeB, request)).GetResults()[1].Number)
	}
}

func TestRequestIDOfOtherOperationsIsRejected(t *testing.T) {
	c := newTestCluster(t)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("id", record.Increment(1))))

	require.ErrorIs(t, c.call(nodeB, makeRequestWithID("id", record.Increment(2))).Err, clientapi.ErrRequestIDReused)

	require.Equal(t, "1", c.execute(nodeA, record.Get()).Value)
}

func TestRequestIDOfFormat2NeitherSucceedsNorRunsAgain(t *testing.T) {
	c := newTestCluster(t)
	updateID, expiresAt := sha256.Sum256([]byte("update 1 "+c.resolveRequestID("updated"))), c.now.UnixMilli()+30_000
	metadata := recordMetadata{Requests: []format2Request{{ID: string(updateID[:]), ExpiresAt: expiresAt}, {ID: c.resolveRequestID("applied"), ExpiresAt: expiresAt}}}
	for index := range metadata.Requests {
		metadata.Requests[index].Outcome = string(wire.Append(nil, &lookup.Outcome{Results: []record.Result{{Applied: true}}}))
	}
	c.stored[testKey] = versioned.Copy{Metadata: string(wire.Append(nil, &metadata))}

	for _, id := range []string{"applied", "updated"} {
		require.ErrorIs(t, c.call(nodeA, makeRequestWithID(id, record.Increment(1))).Err, clientapi.ErrRequestIDExpired)
	}
	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeA, makeRequestWithID("new", record.Increment(1)))).GetResults()[0].Number)
}

func TestRaceRepeatOnOtherNodePrecedesFirstAttempt(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	request := makeRequestWithID("id", record.Increment(1))
	request.AsExecute().Token = handle.Token()
	require.ErrorIs(t, c.call(nodeB, request).Err, clientapi.ErrFenced)

	require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrFenced)

	request.AsExecute().Token = c.acquire(nodeB).Token()
	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeB, request)).GetResults()[0].Number)
}

func TestFencedRequestNeverRunsAfterItsRefusalIsDropped(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	request := c.makeTimedRequest(10 * time.Second)
	request.AsExecute().Token = handle.Token()
	require.ErrorIs(t, c.call(nodeB, request).Err, clientapi.ErrFenced)

	for elapsed := time.Duration(0); elapsed < 3*time.Minute; elapsed += 5 * time.Second {
		c.requireSuccess(c.call(nodeA, makeFencedRequest(handle, record.Set("0", 0))))
		if c.stored[testKey].Log.Data != "" {
			require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrFenced)
		} else {
			require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrRequestIDExpired)
		}
		c.runFor(5 * time.Second)
	}
	require.Empty(t, c.stored[testKey].Log.Data)
}

func TestRequestIDIsRetainedAgainAfterOutage(t *testing.T) {
	c := newTestCluster(t)
	window, request := DefaultConfig().RetryWindow, makeRequestWithID("id", record.Increment(1))
	c.acquire(nodeA)
	c.requireSuccess(c.call(nodeA, request))
	c.isLeaderless = true
	c.runFor(time.Hour)
	c.execute(nodeA, record.Increment(1))
	c.isLeaderless = false

	c.runFor(window * 3 / 2)
	c.execute(nodeA, record.Increment(1))
	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeB, request)).GetResults()[0].Number)

	c.runFor(window / 2)
	c.execute(nodeA, record.Increment(1))
	require.Empty(t, c.stored[testKey].Log.Data)
}

func TestRequestIDIsKeptUntilItCommits(t *testing.T) {
	c := newTestCluster(t)
	request := makeRequestWithID("id", record.Increment(1))
	c.acquire(nodeA)
	c.nodes[nodeA].isQuorumBlocked = true
	c.submit(nodeA, request)
	c.runFor(2 * DefaultConfig().RetryWindow)

	repeat := c.submit(nodeA, request)
	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()
	require.Equal(t, int64(1), c.requireSuccess(repeat).GetResults()[0].Number)
}

func TestRepeatOfForgottenRequestIDHasUnknownOutcome(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		c := newTestCluster(t)
		request := makeRequestWithID("id", record.Increment(1))
		c.requireSuccess(c.call(nodeA, request))
		c.runFor(2 * DefaultConfig().RetryWindow)
		c.execute(nodeA, record.Delete())
		if c.expel(nodeA); isPurged {
			c.purge()
		}

		c.acquire(nodeB)
		for _, origin := range []clustermap.Incarnation{nodeB, nodeC} {
			require.ErrorIs(t, c.call(origin, request).Err, clientapi.ErrRequestIDExpired)
		}
		require.False(t, c.execute(nodeB, record.Get()).Found)
	}
}

func TestLateRequestIDRunsIfRecordHasForgottenNoneAsRecent(t *testing.T) {
	c := newTestCluster(t)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("earlier", record.Increment(1))))
	c.runFor(DefaultConfig().RetryWindow / 2)
	request := makeRequestWithID(c.resolveRequestID("id"), record.Increment(1))
	c.runFor(time.Hour)
	c.execute(nodeA, record.Increment(1))

	require.Equal(t, int64(3), c.requireSuccess(c.call(nodeB, request)).GetResults()[0].Number)
}

func (c *testCluster) makeTimedRequest(offset time.Duration) Request {
	return makeRequestWithID(clientapi.FormatTimedRequestID(time.UnixMilli(c.now.UnixMilli()).Add(offset), "id"), record.Increment(1))
}

func TestTimedRequestIDIsNotAppliedAgainAtAnyTime(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, 0, 10 * time.Second} {
		for _, isPurged := range []bool{false, true} {
			c := newTestCluster(t)
			request := c.makeTimedRequest(clockError)
			c.requireSuccess(c.call(nodeA, request))
			c.runFor(30 * time.Second)
			require.Equal(t, int64(1), c.requireSuccess(c.call(nodeB, request)).GetResults()[0].Number)
			c.runFor(2 * time.Minute)
			c.execute(nodeA, record.Delete())
			if c.expel(nodeA); isPurged {
				c.purge()
			}

			require.ErrorIs(t, c.call(nodeC, request).Err, clientapi.ErrRequestIDExpired)
			require.False(t, c.execute(nodeB, record.Get()).Found)
			c.requireSuccess(c.call(nodeC, c.makeTimedRequest(-29*time.Second)))
		}
	}
}

// Its entry would expire before the floor that refuses it.
func TestTimedRequestIDWaitsUntilItsTimeIsNear(t *testing.T) {
	c := newTestCluster(t)
	request := c.makeTimedRequest(time.Minute)
	require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrUnavailable)
	c.runFor(50 * time.Second)
	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeA, request)).GetResults()[0].Number)
}
