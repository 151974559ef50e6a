package faulttest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// queueChecker has several producers and one consumer, which use any node.
type queueChecker struct {
	t   *testing.T
	key string
	// acknowledged and consumed map values to their sequence numbers.
	acknowledged, consumed       sync.Map
	acknowledgedSequence, cursor atomic.Int64
}

// isAnswered fails the test on an error that is not retryable.
func isAnswered(t *testing.T, reply call.Reply) bool {
	assert.True(t, reply.Outcome == call.Succeeded || reply.IsRetryable(), reply.Error)
	return reply.Outcome == call.Succeeded
}

// newEntryValue returns 100 bytes, which are also a request id.
func newEntryValue() string { return fmt.Sprintf("once@%d:%081d", time.Now().UnixMilli(), newID()) }

// newProducer repeats each value, under one request id, until it is acknowledged.
func (k *queueChecker) newProducer() func(messenger) {
	value := newEntryValue()
	return func(client messenger) {
		if reply := client.enqueue(call.QueueEntry{Key: k.key, Value: value}); isAnswered(k.t, reply.Reply) {
			assert.Equal(k.t, reply.Value, reply.Entries[0].Sequence, "the field and the queue must share a commit")
			k.acknowledged.Store(value, reply.Value)
			k.acknowledgedSequence.Store(reply.Value)
			value = newEntryValue()
		}
	}
}

// consumeEntries leaves some entries behind, so that the writes replicate as patches.
func (k *queueChecker) consumeEntries(client messenger) {
	acknowledgedSequence := k.acknowledgedSequence.Load()
	reply := client.readQueue(call.QueueEntry{Key: k.key, Sequence: k.cursor.Load()})
	if !isAnswered(k.t, reply.Reply) {
		return
	}
	for _, entry := range reply.Entries {
		assert.Equal(k.t, k.cursor.Add(1), entry.Sequence, "the sequence numbers must have no gap")
		_, isRepeated := k.consumed.LoadOrStore(entry.Value, entry.Sequence)
		assert.False(k.t, isRepeated, "entry %v was enqueued twice", entry)
	}
	assert.True(k.t, len(reply.Entries) == queuePageSize || k.cursor.Load() >= acknowledgedSequence, "the read misses entry %d", acknowledgedSequence)
	isAnswered(k.t, client.trimQueue(call.QueueEntry{Key: k.key, Sequence: max(0, k.cursor.Load()-queuePageSize)}).Reply)
}

func (k *queueChecker) waitForEntries(c *cluster) {
	expected := k.acknowledgedSequence.Load() + 20
	c.waitUntil("further entries are consumed", func() bool { return k.cursor.Load() >= expected })
}

// requireAllEntries consumes the rest of the queue on reader, which serves the Redis protocol.
func (k *queueChecker) requireAllEntries(c *cluster, reader *node) {
	c.waitUntil("the queue is consumed", func() bool {
		k.consumeEntries(reader.getMessenger())
		return fmt.Sprint(k.cursor.Load()) == reader.runCommand("HGET", k.key, call.CountFieldName)
	})
	for value, expected := range k.acknowledged.Range {
		sequence, _ := k.consumed.Load(value)
		require.Equal(k.t, expected, sequence, "sequence number of %s", value)
	}
	c.logEvent("consumed %d entries", k.cursor.Load())
}

func TestQueueKeepsEachEntryOnceAndInOrder(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		k, holder := &queueChecker{t: t, key: newKey("queue")}, c.listRedisNodes()[0]
		var steps []func(*redis.Client)
		for _, step := range []func(messenger){k.newProducer(), k.newProducer(), k.newProducer(), k.consumeEntries} {
			steps = append(steps, func(client *redis.Client) { step(redisConnection{client}) })
		}
		stop := sync.OnceFunc(c.repeatSteps(steps...))
		defer stop()
		isolate := func(n *node) { c.network.isolateNodes(linkDropping, n) }
		for _, inject := range []func(*node){(*node).kill, isolate, (*node).pause, func(*node) { c.killAll() }} {
			holder.runCommand("ROAM.ACQUIRE", k.key)
			k.waitForEntries(c)
			if inject(holder); len(c.listRunning()) > 0 {
				c.waitUntilExpelled(holder)
			}
			c.repairAll()
			holder = pickOne(c.listRedisNodes())
			k.waitForEntries(c)
		}
		stop()
		k.requireAllEntries(c, holder)
	})
}
