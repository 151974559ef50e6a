package admin

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/support/connlimit"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func listenOnNewCluster(t *testing.T, config Config) (address string) {
	config.Address = "127.0.0.1:0"
	server, err := Listen(config, testcluster.Start(t, testcluster.Options{}).Node(0))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server.Address()
}

// requestStatus uses a new connection, and times out before a stalled one would.
func requestStatus(method, url string) string {
	request, err := http.NewRequest(method, url, nil)
	if err != nil {
		return err.Error()
	}
	request.Close = true
	response, err := (&http.Client{Timeout: readTimeout - 5*time.Second}).Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	return response.Status
}

func TestStalledConnectionsDisplaceNeitherProbesNorDrains(t *testing.T) {
	drainStarted, drainEnded := make(chan struct{}), make(chan struct{})
	address := listenOnNewCluster(t, Config{Drain: func(context.Context) error {
		close(drainStarted)
		<-drainEnded
		return nil
	}})
	drainStatus := make(chan string, 1)
	go func() { drainStatus <- requestStatus(http.MethodPost, "http://"+address+"/v1/drain?force=true") }()
	select {
	case <-drainStarted:
	case status := <-drainStatus:
		require.FailNow(t, status)
	}
	for _, input := range []string{
		"",
		"GET /healthz HTTP/1.1\r\nHost: local",
		"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"PUT /v1/record?key=a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\nx",
	} {
		for range connlimit.GetMaxHTTPClients() + 10 {
			stalled, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer stalled.Close()
			_, err = io.WriteString(stalled, input)
			require.NoError(t, err)
		}
		require.Equal(t, "200 OK", requestStatus(http.MethodGet, "http://"+address+"/healthz"), "%q", input)
	}
	close(drainEnded)
	require.Equal(t, "200 OK", <-drainStatus)
}

func TestPlainRequestToTLSPortGetsAnExplanation(t *testing.T) {
	var policy access.Policy
	accesstest.WriteCertificate(t, &policy)
	require.Equal(t, "400 Bad Request", requestStatus(http.MethodGet, "http://"+listenOnNewCluster(t, Config{Access: policy})))
}
