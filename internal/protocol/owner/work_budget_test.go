package owner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

const largeValueBytes = 1_000_000

// holdLargeRecord makes nodeA the holder of key, where each write costs about largeValueBytes.
func (c *testCluster) holdLargeRecord(key string) {
	c.requireSuccess(c.call(nodeA, Request{Key: key, Payload: &Acquire{}}))
	c.requireSuccess(c.call(nodeA, Request{
		Key:     key,
		Payload: &Execute{Step: Step{Operations: []record.Operation{record.SetField("padding", strings.Repeat("v", largeValueBytes))}}},
	}))
	c.tick(time.Millisecond)
}

func countDone(requests []*testRequest) int {
	return len(slices.DeleteFunc(slices.Clone(requests), func(r *testRequest) bool { return !r.isDone }))
}

func TestWorkBudgetDefersOnlyExpensiveRequests(t *testing.T) {
	const requestCount, requestsPerTick = 40, 4
	for name, test := range map[string]struct {
		origin    clustermap.Incarnation
		keyCount  int
		operation record.Operation
	}{
		"local reads":                 {nodeA, 1, record.ReadFields([]string{"absent"})},
		"forwarded reads":             {nodeB, 1, record.ReadFields([]string{"absent"})},
		"forwarded writes":            {nodeB, 1, record.IncrementField("count", 1)},
		"forwarded writes, many keys": {nodeB, 10, record.IncrementField("count", 1)},
		"writes that change nothing":  {nodeA, 1, record.Operation{Kind: record.KindDeleteFields, Fields: []string{"absent"}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, func(config *Config) { config.MaxWorkPerTick = requestsPerTick * largeValueBytes })
			c.acquire(nodeA)
			for index := range test.keyCount {
				c.holdLargeRecord(fmt.Sprint(index))
			}
			var requests []*testRequest
			for index := range requestCount {
				requests = append(requests, c.submit(test.origin, Request{Key: fmt.Sprint(index % test.keyCount), Payload: &Execute{Step: Step{Operations: []record.Operation{test.operation}}}}))
			}

			for tickCount := 1; tickCount <= requestCount/requestsPerTick; tickCount++ {
				c.runUntilIdle()
				require.Equal(t, tickCount*requestsPerTick, countDone(requests))
				c.execute(nodeA, record.Increment(1))
				c.execute(nodeC, record.Increment(1))
				c.tick(time.Millisecond)
			}

			for index, request := range requests {
				if c.requireSuccess(request); test.operation.Kind == record.KindIncrementField {
					require.EqualValues(t, 1+index/test.keyCount, request.GetResults()[0].Number)
				}
			}
		})
	}
}

func TestWorkBudgetDefersSearchesOfSmallRecordsWithManyFields(t *testing.T) {
	const keyCount = 10
	var pairs, absentNames []string
	for index := range 2000 {
		pairs, absentNames = append(pairs, fmt.Sprint(index), ""), append(absentNames, fmt.Sprint("absent", index))
	}
	for name, operation := range map[string]record.Operation{
		"read":   record.ReadFields(absentNames[:20]),
		"delete": {Kind: record.KindDeleteFields, Fields: absentNames[:16]},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, func(config *Config) { config.MaxWorkPerTick = largeValueBytes })
			c.acquire(nodeA)
			for index := range keyCount {
				c.requireSuccess(c.call(nodeA, Request{Key: fmt.Sprint(index), Payload: &Acquire{Step: Step{Operations: []record.Operation{{Kind: record.KindSetFields, Fields: pairs}}}}}))
				c.tick(time.Millisecond)
			}
			var requests []*testRequest
			for index := range keyCount {
				requests = append(requests, c.submit(nodeA, Request{Key: fmt.Sprint(index), Payload: &Execute{Step: Step{Operations: []record.Operation{operation}}}}))
			}

			c.execute(nodeA, record.Increment(1))
			require.Equal(t, 1, countDone(requests))

			c.runFor(time.Second)
			require.Equal(t, keyCount, countDone(requests))
		})
	}
}

func TestDeferredRecordsTakeTurns(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxWorkPerTick = largeValueBytes })
	c.holdLargeRecord("busy")
	c.holdLargeRecord("other")
	read := []record.Operation{record.ReadFields([]string{"absent"})}
	for range 20 {
		c.submit(nodeA, Request{Key: "busy", Payload: &Execute{Step: Step{Operations: read}}})
	}
	other := c.submit(nodeA, Request{Key: "other", Payload: &Execute{Step: Step{Operations: read}}})

	c.runFor(20 * time.Millisecond)

	c.requireSuccess(other)
}

func TestWorkBudgetStaysSpentForAsLongAsItsWorkTook(t *testing.T) {
	const workTime = 100 * time.Millisecond
	c := newTestCluster(t)
	c.holdLargeRecord(testKey)
	c.now = c.now.Add(workTime)
	c.nodes[nodeA].work.charge(new(pipeline), DefaultConfig().MaxWorkPerTick)
	read := c.submit(nodeA, makeRequest(record.Read()))

	c.runFor(workTime / 2)
	require.False(t, read.isDone)
	c.runFor(workTime / 2)
	c.requireSuccess(read)
}

func TestStepAboveWorkLimitIsRefusedOnEveryRoute(t *testing.T) {
	c := newTestCluster(t)
	c.holdLargeRecord(testKey)
	increments := slices.Repeat([]record.Operation{record.IncrementField("count", 1)}, 1+record.MaxStepWork/largeValueBytes)
	for _, origin := range []clustermap.Incarnation{nodeA, nodeB} {
		for _, request := range []Request{makeRequest(increments...), makeAcquire(0, increments...)} {
			refused := c.call(origin, request)
			require.ErrorIs(t, refused.GetResults()[len(increments)-1].Err(), record.ErrTooLarge)
			require.Nil(t, refused.GetHandle())
			c.tick(time.Millisecond)
			require.False(t, c.execute(origin, record.GetField("count")).Found)
		}
	}
}
