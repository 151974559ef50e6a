package resp

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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
