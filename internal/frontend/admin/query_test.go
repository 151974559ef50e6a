package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestMalformedOrUnknownParameterIsRejected(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server := startServer(t, cluster, admin.Config{})
	require.NoError(t, cluster.Node(0).SetFields(t.Context(), "hash", map[string]string{"a": "1", "b": "2"}))

	for _, requestLine := range []string{
		"DELETE /v1/record?key=hash&fields=a",
		"DELETE /v1/record?key=hash&field=a&field=b",
		"PUT /v1/record?key=hash&Field=a",
		"PUT /v1/record?key=hash&field=c&request-id=1",
		"GET /v1/keys?prefix=50%",
		"GET /v1/safe-to-stop?node=a;node=b",
		"POST /v1/drain?name=other",
	} {
		requireStatusCode(t, http.StatusBadRequest, server, requestLine)
	}
	requireStatusCode(t, http.StatusOK, server, "GET /v1/safe-to-stop?node=a&node=b")
	stored, err := cluster.Node(0).Get(t.Context(), "hash")
	require.NoError(t, err)
	require.Equal(t, 2, stored.FieldCount())
}
