package command

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestConfirmedPrefixMakesReadsAskTheReplicas(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	owner, other := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	token := owner.CallForString("ROAM.ACQUIRE key")
	owner.RequireReply("SET key value", resptest.OKReply)
	for name, read := range map[string]func() any{
		"local":          func() any { return owner.CallCommand("ROAM.CONFIRMED GET key") },
		"fenced":         func() any { return owner.CallCommand("ROAM.FENCED " + token + " ROAM.CONFIRMED GET key") },
		"before a token": func() any { return owner.CallCommand("ROAM.CONFIRMED ROAM.FENCED " + token + " GET key") },
		"forwarded":      func() any { return other.CallCommand("ROAM.CONFIRMED GET key") },
		"transaction":    func() any { return owner.RunTransaction("ROAM.CONFIRMED GET key", "TYPE key").([]any)[0] },
	} {
		countBefore := cluster.Internal(0).Stats().Ownership.Confirmations
		require.Equal(t, "value", read(), name)
		require.Greater(t, cluster.Internal(0).Stats().Ownership.Confirmations, countBefore, name)
	}
	owner.RequireError("ROAM.CONFIRMED", "ERR wrong number of arguments")
	owner.RequireError("ROAM.CONFIRMED ROAM.CONFIRMED GET key", "ERR 'roam.confirmed' cannot be nested")
	owner.RequireError("ROAM.CONFIRMED DBSIZE", "ERR 'dbsize' cannot follow")
}

func TestEachBatchOfReadsNeedsOneRound(t *testing.T) {
	const batchCount, readCount = 20, 100
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	client := resptest.ConnectClient(t, startServer(t, cluster, 0, conn.Config{}))
	client.RequireReply("SET key value", resptest.OKReply)
	before := cluster.Internal(0).Stats()

	for range batchCount {
		client.SendCommands(slices.Repeat([]string{"GET key"}, readCount)...)
		require.Equal(t, slices.Repeat([]any{"value"}, readCount), client.ReceiveElements(readCount))
	}

	after := cluster.Internal(0).Stats()
	require.GreaterOrEqual(t, after.ReadBarrier.Requests-before.ReadBarrier.Requests, uint64(batchCount))
	require.Less(t, after.ReadBarrier.Rounds-before.ReadBarrier.Rounds, uint64(batchCount*readCount/10))
}

func TestPipelinedWriteDoesNotOvertakeRead(t *testing.T) {
	_, servers := startThreeNodes(t)
	client := resptest.ConnectClient(t, servers[0])
	client.RequireReply("SET key 0", resptest.OKReply)
	for count := range int64(50) {
		client.SendCommands("GET key", "INCR key", "GET key")
		require.Equal(t, []any{strconv.FormatInt(count, 10), count + 1, strconv.FormatInt(count+1, 10)}, client.ReceiveElements(3))
	}
}

func TestReadThatLeavesBarrierKeepsItsOrder(t *testing.T) {
	for name, isExpelled := range map[string]bool{"late witnesses": false, "expelled owner": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, servers := startThreeNodes(t)
			owner, other := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
			owner.RequireReply("SET key first", resptest.OKReply)
			expected, lateCount := "first", cluster.Internal(0).Stats().ReadBarrier.LateWitnesses
			if cluster.Isolate(0); isExpelled {
				expected = "second"
				require.Eventually(t, func() bool { return other.CallCommand("SET key second") == resptest.OKReply }, testcluster.Timeout, testcluster.PollInterval)
			}

			owner.SendCommands("GET key", "SET key last")
			require.Eventually(t, func() bool {
				return isExpelled || cluster.Internal(0).Stats().ReadBarrier.LateWitnesses > lateCount || !cluster.Internal(0).Stats().HasLease
			}, testcluster.Timeout, testcluster.PollInterval)
			cluster.Heal(0)

			// The read fails if the node loses the record after the write has run.
			if reply := owner.ReceiveReply(); reply != expected {
				resptest.RequireErrorReply(t, reply, "TRYAGAIN")
			}
		})
	}
}
