package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRepeatedTransactionAfterFailedWatchIsNoConflict(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Configure: func(config *roamkv.Config) { config.Timeout = time.Second }})
	first := connectClient(t, startServer(t, cluster, 0, Config{}))
	first.requireReply("WATCH key", okReply)
	require.Equal(t, []any{int64(1)}, first.runTransaction("ROAM.ONCE id INCR key"))
	first.requireError("WATCH key other", "CROSSSLOT")
	require.Equal(t, []any{int64(1)}, first.runTransaction("ROAM.ONCE id INCR key"))
	first.requireError("WATCH key other", "CROSSSLOT")
	requireErrorReply(t, first.runTransaction("ROAM.ONCE new INCR key"), "TRYAGAIN")
	first.requireReply("GET key", "1")

	second := connectClient(t, startServer(t, cluster, 3, Config{}))
	cluster.Isolate(3)
	second.requireError("WATCH key", "TRYAGAIN")
	require.NotEqual(t, nullArray{}, second.runTransaction("ROAM.ONCE id INCR key"), "nil means not applied, but the transaction was applied")
}

func TestRequestIDOfAnotherCommandIsRejected(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.requireReply("ROAM.ONCE 1 HSET key first 1", int64(1))
	client.runTransaction("ROAM.ONCE 2 HSET key first 2")

	for _, command := range []string{"HSET key second 1", "HSET key first 3", "HGETALL key", "DEL key"} {
		client.requireError("ROAM.ONCE 1 "+command, "ERR request id reused")
		requireErrorReply(t, client.runTransaction("ROAM.ONCE 2 "+command), "ERR request id reused")
	}

	client.requireReply("HGETALL key", []any{"first", "2"})
}

func TestRepeatMayUseAnotherInterfaceOrFieldOrder(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	client := connectClient(t, servers[0])
	require.NoError(t, cluster.Node(1).SetField(t.Context(), "key", "a", "1", testcluster.WithRequestID(t, "1")))
	client.requireReply("ROAM.ONCE 1 HSET key a 1", int64(1))
	client.requireReply("ROAM.ONCE 2 HSET key b 2 c 3", int64(2))
	client.requireReply("ROAM.ONCE 2 HSET key c 3 b 2", int64(2))
	client.requireError("ROAM.ONCE 2 HSET key c 2 b 3", "ERR request id reused")
}

func TestRepeatOfWatchedTransactionMayComputeOtherValues(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	for _, value := range []string{"1", "2"} {
		client.requireReply("WATCH key", okReply)
		client.callCommand("GET key")
		require.Equal(t, []any{okReply}, client.runTransaction("ROAM.ONCE id SET key "+value))
	}
	client.requireReply("WATCH key", okReply)
	requireErrorReply(t, client.runTransaction("ROAM.ONCE id DEL key"), "ERR request id reused")
	client.requireReply("GET key", "1")
}

func TestAbortedTransactionAppliesNothing(t *testing.T) {
	_, servers := startThreeNodes(t)
	owner, other := connectClient(t, servers[0]), connectClient(t, servers[1])
	owner.callForString("ROAM.ACQUIRE key")
	owner.requireReply("HSET key payload "+strings.Repeat("x", 1_000_000), int64(1))
	const read = "HGET key payload"
	for name, commands := range map[string][]string{
		"large results": {read, read, read, read, read, "HSET key second 1"},
		"large record":  {"HSET key second " + strings.Repeat("x", 100_000), "HSET key third 1"},
		"lock not held": {"ROAM.REQUIRELOCK key lock token", "HSET key second 1"},
	} {
		for _, client := range []*testClient{owner, other} {
			for _, reply := range client.runTransaction(append([]string{"HSET key first 1"}, commands...)...).([]any) {
				requireErrorReply(t, reply, "")
			}
			require.Equal(t, int64(1), client.callCommand("HLEN key"), name)
		}
	}
}

func TestSmallReadsOfLargeHashFitInTransaction(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.requireReply("HSET key small 1 large "+strings.Repeat("x", 1_000_000), int64(2))
	for command, expected := range map[string][]any{"HMGET key small other": {"1", nil}, "HKEYS key": {"small", "large"}, "MGET key": {nil}} {
		require.Equal(t, slices.Repeat([]any{expected}, 8), client.runTransaction(slices.Repeat([]string{command}, 8)...))
	}
}
