package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/mutation"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// This file has the faults that need an earlier step, which random schedules rarely take.

// R19: the first status that says healthy must already tolerate the loss of any zone.
func TestZoneLossOnceStatusIsHealthy(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 6, zoneCount: 3}, func(c *cluster) {
		listZone := func(member *node) []*node {
			return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.zone != member.zone })
		}
		c.waitUntilBalanced()
		first := listZone(c.pickNode())
		c.killTogether(first...)
		c.waitUntil("the other zones have replaced the voters", func() bool {
			status := c.pickNode().getStatus()
			return len(status.Nodes) == len(c.listRunning()) && status.Health.IsSettled
		})
		c.startStopped()
		observer := c.pickNode(first...)
		c.waitUntil("a status is healthy", func() bool { return observer.getStatus().State == admin.StateHealthy })
		c.killTogether(listZone(observer)...)
		c.waitForProgress()
	})
}

// M6, M17
func TestRestartWithLongRaftLogAndAbsentCoordinator(t *testing.T) {
	// Each change is one entry, and a log is compacted at 1,024.
	const changeCount = 500
	runScenario(t, clusterOptions{nodeCount: 6, zoneCount: 3, durability: roamkv.DiskDurability}, func(c *cluster) {
		leader, expectedBytes := c.findLeader(), clustermap.DefaultParameters.MaxRecordBytes
		for range changeCount {
			expectedBytes++
			c.waitUntil("the settings change", func() bool {
				_, err := leader.process.Load().admin.UpdateSettings(c.t.Context(), roamkv.ClusterSettings{MaxRecordBytes: expectedBytes})
				return err == nil
			})
		}
		absent := pickOne(c.listCoordinators(c.waitUntilHealthy()))
		c.killTogether(c.nodes...)
		absent.isRetired = true
		c.startStopped()
		var status admin.Status
		c.waitUntil("the other coordinators have a leader", func() bool {
			status = c.pickNode().getStatus()
			return status.Leader != "" && getIncarnation(status, absent) == 0 && len(status.Nodes) == len(c.listRunning())
		})
		require.Equal(c.t, expectedBytes, status.Settings.MaxRecordBytes)
		absent.isRetired = false
	})
}

// M20. The declarations accept the loss of the last writes, so the history begins after them.
func TestDeclarationDuringSplitLeavesOneOwner(t *testing.T) {
	c := createCluster(t, clusterOptions{durability: roamkv.DiskDurability, pinsLayout: true})
	c.repairAll()
	c.waitUntilBalanced()
	key := newKey("declared")
	group := c.locateKey(key).voters[:2]
	others := excludeNodes(c.nodes, group...)
	former := session{group[0], key, group[0].attemptUntilAnswered(call.Acquire, key).Token}
	require.NotZero(t, former.token)
	c.network.isolateNodes(pickOne([]linkState{linkDropping, linkDelaying}), group...)
	c.unpinLayout()
	for _, n := range group {
		c.waitUntil("the declaration for "+n.name+" succeeds", func() bool {
			err := others[0].runBinary("remove", n.name, "--disk-lost", "--accept-data-loss")
			c.logEvent("remove %s: %v", n, err)
			return err == nil
		})
	}

	for _, action := range []call.Action{call.Get, call.Increment} {
		reply := former.node.attemptCall(former.newRequest(action))
		require.NotEqual(t, call.Succeeded, reply.Outcome, "%s on %s, which is declared lost", action, former.node)
	}
	others[0].openSession(key)
	c.waitUntil("any loss is acknowledged", func() bool { return others[0].runBinary("acknowledge-loss") == nil })
	c.repairAll()
	c.runRound(func(*cluster) {})
}

// O23: after the purge, no node remembers the write and the deletion.
func TestPurgeBetweenWatchAndExecCausesConflict(t *testing.T) {
	const key, repairInterval = "watched", 10 * time.Second
	t.Parallel()
	directory := buildPatchedBinaries(t,
		mutation.Patch{Scope: "protocol/placement", Old: "10 * time.Minute", New: fmt.Sprint(int64(repairInterval))},
		// A tombstone also stays for the change feed (F6).
		mutation.Patch{Scope: "protocol/membership/leader", Old: "l.member.Config.ChangeRetention.Milliseconds()", New: fmt.Sprintf("int64(%d)", repairInterval.Milliseconds())})
	c := createCluster(t, clusterOptions{nodeCount: 3, partitionCount: 4, binaryDirectory: directory, isSerial: true})
	c.repairAll()
	watcher, writer := c.nodes[0], c.nodes[2]
	var transaction *redis.Conn
	c.waitUntil("WATCH succeeds", func() bool {
		client := watcher.getRedisClient()
		if client == nil {
			return false
		}
		transaction = client.Conn()
		c.closers = append(c.closers, transaction)
		return transaction.Do(t.Context(), "WATCH", key).Err() == nil
	})
	for _, action := range []call.Action{call.Increment, call.Delete} {
		require.Equal(t, call.Succeeded, writer.attemptUntilAnswered(action, key).Outcome)
	}
	require.Positive(t, c.sumGauges("roamkv_storage_keys"), "copies of the tombstone")
	// A tombstone that WATCH has read stays for a minute.
	time.Sleep(time.Minute)
	// The counter of purges would not do, because it starts again with each incarnation.
	c.waitUntil("no node stores the tombstone", func() bool { return c.sumGauges("roamkv_storage_keys") == 0 })

	require.NoError(t, transaction.Do(t.Context(), "MULTI").Err())
	require.NoError(t, transaction.Do(t.Context(), "SET", key, "value").Err())
	// A stall of the machine can cause a retryable error in place of the conflict.
	if err := transaction.Do(t.Context(), "EXEC").Err(); err == nil || classifyRedisError(err) == call.Invalid {
		require.ErrorIs(t, err, redis.Nil)
	}
}

// O10: the results of the writes are as large as the record.
func TestLargestRecordOutlastsCrashesOfItsOwners(t *testing.T) {
	const key = "largest"
	maxBytes := clustermap.DefaultParameters.MaxRecordBytes
	runScenario(t, clusterOptions{nodeCount: 4, timeout: retryWindow / 2}, func(c *cluster) {
		// The repeats of a command with a request id must return its first result.
		executeOnce := func(command ...any) (reply string, err error) {
			id := newRequestID()
			c.waitUntil("a node answers "+id, func() bool {
				client := c.pickNode().getRedisClient()
				if client == nil {
					return false
				}
				reply, err = client.Do(c.t.Context(), append([]any{"ROAM.ONCE", id}, command...)...).Text()
				return err == nil || classifyRedisError(err) == call.Invalid
			})
			return reply, err
		}
		expected := strings.Repeat("-", maxBytes)
		_, err := executeOnce("SET", key, expected)
		require.NoError(c.t, err)
		// A record stores 4 MiB of results, so a fourth would wait until the first has expired.
		for index, n := range c.nodes[:3] {
			_, err = executeOnce("SET", key, strings.Repeat("+", maxBytes+1))
			require.Error(c.t, err, "a value above the limit")
			require.Equal(c.t, call.Succeeded, n.attemptUntilAnswered(call.Acquire, key).Outcome)
			n.kill()
			next := strings.Repeat(fmt.Sprint(index), maxBytes)
			previous, err := executeOnce("GETSET", key, next)
			require.NoError(c.t, err)
			require.True(c.t, previous == expected, "after the crash of %s, the value has %d bytes and starts with %.8q", n, len(previous), previous)
			expected = next
			c.repairAll()
		}
	})
}
