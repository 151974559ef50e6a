package command

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

func TestAcquireTransactionIsAllOrNothing(t *testing.T) {
	_, servers := startThreeNodes(t)
	first, second := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	lease := first.CallForString("ROAM.LEASE 600000")
	replies := first.RunTransaction("ROAM.ACQUIRE key LEASE "+lease, "HSET key name text", "ECHO x", "HGETALL key").([]any)
	require.Equal(t, []any{int64(1), "x", []any{"name", "text"}}, replies[1:])
	fenced := "ROAM.FENCED " + replies[0].(string)

	for _, invalid := range []string{"HINCRBY key count x", fenced + " DEL key"} {
		resptest.RequireErrorReply(t, second.RunTransaction("ROAM.ACQUIRE key", "HSET key other 1", invalid), "ERR")
	}
	for _, preceding := range [][]string{{"WATCH key", "MULTI"}, {"MULTI", "DEL key"}, {"MULTI", "ROAM.ACQUIRE key"}} {
		for _, command := range preceding {
			second.CallCommand(command)
		}
		second.RequireError("ROAM.ACQUIRE key", "ERR 'roam.acquire' must be the first")
		second.RequireError("EXEC", "EXECABORT")
	}
	first.RequireReply(fenced+" HLEN key", int64(1))

	for failing, prefix := range map[string]string{"HINCRBY key name 1": "ERR", "INCR key": "WRONGTYPE", "ROAM.HCAS key name a b": "ERR"} {
		resptest.RequireErrorReply(t, second.RunTransaction("ROAM.ACQUIRE key AUTORELEASE", "HSET key other 1", failing, "HLEN key"), prefix)
		second.RequireReply("HLEN key", int64(1))
	}
	first.RequireReply(fenced+" HLEN key", int64(1))

	require.Len(t, second.RunTransaction("ROAM.ACQUIRE key"), 1)
	first.RequireError(fenced+" HLEN key", "FENCED")
	first.RequireReply("ROAM.NOTICES "+lease+" 0 0", []any{int64(1), []any{[]any{"key", replies[0], "takeover"}}})
}

func TestRepeatedAcquireTransactionAppliesOnce(t *testing.T) {
	_, servers := startThreeNodes(t)
	commands := []string{"ROAM.ACQUIRE key GENERATION 1", "ROAM.ONCE id HINCRBY key connects 1"}
	var client *resptest.Client
	for _, server := range servers {
		client = resptest.ConnectClient(t, server)
		replies := client.RunTransaction(commands...).([]any)
		require.Equal(t, int64(1), replies[1])
		client.RequireReply("ROAM.FENCED "+replies[0].(string)+" HGET key connects", "1")
	}
	client.CallForString("ROAM.ACQUIRE key GENERATION 2")
	resptest.RequireErrorReply(t, client.RunTransaction(commands...), "APPLIED")
	resptest.RequireErrorReply(t, client.RunTransaction(commands[0], "ROAM.ONCE new HINCRBY key connects 1"), "FENCED")
}

func TestFailedReadAbortsAcquireTransaction(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	large := strings.Repeat("x", 1<<17)
	client.RequireReply("SET string "+large, resptest.OKReply)
	client.RunTransaction("HSET hash f "+large, "ROAM.ENQUEUE hash entry")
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
		fenced := "ROAM.FENCED " + client.CallForString("ROAM.ACQUIRE "+key)
		for failing, prefix := range failures {
			for _, once := range []string{"", "ROAM.ONCE " + failing[:4] + strconv.Itoa(len(failing)) + " "} {
				resptest.RequireErrorReply(t, client.RunTransaction("ROAM.ACQUIRE "+key, failing, once+"DEL "+key), prefix)
				client.RequireReply(fenced+" EXISTS "+key, int64(1))
			}
		}
	}
}

func TestPrefixMayPrecedeAnyQueuedCommand(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	for _, commands := range [][]string{{"ROAM.ONCE id ROAM.ACQUIRE key", "INCR key", "PING"}, {"ROAM.ACQUIRE key", "INCR key", "ROAM.ONCE id PING"}} {
		require.Equal(t, int64(1), client.RunTransaction(commands...).([]any)[1])
	}
	client.RequireError("ROAM.ONCE id ROAM.ACQUIRE key", "ERR 'roam.acquire' cannot follow")
}
