package admin

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// K1546
func TestRemovalOfUserEndsItsRequestsInProgress(t *testing.T) {
	t.Parallel()
	policy, path := accesstest.FollowUsers(t, accesstest.FormatUser("removed", "write", `""`))
	served := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	server, err := Listen(Config{Address: "127.0.0.1:0", Access: policy}, served)
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()
	client, err := NewClient(ClientConfig{Address: server.Address(), User: "removed", Password: "removed-password"})
	require.NoError(t, err)
	start, err := client.ReadChanges(t.Context(), bulk.ChangeRequest{})
	require.NoError(t, err)
	waitForRequests := func(expectedCount int64) {
		require.Eventually(t, func() bool { return server.limiter.protectedCount.Load() == expectedCount }, testcluster.Timeout, time.Millisecond)
	}
	waitForRequests(0)
	var sockets []net.Conn
	for _, head := range []string{"GET /v1/bulk/changes?wait=1m&cursor=" + start.Next + " HTTP/1.1", "PUT /v1/record?key=late HTTP/1.1\r\nContent-Length: 4"} {
		socket, err := net.Dial("tcp", server.Address())
		require.NoError(t, err)
		defer socket.Close()
		request := http.Request{Header: http.Header{}}
		request.SetBasicAuth("removed", "removed-password")
		_, err = fmt.Fprintf(socket, "%s\r\nHost: localhost\r\nAuthorization: %s\r\n\r\n", head, request.Header.Get("Authorization"))
		require.NoError(t, err)
		sockets = append(sockets, socket)
	}
	waitForRequests(2)

	require.NoError(t, os.WriteFile(path, []byte("# no users"), 0o600))
	require.Eventually(t, func() bool { return server.limiter.protectedCount.Load() == 0 }, readTimeout*2/3, time.Millisecond)

	require.NoError(t, served.Set(t.Context(), "secret", "value"))
	_, _ = io.WriteString(sockets[1], "body") // The node has closed the connection.
	for _, socket := range sockets {
		_, err := http.ReadResponse(bufio.NewReader(socket), nil) //nolint:bodyclose // there is no response
		require.Error(t, err)
	}
	late, err := served.Get(t.Context(), "late")
	require.NoError(t, err)
	require.False(t, late.Exists())
}
