package command

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestFailoverWithIfToken(t *testing.T) {
	_, servers := startThreeNodes(t)
	closed, observer := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[0])
	next, other := resptest.ConnectClient(t, servers[1]), resptest.ConnectClient(t, servers[2])
	lease := observer.CallForString("ROAM.LEASE 600000")
	stayed := closed.CallForString("ROAM.ACQUIRE stayed AUTORELEASE")
	moved := closed.CallForString("ROAM.ACQUIRE moved LEASE " + lease)
	require.NoError(t, closed.Close())
	require.Eventually(t, func() bool { return getLocation(observer, "stayed")["token"] != stayed }, time.Minute, time.Millisecond)
	reconnected := other.CallForString("ROAM.ACQUIRE moved")
	observer.RequireReply("ROAM.NOTICES "+lease+" 0 0", []any{int64(1), []any{[]any{"moved", moved, "takeover"}}})

	next.RequireError("ROAM.ACQUIRE moved IFTOKEN "+moved, "FENCED")
	next.RequireError("ROAM.ACQUIRE moved IFTOKEN 0", "FENCED")
	other.RequireReply("ROAM.FENCED "+reconnected+" INCR moved", int64(1))

	next.CallForString("ROAM.ACQUIRE stayed IFTOKEN " + stayed + " ATTEMPT edge 1")
	next.RequireError("ROAM.ACQUIRE stayed IFTOKEN "+stayed+" ATTEMPT edge 1", "UNKNOWN")
	retried := other.CallForString("ROAM.ACQUIRE stayed ATTEMPT edge 2 IFTOKEN " + stayed)
	next.RequireError("ROAM.ACQUIRE stayed IFTOKEN "+stayed, "FENCED")
	next.RequireReply("ROAM.RELEASE stayed "+retried, resptest.OKReply)
	other.RequireError("ROAM.FENCED "+retried+" GET stayed", "FENCED")
	other.RequireError("ROAM.ACQUIRE stayed IFTOKEN "+retried, "FENCED")
}

func TestInvalidConditionDisturbsNoHolder(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	token := client.CallForString("ROAM.ACQUIRE d")
	for options, prefix := range map[string]string{
		"IFTOKEN":               "ERR syntax",
		"IFTOKEN x":             "ERR",
		"IFTOKEN -1":            "ERR",
		"IFTOKEN 00":            "FENCED",
		"ATTEMPT a 1":           "ERR the ATTEMPT option requires IFTOKEN",
		"IFTOKEN 1 ATTEMPT a":   "ERR syntax",
		"IFTOKEN 1 ATTEMPT a 0": "ERR attempt number '0'",
		"IFTOKEN " + token + " ATTEMPT " + strings.Repeat("a", 129) + " 1": "ERR too large: the client id has 129 bytes",
	} {
		client.RequireError("ROAM.ACQUIRE d "+options, prefix)
	}
	client.RequireError("ROAM.RELEASE d 0", "FENCED")
	client.RequireReply("ROAM.FENCED "+token+" INCR d", int64(1))
}

func TestAutoReleaseEndsEveryHandle(t *testing.T) {
	const batchSize = 250
	handleCount := 150_000
	if testing.Short() {
		handleCount = 1000
	}
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, 0, conn.Config{})
	client := resptest.ConnectClient(t, server)
	for start := 0; start < handleCount; start += batchSize {
		var commands []string
		for index := start; index < start+batchSize; index++ {
			commands = append(commands, fmt.Sprintf("ROAM.ACQUIRE %d AUTORELEASE", index),
				fmt.Sprintf("SET %d value", index), fmt.Sprintf("ROAM.SETIDLE %d 1", index))
		}
		client.SendCommands(commands...)
		client.ReceiveElements(int64(len(commands)))
	}
	countHandles := func() int { return cluster.Node(0).Status().Handles }
	require.Equal(t, handleCount, countHandles())
	require.NoError(t, client.Close())
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.Zero(t, countHandles()) }, testcluster.Timeout, time.Second)

	// The idle expiries start at a bounded rate, so only a lack of progress is a failure.
	observer := resptest.ConnectClient(t, server)
	for remainingCount := int64(handleCount); remainingCount > 0; {
		previousCount, deadline := remainingCount, time.Now().Add(testcluster.Timeout)
		for ticks := time.Tick(time.Second); remainingCount == previousCount; remainingCount = observer.CallCommand("DBSIZE").(int64) {
			require.True(t, (<-ticks).Before(deadline), "%d records do not expire", remainingCount)
		}
	}
}
