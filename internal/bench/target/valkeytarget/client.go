package valkeytarget

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/redis/rueidis"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
)

type (
	batcher = peer.Batcher[[]string, rueidis.RedisMessage]
	call    = peer.Call[[]string, rueidis.RedisMessage]
)

// client routes by slot itself, because a wait covers only the writes of its own
// connection, and cluster clients do not let their caller choose the connection.
type client struct {
	peer.NonMember
	shards      []*shard
	connections []*connection
}

// shard is a client's access to one primary. Reads have connections of their
// own, because a wait blocks every command behind it.
type shard struct {
	*cluster
	servers []server
	// primaryIndex is the index in servers of the presumed primary.
	primaryIndex  atomic.Int32
	reads, writes *batcher
}

func newClient(c *cluster) *client {
	timeout := strconv.FormatInt(waitTimeout.Milliseconds(), 10)
	waitCommand := []string{"WAIT", "1", timeout}
	if c.plan.Durability == "disk" {
		waitCommand = []string{"WAITAOF", "1", "1", timeout}
	}
	created := new(client)
	for _, servers := range c.shards {
		s := &shard{cluster: c, servers: servers}
		s.reads = created.startBatcher(s, c.settings.readConnectionCount, nil)
		s.writes = created.startBatcher(s, c.settings.writeConnectionCount, waitCommand)
		created.shards = append(created.shards, s)
	}
	return created
}

func (c *client) startBatcher(s *shard, connectionCount int, waitCommand []string) *batcher {
	started := peer.NewBatcher[[]string, rueidis.RedisMessage](s.settings.batchInterval)
	for range connectionCount {
		sender := &connection{shard: s, waitCommand: waitCommand}
		c.connections = append(c.connections, sender)
		started.StartSender(s.settings.maxBatchSize, sender.sendBatch)
	}
	return started
}

func (c *client) WaitUntilReady(ctx context.Context) error {
	for index, s := range c.shards {
		if err := peer.RetryUntilSuccess(ctx, func() error {
			_, err := s.reads.Execute(ctx, []string{"PING"})
			return err
		}); err != nil {
			return fmt.Errorf("shard %d: %w", index, err)
		}
	}
	return nil
}

func (c *client) newRecord(key string) *record {
	return &record{shard: c.shards[findShard(key, len(c.shards))], key: key}
}

func (c *client) SelectKey(key string) target.Record { return c.newRecord(key) }

func (c *client) Acquire(ctx context.Context, key string, generation uint64) (target.Handle, error) {
	acquired := c.newRecord(key)
	if err := acquired.acquire(ctx, generation); err != nil {
		return nil, err
	}
	return acquired, nil
}

func (c *client) AcquireAndWrite(ctx context.Context, key string, generation uint64, payload string) (target.Takeover, error) {
	acquired := c.newRecord(key)
	if err := acquired.acquire(ctx, generation, payload); err != nil {
		return target.Takeover{}, err
	}
	previous, _ := acquired.TakeAcquiredContents()
	return target.Takeover{Handle: acquired, Previous: previous}, nil
}

func (c *client) Close() error {
	for _, s := range c.shards {
		s.reads.Close()
		s.writes.Close()
	}
	for _, sender := range c.connections {
		sender.disconnect()
	}
	return nil
}
