package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func makeRemoteAcquire(inputAge time.Duration) Request {
	return Request{Payload: &Acquire{AwaitsDelivery: true, MaxInputAge: inputAge}}
}

func TestAcquireFromOldInputDoesNotFenceItsRetry(t *testing.T) {
	for name, makeAbandoned := range map[string]func(*testCluster) Request{
		"in the socket": func(*testCluster) Request { return makeRemoteAcquire(time.Second + time.Millisecond) },
		"in the submission queue": func(c *testCluster) Request {
			return Request{Payload: &Acquire{SubmittedAt: c.now.Monotonic - time.Second - time.Millisecond}}
		},
	} {
		for _, node := range []clustermap.Incarnation{nodeA, nodeB} {
			t.Run(name, func(t *testing.T) {
				c := newTestCluster(t)
				retry := c.acquire(nodeA)
				c.runFor(time.Second)
				stored := c.stored[testKey]

				c.requireNoMove(func() { require.ErrorIs(t, c.call(node, makeAbandoned(c)).Err, errLateAcquire) })

				require.Equal(t, stored, c.stored[testKey])
				require.False(t, isLost(retry))
				c.requireSuccess(c.call(node, makeRemoteAcquire(0)))
			})
		}
	}
}

func TestAcquireFromOldInputYieldsToLoadedToken(t *testing.T) {
	c := newTestCluster(t)
	retry := c.acquire(nodeA)
	c.expel(nodeA)

	require.ErrorIs(t, c.call(nodeB, makeRemoteAcquire(time.Second)).Err, errLateAcquire)

	c.requireSuccess(c.call(c.rejoin(nodeA), makeFencedRequest(retry, record.Increment(1))))
}

func TestAcquireWhoseLookupIsDelayedDoesNotFenceItsRetry(t *testing.T) {
	for name, test := range map[string]struct {
		retryDelay time.Duration
		proceed    func(*testCluster, packet)
	}{
		"lost lookup":    {time.Millisecond, func(*testCluster, packet) {}},
		"delayed lookup": {300 * time.Millisecond, (*testCluster).deliver},
		"expulsion": {time.Millisecond, func(c *testCluster, _ packet) {
			c.tick(300 * time.Millisecond)
			c.rejoin(nodeB)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			request := makeRemoteAcquire(0)
			request.AsAcquire().SubmittedAt = c.now.Monotonic
			abandoned, delayed := c.submit(nodeB, request), c.intercept(lookup.KindRequest)
			c.tick(test.retryDelay)
			retry := c.acquire(nodeA)

			test.proceed(c, delayed)
			c.runFor(4 * time.Second)

			require.ErrorIs(t, abandoned.Err, errLateAcquire)
			c.requireSuccess(c.call(nodeA, makeFencedRequest(retry, record.Increment(1))))
		})
	}
}

func TestAcquireThatHasWaitedSucceedsUnlessItMayPrecedeHolder(t *testing.T) {
	for name, test := range map[string]struct {
		holderAge time.Duration
		makeNext  func(*testCluster, *Handle) Request
	}{
		"short wait":   {0, func(*testCluster, *Handle) Request { return makeRemoteAcquire(200 * time.Millisecond) }},
		"older holder": {time.Second, func(*testCluster, *Handle) Request { return makeRemoteAcquire(time.Second) }},
		"ended token": {0, func(c *testCluster, h *Handle) Request {
			c.requireSuccess(c.call(nodeA, makeRelease(h)))
			return makeRemoteAcquire(time.Second)
		}},
		"higher generation": {0, func(*testCluster, *Handle) Request {
			return Request{Payload: &Acquire{MaxInputAge: time.Second, Generation: 1}}
		}},
		"condition": {0, func(_ *testCluster, h *Handle) Request {
			return Request{Payload: &Acquire{MaxInputAge: time.Second, Condition: clientapi.Condition{Token: h.Token()}}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			holder := c.acquire(nodeA)
			c.runFor(test.holderAge)

			c.requireSuccess(c.call(nodeB, test.makeNext(c, holder)))
		})
	}
}

func TestAcquireYieldsAfterShortPauseOnlyToLaterOne(t *testing.T) {
	const pause = 60 * time.Millisecond
	for holderAge, expected := range map[time.Duration]error{pause / 2: errLateAcquire, pause: nil} {
		c := newTestCluster(t)
		c.acquire(nodeA)
		c.tick(holderAge)
		request := makeRemoteAcquire(2 * pause)
		request.AsAcquire().MinInputAge = pause

		require.ErrorIs(t, c.call(nodeB, request).Err, expected)
	}
}

// Later input has hidden the time at which the acquire arrived.
func TestAcquireWithUnknownShortWaitDoesNotFenceItsRetry(t *testing.T) {
	c := newTestCluster(t)
	retry := c.acquire(nodeA)
	c.tick(50 * time.Millisecond)

	c.call(nodeB, makeRemoteAcquire(150*time.Millisecond))

	knownissue.ExpectFailure(t, "K1618", func(t knownissue.T) { require.False(t, isLost(retry)) })
}

func TestTakeoverThatAwaitsExpulsionOfRecentHolderSucceeds(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	takeover := c.submit(nodeB, makeRemoteAcquire(100*time.Millisecond))
	for range 150 {
		c.runUntilIdleExcept(lookup.KindTransfer)
		c.packets = nil
		c.tick(10 * time.Millisecond)
	}

	c.expel(nodeA)
	c.runFor(2 * time.Second)

	c.requireSuccess(takeover)
}

func TestPipelinedAcquiresOfOneKeyDoNotRefuseEachOther(t *testing.T) {
	c := newTestCluster(t)
	request := makeRemoteAcquire(time.Second)
	request.AsAcquire().ConnectionID = 1
	pipelined := []*testRequest{c.submit(nodeA, request), c.submit(nodeA, request), c.submit(nodeA, request)}
	c.runUntilIdle()

	for _, acquire := range pipelined {
		c.requireSuccess(acquire)
	}
	request.AsAcquire().ConnectionID = 2
	require.ErrorIs(t, c.call(nodeA, request).Err, errLateAcquire)
}

func TestContendedAcquiresSucceedAfterLongWaits(t *testing.T) {
	c := newTestCluster(t)
	var contenders []*testRequest
	for index := range 30 {
		contenders = append(contenders, c.submit(nodeA+clustermap.Incarnation(index/10), makeRemoteAcquire(50*time.Millisecond)))
		c.tick(time.Millisecond)
	}

	for c.step(0) {
		c.tick(5 * time.Millisecond)
	}

	for _, acquire := range contenders {
		c.requireSuccess(acquire)
	}
}

func TestFormat5RefusesAcquireAfterPauseOnlyForHandleOfMember(t *testing.T) {
	c := newTestCluster(t)
	c.useFormat5()
	holder := c.acquire(nodeA)
	require.Zero(t, c.getStoredToken().ArrivedAt, "the previous release could not decode it")
	c.tick(time.Second)

	require.ErrorIs(t, c.call(nodeB, makeRemoteAcquire(time.Second)).Err, errLateAcquire)
	c.requireSuccess(c.callWithTicks(nodeA, makeFencedRequest(holder, record.Increment(1))))

	c.expel(nodeA)
	c.requireSuccess(c.call(nodeB, makeRemoteAcquire(time.Second)))
}

func TestFormat5AcceptsAcquireFromLongPipeline(t *testing.T) {
	c := newTestCluster(t)
	c.useFormat5()
	c.acquire(nodeA)
	c.runFor(2 * time.Second)

	c.requireSuccess(c.call(nodeB, makeRemoteAcquire(time.Second)))
}
