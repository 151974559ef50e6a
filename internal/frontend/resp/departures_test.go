package resp

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestDeparturesCursorIsValidOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	first, second := connectClient(t, servers[0]), connectClient(t, servers[1])
	first.requireError("ROAM.DEPARTURES -1 1", "ERR cursor")
	first.requireError("ROAM.DEPARTURES 0 soon", "ERR timeout")
	cursor := first.callCommand("ROAM.DEPARTURES 0 1").([]any)[0]

	stopped := cluster.Config(2)
	expected := []any{stopped.Name, stopped.Zone, stopped.ListenAddress, "silent"}
	cluster.Stop(2)
	for _, client := range []*testClient{first, second} {
		reply := client.callCommand(fmt.Sprint("ROAM.DEPARTURES ", cursor, " 0")).([]any)
		require.Contains(t, reply[1], expected)
		require.NotContains(t, client.callCommand(fmt.Sprint("ROAM.DEPARTURES ", reply[0], " 1")).([]any)[1], expected)
	}
}

func TestDeparturesCursorOutlastsRestartOrReportsGap(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	listDepartures := func(cursor any) []any {
		return connectClient(t, startServer(t, cluster, 3, Config{})).callCommand(fmt.Sprint("ROAM.DEPARTURES ", cursor, " 1")).([]any)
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
