package resp

import (
	"strings"
	"testing"
)

func TestExecWithRefusedPrefixEndsTransaction(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	for _, prefix := range []string{
		"ROAM.ONCE " + strings.Repeat("i", 129), "ROAM.FENCED ", "ROAM.FENCED 0", "ROAM.FENCED", "ROAM.ONCE a ROAM.ONCE b", "ROAM.CONFIRMED ROAM.FENCED x",
	} {
		client.requireReply("MULTI", okReply)
		client.requireReply("INCR count", statusReply("QUEUED"))
		client.requireError(prefix+" EXEC", "")
		client.requireReply("GET count", nil)
	}
}

func TestWatchWithRefusedPrefixCausesConflict(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.requireError("ROAM.FENCED 0 WATCH key", "FENCED")
	client.requireTransactionReply("SET key value", nullArray{})
}

func (c *testClient) requireTransactionReply(line string, expected any) {
	c.t.Helper()
	c.requireReply("MULTI", okReply)
	c.requireReply(line, statusReply("QUEUED"))
	c.requireReply("EXEC", expected)
}

func TestFailedWatchDoesNotBindConnectionToItsKey(t *testing.T) {
	client, failing := connectClient(t, startSingleNode(t, Config{})), "WATCH "+strings.Repeat("k", 2000)
	client.requireError(failing, "ERR")
	client.requireReply("WATCH other", okReply)
	client.requireTransactionReply("SET other value", []any{okReply})

	client.requireError(failing, "ERR")
	client.requireTransactionReply("SET other value", []any{okReply})

	// The guard that this client has asked for included the key of its transaction.
	client.requireError("WATCH first second", "CROSSSLOT")
	client.requireReply("WATCH second", okReply)
	client.requireTransactionReply("SET second value", nullArray{})

	// This client has not seen the failure.
	client.sendCommands(failing, "MULTI", "SET other unguarded", "EXEC")
	client.receiveElements(4)
	client.requireReply("GET other", "value")
}
