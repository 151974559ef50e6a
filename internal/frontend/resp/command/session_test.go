package command

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

func getLocation(client *resptest.Client, key string) map[any]any {
	client.T.Helper()
	pairs, location := client.CallCommand("ROAM.LOCATE "+key).([]any), make(map[any]any)
	for index := 0; index < len(pairs); index += 2 {
		location[pairs[index]] = pairs[index+1]
	}
	return location
}

func TestTakeoverFencesThePreviousToken(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	require.Nil(t, getLocation(first, "d")["owner"])
	oldToken := first.CallForString("ROAM.ACQUIRE d GENERATION 1")
	resptest.ConnectClient(t, servers[0]).RequireReply("ROAM.FENCED "+oldToken+" HINCRBY d n 1", int64(1))
	first.RequireReply("ROAM.FENCED "+oldToken+" HGET d n", "1")
	second.RequireError("ROAM.FENCED "+oldToken+" HGET d n", "FENCED")

	newToken := second.CallForString("ROAM.ACQUIRE d GENERATION 2")
	for _, line := range []string{"HINCRBY d n 1", "HGET d n"} {
		first.RequireError("ROAM.FENCED "+oldToken+" "+line, "FENCED")
		second.RequireError("ROAM.FENCED 0 "+line, "FENCED")
	}
	first.RequireError("ROAM.ACQUIRE d GENERATION 1", "FENCED stale generation")
	first.RequireError("ROAM.ACQUIRE d GENERATION 0", "ERR generation '0'")
	first.RequireError("ROAM.RELEASE d "+oldToken, "FENCED")
	first.RequireReply("HINCRBY d n 1", int64(2))
	second.RequireReply("ROAM.FENCED "+newToken+" HINCRBY d n 1", int64(3))

	location := getLocation(first, "d")
	require.Equal(t, "node-1", location["owner"])
	require.Equal(t, newToken, strconv.FormatInt(location["sequence"].(int64), 10))
	require.ElementsMatch(t, []any{"node-0", "node-1", "node-2"}, location["replicas"])
	second.RequireReply("ROAM.RELEASE d "+newToken, resptest.OKReply)
	second.RequireError("ROAM.FENCED "+newToken+" HGET d n", "FENCED")
}

func TestOnceReturnsTheFirstReplyOnAnyNode(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	token := first.CallForString("ROAM.ACQUIRE d")
	first.RequireReply("ROAM.ONCE a ROAM.FENCED "+token+" INCR d", int64(1))
	second.CallForString("ROAM.ACQUIRE d")
	first.RequireReply("ROAM.FENCED "+token+" ROAM.ONCE a INCR d", int64(1))
	second.RequireReply("ROAM.ONCE a INCR d", int64(1))
	first.RequireError("ROAM.ONCE b ROAM.FENCED "+token+" INCR d", "FENCED")

	second.RequireReply("ROAM.ONCE c GETSET d 5", "1")
	second.RequireError("ROAM.ONCE c HGETALL d", "ERR request id reused")
	second.RequireError("ROAM.ONCE "+strings.Repeat("x", 129)+" INCR d", "ERR too large: the request id has 129 bytes")
	second.RequireError("ROAM.ONCE x ROAM.ONCE y INCR d", "ERR 'roam.once' cannot be nested")
	second.RequireError("ROAM.ONCE x ROAM.ACQUIRE d", "ERR 'roam.acquire' cannot follow")
	second.RequireReply("GET d", "5")
}

func TestTransactionsCombineWithTokensAndRequestIDs(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	fenced := "ROAM.FENCED " + first.CallForString("ROAM.ACQUIRE d") + " "

	first.RequireReply("WATCH d", resptest.OKReply)
	expected := []any{int64(1), int64(2)}
	require.Equal(t, expected, first.RunTransaction(fenced+"HINCRBY d a 1", "ROAM.ONCE id HINCRBY d b 2"))
	second.SendCommands("MULTI", "HINCRBY d a 1", "HINCRBY d b 2", "ROAM.ONCE id EXEC")
	require.Equal(t, expected, second.ReceiveElements(4)[3])

	first.RequireReply("WATCH d", resptest.OKReply)
	second.RequireReply("HINCRBY d b 1", int64(3))
	require.Equal(t, resptest.NullArray{}, first.RunTransaction("HINCRBY d a 1"))

	first.SendCommands("MULTI", "ROAM.ONCE x HINCRBY d a 1", "ROAM.ONCE y HINCRBY d a 1", "EXEC")
	resptest.RequireErrorReply(t, first.ReceiveElements(4)[3], "EXECABORT")

	second.CallForString("ROAM.ACQUIRE d")
	resptest.RequireErrorReply(t, first.RunTransaction("HINCRBY d a 1", fenced+"HINCRBY d b 1"), "FENCED")
	second.RequireReply("HGETALL d", []any{"a", "1", "b", "3"})
}

func TestLocksAndCompareAndSwap(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	token := first.CallForString("ROAM.LOCK d upload alice 3600000")
	second.CallForString("ROAM.ACQUIRE d")
	second.RequireReply("ROAM.LOCK d upload bob 3600000", nil)
	require.Subset(t, second.CallCommand("ROAM.GETLOCK d upload"), []any{"holder", "alice", "token", token})
	require.Equal(t, []any{resptest.OKReply, int64(1)}, first.RunTransaction("ROAM.REQUIRELOCK d upload "+token, "HSET d a 1"))
	second.RequireReply("ROAM.UNLOCK d upload other", int64(0))
	first.RequireReply("ROAM.UNLOCK d upload "+token, int64(1))
	require.Greater(t, second.CallForString("ROAM.LOCK d upload bob 3600000"), token)
	resptest.RequireErrorReply(t, first.RunTransaction("ROAM.REQUIRELOCK d upload "+token, "HSET d a 9").([]any)[1], "FENCED lock")
	first.RequireError("ROAM.LOCK d upload alice 0", "ERR invalid expire time")

	first.RequireReply("ROAM.HCAS d a 9 2", int64(0))
	first.RequireReply("ROAM.HCAS d a 1 2", int64(1))
	first.RequireError("ROAM.CAS d 1 2", "WRONGTYPE")
	first.RequireReply("SET s 1", resptest.OKReply)
	first.RequireReply("ROAM.CAS s 1 2", int64(1))
	first.RequireReply("ROAM.CAS s 1 3", int64(0))
}

func TestDisconnectReleasesHandleAndStartsIdleExpiry(t *testing.T) {
	server := startSingleNode(t, conn.Config{})
	holder, observer := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	keptToken := holder.CallForString("ROAM.ACQUIRE kept")
	holder.CallForString("ROAM.ACQUIRE d AUTORELEASE")
	holder.RequireReply("SET d 1", resptest.OKReply)
	holder.RequireReply("ROAM.SETIDLE d 1", int64(1))
	observer.RequireReply("ROAM.GETIDLE d", int64(1))
	observer.RequireReply("PTTL d", int64(-1))

	holder.SendCommands("ROAM.EVENTS 0") // a blocked client is seen to disconnect too
	require.NoError(t, holder.Close())
	observer.WaitForReply("EXISTS d", int64(0))
	observer.RequireReply("ROAM.FENCED "+keptToken+" SET kept 1", resptest.OKReply)
}

func TestNoticesWithoutCursorAreRefused(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.CallCommand("HELLO 3")
	token := client.CallForString("ROAM.ACQUIRE d")
	for _, line := range []string{"ROAM.ACQUIRE d PUSH", "ROAM.ACQUIRE d queue q", "ROAM.LOST q 1", "roam.lost q 1 WITHREASONS"} {
		client.RequireError(line, string(errRemovedNotices))
	}
	client.RequireReply("ROAM.FENCED "+token+" INCR d", int64(1))
}

func TestRequestIDsBeyondTheLimitAreRefusedAndNeverAppliedTwice(t *testing.T) {
	const idCount = 2500 // of 32 bytes in the request log, which has space for about 1,400
	_, servers := startThreeNodes(t)
	owner, other := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	owner.CallForString("ROAM.ACQUIRE d")
	owner.RequireReply("HSET d padding "+strings.Repeat("x", 415_000), int64(1))
	for index := range 10 {
		owner.CallForString(fmt.Sprintf("ROAM.ONCE read-%d HGET d padding", index))
	}
	owner.RequireReply("HDEL d padding", int64(1))
	commands := make([]string, idCount)
	for index := range commands {
		commands[index] = fmt.Sprintf("ROAM.ONCE %064d INCR d", index)
	}

	firstReplies, refusalCount := make(map[int]any), 0
	for _, client := range []*resptest.Client{other, owner, other} {
		client.SendCommands(commands...)
		for index := range commands {
			reply := client.ReceiveReply()
			if first, isApplied := firstReplies[index]; isApplied {
				require.Equal(t, first, reply, "request id %d", index)
			} else if _, isApplied = reply.(int64); isApplied {
				firstReplies[index] = reply
			} else {
				resptest.RequireErrorReply(t, reply, "TRYAGAIN unavailable: the record remembers 4194304 bytes of request ids")
				refusalCount++
			}
		}
	}

	require.Positive(t, refusalCount)
	other.RequireReply("INCR d", int64(len(firstReplies)+1))
}
