package owner

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// storeBusyRecord leaves a record without an owner that has every part, and returns a request that it has logged.
func (c *testCluster) storeBusyRecord() Request {
	c.execute(nodeA, record.SetField("payload", strings.Repeat("v", 300)))
	logged := makeRequestWithID("id", record.Read(), record.Enqueue("entry"), record.AcquireLock("lock", "holder", 60_000), record.SetExpiry(60_000))
	c.requireSuccess(c.call(nodeA, Request{Payload: &Acquire{Generation: 1, Options: clientapi.TokenOptions{ReportsLoss: true}}}))
	c.requireSuccess(c.call(nodeB, logged))
	c.execute(nodeB, record.SetField("later", "1"))
	c.expel(nodeA)
	return logged
}

func TestInvalidCopyFailsOnlyItsKey(t *testing.T) {
	for part := range 3 {
		c := newTestCluster(t)
		c.storeBusyRecord()
		stored := c.stored[testKey]
		damaged := []*string{&stored.Value, &stored.Metadata, &stored.Log.Data}[part]
		*damaged = (*damaged)[:3]
		c.stored[testKey] = stored

		for _, request := range []Request{makeRequest(record.Get()), {Payload: &Acquire{}}} {
			err := c.call(nodeB, request).Err
			require.ErrorIs(t, err, clientapi.ErrUnavailable)
			require.ErrorContains(t, err, "the stored record is invalid")
		}
		require.Equal(t, stored, c.stored[testKey])
		c.requireSuccess(c.call(nodeB, Request{Key: "other", Payload: &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}}}))
	}
}

func TestNoStoredBytesPanicOwner(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 3000 {
		c := newTestCluster(t)
		logged := c.storeBusyRecord()
		stored := c.stored[testKey]
		part := []*string{&stored.Value, &stored.Metadata, &stored.Log.Data}[random.IntN(3)]
		damaged := []byte(*part)
		// Most of a value is its payload, which comes last.
		damaged[random.IntN(min(len(damaged), 200))] = byte(random.Uint32())
		*part = string(damaged)
		c.stored[testKey] = stored

		for _, request := range []Request{logged, makeRequest(record.ReadQueue(record.Cursor{}, 9), record.TrimQueueThrough(record.EndCursor)), {Payload: &Acquire{}}} {
			c.submit(nodeB, request)
			c.runUntilIdle()
			c.tick(time.Second)
		}
		c.requireSuccess(c.call(nodeB, Request{Key: "other", Payload: &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}}}))
	}
}
