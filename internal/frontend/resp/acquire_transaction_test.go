package resp

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAcquireTransactionIsAllOrNothing(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := connectClient(t, servers[0]), connectClient(t, servers[1])
	lease := first.callForString("ROAM.LEASE 600000")
	replies := first.runTransaction("ROAM.ACQUIRE key LEASE "+lease, "HSET key name text", "ECHO x", "HGETALL key").([]any)
	require.Equal(t, []any{int64(1), "x", []any{"name", "text"}}, replies[1:])
	fenced := "ROAM.FENCED " + replies[0].(string)

	for _, invalid := range []string{"HINCRBY key count x", fenced + " DEL key"} {
		requireErrorReply(t, second.runTransaction("ROAM.ACQUIRE key", "HSET key other 1", invalid), "ERR")
	}
	for _, preceding := range [][]string{{"WATCH key", "MULTI"}, {"MULTI", "DEL key"}, {"MULTI", "ROAM.ACQUIRE key"}} {
		for _, command := range preceding {
			second.callCommand(command)
		}
		second.requireError("ROAM.ACQUIRE key", "ERR 'roam.acquire' must be the first")
		second.requireError("EXEC", "EXECABORT")
	}
	first.requireReply(fenced+" HLEN key", int64(1))

	for failing, prefix := range map[string]string{"HINCRBY key name 1": "ERR", "INCR key": "WRONGTYPE", "ROAM.HCAS key name a b": "ERR"} {
		requireErrorReply(t, second.runTransaction("ROAM.ACQUIRE key AUTORELEASE", "HSET key other 1", failing, "HLEN key"), prefix)
		second.requireReply("HLEN key", int64(1))
	}
	first.requireReply(fenced+" HLEN key", int64(1))

	require.Len(t, second.runTransaction("ROAM.ACQUIRE key"), 1)
	first.requireError(fenced+" HLEN key", "FENCED")
	first.requireReply("ROAM.NOTICES "+lease+" 0 0", []any{int64(1), []any{[]any{"key", replies[0], "takeover"}}})
}

func TestRepeatedAcquireTransactionAppliesOnce(t *testing.T) {
	_, servers := startThreeNodes(t)
	commands := []string{"ROAM.ACQUIRE key GENERATION 1", "ROAM.ONCE id HINCRBY key connects 1"}
	var client *testClient
	for _, server := range servers {
		client = connectClient(t, server)
		replies := client.runTransaction(commands...).([]any)
		require.Equal(t, int64(1), replies[1])
		client.requireReply("ROAM.FENCED "+replies[0].(string)+" HGET key connects", "1")
	}
	client.callForString("ROAM.ACQUIRE key GENERATION 2")
	requireErrorReply(t, client.runTransaction(commands...), "APPLIED")
	requireErrorReply(t, client.runTransaction(commands[0], "ROAM.ONCE new HINCRBY key connects 1"), "FENCED")
}

func TestFailedReadAbortsAcquireTransaction(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	large := strings.Repeat("x", 1<<17)
	client.requireReply("SET string "+large, okReply)
	client.runTransaction("HSET hash f "+large, "ROAM.ENQUEUE hash entry")
	for key, failures := range map[string]map[string]string{
		"string": {
			"HGETALL string": "WRONGTYPE", "HMGET string f": "WRONGTYPE", "HKEYS string": "WRONGTYPE", "HVALS string": "WRONGTYPE",
			"HSCAN string 0": "WRONGTYPE", "MGET" + strings.Repeat(" string", 40): "ERR repeated keys", "SELECT 1": "ERR", "CONFIG unknown": "ERR",
		},
		"hash": {
			"ROAM.READQUEUE hash 2": "ERR a queue cursor", "ROAM.READQUEUE hash 1@1.1": "QUEUERESET", "HSCAN hash 0 COUNT x": "ERR",
			"HMGET hash f f f f": "ERR repeated field names",
		},
	} {
		fenced := "ROAM.FENCED " + client.callForString("ROAM.ACQUIRE "+key)
		for failing, prefix := range failures {
			for _, once := range []string{"", "ROAM.ONCE " + failing[:4] + strconv.Itoa(len(failing)) + " "} {
				requireErrorReply(t, client.runTransaction("ROAM.ACQUIRE "+key, failing, once+"DEL "+key), prefix)
				client.requireReply(fenced+" EXISTS "+key, int64(1))
			}
		}
	}
}

func TestPrefixMayPrecedeAnyQueuedCommand(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	for _, commands := range [][]string{{"ROAM.ONCE id ROAM.ACQUIRE key", "INCR key", "PING"}, {"ROAM.ACQUIRE key", "INCR key", "ROAM.ONCE id PING"}} {
		require.Equal(t, int64(1), client.runTransaction(commands...).([]any)[1])
	}
	client.requireError("ROAM.ONCE id ROAM.ACQUIRE key", "ERR 'roam.acquire' cannot follow")
}
