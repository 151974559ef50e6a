package resp

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func getLocation(client *testClient, key string) map[any]any {
	client.t.Helper()
	pairs, location := client.callCommand("ROAM.LOCATE "+key).([]any), make(map[any]any)
	for index := 0; index < len(pairs); index += 2 {
		location[pairs[index]] = pairs[index+1]
	}
	return location
}

// waitForReply repeats a command until it has the expected reply.
func (c *testClient) waitForReply(line string, expected any) {
	c.t.Helper()
	deadline := time.Now().Add(testcluster.Timeout)
	for ticks := time.Tick(testcluster.PollInterval); c.callCommand(line) != expected; <-ticks {
		require.True(c.t, time.Now().Before(deadline), "%s never returned %v", line, expected)
	}
}

func TestTakeoverFencesThePreviousToken(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := connectClient(t, servers[0]), connectClient(t, servers[1])
	require.Nil(t, getLocation(first, "d")["owner"])
	oldToken := first.callForString("ROAM.ACQUIRE d GENERATION 1")
	connectClient(t, servers[0]).requireReply("ROAM.FENCED "+oldToken+" HINCRBY d n 1", int64(1))
	first.requireReply("ROAM.FENCED "+oldToken+" HGET d n", "1")
	second.requireError("ROAM.FENCED "+oldToken+" HGET d n", "FENCED")

	newToken := second.callForString("ROAM.ACQUIRE d GENERATION 2")
	for _, line := range []string{"HINCRBY d n 1", "HGET d n"} {
		first.requireError("ROAM.FENCED "+oldToken+" "+line, "FENCED")
		second.requireError("ROAM.FENCED 0 "+line, "FENCED")
	}
	first.requireError("ROAM.ACQUIRE d GENERATION 1", "FENCED stale generation")
	first.requireError("ROAM.ACQUIRE d GENERATION 0", "ERR generation '0'")
	first.requireError("ROAM.RELEASE d "+oldToken, "FENCED")
	first.requireReply("HINCRBY d n 1", int64(2))
	second.requireReply("ROAM.FENCED "+newToken+" HINCRBY d n 1", int64(3))

	location := getLocation(first, "d")
	require.Equal(t, "node-1", location["owner"])
	require.Equal(t, newToken, strconv.FormatInt(location["sequence"].(int64), 10))
	require.ElementsMatch(t, []any{"node-0", "node-1", "node-2"}, location["replicas"])
	second.requireReply("ROAM.RELEASE d "+newToken, okReply)
	second.requireError("ROAM.FENCED "+newToken+" HGET d n", "FENCED")
}

func TestOnceReturnsTheFirstReplyOnAnyNode(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := connectClient(t, servers[0]), connectClient(t, servers[1])
	token := first.callForString("ROAM.ACQUIRE d")
	first.requireReply("ROAM.ONCE a ROAM.FENCED "+token+" INCR d", int64(1))
	second.callForString("ROAM.ACQUIRE d")
	first.requireReply("ROAM.FENCED "+token+" ROAM.ONCE a INCR d", int64(1))
	second.requireReply("ROAM.ONCE a INCR d", int64(1))
	first.requireError("ROAM.ONCE b ROAM.FENCED "+token+" INCR d", "FENCED")

	second.requireReply("ROAM.ONCE c GETSET d 5", "1")
	second.requireError("ROAM.ONCE c HGETALL d", "ERR request id reused")
	second.requireError("ROAM.ONCE "+strings.Repeat("x", 129)+" INCR d", "ERR too large: the request id has 129 bytes")
	second.requireError("ROAM.ONCE x ROAM.ONCE y INCR d", "ERR 'roam.once' cannot be nested")
	second.requireError("ROAM.ONCE x ROAM.ACQUIRE d", "ERR 'roam.acquire' cannot follow")
	second.requireReply("GET d", "5")
}

func TestTransactionsCombineWithTokensAndRequestIDs(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := connectClient(t, servers[0]), connectClient(t, servers[1])
	fenced := "ROAM.FENCED " + first.callForString("ROAM.ACQUIRE d") + " "

	first.requireReply("WATCH d", okReply)
	expected := []any{int64(1), int64(2)}
	require.Equal(t, expected, first.runTransaction(fenced+"HINCRBY d a 1", "ROAM.ONCE id HINCRBY d b 2"))
	second.sendCommands("MULTI", "HINCRBY d a 1", "HINCRBY d b 2", "ROAM.ONCE id EXEC")
	require.Equal(t, expected, second.receiveElements(4)[3])

	first.requireReply("WATCH d", okReply)
	second.requireReply("HINCRBY d b 1", int64(3))
	require.Equal(t, nullArray{}, first.runTransaction("HINCRBY d a 1"))

	first.sendCommands("MULTI", "ROAM.ONCE x HINCRBY d a 1", "ROAM.ONCE y HINCRBY d a 1", "EXEC")
	requireErrorReply(t, first.receiveElements(4)[3], "EXECABORT")

	second.callForString("ROAM.ACQUIRE d")
	requireErrorReply(t, first.runTransaction("HINCRBY d a 1", fenced+"HINCRBY d b 1"), "FENCED")
	second.requireReply("HGETALL d", []any{"a", "1", "b", "3"})
}

func TestLocksAndCompareAndSwap(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := connectClient(t, servers[0]), connectClient(t, servers[1])
	token := first.callForString("ROAM.LOCK d upload alice 3600000")
	second.callForString("ROAM.ACQUIRE d")
	second.requireReply("ROAM.LOCK d upload bob 3600000", nil)
	require.Subset(t, second.callCommand("ROAM.GETLOCK d upload"), []any{"holder", "alice", "token", token})
	require.Equal(t, []any{okReply, int64(1)}, first.runTransaction("ROAM.REQUIRELOCK d upload "+token, "HSET d a 1"))
	second.requireReply("ROAM.UNLOCK d upload other", int64(0))
	first.requireReply("ROAM.UNLOCK d upload "+token, int64(1))
	require.Greater(t, second.callForString("ROAM.LOCK d upload bob 3600000"), token)
	requireErrorReply(t, first.runTransaction("ROAM.REQUIRELOCK d upload "+token, "HSET d a 9").([]any)[1], "FENCED lock")
	first.requireError("ROAM.LOCK d upload alice 0", "ERR invalid expire time")

	first.requireReply("ROAM.HCAS d a 9 2", int64(0))
	first.requireReply("ROAM.HCAS d a 1 2", int64(1))
	first.requireError("ROAM.CAS d 1 2", "WRONGTYPE")
	first.requireReply("SET s 1", okReply)
	first.requireReply("ROAM.CAS s 1 2", int64(1))
	first.requireReply("ROAM.CAS s 1 3", int64(0))
}

func TestDisconnectReleasesHandleAndStartsIdleExpiry(t *testing.T) {
	server := startSingleNode(t, Config{})
	holder, observer := connectClient(t, server), connectClient(t, server)
	keptToken := holder.callForString("ROAM.ACQUIRE kept")
	holder.callForString("ROAM.ACQUIRE d AUTORELEASE")
	holder.requireReply("SET d 1", okReply)
	holder.requireReply("ROAM.SETIDLE d 1", int64(1))
	observer.requireReply("ROAM.GETIDLE d", int64(1))
	observer.requireReply("PTTL d", int64(-1))

	holder.sendCommands("ROAM.EVENTS 0") // a blocked client is seen to disconnect too
	require.NoError(t, holder.Close())
	observer.waitForReply("EXISTS d", int64(0))
	observer.requireReply("ROAM.FENCED "+keptToken+" SET kept 1", okReply)
}

func TestNoticesWithoutCursorAreRefused(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.callCommand("HELLO 3")
	token := client.callForString("ROAM.ACQUIRE d")
	for _, line := range []string{"ROAM.ACQUIRE d PUSH", "ROAM.ACQUIRE d queue q", "ROAM.LOST q 1", "roam.lost q 1 WITHREASONS"} {
		client.requireError(line, string(errRemovedNotices))
	}
	client.requireReply("ROAM.FENCED "+token+" INCR d", int64(1))
}

func TestRequestIDsBeyondTheLimitAreRefusedAndNeverAppliedTwice(t *testing.T) {
	const idCount = 2500 // of 32 bytes in the request log, which has room for about 1,400
	_, servers := startThreeNodes(t)
	owner, other := connectClient(t, servers[0]), connectClient(t, servers[1])
	owner.callForString("ROAM.ACQUIRE d")
	owner.requireReply("HSET d padding "+strings.Repeat("x", 415_000), int64(1))
	for index := range 10 {
		owner.callForString(fmt.Sprintf("ROAM.ONCE read-%d HGET d padding", index))
	}
	owner.requireReply("HDEL d padding", int64(1))
	commands := make([]string, idCount)
	for index := range commands {
		commands[index] = fmt.Sprintf("ROAM.ONCE %064d INCR d", index)
	}

	firstReplies, refusalCount := make(map[int]any), 0
	for _, client := range []*testClient{other, owner, other} {
		client.sendCommands(commands...)
		for index := range commands {
			reply := client.receiveReply()
			if first, isApplied := firstReplies[index]; isApplied {
				require.Equal(t, first, reply, "request id %d", index)
			} else if _, isApplied = reply.(int64); isApplied {
				firstReplies[index] = reply
			} else {
				requireErrorReply(t, reply, "TRYAGAIN unavailable: the record remembers 4194304 bytes of request ids")
				refusalCount++
			}
		}
	}

	require.Positive(t, refusalCount)
	other.requireReply("INCR d", int64(len(firstReplies)+1))
}
