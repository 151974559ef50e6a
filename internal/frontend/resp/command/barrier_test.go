package command

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// K1593
func TestCommandThatFollowsOthersDoesNotBlockUnorderedConnection(t *testing.T) {
	for command, expectedOrder := range map[string][]int64{
		"SCAN 0 MATCH a*": {3, 1, 2}, "KEYS *": {3, 1, 2}, "DBSIZE": {3, 1, 2}, "ROAM.CHANGES 0 1": {3, 1, 2}, "ROAM.LOCATE blocked": {3, 1, 2}, "SLOWLOG LEN": {2, 3, 1},
	} {
		store := withholdingStore{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), make(chan *node.Request, 1)}
		client := resptest.ConnectClient(t, serveStore(t, store, conn.Config{}))
		client.RequireReply("ROAM.UNORDERED", resptest.OKReply)

		client.SendCommands("ROAM.EVENTS 0", "TTL blocked", command, "PING")

		for _, expectedIndex := range expectedOrder {
			if expectedIndex == 1 {
				store.Node.Submit(<-store.withheld)
				store.Flush()
			}
			if expectedIndex == 2 && command == "ROAM.LOCATE blocked" {
				store.Node.Submit(<-store.withheld)
				store.Flush()
			}
			reply := client.ReceiveReply().([]any)
			require.EqualValues(t, expectedIndex, reply[0], command)
			_, isError := reply[1].(resptest.ErrorReply)
			require.False(t, isError, fmt.Sprint(command, reply))
		}
	}
}
