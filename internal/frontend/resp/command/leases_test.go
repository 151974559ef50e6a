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

func TestNoticesOutlastConnectionAndLostReply(t *testing.T) {
	_, servers := startThreeNodes(t)
	closed, reconnected, other := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	lease := closed.CallForString("ROAM.LEASE 600000")
	token := closed.CallForString("ROAM.ACQUIRE d CHANGES LEASE " + lease)
	closed.CallForString("ROAM.ACQUIRE quiet LEASE " + lease)
	closed.RequireReply("ROAM.FENCED "+token+" INCR d", int64(1))
	other.RequireReply("INCR quiet", int64(1))
	closed.RequireReply("ROAM.NOTICES "+lease+" 0 1", []any{int64(0), []any{}})

	other.RequireReply("INCR d", int64(2))
	other.RequireReply("INCR d", int64(3))
	require.Equal(t, token, getLocation(other, "d")["token"])
	changed := []any{int64(1), []any{[]any{"d", token, "change"}}}
	closed.RequireReply("ROAM.NOTICES "+lease+" 0 0", changed)
	require.NoError(t, closed.Close())
	reconnected.RequireReply("ROAM.NOTICES "+lease+" 0 1", changed)
	reconnected.RequireReply("ROAM.NOTICES "+lease+" 1 1", []any{int64(1), []any{}})
	reconnected.RequireReply("ROAM.FENCED "+token+" INCR d", int64(4))

	reconnected.SendCommands("ROAM.NOTICES " + lease + " 1 0")
	other.RequireError("ROAM.ACQUIRE d LEASE "+lease, "NOLEASE")
	other.CallForString("ROAM.ACQUIRE d")
	require.Equal(t, []any{int64(2), []any{[]any{"d", token, "takeover"}}}, reconnected.ReceiveReply())
}

func TestLeaseLastsOnlyWhileRenewed(t *testing.T) {
	server := startSingleNode(t, conn.Config{})
	client, subscriber := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	lease := client.CallForString("ROAM.LEASE 3000")
	continued := client.CallForString("ROAM.ACQUIRE continued LEASE " + lease)
	token := client.CallForString("ROAM.ACQUIRE d GRACE 1 ONLOSS will LEASE " + lease)
	for range renewalsPerLease + 1 {
		client.RequireReply("ROAM.NOTICES "+lease+" 0 0", []any{int64(0), []any{}})
	}
	client.RequireReply("ROAM.FENCED "+token+" INCR d", int64(1))

	subscriber.RequireReply("ROAM.EVENTS 0", []any{[]any{"d", token, "lost", "will"}})
	client.RequireError("ROAM.NOTICES "+lease+" 0 0", "NOLEASE")
	client.CallForString("ROAM.ACQUIRE continued IFTOKEN " + continued)
}

func TestLeasesAreBounded(t *testing.T) {
	server := startSingleNode(t, conn.Config{})
	client, lease := resptest.ConnectClient(t, server), ""
	for range maxLeases {
		lease = client.CallForString("ROAM.LEASE 600000")
	}
	client.RequireError("ROAM.LEASE 600000", "TRYAGAIN")

	server.leases.unreadLossCount.Store(maxQueuedNotices)
	client.SendRaw(strings.Repeat(resptest.EncodeCommand("ROAM.ACQUIRE", "d", "LEASE", lease), maxNoticesPerReply+2))
	client.ReceiveElements(maxNoticesPerReply + 2)
	client.RequireError("ROAM.NOTICES "+lease+" 0 0", "NOLEASE")
	require.NoError(t, server.Close())
	require.EqualValues(t, maxQueuedNotices, server.leases.unreadLossCount.Load())
}

func TestReleaseOptionsSelectEvent(t *testing.T) {
	_, servers := startThreeNodes(t)
	client, subscriber := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	for option, expected := range map[string][]any{"": {"expired", ""}, "ABANDON": {"lost", "will"}, "DETACH": {"lost", "will"}} {
		token := client.CallForString("ROAM.ACQUIRE d GRACE 1 ONLOSS will ONEXPIRY")
		client.RequireReply(strings.TrimSpace("ROAM.RELEASE d "+token+" "+option), resptest.OKReply)
		if option == "" {
			client.RequireReply("SET d value PX 1", resptest.OKReply)
		}
		subscriber.RequireReply("ROAM.EVENTS 0", []any{append([]any{"d", token}, expected...)})
		subscriber.RequireReply("ROAM.ACK d "+token+" "+expected[0].(string), resptest.OKReply)
	}
}

func TestEventReportsSessionOfClosedConnection(t *testing.T) {
	server := startSingleNode(t, conn.Config{})
	closed, subscriber := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	token := closed.CallForString("ROAM.ACQUIRE d AUTORELEASE ONLOSS will")
	closed.RequireReply("ROAM.SETIDLE d 1", int64(1))
	require.Empty(t, subscriber.CallCommand("ROAM.EVENTS 1"))
	require.NoError(t, closed.Close())

	subscriber.RequireReply("ROAM.EVENTS 0", []any{[]any{"d", token, "lost", "will"}})
}

func TestInvalidLeaseAndEventArgumentsDisturbNoHolder(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	token := client.CallForString("ROAM.ACQUIRE d")
	for line, prefix := range map[string]string{
		"ROAM.LEASE 99":                      "ERR lease duration '99'",
		"ROAM.LEASE 3600001":                 "ERR lease duration",
		"ROAM.NOTICES unknown -1 0":          "ERR cursor '-1'",
		"ROAM.NOTICES unknown 0 0":           "NOLEASE",
		"ROAM.ACQUIRE d LEASE unknown":       "NOLEASE",
		"ROAM.ACQUIRE d LEASE a AUTORELEASE": "ERR the LEASE option replaces",
		"ROAM.ACQUIRE d CHANGES":             "ERR the CHANGES option requires LEASE",
		"ROAM.ACQUIRE d GRACE 0":             "ERR grace period '0'",
		"ROAM.ACQUIRE d ONLOSS":              "ERR syntax",
		"ROAM.ACK d 1 other":                 "ERR event kind 'other'",
		"ROAM.RELEASE d 1 DETACH":            "FENCED",

		"ROAM.ACK " + strings.Repeat("x", 1025) + " 1 lost":  "ERR too large: the key has 1025 bytes",
		"ROAM.RELEASE d " + token + " DETACH ABANDON":        "ERR syntax",
		"ROAM.ACQUIRE d ONLOSS " + strings.Repeat("x", 4097): "ERR too large: the event data has 4097 bytes",
	} {
		client.RequireError(line, prefix)
	}
	client.RequireReply("ROAM.FENCED "+token+" INCR d", int64(1))
}

func TestNodesListsClientAddressesOfMembers(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	first, second := startServer(t, cluster, 0, conn.Config{}), startServer(t, cluster, 3, conn.Config{})
	client := resptest.ConnectClient(t, first)
	waitForNodes := func(expected map[any]any) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			addresses := map[any]any{}
			for _, listed := range client.CallCommand("ROAM.NODES").([]any) {
				addresses[listed.([]any)[0]] = listed.([]any)[2]
			}
			require.Equal(t, expected, addresses)
		}, testcluster.Timeout, minLeaseDuration)
	}

	waitForNodes(map[any]any{"node-0": first.Address(), "node-3": second.Address()})
	cluster.Stop(3)
	waitForNodes(map[any]any{"node-0": first.Address()})
}

func TestUnknownNoticeCursorIsGap(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	lease := client.CallForString("ROAM.LEASE 600000")
	token := client.CallForString("ROAM.ACQUIRE d CHANGES LEASE " + lease)
	client.RequireReply("INCR d", int64(1))
	client.RequireError("ROAM.NOTICES "+lease+" 7 1", "GAP")
	client.RequireReply("ROAM.NOTICES "+lease+" 0 0", []any{int64(1), []any{[]any{"d", token, "change"}}})
	client.RequireReply("ROAM.NOTICES "+lease+" 1 1", []any{int64(1), []any{}})
	client.RequireError("ROAM.NOTICES "+lease+" 0 1", "GAP")
}

func TestIsolatedNodeDoesNotAnswerFromLocalState(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	client := resptest.ConnectClient(t, servers[0])
	lease := client.CallForString("ROAM.LEASE 600000")
	waitingClients := map[string]*resptest.Client{}
	for _, line := range []string{"ROAM.NOTICES " + lease + " 0", "ROAM.EVENTS", "ROAM.DEPARTURES 0"} {
		waitingClients[line] = resptest.ConnectClient(t, servers[0])
	}

	cluster.Isolate(0)
	for line, waiting := range waitingClients {
		waiting.SendCommands(line + " 0")
	}
	client.RequireError("ROAM.NODES", "TRYAGAIN")
	for line, waiting := range waitingClients {
		resptest.RequireErrorReply(t, waiting.ReceiveReply(), "TRYAGAIN unavailable: the node is isolated")
		waiting.RequireError(line+" 1", "TRYAGAIN")
	}
	client.RequireError("ROAM.LEASE 600000", "TRYAGAIN")
	client.RequireError("ROAM.ACK d 1 lost", "TRYAGAIN")

	cluster.Heal(0)
	cluster.WaitUntilSettled()
	client.RequireReply("ROAM.NOTICES "+lease+" 0 1", []any{int64(0), []any{}})
	require.Len(t, client.CallCommand("ROAM.NODES"), 3)
}

func TestCountLimitsEventsOfOneReply(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	for _, key := range []string{"a", "b"} {
		client.RequireReply("ROAM.RELEASE "+key+" "+client.CallForString("ROAM.ACQUIRE "+key+" ONLOSS will")+" ABANDON", resptest.OKReply)
	}
	client.RequireError("ROAM.EVENTS 0 COUNT 0", "ERR count")
	client.RequireError("ROAM.EVENTS 0 COUNT", "ERR syntax")
	for range 2 {
		require.Len(t, client.CallCommand("ROAM.EVENTS 0 COUNT 1"), 1)
	}
}

func TestAcquiresRenewLease(t *testing.T) {
	const duration = 2 * time.Second
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	lease := client.CallForString(fmt.Sprint("ROAM.LEASE ", duration.Milliseconds()))
	token := client.CallForString("ROAM.ACQUIRE first LEASE " + lease)
	for startedAt := time.Now(); time.Since(startedAt) < 2*duration; time.Sleep(duration / 50) {
		client.CallForString("ROAM.ACQUIRE other LEASE " + lease)
	}
	client.RequireReply("ROAM.FENCED "+token+" SET first value", resptest.OKReply)
}
