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

func TestNoticesOutlastConnectionAndLostReply(t *testing.T) {
	_, servers := startThreeNodes(t)
	closed, reconnected, other := connectClient(t, servers[0]), connectClient(t, servers[0]), connectClient(t, servers[1])
	lease := closed.callForString("ROAM.LEASE 600000")
	token := closed.callForString("ROAM.ACQUIRE d CHANGES LEASE " + lease)
	closed.callForString("ROAM.ACQUIRE quiet LEASE " + lease)
	closed.requireReply("ROAM.FENCED "+token+" INCR d", int64(1))
	other.requireReply("INCR quiet", int64(1))
	closed.requireReply("ROAM.NOTICES "+lease+" 0 1", []any{int64(0), []any{}})

	other.requireReply("INCR d", int64(2))
	other.requireReply("INCR d", int64(3))
	require.Equal(t, token, getLocation(other, "d")["token"])
	changed := []any{int64(1), []any{[]any{"d", token, "change"}}}
	closed.requireReply("ROAM.NOTICES "+lease+" 0 0", changed)
	require.NoError(t, closed.Close())
	reconnected.requireReply("ROAM.NOTICES "+lease+" 0 1", changed)
	reconnected.requireReply("ROAM.NOTICES "+lease+" 1 1", []any{int64(1), []any{}})
	reconnected.requireReply("ROAM.FENCED "+token+" INCR d", int64(4))

	reconnected.sendCommands("ROAM.NOTICES " + lease + " 1 0")
	other.requireError("ROAM.ACQUIRE d LEASE "+lease, "NOLEASE")
	other.callForString("ROAM.ACQUIRE d")
	require.Equal(t, []any{int64(2), []any{[]any{"d", token, "takeover"}}}, reconnected.receiveReply())
}

func TestLeaseLastsOnlyWhileRenewed(t *testing.T) {
	server := startSingleNode(t, Config{})
	client, subscriber := connectClient(t, server), connectClient(t, server)
	lease := client.callForString("ROAM.LEASE 3000")
	continued := client.callForString("ROAM.ACQUIRE continued LEASE " + lease)
	token := client.callForString("ROAM.ACQUIRE d GRACE 1 ONLOSS will LEASE " + lease)
	for range renewalsPerLease + 1 {
		client.requireReply("ROAM.NOTICES "+lease+" 0 0", []any{int64(0), []any{}})
	}
	client.requireReply("ROAM.FENCED "+token+" INCR d", int64(1))

	subscriber.requireReply("ROAM.EVENTS 0", []any{[]any{"d", token, "lost", "will"}})
	client.requireError("ROAM.NOTICES "+lease+" 0 0", "NOLEASE")
	client.callForString("ROAM.ACQUIRE continued IFTOKEN " + continued)
}

func TestLeasesAreBounded(t *testing.T) {
	server := startSingleNode(t, Config{})
	client, lease := connectClient(t, server), ""
	for range maxLeases {
		lease = client.callForString("ROAM.LEASE 600000")
	}
	client.requireError("ROAM.LEASE 600000", "TRYAGAIN")

	server.leases.unreadLossCount.Store(maxQueuedNotices)
	client.sendRaw(strings.Repeat(encodeCommand("ROAM.ACQUIRE", "d", "LEASE", lease), maxNoticesPerReply+2))
	client.receiveElements(maxNoticesPerReply + 2)
	client.requireError("ROAM.NOTICES "+lease+" 0 0", "NOLEASE")
	require.NoError(t, server.Close())
	require.EqualValues(t, maxQueuedNotices, server.leases.unreadLossCount.Load())
}

func TestReleaseOptionsSelectEvent(t *testing.T) {
	_, servers := startThreeNodes(t)
	client, subscriber := connectClient(t, servers[0]), connectClient(t, servers[1])
	for option, expected := range map[string][]any{"": {"expired", ""}, "ABANDON": {"lost", "will"}, "DETACH": {"lost", "will"}} {
		token := client.callForString("ROAM.ACQUIRE d GRACE 1 ONLOSS will ONEXPIRY")
		client.requireReply(strings.TrimSpace("ROAM.RELEASE d "+token+" "+option), okReply)
		if option == "" {
			client.requireReply("SET d value PX 1", okReply)
		}
		subscriber.requireReply("ROAM.EVENTS 0", []any{append([]any{"d", token}, expected...)})
		subscriber.requireReply("ROAM.ACK d "+token+" "+expected[0].(string), okReply)
	}
}

func TestEventReportsSessionOfClosedConnection(t *testing.T) {
	server := startSingleNode(t, Config{})
	closed, subscriber := connectClient(t, server), connectClient(t, server)
	token := closed.callForString("ROAM.ACQUIRE d AUTORELEASE ONLOSS will")
	closed.requireReply("ROAM.SETIDLE d 1", int64(1))
	require.Empty(t, subscriber.callCommand("ROAM.EVENTS 1"))
	require.NoError(t, closed.Close())

	subscriber.requireReply("ROAM.EVENTS 0", []any{[]any{"d", token, "lost", "will"}})
}

func TestInvalidLeaseAndEventArgumentsDisturbNoHolder(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	token := client.callForString("ROAM.ACQUIRE d")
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
		client.requireError(line, prefix)
	}
	client.requireReply("ROAM.FENCED "+token+" INCR d", int64(1))
}

func TestNodesListsClientAddressesOfMembers(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	first, second := startServer(t, cluster, 0, Config{}), startServer(t, cluster, 3, Config{})
	client := connectClient(t, first)
	waitForNodes := func(expected map[any]any) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			addresses := map[any]any{}
			for _, listed := range client.callCommand("ROAM.NODES").([]any) {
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
	client := connectClient(t, startSingleNode(t, Config{}))
	lease := client.callForString("ROAM.LEASE 600000")
	token := client.callForString("ROAM.ACQUIRE d CHANGES LEASE " + lease)
	client.requireReply("INCR d", int64(1))
	client.requireError("ROAM.NOTICES "+lease+" 7 1", "GAP")
	client.requireReply("ROAM.NOTICES "+lease+" 0 0", []any{int64(1), []any{[]any{"d", token, "change"}}})
	client.requireReply("ROAM.NOTICES "+lease+" 1 1", []any{int64(1), []any{}})
	client.requireError("ROAM.NOTICES "+lease+" 0 1", "GAP")
}

func TestIsolatedNodeDoesNotAnswerFromLocalState(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	client := connectClient(t, servers[0])
	lease := client.callForString("ROAM.LEASE 600000")
	waitingClients := map[string]*testClient{}
	for _, line := range []string{"ROAM.NOTICES " + lease + " 0", "ROAM.EVENTS", "ROAM.DEPARTURES 0"} {
		waitingClients[line] = connectClient(t, servers[0])
	}

	cluster.Isolate(0)
	for line, waiting := range waitingClients {
		waiting.sendCommands(line + " 0")
	}
	client.requireError("ROAM.NODES", "TRYAGAIN")
	for line, waiting := range waitingClients {
		requireErrorReply(t, waiting.receiveReply(), "TRYAGAIN unavailable: the node is isolated")
		waiting.requireError(line+" 1", "TRYAGAIN")
	}
	client.requireError("ROAM.LEASE 600000", "TRYAGAIN")
	client.requireError("ROAM.ACK d 1 lost", "TRYAGAIN")

	cluster.Heal(0)
	cluster.WaitUntilSettled()
	client.requireReply("ROAM.NOTICES "+lease+" 0 1", []any{int64(0), []any{}})
	require.Len(t, client.callCommand("ROAM.NODES"), 3)
}

func TestCountLimitsEventsOfOneReply(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	for _, key := range []string{"a", "b"} {
		client.requireReply("ROAM.RELEASE "+key+" "+client.callForString("ROAM.ACQUIRE "+key+" ONLOSS will")+" ABANDON", okReply)
	}
	client.requireError("ROAM.EVENTS 0 COUNT 0", "ERR count")
	client.requireError("ROAM.EVENTS 0 COUNT", "ERR syntax")
	for range 2 {
		require.Len(t, client.callCommand("ROAM.EVENTS 0 COUNT 1"), 1)
	}
}

func TestAcquiresRenewLease(t *testing.T) {
	const duration = 2 * time.Second
	client := connectClient(t, startSingleNode(t, Config{}))
	lease := client.callForString(fmt.Sprint("ROAM.LEASE ", duration.Milliseconds()))
	token := client.callForString("ROAM.ACQUIRE first LEASE " + lease)
	for startedAt := time.Now(); time.Since(startedAt) < 2*duration; time.Sleep(duration / 50) {
		client.callForString("ROAM.ACQUIRE other LEASE " + lease)
	}
	client.requireReply("ROAM.FENCED "+token+" SET first value", okReply)
}
