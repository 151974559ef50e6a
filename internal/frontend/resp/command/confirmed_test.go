package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/resptest"
)

func TestConfirmedPrefixMakesReadsAskTheReplicas(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	owner, other := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	token := owner.CallForString("ROAM.ACQUIRE key")
	owner.RequireReply("SET key value", resptest.OKReply)
	for name, read := range map[string]func() any{
		"local":          func() any { return owner.CallCommand("ROAM.CONFIRMED GET key") },
		"fenced":         func() any { return owner.CallCommand("ROAM.FENCED " + token + " ROAM.CONFIRMED GET key") },
		"before a token": func() any { return owner.CallCommand("ROAM.CONFIRMED ROAM.FENCED " + token + " GET key") },
		"forwarded":      func() any { return other.CallCommand("ROAM.CONFIRMED GET key") },
		"transaction":    func() any { return owner.RunTransaction("ROAM.CONFIRMED GET key", "TYPE key").([]any)[0] },
	} {
		countBefore := cluster.Internal(0).Stats().Ownership.Confirmations
		require.Equal(t, "value", read(), name)
		require.Greater(t, cluster.Internal(0).Stats().Ownership.Confirmations, countBefore, name)
	}
	owner.RequireError("ROAM.CONFIRMED", "ERR wrong number of arguments")
	owner.RequireError("ROAM.CONFIRMED ROAM.CONFIRMED GET key", "ERR 'roam.confirmed' cannot be nested")
	owner.RequireError("ROAM.CONFIRMED DBSIZE", "ERR 'dbsize' cannot follow")
}
