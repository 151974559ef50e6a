package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// permittedRequests has, for every endpoint, the least of testUsers that may call it, and a target. KEY stands for a key.
var permittedRequests = map[string][2]string{
	"GET /metrics":                {"read", "/metrics"},
	"GET /{$}":                    {"read", "/"},
	"GET /assets/{name}":          {"read", "/assets/status.js"},
	"GET /v1/overview":            {"read", "/v1/overview"},
	"GET /v1/status":              {"read", "/v1/status"},
	"GET /v1/safe-to-stop":        {"read", "/v1/safe-to-stop"},
	"GET /v1/hot-keys":            {"read", "/v1/hot-keys"},
	"GET /v1/locate":              {"read", "/v1/locate?key=KEY"},
	"GET /v1/placement":           {"read", "/v1/placement?key=KEY"},
	"GET /v1/exists":              {"read", "/v1/exists?key=KEY"},
	"GET /v1/record":              {"read", "/v1/record?key=KEY"},
	"GET /v1/keys":                {"read", "/v1/keys"},
	"GET /v1/bulk/terms":          {"read", "/v1/bulk/terms"},
	"GET /v1/bulk/records":        {"read", "/v1/bulk/records"},
	"GET /v1/bulk/changes":        {"read", "/v1/bulk/changes"},
	"GET /v1/removal-risk":        {"read", "/v1/removal-risk?node=absent"},
	"PUT /v1/record":              {"write", "/v1/record?key=KEY"},
	"DELETE /v1/record":           {"write", "/v1/record?key=KEY"},
	"POST /v1/release":            {"write", "/v1/release?key=KEY"},
	"POST /v1/bulk/records":       {"write", "/v1/bulk/records"},
	"POST /v1/bulk/changes":       {"write", "/v1/bulk/changes"},
	"POST /v1/bulk/begin-restore": {"write", "/v1/bulk/begin-restore"},
	"POST /v1/settings":           {"admin", "/v1/settings"},
	"POST /v1/drain":              {"admin", "/v1/drain"},
	"POST /v1/remove":             {"admin", "/v1/remove?node=absent"},
	"POST /v1/acknowledge-loss":   {"admin", "/v1/acknowledge-loss"},
	"POST /v1/step-time":          {"admin", "/v1/step-time"},
	"GET /debug/pprof/":           {"admin", "/debug/pprof/"},
	"GET /debug/pprof/profile":    {"admin", "/debug/pprof/profile?seconds=1"},
	"GET /debug/pprof/trace":      {"admin", "/debug/pprof/trace?seconds=0.001"},
	"POST /v1/bulk/end-restore":   {"root", "/v1/bulk/end-restore"},
	"GET /v1/standby/mirror":      {"root", "/v1/standby/mirror"},
	"PUT /v1/standby/mirror":      {"root", "/v1/standby/mirror"},
	"GET /v1/standby/keys":        {"root", "/v1/standby/keys"},
	"POST /v1/promote":            {"root", "/v1/promote"},
}

// testUsers are in the order of their rights. Only root has every key, and the first does not exist.
var testUsers = []string{"unknown", "read", "write", "admin", "root"}

func TestEveryEndpointWithEachRoleAndOutsidePrefixes(t *testing.T) {
	users := accesstest.FormatUser("root", "admin", `""`)
	for _, role := range testUsers[1:4] {
		users += accesstest.FormatUser(role, role, `"own:", "second:"`)
	}
	policy, _ := accesstest.FollowUsers(t, users)
	served := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	server, err := Listen(Config{Address: "127.0.0.1:0", Access: policy, EnablePprof: true}, served)
	require.NoError(t, err)
	defer func() { require.NoError(t, server.Close()) }()
	sendRequest := func(t *testing.T, user, method, target string) (int, string) {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+server.Address()+target, nil)
		require.NoError(t, err)
		request.SetBasicAuth(user, user+"-password")
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(body)
	}
	// The key of another user exists, is hot and fails.
	const hiddenKey = "other:hidden"
	require.NoError(t, served.Set(t.Context(), hiddenKey, "text"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_ = served.SetField(ctx, hiddenKey, "field", "value") // has the wrong type
		}
	}()
	for _, target := range []string{"/v1/keys", "/v1/overview", "/v1/hot-keys"} {
		require.Eventually(t, func() bool {
			_, body := sendRequest(t, "root", http.MethodGet, target)
			return strings.Contains(body, hiddenKey)
		}, testcluster.Timeout, time.Millisecond, target)
	}

	checkEndpoint := func(t *testing.T, pattern string) {
		method, _, _ := strings.Cut(pattern, " ")
		required, target := permittedRequests[pattern][0], permittedRequests[pattern][1]
		for rank, user := range testUsers {
			isPermitted := rank >= slices.Index(testUsers, required)
			if user == "root" && required != user {
				continue
			}
			statusCode, body := sendRequest(t, user, method, strings.Replace(target, "KEY", "own:1", 1))
			require.Equal(t, user == "unknown", statusCode == http.StatusUnauthorized, "%s %s: %s", user, pattern, body)
			require.Equal(t, user != "unknown" && !isPermitted, statusCode == http.StatusForbidden, "%s %s: %s", user, pattern, body)
			if !strings.Contains(pattern, "pprof") { // A profile has the strings of this test's code.
				require.NotContains(t, body, hiddenKey, "%s %s", user, pattern)
			}
			if isPermitted && strings.Contains(target, "KEY") {
				statusCode, body = sendRequest(t, user, method, strings.Replace(target, "KEY", hiddenKey, 1))
				require.Equal(t, http.StatusForbidden, statusCode, "%s %s: %s", user, pattern, body)
			}
		}
	}
	var patterns []string
	server.visitEndpoints(func(pattern string, _ access.Role, _ http.Handler) { patterns = append(patterns, pattern) })
	require.ElementsMatch(t, slices.Collect(maps.Keys(permittedRequests)), patterns)
	var subtests sync.WaitGroup // Several endpoints measure for a second.
	for _, pattern := range patterns {
		subtests.Go(func() { t.Run(pattern, func(t *testing.T) { checkEndpoint(t, pattern) }) })
	}
	subtests.Wait()
	for _, user := range testUsers[1:4] {
		for _, target := range []string{"/v1/bulk/records?backup_id=1", "/v1/bulk/changes?backup_id=1&mode=exact&epoch=1&created_at=1"} {
			statusCode, _ := sendRequest(t, user, http.MethodPost, target)
			require.Equal(t, http.StatusForbidden, statusCode, "%s %s", user, target)
		}
	}
}

func TestProblemsNameNoKeyOfAnotherUser(t *testing.T) {
	stats := monitor.Stats{}
	stats.WaitingUpdates = monitor.KeyUsage{Key: "a:\"1", Usage: clientapi.NewUsage(1, 1)}
	var status Status
	status.addProblems(stats.ListProblems()...)

	for scope, isNamed := range map[clientapi.KeyScope]bool{clientapi.NewKeyScope("b:"): false, clientapi.NewKeyScope("a:"): true, clientapi.AllKeys: true} {
		limited := Overview{Status: status}.limitToScope(scope).Status
		require.Equal(t, isNamed, strings.Contains(limited.Problems[0].Cause, "a:"))
		require.Equal(t, isNamed, strings.Contains(limited.Health.Warnings[0], "a:"))
	}
}

func TestOverviewHasHotKeyOfScopeBesideHotterOnes(t *testing.T) {
	hotKeys := []HotKey{{Key: "billing:hot", OperationsPerSecond: 1}}
	for index := range DefaultHotKeyCount {
		hotKeys = append(hotKeys, HotKey{Key: Text(fmt.Sprint("other:", index)), OperationsPerSecond: 2})
	}
	limited := Overview{Activity: Activity{HotKeys: mergeHotKeys(hotKeys)}}.limitToScope(clientapi.NewKeyScope("billing:"))
	knownissue.ExpectFailure(t, "K1615", func(t knownissue.T) { require.Len(t, limited.HotKeys, 1) })
}
