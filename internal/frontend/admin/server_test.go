package admin_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/resp"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func startServer(t *testing.T, cluster *testcluster.Cluster, config admin.Config) *admin.Server {
	config.Address, config.Drain = "127.0.0.1:0", cluster.Node(0).Drain
	server, err := admin.Listen(config, cluster.Node(0))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

func newClient(t *testing.T, config admin.ClientConfig) *admin.Client {
	client, err := admin.NewClient(config)
	require.NoError(t, err)
	return client
}

// sendRequest sends "METHOD /path" with headers given as name, value pairs.
func sendRequest(t *testing.T, server *admin.Server, requestLine string, headers ...string) (statusCode int, body string) {
	t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequest(method, "http://"+server.Address()+path, nil)
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host, request.Close = request.Header.Get("Host"), true
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func requireStatusCode(t *testing.T, expected int, server *admin.Server, requestLine string, headers ...string) {
	t.Helper()
	statusCode, body := sendRequest(t, server, requestLine, headers...)
	require.Equal(t, expected, statusCode, "%s %v: %s", requestLine, headers, body)
}

func requireCode(t *testing.T, expected admin.Code, err error) {
	t.Helper()
	var reply *admin.Error
	require.ErrorAs(t, err, &reply)
	require.Equal(t, expected, reply.Code, reply.Message)
}

// callUntilAvailable repeats an idempotent call that an election or a late renewal has failed, as its error advises.
func callUntilAvailable[T any](t *testing.T, call func() (T, error)) T {
	t.Helper()
	for deadline := time.Now().Add(2 * testcluster.Timeout); ; time.Sleep(testcluster.PollInterval) {
		result, err := call()
		reply, isReply := errors.AsType[*admin.Error](err)
		if !isReply || reply.Code != admin.CodeUnavailable && reply.Code != admin.CodeOutcomeUnknown || time.Now().After(deadline) {
			require.NoError(t, err)
			return result
		}
		t.Log("repeating a call:", err)
	}
}

var changingRequests = []string{"PUT /v1/record?key=a", "DELETE /v1/record?key=a", "POST /v1/drain", "POST /v1/remove?node=node-0&disk_lost=true"}

func TestPasswordsGrantRoles(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server := startServer(t, cluster, admin.Config{Access: access.Policy{Password: "write", ReadOnlyPassword: "read"}, EnablePprof: true})

	requireStatusCode(t, http.StatusOK, server, "GET /healthz")
	requireStatusCode(t, http.StatusOK, server, "GET /readyz")
	for _, requestLine := range append(changingRequests, "GET /debug/pprof/heap") {
		requireStatusCode(t, http.StatusUnauthorized, server, requestLine)
		requireStatusCode(t, http.StatusForbidden, server, requestLine, "Authorization", "Bearer read")
	}
	requireStatusCode(t, http.StatusOK, server, "PUT /v1/record?key=a", "Authorization", "Bearer write")
	requireStatusCode(t, http.StatusOK, server, "GET /debug/pprof/heap", "Authorization", "Bearer write")
	for _, path := range []string{"/", "/assets/status.js", "/v1/overview", "/metrics", "/v1/status", "/v1/safe-to-stop", "/v1/hot-keys", "/v1/keys", "/v1/locate?key=a", "/v1/record?key=a"} {
		requireStatusCode(t, http.StatusUnauthorized, server, "GET "+path)
		requireStatusCode(t, http.StatusUnauthorized, server, "GET "+path, "Authorization", "Bearer wrong")
		requireStatusCode(t, http.StatusOK, server, "GET "+path, "Authorization", "Bearer read")
	}
}

func TestOtherSitesCannotUseServerWithoutPassword(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server := startServer(t, cluster, admin.Config{})

	for _, requestLine := range changingRequests {
		requireStatusCode(t, http.StatusForbidden, server, requestLine, "Sec-Fetch-Site", "cross-site")
		requireStatusCode(t, http.StatusForbidden, server, requestLine, "Origin", "https://other.example")
	}
	for _, requestLine := range append(changingRequests, "GET /v1/record?key=a") {
		requireStatusCode(t, http.StatusForbidden, server, requestLine, "Host", "localhost.other.example", "Sec-Fetch-Site", "same-origin")
	}
	requireStatusCode(t, http.StatusMethodNotAllowed, server, "GET /v1/drain")
	requireStatusCode(t, http.StatusNotFound, server, "GET /debug/pprof/")
	requireStatusCode(t, http.StatusNotFound, server, "GET /v1/record?key=a", "Host", "localhost:7402")
	require.True(t, cluster.Node(0).IsReady())
}

func TestPublicAddressRequiresPasswordAndTLS(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	_, err := admin.Listen(admin.Config{Address: "0.0.0.0:0", Access: access.Policy{Password: "write"}}, cluster.Node(0))
	require.ErrorIs(t, err, access.ErrInsecure)
	_, err = admin.NewClient(admin.ClientConfig{Address: "http://node.example:7402", Password: "write"})
	require.ErrorContains(t, err, "without TLS")
}

// writeCertificate writes the certificate for 127.0.0.1 that net/http/httptest provides.
func writeCertificate(t *testing.T) (certificateFile, keyFile string) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	certificate := source.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	certificateFile, keyFile = filepath.Join(t.TempDir(), "server.crt"), filepath.Join(t.TempDir(), "server.key")
	require.NoError(t, os.WriteFile(certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	require.NoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return certificateFile, keyFile
}

func TestClientVerifiesTLSCertificate(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	certificateFile, keyFile := writeCertificate(t)
	server := startServer(t, cluster, admin.Config{Access: access.Policy{Password: "write", CertificateFile: certificateFile, KeyFile: keyFile}})

	_, err := newClient(t, admin.ClientConfig{Address: server.Address(), Password: "write", AuthorityFile: certificateFile}).GetStatus(t.Context())
	require.NoError(t, err)
	_, err = newClient(t, admin.ClientConfig{Address: "https://" + server.Address(), Password: "write"}).GetStatus(t.Context())
	require.ErrorContains(t, err, "certificate")
}

func TestClientReportsLostReplyAsUnknown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	client := newClient(t, admin.ClientConfig{Address: server.URL})
	query := url.Values{"key": {"a"}}

	_, err := client.SetRecord(t.Context(), query, "value")
	requireCode(t, admin.CodeOutcomeUnknown, err)
	_, err = client.GetRecord(t.Context(), query)
	requireCode(t, admin.CodeUnavailable, err)
	server.Close()
	_, err = client.SetRecord(t.Context(), query, "value")
	requireCode(t, admin.CodeUnavailable, err)
}

func TestRecordsKeepEveryByte(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server := startServer(t, cluster, admin.Config{})
	client := newClient(t, admin.ClientConfig{Address: server.Address()})

	for _, text := range []string{"", "a/../b c&d=%41;+", "\xff\x00\xfe"} {
		query := url.Values{"key": {"key:" + text}}
		_, err := client.SetRecord(t.Context(), query, text)
		require.NoError(t, err)
		record, err := client.GetRecord(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, admin.Record{Key: admin.Text("key:" + text), Value: new(admin.Text(text))}, record)
	}
	for _, size := range []int{2 << 20, admin.MaxValueBytes + 1} {
		_, err := client.SetRecord(t.Context(), url.Values{"key": {"large"}}, strings.Repeat("x", size))
		requireCode(t, admin.CodeInvalid, err)
	}
	for _, query := range []string{"", "key=a&key=b", "key=a&field=%zz", "key=a&ttl=5", "key=a&ttl=-1s", "key=a&ttl=1s&field=f"} {
		requireStatusCode(t, http.StatusBadRequest, server, "PUT /v1/record?"+query)
	}
	requireStatusCode(t, http.StatusNotFound, server, "GET /v1/record?key=a")
	requireStatusCode(t, http.StatusConflict, server, "PUT /v1/record?key=key:&field=f")
}

func TestMetricsFollowPrometheusConventions(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server := startServer(t, cluster, admin.Config{GetClientStats: func() resp.Stats { return resp.Stats{Commands: 7} }})
	require.NoError(t, cluster.Node(0).Set(t.Context(), "secret-key", "secret-value"))

	_, body := sendRequest(t, server, "GET /metrics")
	for _, sample := range []string{"roamkv_ready 1", "roamkv_members 1", "roamkv_owned_records 1", "roamkv_client_commands_total 7",
		`roamkv_request_duration_seconds_count{action="execute"} 1`} {
		require.Contains(t, body, "\n"+sample+"\n")
	}
	require.NotContains(t, body, "secret")
	problems, err := promlint.New(strings.NewReader(body)).Lint()
	require.NoError(t, err)
	for _, problem := range problems {
		require.NotContains(t, problem.Metric, "roamkv_", problem.Text)
	}
}

func waitForStatus(t *testing.T, client *admin.Client, isExpected func(admin.Status) bool) (status admin.Status) {
	t.Helper()
	require.Eventually(t, func() bool {
		var err error
		status, err = client.GetStatus(t.Context())
		return err == nil && isExpected(status)
	}, testcluster.Timeout, testcluster.PollInterval)
	return status
}

func TestOperatorActionsProtectQuorums(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, admin.Config{})
	client, ctx := newClient(t, admin.ClientConfig{Address: server.Address()}), t.Context()
	isSafeToStop := func(names ...string) bool {
		safety, err := client.CheckSafeToStop(ctx, names)
		require.NoError(t, err)
		return safety.IsSafe
	}
	waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateHealthy && len(status.Nodes) == 3 })
	require.True(t, isSafeToStop("node-2"))
	require.False(t, isSafeToStop("node-1", "node-2"))
	require.False(t, isSafeToStop("mistyped"))

	_, err := client.RemoveNode(ctx, "node-2", clientapi.DeclareDiskLost)
	requireCode(t, admin.CodeRefused, err)
	_, err = client.RemoveNode(ctx, "mistyped", clientapi.DeclareDiskLost)
	requireCode(t, admin.CodeNotFound, err)
	_, err = client.DrainNode(ctx, "node-1", true)
	requireCode(t, admin.CodeRefused, err)

	cluster.Stop(2)
	waitForStatus(t, client, func(status admin.Status) bool { return len(status.Nodes) == 2 && len(status.Departures) > 0 })
	require.False(t, isSafeToStop())
	status := waitForStatus(t, client, func(status admin.Status) bool { return status.Health.IsSettled })
	require.NotEqual(t, admin.StateHealthy, status.State)
	_, err = client.DrainNode(ctx, "", true)
	requireCode(t, admin.CodeRefused, err)
	_, err = client.RemoveNode(ctx, "node-2", clientapi.RemoveOnly)
	require.NoError(t, err)
	waitForStatus(t, client, func(admin.Status) bool { return len(cluster.Internal(0).Status().Coordinators) == 2 })

	cluster.Stop(1)
	waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateUnavailable })
	requireStatusCode(t, http.StatusServiceUnavailable, server, "GET /readyz")
	requireStatusCode(t, http.StatusOK, server, "GET /healthz")
}
