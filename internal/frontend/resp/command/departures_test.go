package command

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestDeparturesCursorIsValidOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	first, second := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	first.RequireError("ROAM.DEPARTURES -1 1", "ERR cursor")
	first.RequireError("ROAM.DEPARTURES 0 soon", "ERR timeout")
	cursor := first.CallCommand("ROAM.DEPARTURES 0 1").([]any)[0]

	stopped := cluster.Config(2)
	expected := []any{stopped.Name, stopped.Zone, stopped.ListenAddress, "silent"}
	cluster.Stop(2)
	for _, client := range []*resptest.Client{first, second} {
		reply := client.CallCommand(fmt.Sprint("ROAM.DEPARTURES ", cursor, " 0")).([]any)
		require.Contains(t, reply[1], expected)
		require.NotContains(t, client.CallCommand(fmt.Sprint("ROAM.DEPARTURES ", reply[0], " 1")).([]any)[1], expected)
	}
}

func TestDeparturesCursorOutlastsRestartOrReportsGap(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	listDepartures := func(cursor any) []any {
		return resptest.ConnectClient(t, startServer(t, cluster, 3, conn.Config{})).CallCommand(fmt.Sprint("ROAM.DEPARTURES ", cursor, " 1")).([]any)
	}
	cursor, restarted, gap := listDepartures(0)[0], cluster.Config(2), []any{"", "", "", "gap"}
	cluster.Restart(2)
	cluster.Restart(3)
	require.Contains(t, listDepartures(cursor)[1], []any{restarted.Name, restarted.Zone, restarted.ListenAddress, "silent"})
	require.NotContains(t, listDepartures(cursor)[1], gap)

	const futureCursor = int64(1) << 40
	reply := listDepartures(futureCursor)
	require.Equal(t, []any{gap}, reply[1])
	require.NotContains(t, listDepartures(reply[0])[1], gap)
}

func TestDeparturesCursorOfAnotherClusterGetsGap(t *testing.T) {
	t.Parallel()
	previous := testcluster.Start(t, testcluster.Options{Nodes: 3})
	cursor := resptest.ConnectClient(t, startServer(t, previous, 0, conn.Config{})).CallCommand("ROAM.DEPARTURES 0 1").([]any)[0].(int64)
	_, servers := startThreeNodes(t)
	client, gap := resptest.ConnectClient(t, servers[0]), []any{"", "", "", "gap"}
	epoch := client.CallCommand("ROAM.DEPARTURES 0 1").([]any)[0].(int64) & maxCursorEpoch

	// The second is from a cluster that an earlier release has created.
	for _, foreignCursor := range []int64{cursor&^maxCursorEpoch | epoch, epoch} {
		reply := client.CallCommand(fmt.Sprint("ROAM.DEPARTURES ", foreignCursor, " 1")).([]any)
		require.Equal(t, []any{gap}, reply[1])
		require.Less(t, reply[0], int64(1)<<53)
		require.NotContains(t, client.CallCommand(fmt.Sprint("ROAM.DEPARTURES ", reply[0], " 1")).([]any)[1], gap)
	}
}

// unjoinedStore is a node that has no map yet.
type unjoinedStore struct{ *node.Node }

func (unjoinedStore) Map() *clustermap.Map { return nil }

func TestDeparturesNeedJoinedNode(t *testing.T) {
	c := &client{service: &Service{node: unjoinedStore{}}}
	require.ErrorIs(t, c.runWaitForDepartures([]string{"0", "1"}, requestOptions{}), clientapi.ErrUnavailable)
}

func TestUnknownCursorsCauseFewQueriesToOtherNodes(t *testing.T) {
	t.Parallel()
	const commandCount, maxQueryCount = 500, 32
	cluster, servers := startThreeNodes(t)
	var runningCount, peakCount atomic.Int64
	cluster.Internal(1).Queries().HandleTopic("departures", func(string) any {
		defer runningCount.Add(-1)
		if count := runningCount.Add(1); count > maxQueryCount {
			peakCount.Store(count)
		}
		time.Sleep(100 * time.Millisecond)
		return nil
	})
	client := resptest.ConnectClient(t, servers[0])
	cursor := client.CallCommand("ROAM.DEPARTURES 0 1").([]any)[0].(int64) + 1<<20

	client.SendCommands(slices.Repeat([]string{fmt.Sprint("ROAM.DEPARTURES ", cursor, " 1")}, commandCount)...)
	for _, reply := range client.ReceiveElements(commandCount) {
		require.Equal(t, []any{[]any{"", "", "", "gap"}}, reply.([]any)[1])
	}
	var commands []string
	for index := range int64(commandCount) {
		commands = append(commands, fmt.Sprint("ROAM.DEPARTURES ", cursor+index, " 1"))
	}
	client.SendCommands(commands...)
	client.ReceiveElements(commandCount)

	require.Zero(t, peakCount.Load())
}

func TestCursorZeroAtOutdatedNodeOmitsEarlierDepartures(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	store := &resumedStore{Node: cluster.Internal(3), resume: func() {
		cluster.Heal(3)
		cluster.Internal(3).WaitForIsolation(t.Context(), false)
	}}
	server := serveStore(t, store, conn.Config{})
	cluster.Isolate(3)
	require.Eventually(t, func() bool {
		return store.CheckIsolation() != nil && cluster.Internal(0).Map().FindMemberByName(cluster.Config(3).Name) == nil
	}, testcluster.Timeout, testcluster.PollInterval)

	reply := resptest.ConnectClient(t, server).CallCommand("ROAM.DEPARTURES 0 0")

	require.Equal(t, []any{[]any{"", "", "", "gap"}}, reply.([]any)[1])
}

// resumedStore imitates the end of a pause: the node rejoins after a command has read its outdated map.
type resumedStore struct {
	*node.Node
	resume func()
}

func (s *resumedStore) WaitForDepartures(ctx context.Context, cursor node.DepartureCursor) (clustermap.ExpulsionPage, error) {
	s.resume()
	return s.Node.WaitForDepartures(ctx, cursor)
}
