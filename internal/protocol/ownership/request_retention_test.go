package ownership

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestOutageRenewsRequestIDsDespiteLackOfRoom(t *testing.T) {
	for shortage, configure := range map[string]func(*Config){
		"log":    func(config *Config) { config.MaxRequestLogBytes = 500 },
		"memory": func(config *Config) { config.MaxMemoryBytes = 100_000 },
	} {
		for outage, interrupt := range map[string]func(*testCluster){
			"no leader":    func(c *testCluster) { c.isLeaderless = true; c.runFor(time.Hour); c.isLeaderless = false },
			"step forward": func(c *testCluster) { c.now.Cluster += time.Hour },
		} {
			t.Run(shortage+", "+outage, func(t *testing.T) {
				c := newTestCluster(t, configure)
				c.acquire(nodeA)
				c.requireSuccess(c.call(nodeA, Request{Action: clientapi.Acquire, Key: "ballast", Operations: []record.Operation{record.SetRange(87_000, "x")}}))
				for index := range 10 {
					c.requireSuccess(c.call(nodeA, makeRequestWithID(strconv.Itoa(index), record.Increment(1))))
				}
				interrupt(c)
				c.runFor(30 * time.Second)
				c.execute(nodeA, record.Increment(1))

				require.Equal(t, int64(1), c.requireSuccess(c.call(nodeB, makeRequestWithID("0", record.Increment(1)))).Results[0].Number)
			})
		}
	}
}

func TestFullLogRefusesNewIDsUntilWindowAfterOutage(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 1000 })
	c.acquire(nodeA)
	c.isLeaderless = true
	acceptedCount := 0
	for c.call(nodeA, makeRequestWithID(strconv.Itoa(acceptedCount), record.Increment(1))).Err == nil {
		acceptedCount++
		require.Less(t, acceptedCount, 100)
		c.tick(DefaultConfig().RetryWindow / 4)
	}
	next := makeRequestWithID("next", record.Increment(1))
	require.ErrorIs(t, c.call(nodeA, next).Err, clientapi.ErrUnavailable)
	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeA, makeRequestWithID("0", record.Increment(1)))).Results[0].Number)

	c.isLeaderless = false
	c.runFor(DefaultConfig().RetryWindow + time.Second)
	require.EqualValues(t, acceptedCount+1, c.requireSuccess(c.call(nodeA, next)).Results[0].Number)
}

// O15
func TestRefusalsFillHalfOfLogUntilTheirTokenEnds(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 1000 })
	token := c.acquire(nodeA).Token()
	callWithToken := func(node clustermap.Incarnation, id string) error {
		request := makeRequestWithID(id, record.Increment(1))
		request.Token = token
		return c.call(node, request).Err
	}
	for index := 0; errors.Is(callWithToken(nodeB, strconv.Itoa(index)), clientapi.ErrFenced); index++ {
		require.Less(t, index, 100)
	}

	c.runFor(3 * DefaultConfig().RetryWindow)
	require.ErrorIs(t, callWithToken(nodeB, "late"), clientapi.ErrUnavailable)
	require.ErrorIs(t, callWithToken(nodeA, "0"), clientapi.ErrFenced)
	require.NoError(t, callWithToken(nodeA, "by handle"))
	c.requireSuccess(c.call(nodeB, makeRequestWithID("by key", record.Increment(1))))

	token = c.acquire(nodeA).Token()
	c.execute(nodeA, record.Increment(1)) // Until a write, the replaced token could return (H21).
	c.runFor(2 * DefaultConfig().RetryWindow)
	require.ErrorIs(t, callWithToken(nodeB, "late"), clientapi.ErrFenced)
}

func TestTimedRequestIDIsNotAppliedAgainAfterTimeGoesBack(t *testing.T) {
	for _, setback := range []time.Duration{100 * time.Second, 2 * time.Minute, time.Hour} {
		for _, isPurged := range []bool{false, true} {
			c := newTestCluster(t)
			request := c.makeTimedRequest(0)
			c.requireSuccess(c.call(nodeA, request))
			c.runFor(2 * time.Minute)
			c.execute(nodeA, record.Delete())
			if c.expel(nodeA); isPurged {
				c.purge()
			}
			c.now.Cluster -= setback

			require.ErrorIs(t, c.call(nodeB, request).Err, clientapi.ErrRequestIDExpired)
			require.False(t, c.execute(nodeB, record.Get()).Found)
			plain := makeRequestWithID("plain", record.Increment(1))
			plain.FirstSeenAt = c.now
			c.requireSuccess(c.call(nodeB, plain))
		}
	}
}

func TestTimedRequestIDOfFormat3IsNotAppliedAgain(t *testing.T) {
	for _, repeatFormat := range []uint32{3, wire.Version} {
		c := newTestCluster(t)
		c.setFormat(3)
		request := c.makeTimedRequest(0)
		c.requireSuccess(c.call(nodeA, request))
		c.runFor(2 * time.Minute)
		c.execute(nodeA, record.Increment(1))
		c.expel(nodeA)
		c.setFormat(repeatFormat)

		require.ErrorIs(t, c.call(nodeB, request).Err, clientapi.ErrRequestIDExpired)
		c.requireSuccess(c.call(nodeB, c.makeTimedRequest(-29*time.Second)))
	}
}

func TestLatePlainRequestIDIsNotAppliedAgain(t *testing.T) {
	c := newTestCluster(t)
	request := makeRequestWithID("id", record.Increment(1))
	c.requireSuccess(c.call(nodeA, request))
	c.runFor(2 * time.Minute)
	c.execute(nodeA, record.Increment(1))

	request.FirstSeenAt = c.now
	c.call(nodeB, request)

	count := c.execute(nodeB, record.Get()).Value
	knownissue.ExpectFailure(t, "K14", func(t knownissue.T) { require.Equal(t, "2", count) })
}

func TestRequestLogEmptiesAfterStepBack(t *testing.T) {
	const step = 24 * time.Hour
	for _, hasFutureFloor := range []bool{false, true} {
		c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 1000 })
		c.acquire(nodeA)
		if hasFutureFloor {
			c.requireSuccess(c.call(nodeA, makeRequestWithID("dropped", record.Increment(0))))
			c.runFor(2 * time.Minute)
		}
		timed := c.makeTimedRequest(0)
		c.requireSuccess(c.call(nodeA, timed))
		c.now.Cluster -= step
		c.runFor(30 * time.Second)
		c.execute(nodeA, record.Increment(0))
		require.Equal(t, int64(1), c.requireSuccess(c.call(nodeA, timed)).Results[0].Number, "a step counts as an outage")

		for index := range 100 {
			request := makeRequestWithID(strconv.Itoa(index), record.Increment(1))
			first := c.requireSuccess(c.call(nodeA, request)).Results[0].Number
			c.runFor(10 * time.Second)
			c.execute(nodeA, record.Increment(0))
			require.Equal(t, first, c.requireSuccess(c.call(nodeA, request)).Results[0].Number)
		}
		c.now.Cluster += step - 1030*time.Second
		require.ErrorIs(t, c.call(nodeA, timed).Err, clientapi.ErrRequestIDExpired)
	}
}
