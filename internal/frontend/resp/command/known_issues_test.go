package command

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestClusterWideCommandDoesNotBlockUnorderedConnection(t *testing.T) {
	store := withholdingStore{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), make(chan *node.Request, 1)}
	client := resptest.ConnectClient(t, serveStore(t, store, conn.Config{}))
	client.RequireReply("ROAM.UNORDERED", resptest.OKReply)

	client.SendCommands("TTL blocked", "SCAN 0", "PING")

	withheld := <-store.withheld
	require.NoError(t, client.SetReadDeadline(time.Now().Add(2*time.Second)))
	_, err := client.Read(make([]byte, 1))
	store.Node.Submit(withheld)
	store.Flush()
	knownissue.ExpectFailure(t, "K1593", func(t knownissue.T) { require.NoError(t, err) })
}

func TestCostlyPatternOfHashScanIsRefusedOrQuick(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.SendRaw(resptest.EncodeCommand("HSET", "key", strings.Repeat("a", 50_000), "value"))
	require.EqualValues(t, 1, client.ReceiveReply())
	measureScan := func(pattern string) (reply any, _ time.Duration) {
		startedAt := time.Now()
		return client.CallCommand("HSCAN key 0 MATCH " + pattern), time.Since(startedAt)
	}
	_, usualTime := measureScan("*b")

	reply, costlyTime := measureScan("*" + strings.Repeat("a", 1000) + "b")

	_, isRefused := reply.(resptest.ErrorReply)
	knownissue.AllowFailure(t, "K1592", func(t knownissue.T) {
		require.True(t, isRefused || costlyTime < 20*usualTime, "%v against %v", costlyTime, usualTime)
	})
}
