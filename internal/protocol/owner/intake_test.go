package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

func useOneSlot(config *Config) { config.MaxLocalWrites, config.MaxLookups = 1, 1 }

// submitWithTicket submits a request at nodeB as a Go caller does.
func (c *testCluster) submitWithTicket(key string, payload Payload) (*testRequest, *Ticket) {
	r := &testRequest{Request: Request{Key: key, Payload: payload, Unordered: true}}
	r.Done = func(*Request) { r.isDone = true }
	ticket := r.IssueTicket()
	require.True(c.t, ticket.Claim())
	c.nodes[nodeB].Submit(&r.Request)
	return r, ticket
}

func makeIncrement() *Execute {
	return &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}}
}

func TestBacklogOfEachClassHasNoOrigins(t *testing.T) {
	c := newTestCluster(t, useOneSlot)
	c.acquireKeys(backlogLength)
	var requests []*testRequest
	for index := range backlogLength {
		suffix := strconv.Itoa(index)
		requests = append(requests, c.submitIncrement(suffix, 0), c.submitIncrement("remote"+suffix, 0), c.submit(nodeB, Request{Key: "acquired" + suffix, Payload: &Acquire{}}))
	}
	require.Len(t, c.nodes[nodeB].origins.byKey, 2)

	c.runUntilIdle()

	for _, request := range requests {
		c.requireSuccess(request)
	}
	require.Empty(t, c.nodes[nodeB].intake.byKey)
	require.Zero(t, c.nodes[nodeB].tasks.acquireBytes+c.nodes[nodeB].tasks.otherBytes)
}

func TestWithdrawnRequestIsNeverRead(t *testing.T) {
	for name, endWait := range map[string]func(*testCluster){
		"start":     func(c *testCluster) { c.runUntilIdle() },
		"timeout":   func(c *testCluster) { c.tick(DefaultConfig().RequestTimeout) },
		"isolation": func(c *testCluster) { c.nodes[nodeB].FailAcquires("isolated") },
		"expulsion": func(c *testCluster) { c.rejoin(nodeB) },
		"acquire":   func(c *testCluster) { c.submit(nodeB, Request{Key: "1", Payload: &Acquire{}}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, useOneSlot)
			c.acquireKeys(2)
			_, startedTicket := c.submitWithTicket("0", makeIncrement())
			c.submitWithTicket("started", &Acquire{})
			require.NoError(t, startedTicket.Withdraw())
			for key, payload := range map[string]Payload{"1": makeIncrement(), "waiting": &Acquire{}} {
				request, ticket := c.submitWithTicket(key, payload)
				require.ErrorIs(t, ticket.Withdraw(), clientapi.ErrUnavailable)
				request.Request = Request{} // Any use of its payload or of Done would panic.
			}

			endWait(c)
			c.runFor(time.Second)

			require.False(t, c.requireSuccess(c.callWithTicks(nodeC, Request{Key: "1", Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}})).GetResults()[0].Found)
			require.Empty(t, c.nodes[nodeB].tasks.all)
		})
	}
}

func TestRetryKeepsPositionOfItsKey(t *testing.T) {
	c := newTestCluster(t, useOneSlot)
	c.acquireKeys(4)
	c.submitIncrement("0", 0)
	c.submitIncrement("3", 0)
	c.submitIncrement("1", time.Millisecond)
	later := c.submitIncrement("2", 0)
	c.tick(time.Millisecond)
	retry := c.submitIncrement("1", 0)

	c.runUntilDone(retry)

	require.EqualValues(t, 1, c.requireSuccess(retry).GetResults()[0].Number)
	require.False(t, later.isDone)
}

func TestRequestsOfOneKeyKeepTheirOrderAcrossClasses(t *testing.T) {
	c := newTestCluster(t, useOneSlot)
	c.acquireKeys(2)
	c.submitIncrement("0", 0)
	requests := []*testRequest{
		c.submitIncrement("1", 0),
		c.submit(nodeB, Request{Key: "1", Payload: &Acquire{Step: makeIncrement().Step}}),
		c.submitIncrement("1", 0),
	}

	c.runUntilIdle()

	for index, request := range requests {
		require.EqualValues(t, index+1, c.requireSuccess(request).GetResults()[0].Number)
	}
}

func TestPendingRequestsAreBounded(t *testing.T) {
	const maxCount = 10
	c := newTestCluster(t, useOneSlot, func(config *Config) { config.MaxPendingBytes = maxCount * (requestOverheadBytes + waitingKeyBytes) })
	handle := c.acquire(nodeB)
	submitAll := func(makeKey func(int) string, payload Payload) (pending []*testRequest) {
		for index := range 10 * maxCount {
			if request := c.submit(nodeB, Request{Key: makeKey(index), Payload: payload}); request.isDone {
				require.ErrorIs(t, request.Err, ErrTooManyRequests)
			} else {
				pending = append(pending, request)
			}
		}
		require.InDelta(t, maxCount, len(pending), 1)
		return pending
	}

	// The acquires leave the other requests their own limit, and neither limit applies to a release.
	pending := append(submitAll(strconv.Itoa, &Acquire{}), submitAll(func(int) string { return testKey }, makeIncrement())...)
	pending = append(pending, c.submit(nodeB, Request{Payload: &Release{Token: handle.Token()}}))
	c.runUntilIdle()

	for _, request := range pending {
		c.requireSuccess(request)
	}
}

func TestFullBacklogOfOneClassRefusesNoWorkThatCanStart(t *testing.T) {
	c := newTestCluster(t, useOneSlot, func(config *Config) { config.MaxPendingBytes = 1 })
	c.acquireKeys(1)
	c.submitIncrement("remote", 0)
	require.ErrorIs(t, c.submitIncrement("other", 0).Err, ErrTooManyRequests)

	write := c.submitIncrement("0", 0)
	c.runUntilIdle()

	c.requireSuccess(write)
}

func TestTickVisitsLittleOfBlockedBacklog(t *testing.T) {
	const tickInterval, tickCount = 10 * time.Millisecond, 300
	c := newTestCluster(t)
	c.acquireKeys(backlogLength)
	for index := range backlogLength {
		c.submitIncrement(strconv.Itoa(index), 0)
	}
	shard, visitCount := c.nodes[nodeB], 0

	for range tickCount {
		c.now = c.now.Add(tickInterval)
		// Each visit sets the timer anew.
		earlier := shard.pipelines[0].timer.GetDueAt()
		if shard.Tick(); shard.pipelines[0].timer.GetDueAt() != earlier {
			visitCount++
		}
	}

	require.Len(t, shard.pipelines, backlogLength)
	require.Positive(t, visitCount)
	require.Less(t, visitCount, tickCount/10)
}

func TestRequestThatArrivesAfterItsDeadlineNeverRuns(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeB)
	c.execute(nodeB, record.Increment(1))

	late := c.submit(nodeB, Request{Payload: makeIncrement(), Deadline: c.now.Monotonic - time.Second})
	c.runFor(time.Second)

	require.ErrorIs(t, late.Err, clientapi.ErrUnavailable)
	require.EqualValues(t, 2, c.execute(nodeB, record.Increment(1)).Number)
}
