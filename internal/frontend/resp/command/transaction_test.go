package command

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRepeatedTransactionAfterFailedWatchIsNoConflict(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Configure: func(config *roamkv.Config) { config.Timeout = time.Second }})
	first := resptest.ConnectClient(t, startServer(t, cluster, 0, conn.Config{}))
	first.RequireReply("WATCH key", resptest.OKReply)
	require.Equal(t, []any{int64(1)}, first.RunTransaction("ROAM.ONCE id INCR key"))
	first.RequireError("WATCH key other", "CROSSSLOT")
	require.Equal(t, []any{int64(1)}, first.RunTransaction("ROAM.ONCE id INCR key"))
	first.RequireError("WATCH key other", "CROSSSLOT")
	resptest.RequireErrorReply(t, first.RunTransaction("ROAM.ONCE new INCR key"), "TRYAGAIN")
	first.RequireReply("GET key", "1")

	second := resptest.ConnectClient(t, startServer(t, cluster, 3, conn.Config{}))
	cluster.Isolate(3)
	second.RequireError("WATCH key", "TRYAGAIN")
	require.NotEqual(t, resptest.NullArray{}, second.RunTransaction("ROAM.ONCE id INCR key"), "nil means not applied, but the transaction was applied")
}

func TestRequestIDOfAnotherCommandIsRejected(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RequireReply("ROAM.ONCE 1 HSET key first 1", int64(1))
	client.RunTransaction("ROAM.ONCE 2 HSET key first 2")

	for _, command := range []string{"HSET key second 1", "HSET key first 3", "HGETALL key", "DEL key"} {
		client.RequireError("ROAM.ONCE 1 "+command, "ERR request id reused")
		resptest.RequireErrorReply(t, client.RunTransaction("ROAM.ONCE 2 "+command), "ERR request id reused")
	}

	client.RequireReply("HGETALL key", []any{"first", "2"})
}

func TestRepeatMayUseAnotherInterfaceOrFieldOrder(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	client := resptest.ConnectClient(t, servers[0])
	require.NoError(t, cluster.Node(1).SetField(t.Context(), "key", "a", "1", testcluster.WithRequestID(t, "1")))
	client.RequireReply("ROAM.ONCE 1 HSET key a 1", int64(1))
	client.RequireReply("ROAM.ONCE 2 HSET key b 2 c 3", int64(2))
	client.RequireReply("ROAM.ONCE 2 HSET key c 3 b 2", int64(2))
	client.RequireError("ROAM.ONCE 2 HSET key c 2 b 3", "ERR request id reused")
}

func TestRepeatOfWatchedTransactionMayComputeOtherValues(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	for _, value := range []string{"1", "2"} {
		client.RequireReply("WATCH key", resptest.OKReply)
		client.CallCommand("GET key")
		require.Equal(t, []any{resptest.OKReply}, client.RunTransaction("ROAM.ONCE id SET key "+value))
	}
	client.RequireReply("WATCH key", resptest.OKReply)
	resptest.RequireErrorReply(t, client.RunTransaction("ROAM.ONCE id DEL key"), "ERR request id reused")
	client.RequireReply("GET key", "1")
}

func TestAbortedTransactionAppliesNothing(t *testing.T) {
	_, servers := startThreeNodes(t)
	owner, other := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	owner.CallForString("ROAM.ACQUIRE key")
	owner.RequireReply("HSET key payload "+strings.Repeat("x", 1_000_000), int64(1))
	const read = "HGET key payload"
	for name, commands := range map[string][]string{
		"large results": {read, read, read, read, read, "HSET key second 1"},
		"large record":  {"HSET key second " + strings.Repeat("x", 100_000), "HSET key third 1"},
		"lock not held": {"ROAM.REQUIRELOCK key lock token", "HSET key second 1"},
	} {
		for _, client := range []*resptest.Client{owner, other} {
			for _, reply := range client.RunTransaction(append([]string{"HSET key first 1"}, commands...)...).([]any) {
				resptest.RequireErrorReply(t, reply, "")
			}
			require.Equal(t, int64(1), client.CallCommand("HLEN key"), name)
		}
	}
}

func TestSmallReadsOfLargeHashFitInTransaction(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RequireReply("HSET key small 1 large "+strings.Repeat("x", 1_000_000), int64(2))
	for command, expected := range map[string][]any{"HMGET key small other": {"1", nil}, "HKEYS key": {"small", "large"}, "MGET key": {nil}} {
		require.Equal(t, slices.Repeat([]any{expected}, 8), client.RunTransaction(slices.Repeat([]string{command}, 8)...))
	}
}
