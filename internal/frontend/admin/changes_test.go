package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestChangesOmitKeysOutsidePrefixesOfUser(t *testing.T) {
	policy, _ := accesstest.FollowUsers(t, accesstest.FormatUser("tenant", "read", `"a:", "c:"`))
	served := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	server, err := Listen(Config{Address: "127.0.0.1:0", Access: policy}, served)
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()
	client, err := NewClient(ClientConfig{Address: server.Address(), User: "tenant", Password: "tenant-password"})
	require.NoError(t, err)
	page, err := client.ReadChanges(t.Context(), bulk.ChangeRequest{})
	require.NoError(t, err)
	for _, key := range []string{"a:1", "b:1", "c:1"} {
		require.NoError(t, served.Set(t.Context(), key, "value"))
	}

	page, err = client.ReadChanges(t.Context(), bulk.ChangeRequest{Cursor: page.Next})

	require.NoError(t, err)
	require.Len(t, page.Changes, 2)
	require.ElementsMatch(t, []string{"a:1", "c:1"}, []string{page.Changes[0].Key, page.Changes[1].Key})
}
