package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
)

// findKey returns a new key whose voters satisfy isSuitable, and those voters.
func (c *cluster) findKey(isSuitable func(voters []*node) bool) (key string, voters []*node) {
	c.waitUntil("a key has suitable voters", func() bool {
		key = newKey("resent")
		voters = c.locateKey(key).voters
		return isSuitable(voters)
	})
	return key, voters
}

// The nodes' timeout exceeds the default ReadTimeout of go-redis, so only the budget of a pipeline prevents its resend.
func TestGoRedisAtDefaultsResendsNoBlockedPipeline(t *testing.T) {
	c := createCluster(t, clusterOptions{nodeCount: 7, timeout: 10 * time.Second, durability: roamkv.DiskDurability, bypassesProxies: true, pinsLayout: true})
	c.repairAll()
	coordinators := c.listCoordinators(c.waitUntilBalanced())
	blockedKey, victims := c.findKey(func(voters []*node) bool {
		return 2*len(excludeNodes(coordinators, voters...)) > len(coordinators)
	})
	target := excludeNodes(c.listRedisNodes(), victims...)[0]
	pauses := []time.Duration{0, 2 * time.Second}
	var counters []string
	for range pauses {
		counter, _ := c.findKey(func(voters []*node) bool { return len(excludeNodes(voters, victims...)) > 0 })
		counters = append(counters, counter)
	}
	client, startedAt := redis.NewClient(&redis.Options{Addr: target.getRedisClient().Options().Addr}), time.Now()
	defer client.Close()
	require.NoError(t, client.Ping(t.Context()).Err())
	c.killTogether(victims...)

	var delays []string
	for index, pause := range pauses {
		target.runCommand("SET", counters[index], 0)
		pipeline := client.Pipeline()
		pipeline.Incr(t.Context(), counters[index])
		blockedWrite := pipeline.Set(t.Context(), blockedKey, 1, 0)
		resumed := make(chan struct{})
		if pause != 0 {
			target.pause()
			time.Sleep(pollInterval) // The signal is asynchronous, and the node should read the pipeline only after the pause.
		}
		time.AfterFunc(pause, func() { target.resume(); close(resumed) })
		sentAt := time.Now()
		_, _ = pipeline.Exec(t.Context()) // blockedWrite has the error
		duration := time.Since(sentAt)
		<-resumed
		count := target.runCommand("GET", counters[index])
		outcome := fmt.Sprintf("with a pause of %v, the pipeline took %v, its blocked write returned %v, and the counter is %v", pause, duration, blockedWrite.Err(), count)
		c.logEvent("%s", outcome)
		require.Contains(t, []any{"0", "1"}, count, outcome)
		require.Error(t, blockedWrite.Err(), outcome)
		if duration >= client.Options().ReadTimeout {
			delays = append(delays, outcome)
		}
	}
	if len(delays) > 0 && hasMachineStalled(newIntervalSince(startedAt)) {
		t.Skipf("the history is correct, but a stall of the machine prevented these checks: %q", delays)
	}
	require.Empty(t, delays)
}
