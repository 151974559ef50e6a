package faulttest

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// This file checks the promises that the model of one record's history leaves out.

func TestTransactionsScansAndNotices(t *testing.T) {
	t.Parallel()
	for _, durability := range durabilities {
		t.Run(string(durability), func(t *testing.T) {
			c := createClusterForRandomFaults(t, durability)
			c.runRound(func(c *cluster) {
				transactions, scans := &transactionChecker{cluster: c}, &scanChecker{cluster: c}
				notices := &noticeChecker{cluster: c, holder: c.getSurvivor()}
				stop := c.repeatSteps(transactions.increment, transactions.increment, transactions.increment,
					scans.writeAndScan, notices.takeOverHandle)
				defer stop()
				for range faultsPerRound {
					c.injectRandomFaults()
				}
				stop()
				transactions.checkTotal()
				require.Positive(t, scans.scanCount)
				require.Positive(t, notices.noticeCount)
				c.logEvent("%d scans, %d notices", scans.scanCount, notices.noticeCount)
			})
		})
	}
}

// repeatSteps calls each step on its own goroutine, with a random node's client.
func (c *cluster) repeatSteps(steps ...func(*redis.Client)) (stop func()) {
	var loops []func()
	for _, step := range steps {
		loops = append(loops, func() {
			if client := pickOne(c.nodes).getRedisClient(); client != nil && !c.t.Failed() {
				step(client)
			}
			time.Sleep(rand.N(maxThinkTime))
		})
	}
	return repeatUntilStopped(loops...)
}

// getRedisClient returns nil if the node is embedded or not connected.
func (n *node) getRedisClient() *redis.Client {
	if n.isEmbedded || !n.isRunning() {
		return nil
	}
	established := n.process.Load().connection.Load()
	if established == nil {
		return nil
	}
	return (*established).(redisConnection).Client
}

// transactionChecker raises one field by read and write under WATCH, and another
// by HINCRBY in the same transaction. A lost update or a partial EXEC separates them.
type transactionChecker struct {
	cluster                      *cluster
	committedCount, unknownCount atomic.Int64
}

const transactionKey = "transaction"

func (k *transactionChecker) readCount(client redis.Cmdable) (int64, error) {
	t := k.cluster.t
	var fields struct {
		Written     int64 `redis:"written"`
		Incremented int64 `redis:"incremented"`
	}
	minCount := k.committedCount.Load()
	err := client.HGetAll(t.Context(), transactionKey).Scan(&fields)
	if err == nil {
		assert.Equal(t, fields.Incremented, fields.Written, "the fields of one transaction")
		assert.GreaterOrEqual(t, fields.Written, minCount, "committed transactions")
	}
	return fields.Written, err
}

func (k *transactionChecker) increment(client *redis.Client) {
	ctx := k.cluster.t.Context()
	// An error before EXEC has applied nothing.
	_ = client.Watch(ctx, func(transaction *redis.Tx) error {
		count, err := k.readCount(transaction)
		if err != nil {
			return err
		}
		_, err = transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
			pipeline.HSet(ctx, transactionKey, "written", count+1)
			pipeline.HIncrBy(ctx, transactionKey, "incremented", 1)
			return nil
		})
		switch {
		case err == nil:
			k.committedCount.Add(1)
		case errors.Is(err, redis.TxFailedErr), classifyRedisError(err) == call.Unavailable:
		default:
			assert.Equal(k.cluster.t, call.Unknown, classifyRedisError(err), "EXEC returned %v", err)
			k.unknownCount.Add(1)
		}
		return err
	}, transactionKey)
}

func (k *transactionChecker) checkTotal() {
	c := k.cluster
	var count int64
	c.waitUntil("the transactions' record is read", func() bool {
		var err error
		count, err = k.readCount(c.getSurvivor().getRedisClient())
		return err == nil
	})
	c.logEvent("%d transactions applied, %d committed, %d unknown", count, k.committedCount.Load(), k.unknownCount.Load())
	require.Positive(c.t, k.committedCount.Load())
	require.LessOrEqual(c.t, count, k.committedCount.Load()+k.unknownCount.Load())
}

// scanChecker requires a scan to return each acknowledged key once, and no deleted one.
type scanChecker struct {
	cluster               *cluster
	liveKeys, deletedKeys []string
	scanCount             int
}

func (k *scanChecker) writeAndScan(client *redis.Client) {
	t, ctx, key := k.cluster.t, k.cluster.t.Context(), newKey("scanned")
	if client.Set(ctx, key, 1, 0).Err() == nil {
		k.liveKeys = append(k.liveKeys, key)
	}
	if len(k.liveKeys) > 0 && rand.IntN(3) == 0 {
		key, k.liveKeys = k.liveKeys[0], k.liveKeys[1:]
		if client.Del(ctx, key).Err() == nil {
			k.deletedKeys = append(k.deletedKeys, key)
		}
	}
	counts := map[string]int{}
	for cursor, isLastPage := uint64(0), false; !isLastPage; {
		page, next, err := client.Scan(ctx, cursor, "scanned-*", 100).Result()
		if err != nil {
			return
		}
		for _, key := range page {
			counts[key]++
		}
		cursor, isLastPage = next, next == 0
	}
	k.scanCount++
	for _, key := range k.liveKeys {
		assert.Equal(t, 1, counts[key], "occurrences of %s in a scan", key)
	}
	for _, key := range k.deletedKeys {
		assert.Zero(t, counts[key], "occurrences of the deleted %s in a scan", key)
	}
}

// noticeChecker requires a takeover notice for each handle of a node that never restarts.
type noticeChecker struct {
	cluster     *cluster
	holder      *node
	lease       string
	cursor      int64
	noticeCount int
}

func (k *noticeChecker) takeOverHandle(client *redis.Client) {
	t, ctx, key, holder := k.cluster.t, k.cluster.t.Context(), newKey("noticed"), k.holder.getRedisClient()
	if k.lease == "" {
		if k.lease, _ = holder.Do(ctx, "ROAM.LEASE", time.Hour.Milliseconds()).Text(); k.lease == "" {
			return
		}
	}
	token, err := holder.Do(ctx, "ROAM.ACQUIRE", key, "LEASE", k.lease).Text()
	if err != nil || client.Do(ctx, "ROAM.ACQUIRE", key).Err() != nil {
		return
	}
	assert.Error(t, holder.Do(ctx, "ROAM.FENCED", token, "EXISTS", key).Err(), "a read of %s after the takeover", key)
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
		reply, err := holder.Do(ctx, "ROAM.NOTICES", k.lease, k.cursor, 100).Slice()
		if err != nil {
			return // The node is isolated.
		}
		k.cursor = reply[0].(int64)
		if slices.ContainsFunc(reply[1].([]any), func(notice any) bool { return slices.Equal(notice.([]any)[:2], []any{key, token}) }) {
			k.noticeCount++
			return
		}
	}
	t.Errorf("%s got no notice for %s within %v", k.holder, key, waitTimeout)
}
