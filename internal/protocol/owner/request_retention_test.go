package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestOutageRenewsRequestIDsDespiteLackOfCapacity(t *testing.T) {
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
				c.requireSuccess(c.call(nodeA, Request{Key: "ballast", Payload: &Acquire{Step: Step{Operations: []record.Operation{record.SetRange(87_000, "x")}}}}))
				for index := range 10 {
					c.requireSuccess(c.call(nodeA, makeRequestWithID(strconv.Itoa(index), record.Increment(1))))
				}
				interrupt(c)
				c.runFor(30 * time.Second)
				c.execute(nodeA, record.Increment(1))

				require.Equal(t, int64(1), c.requireSuccess(c.call(nodeB, makeRequestWithID("0", record.Increment(1)))).GetResults()[0].Number)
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
	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeA, makeRequestWithID("0", record.Increment(1)))).GetResults()[0].Number)

	c.isLeaderless = false
	c.runFor(DefaultConfig().RetryWindow + time.Second)
	require.EqualValues(t, acceptedCount+1, c.requireSuccess(c.call(nodeA, next)).GetResults()[0].Number)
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
		}
	}
}

func TestRequestIDThatFormat3MayHaveDroppedIsNotAppliedAgain(t *testing.T) {
	const configNumber = 1
	c := newTestCluster(t)
	c.stored[testKey] = versioned.Copy{Metadata: string(wire.Append(nil, &recordMetadata{RequestFloor: configNumber}))}

	require.ErrorIs(t, c.call(nodeB, c.makeTimedRequest(-31*time.Second)).Err, clientapi.ErrRequestIDExpired)
	c.requireSuccess(c.call(nodeB, c.makeTimedRequest(-29*time.Second)))
}

func TestRequestLogEmptiesAfterStepBack(t *testing.T) {
	const step = 24 * time.Hour
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("dropped", record.Increment(0))))
	c.runFor(2 * time.Minute)
	request := c.makeTimedRequest(0)
	c.requireSuccess(c.call(nodeA, request))
	c.now.Cluster -= step
	c.runFor(30 * time.Second)
	c.execute(nodeA, record.Increment(0))
	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeA, request)).GetResults()[0].Number, "a step counts as an outage")

	c.runFor(2 * time.Minute)
	c.execute(nodeA, record.Increment(0))

	require.Empty(t, c.stored[testKey].Log.Data)
	c.now.Cluster += step
	require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrRequestIDExpired)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("new", record.Increment(1))))
}
