package conn

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRevocationAnswersWritesInProgressAndStartsNoOther(t *testing.T) {
	policy, path := accesstest.FollowUsers(t, accesstest.FormatUser("user", "write", `""`))
	store := newDelayingStore(testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0))
	server, err := ListenWithCommands(Config{Address: "127.0.0.1:0", Access: policy, Logger: slog.New(slog.DiscardHandler)}, store)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	writer, idle := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	for _, client := range []*resptest.Client{writer, idle} {
		client.RequireReply("AUTH user user-password", resptest.OKReply)
	}
	// The incomplete command keeps the connection within its pipeline.
	last := resptest.EncodeCommand("GET", "key")
	writer.SendRaw(resptest.EncodeCommand("INCR", delayedKey) + last[:1])
	request := <-store.submitted

	require.NoError(t, os.WriteFile(path+".new", []byte(accesstest.FormatUser("user", "read", `""`)), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	idle.RequireClosed()
	// Both revocations start together, on goroutines of their own.
	time.Sleep(200 * time.Millisecond)
	writer.SendRaw(last[1:])
	store.startRequest(request)

	require.Equal(t, int64(1), writer.ReceiveReply())
	resptest.RequireErrorReply(t, writer.ReceiveReply(), "TRYAGAIN")
	writer.RequireClosed()
}

func TestOversizedCommandFailsAloneAndKeepsItsConnection(t *testing.T) {
	server := startSingleNode(t, Config{})
	for key, arguments := range map[string]string{
		"large-argument": strings.Repeat("x", DefaultMaxRequestBytes),
		"many-arguments": strings.Join(slices.Repeat([]string{"x"}, 1<<16), " "),
	} {
		client := resptest.ConnectClient(t, server)
		client.RequireReply("CLIENT SETINFO LIB-NAME redis-py", resptest.OKReply)
		increment := "INCR " + key

		client.SendCommands(increment, "DEL "+arguments, increment, "MULTI", "DEL "+arguments, increment, "EXEC", "WATCH "+arguments, "MULTI", increment, "EXEC", increment)

		replies := client.ReceiveElements(12)
		for _, index := range []int{1, 4, 7} {
			resptest.RequireErrorReply(t, replies[index], "ERR")
		}
		resptest.RequireErrorReply(t, replies[6], "EXECABORT")
		require.Equal(t, []any{int64(1), int64(2), resptest.NullArray{}, int64(3)}, []any{replies[0], replies[2], replies[10], replies[11]})
	}
}

func TestResendAfterDisconnectionOfSlowClientRunsOnce(t *testing.T) {
	server := startSingleNode(t, Config{MaxOutputBytes: 16 << 20, StallTimeout: 500 * time.Millisecond})
	slow, reconnected := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	for _, client := range []*resptest.Client{slow, reconnected} {
		client.RequireReply("CLIENT SETINFO LIB-NAME ioredis", resptest.OKReply)
	}
	reconnected.RequireReply("SET large "+strings.Repeat("x", 500_000), resptest.OKReply)
	slow.SendCommands(append([]string{"INCR counter"}, slices.Repeat([]string{"GET large"}, 200)...)...)
	require.Eventually(t, func() bool { return server.Stats().SlowClients > 0 }, testcluster.Timeout, testcluster.PollInterval)

	reconnected.CallCommand("INCR counter")

	counter := reconnected.CallCommand("GET counter")
	knownissue.ExpectFailure(t, "K1762", func(t knownissue.T) { require.Equal(t, "1", counter) })
}
