package faulttest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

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

func (k *queueChecker) isAnswered(err error) bool {
	assert.True(k.t, err == nil || call.Reply{Outcome: classifyRedisError(err)}.IsRetryable(), err)
	return err == nil
}

// newProducer repeats each value, under one request id, until it is acknowledged.
func (k *queueChecker) newProducer() func(*redis.Client) {
	ctx, value := context.Background(), fmt.Sprintf("%0100d", newID())
	return func(client *redis.Client) {
		transaction := client.TxPipeline()
		enqueue := transaction.Do(ctx, "ROAM.ONCE", value, "ROAM.ENQUEUE", k.key, value)
		count := transaction.HIncrBy(ctx, k.key, "count", 1)
		if _, err := transaction.Exec(ctx); k.isAnswered(err) {
			assert.Equal(k.t, count.Val(), enqueue.Val(), "the field and the queue must share a commit")
			k.acknowledged.Store(value, count.Val())
			k.acknowledgedSequence.Store(count.Val())
			value = fmt.Sprintf("%0100d", newID())
		}
	}
}

// consumeEntries leaves some entries behind, so that the writes replicate as patches.
func (k *queueChecker) consumeEntries(client *redis.Client) {
	const keptCount = 100
	ctx, acknowledgedSequence := context.Background(), k.acknowledgedSequence.Load()
	entries, err := client.Do(ctx, "ROAM.READQUEUE", k.key, k.cursor.Load(), "COUNT", keptCount).Slice()
	if !k.isAnswered(err) {
		return
	}
	for _, fields := range entries {
		entry := fields.([]any)
		assert.Equal(k.t, k.cursor.Add(1), entry[0], "the sequence numbers must have no gap")
		_, isRepeated := k.consumed.LoadOrStore(entry[1], entry[0])
		assert.False(k.t, isRepeated, "entry %v was enqueued twice", entry)
	}
	assert.True(k.t, len(entries) == keptCount || k.cursor.Load() >= acknowledgedSequence, "the read misses entry %d", acknowledgedSequence)
	k.isAnswered(client.Do(ctx, "ROAM.TRIMQUEUE", k.key, max(0, k.cursor.Load()-keptCount)).Err())
}

func TestQueueKeepsEachEntryOnceAndInOrder(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		k, holder := &queueChecker{t: t, key: newKey("queue")}, c.listRedisNodes()[0]
		stop := sync.OnceFunc(c.repeatSteps(k.newProducer(), k.newProducer(), k.newProducer(), k.consumeEntries))
		defer stop()
		waitForEntries := func() {
			expected := k.acknowledgedSequence.Load() + 20
			c.waitUntil("further entries are consumed", func() bool { return k.cursor.Load() >= expected })
		}
		isolate := func(n *node) { c.network.isolateNodes(linkDropping, n) }
		for _, inject := range []func(*node){(*node).kill, isolate, (*node).pause, func(*node) { c.killAll() }} {
			holder.runCommand("ROAM.ACQUIRE", k.key)
			waitForEntries()
			if inject(holder); len(c.listRunning()) > 0 {
				c.waitUntilExpelled(holder)
			}
			c.repairAll()
			holder = pickOne(c.listRedisNodes())
			waitForEntries()
		}
		stop()
		c.waitUntil("the queue is consumed", func() bool {
			k.consumeEntries(holder.getRedisClient())
			return fmt.Sprint(k.cursor.Load()) == holder.runCommand("HGET", k.key, "count")
		})
		for value, expected := range k.acknowledged.Range {
			sequence, _ := k.consumed.Load(value)
			require.Equal(t, expected, sequence, "sequence number of %s", value)
		}
		c.logEvent("consumed %d entries", k.cursor.Load())
	})
}
