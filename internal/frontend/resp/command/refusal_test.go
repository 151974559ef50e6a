package command

import (
	"strings"
	"testing"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

func TestExecWithRefusedPrefixEndsTransaction(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	for _, prefix := range []string{
		"ROAM.ONCE " + strings.Repeat("i", 129), "ROAM.FENCED ", "ROAM.FENCED 0", "ROAM.FENCED", "ROAM.ONCE a ROAM.ONCE b", "ROAM.CONFIRMED ROAM.FENCED x",
	} {
		client.RequireReply("MULTI", resptest.OKReply)
		client.RequireReply("INCR count", resptest.StatusReply("QUEUED"))
		client.RequireError(prefix+" EXEC", "")
		client.RequireReply("GET count", nil)
	}
}

func TestWatchWithRefusedPrefixCausesConflict(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RequireError("ROAM.FENCED 0 WATCH key", "FENCED")
	requireTransactionReply(client, "SET key value", resptest.NullArray{})
}

func requireTransactionReply(c *resptest.Client, line string, expected any) {
	c.T.Helper()
	c.RequireReply("MULTI", resptest.OKReply)
	c.RequireReply(line, resptest.StatusReply("QUEUED"))
	c.RequireReply("EXEC", expected)
}

func TestFailedWatchDoesNotBindConnectionToItsKey(t *testing.T) {
	client, failing := resptest.ConnectClient(t, startSingleNode(t, conn.Config{})), "WATCH "+strings.Repeat("k", 2000)
	client.RequireError(failing, "ERR")
	client.RequireReply("WATCH other", resptest.OKReply)
	requireTransactionReply(client, "SET other value", []any{resptest.OKReply})

	client.RequireError(failing, "ERR")
	requireTransactionReply(client, "SET other value", []any{resptest.OKReply})

	// The guard that this client has asked for included the key of its transaction.
	client.RequireError("WATCH first second", "CROSSSLOT")
	client.RequireReply("WATCH second", resptest.OKReply)
	requireTransactionReply(client, "SET second value", resptest.NullArray{})

	// This client has not seen the failure.
	client.SendCommands(failing, "MULTI", "SET other unguarded", "EXEC")
	client.ReceiveElements(4)
	client.RequireReply("GET other", "value")
}
