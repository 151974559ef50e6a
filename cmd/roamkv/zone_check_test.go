package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

func TestZoneCheckIncludesNodeThatRejoinsMeanwhile(t *testing.T) {
	var hasRejoined atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		names := request.URL.Query()["node"]
		var reply any = admin.Safety{Nodes: names, IsSafe: !slices.Contains(names, "rejoined"), Reason: "no quorum"}
		if request.URL.Path == "/v1/status" {
			status := admin.Status{Nodes: []admin.Member{{Name: "present", Zone: "a"}}}
			if hasRejoined.Swap(true) {
				status.Nodes = append(status.Nodes, admin.Member{Name: "rejoined", Zone: "a"})
			}
			reply = status
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(reply))
	}))
	defer server.Close()
	require.Contains(t, requireExitCode(t, exitNegative, "safe-to-stop", "--zone", "a", "--address", server.URL), "present, rejoined")
}
