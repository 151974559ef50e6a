package faulttest

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// A node has more writes in flight than its replication window holds, while its
// links are slow. The model rejects a read of a refused value.
func TestOverloadRefusalsAreNeverApplied(t *testing.T) {
	const keyCount = 3000
	// The bursts would starve other scenarios on a small machine.
	runScenario(t, clusterOptions{nodeCount: 3, timeout: time.Second, isSerial: true}, func(c *cluster) {
		// This history is separate, because verifyRecords is too slow for so many keys.
		bursts := newHistory()
		// The first node uses the Redis protocol, and the second is embedded.
		for _, n := range c.nodes[:2] {
			var keys []string
			for range keyCount {
				keys = append(keys, newKey("burst"))
			}
			stop := c.slowLinks(n)
			defer stop()
			c.waitUntil(n.name+" refuses a write as overloaded", func() bool {
				return slices.ContainsFunc(n.executeBurst(bursts, call.Set, keys), func(o *operation) bool {
					return o.Reply.Outcome == call.Unavailable && strings.Contains(o.Reply.Error, "overloaded")
				})
			})
			stop()
			c.waitUntil("every record of the bursts is read", func() bool {
				operations := n.executeBurst(bursts, call.Get, keys)
				keys = nil
				for _, o := range operations {
					if o.Reply.IsRetryable() {
						keys = append(keys, o.Request.Key)
					}
				}
				return len(keys) == 0
			})
		}
		bursts.check(t, c.directory)
	})
}

// slowLinks delivers the frames of sender only about ten times a second.
func (c *cluster) slowLinks(sender *node) (stop func()) {
	const delayTime, deliveryTime = 90 * time.Millisecond, 3 * time.Millisecond
	return repeatUntilStopped(func() {
		c.network.setLinks([]*node{sender}, c.nodes, linkDelaying)
		time.Sleep(delayTime)
		c.network.healLinks()
		time.Sleep(deliveryTime)
	})
}

// executeBurst applies action to all keys at once, and records the operations in recorder.
func (n *node) executeBurst(recorder *history, action call.Action, keys []string) (operations []*operation) {
	const pipelineDepth = 100
	for _, key := range keys {
		request := call.Request{Action: action, Key: key, Value: newValue()}
		operations = append(operations, &operation{Node: n.name, Request: request, CalledAt: time.Now()})
	}
	var clients sync.WaitGroup
	if client := n.getRedisClient(); client != nil {
		for chunk := range slices.Chunk(operations, pipelineDepth) {
			clients.Go(func() { executePipeline(client, chunk) })
		}
	} else {
		for _, o := range operations {
			clients.Go(func() { o.Reply = n.attemptCall(o.Request) })
		}
	}
	clients.Wait()
	for _, o := range operations {
		o.ReturnedAt = time.Now()
		recorder.addOperation(o)
	}
	return operations
}

func executePipeline(client *redis.Client, operations []*operation) {
	ctx, pipeline := context.Background(), client.Pipeline()
	var commands []*redis.Cmd
	for _, o := range operations {
		commands = append(commands, pipeline.Do(ctx, buildCommand(o.Request)...))
	}
	_, _ = pipeline.Exec(ctx) // each command has its own error
	for index, o := range operations {
		o.Reply = parseReply(o.Request, commands[index])
	}
}
