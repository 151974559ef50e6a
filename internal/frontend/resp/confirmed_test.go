package resp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfirmedPrefixMakesReadsAskTheReplicas(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	owner, other := connectClient(t, servers[0]), connectClient(t, servers[1])
	token := owner.callForString("ROAM.ACQUIRE key")
	owner.requireReply("SET key value", okReply)
	for name, read := range map[string]func() any{
		"local":          func() any { return owner.callCommand("ROAM.CONFIRMED GET key") },
		"fenced":         func() any { return owner.callCommand("ROAM.FENCED " + token + " ROAM.CONFIRMED GET key") },
		"before a token": func() any { return owner.callCommand("ROAM.CONFIRMED ROAM.FENCED " + token + " GET key") },
		"forwarded":      func() any { return other.callCommand("ROAM.CONFIRMED GET key") },
		"transaction":    func() any { return owner.runTransaction("ROAM.CONFIRMED GET key", "TYPE key").([]any)[0] },
	} {
		countBefore := cluster.Internal(0).Stats().Ownership.Confirmations
		require.Equal(t, "value", read(), name)
		require.Greater(t, cluster.Internal(0).Stats().Ownership.Confirmations, countBefore, name)
	}
	owner.requireError("ROAM.CONFIRMED", "ERR wrong number of arguments")
	owner.requireError("ROAM.CONFIRMED ROAM.CONFIRMED GET key", "ERR 'roam.confirmed' cannot be nested")
	owner.requireError("ROAM.CONFIRMED DBSIZE", "ERR 'dbsize' cannot follow")
}
