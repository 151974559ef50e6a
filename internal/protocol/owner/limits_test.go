package owner

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func TestOversizeRequestIsRefused(t *testing.T) {
	c := newTestCluster(t)
	for _, request := range []Request{
		{Key: strings.Repeat("k", 1025), Payload: &Execute{}},
		{Payload: &Execute{Step: Step{RequestID: strings.Repeat("i", 129)}}},
		makeRequest(record.Set(strings.Repeat("v", 3<<20), 0)),
	} {
		require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrTooLarge)
	}
}

func TestExistingSessionsComeFirst(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 2 })
	handle := c.acquire(nodeA)
	var acquires []*testRequest
	for index := range 5 {
		acquires = append(acquires, c.submit(nodeA, Request{Key: strconv.Itoa(index), Payload: &Acquire{}}))
	}
	require.Len(t, c.packets, 2)

	c.requireSuccess(c.call(nodeA, makeFencedRequest(handle, record.Increment(1))))
	for _, acquire := range acquires {
		c.requireSuccess(acquire)
	}
}

func TestRequestIDsAreBoundedAndForgotten(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 1 })
	increment := func(id string) *testRequest {
		return c.call(nodeA, Request{Payload: &Execute{Step: Step{RequestID: id, Operations: []record.Operation{record.Increment(1)}}}})
	}
	c.requireSuccess(increment("first"))
	require.ErrorIs(t, increment("second").Err, clientapi.ErrUnavailable)
	require.Equal(t, int64(1), c.requireSuccess(increment("first")).GetResults()[0].Number)

	c.runFor(DefaultConfig().RetryWindow)

	require.Equal(t, int64(2), c.requireSuccess(increment("third")).GetResults()[0].Number)
}

func TestIdleRecordIsReleasedButHeldRecordIsNot(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("value", 0))
	held := c.call(nodeA, Request{Key: "held", Payload: &Acquire{}}).GetHandle()

	c.runFor(2 * DefaultConfig().IdleTimeout)

	require.Zero(t, c.locate().Owner)
	require.False(t, isLost(held))
	require.Equal(t, "value", c.execute(nodeB, record.Get()).Value)
}

func TestMemoryLimitEvictsUnusedRecordsThenRefusesAcquires(t *testing.T) {
	const limit = 20000
	c := newTestCluster(t, func(config *Config) { config.MaxMemoryBytes = limit })
	value := record.Set(strings.Repeat("v", 1000), 0)
	for index := range 100 {
		c.requireSuccess(c.call(nodeA, Request{Key: strconv.Itoa(index), Payload: &Execute{Step: Step{Operations: []record.Operation{value}}}}))
		c.runFor(10 * time.Millisecond)
		require.LessOrEqual(t, c.nodes[nodeA].Stats().OwnedBytes, int64(limit))
	}

	var err error
	for index := 0; index < 100 && err == nil; index++ {
		err = c.call(nodeA, Request{Key: strconv.Itoa(index), Payload: &Acquire{}}).Err
		c.runFor(10 * time.Millisecond)
	}
	require.ErrorIs(t, err, clientapi.ErrUnavailable)
	require.Greater(t, c.nodes[nodeA].Stats().Handles, 10)
}

func TestDrainEndsHandlesEvenlyThenReleases(t *testing.T) {
	c := newTestCluster(t)
	for index := range 100 {
		c.call(nodeA, Request{Key: strconv.Itoa(index), Payload: &Acquire{}})
	}
	c.nodes[nodeA].Drain(time.Second)

	require.ErrorIs(t, c.call(nodeA, Request{Payload: &Acquire{}}).Err, clientapi.ErrUnavailable)
	c.runFor(500 * time.Millisecond)
	require.Equal(t, 50, c.nodes[nodeA].Stats().Handles)
	require.False(t, c.nodes[nodeA].IsDrained())
	c.runFor(500 * time.Millisecond)
	require.True(t, c.nodes[nodeA].IsDrained())
	require.Zero(t, c.nodes[homeNode].Stats().DirectoryEntries)
}

func TestHotKeysHaveTheRatesOfTheSampledInterval(t *testing.T) {
	c := newTestCluster(t)
	readKey := func(key string, readCount int) {
		for range readCount {
			c.nodes[nodeA].ReadLocal(key)
		}
	}
	for _, key := range []string{"unused", "old", "formerly hot"} {
		c.call(nodeA, Request{Key: key, Payload: &Acquire{}})
	}
	c.runFor(20 * time.Second)
	readKey("formerly hot", 10_000)

	sample := NewUseSample(c.nodes[nodeA].ListEntries(), c.now.Monotonic)
	c.call(nodeA, Request{Key: "new", Payload: &Acquire{}})
	readKey("old", 400)
	readKey("new", 160)
	c.runFor(2 * time.Second)
	sample.RankUses(c.nodes[nodeA].ListEntries(), c.now.Monotonic, 3)
	hottest := sample.Hottest

	require.Len(t, hottest, 3)
	for index, expected := range []HotKey{{Key: "old", OperationsPerSecond: 200}, {Key: "new", OperationsPerSecond: 80}, {Key: "formerly hot"}} {
		require.Equal(t, expected.Key, hottest[index].Key)
		require.InDelta(t, expected.OperationsPerSecond, hottest[index].OperationsPerSecond, 3)
	}
}

func FuzzMessageEncodingRoundTrips(f *testing.F) {
	f.Add(uint8(lookup.KindRequest), wire.Append(nil, &lookup.Request{
		Key: testKey, Purpose: lookup.PurposeForward, Batch: lookup.Batch{Calls: []lookup.Call{{Operations: []record.Operation{record.Increment(1)}}}},
	}))
	f.Add(uint8(lookup.KindReport), wire.Append(nil, &lookup.Report{Pages: []lookup.ReportPage{{Claims: []lookup.Claim{{Key: testKey}}}}}))
	f.Fuzz(func(t *testing.T, kind uint8, input []byte) {
		message, decoded := NewMessage(wire.Kind(kind)), NewMessage(wire.Kind(kind))
		if message == nil || wire.Decode(input, message) != nil {
			return
		}
		require.NoError(t, wire.Decode(wire.Append(nil, message), decoded))
		require.Equal(t, message, decoded)
	})
}
