package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestFailoverWithIfToken(t *testing.T) {
	_, servers := startThreeNodes(t)
	closed, observer := connectClient(t, servers[0]), connectClient(t, servers[0])
	next, other := connectClient(t, servers[1]), connectClient(t, servers[2])
	lease := observer.callForString("ROAM.LEASE 600000")
	stayed := closed.callForString("ROAM.ACQUIRE stayed AUTORELEASE")
	moved := closed.callForString("ROAM.ACQUIRE moved LEASE " + lease)
	require.NoError(t, closed.Close())
	require.Eventually(t, func() bool { return getLocation(observer, "stayed")["token"] != stayed }, time.Minute, time.Millisecond)
	reconnected := other.callForString("ROAM.ACQUIRE moved")
	observer.requireReply("ROAM.NOTICES "+lease+" 0 0", []any{int64(1), []any{[]any{"moved", moved, "takeover"}}})

	next.requireError("ROAM.ACQUIRE moved IFTOKEN "+moved, "FENCED")
	next.requireError("ROAM.ACQUIRE moved IFTOKEN 0", "FENCED")
	other.requireReply("ROAM.FENCED "+reconnected+" INCR moved", int64(1))

	next.callForString("ROAM.ACQUIRE stayed IFTOKEN " + stayed + " ATTEMPT edge 1")
	next.requireError("ROAM.ACQUIRE stayed IFTOKEN "+stayed+" ATTEMPT edge 1", "UNKNOWN")
	retried := other.callForString("ROAM.ACQUIRE stayed ATTEMPT edge 2 IFTOKEN " + stayed)
	next.requireError("ROAM.ACQUIRE stayed IFTOKEN "+stayed, "FENCED")
	next.requireReply("ROAM.RELEASE stayed "+retried, okReply)
	other.requireError("ROAM.FENCED "+retried+" GET stayed", "FENCED")
	other.requireError("ROAM.ACQUIRE stayed IFTOKEN "+retried, "FENCED")
}

func TestInvalidConditionDisturbsNoHolder(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	token := client.callForString("ROAM.ACQUIRE d")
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
		client.requireError("ROAM.ACQUIRE d "+options, prefix)
	}
	client.requireError("ROAM.RELEASE d 0", "FENCED")
	client.requireReply("ROAM.FENCED "+token+" INCR d", int64(1))
}

func TestAutoReleaseEndsEveryHandle(t *testing.T) {
	const batchSize = 250
	handleCount := 150_000
	if testing.Short() {
		handleCount = 1000
	}
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, 0, Config{})
	client := connectClient(t, server)
	for start := 0; start < handleCount; start += batchSize {
		var commands []string
		for index := start; index < start+batchSize; index++ {
			commands = append(commands, fmt.Sprintf("ROAM.ACQUIRE %d AUTORELEASE", index),
				fmt.Sprintf("SET %d value", index), fmt.Sprintf("ROAM.SETIDLE %d 1", index))
		}
		client.sendCommands(commands...)
		client.receiveElements(int64(len(commands)))
	}
	countHandles := func() int { return cluster.Node(0).Status().Handles }
	require.Equal(t, handleCount, countHandles())
	require.NoError(t, client.Close())
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.Zero(t, countHandles()) }, testcluster.Timeout, time.Second)

	// The idle expiries start at a bounded rate, so only a lack of progress is a failure.
	observer := connectClient(t, server)
	for remainingCount := int64(handleCount); remainingCount > 0; {
		previousCount, deadline := remainingCount, time.Now().Add(testcluster.Timeout)
		for ticks := time.Tick(time.Second); remainingCount == previousCount; remainingCount = observer.callCommand("DBSIZE").(int64) {
			require.True(t, (<-ticks).Before(deadline), "%d records do not expire", remainingCount)
		}
	}
}

func TestAcquireOfDisconnectedClientDoesNotFenceItsRetry(t *testing.T) {
	const acquire = "ROAM.ACQUIRE key GENERATION 7 ONLOSS will"
	// ROAM.LOCATE waits for the earlier commands of its key, and no input is read meanwhile.
	for name, commands := range map[string][]string{"reading": {acquire}, "waiting": {acquire, "ROAM.LOCATE key"}} {
		t.Run(name, func(t *testing.T) {
			cluster, servers := startThreeNodes(t)
			abandoned, retry := connectClient(t, servers[0]), connectClient(t, servers[1])
			cluster.Isolate(0)
			abandoned.sendCommands(commands...)
			retry.callForString("ROAM.ACQUIRE key GENERATION 7")
			abandoned.closeOutput()
			require.Regexp(t, "^TRYAGAIN .*(cancelled|closed)", abandoned.receiveReply())
			token := retry.callForString("ROAM.ACQUIRE key GENERATION 7")

			cluster.Heal(0)

			connectClient(t, servers[0]).requireReply("SET key value", okReply)
			retry.requireReply("ROAM.FENCED "+token+" SET key value", okReply)
		})
	}
}

func TestUnreadAcquireOfDisconnectedClientDoesNotStart(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	abandoned := connectClient(t, servers[0])
	cluster.Isolate(0)
	abandoned.sendCommands("SET other value", "ROAM.LOCATE other", "ROAM.ACQUIRE key")
	abandoned.closeOutput()

	cluster.Heal(0)

	abandoned.receiveReply()
	abandoned.receiveReply()
	require.Equal(t, errorReply(formatError(errDisconnected)), abandoned.receiveReply())
}
