package admin

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayedTransport answers each request after the delay of its host and path, or at once.
type delayedTransport map[string]time.Duration

func (delays delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-request.Context().Done():
		return nil, context.Cause(request.Context())
	case <-time.After(delays[request.URL.Host+"/"+strings.TrimPrefix(request.URL.Path, "/")]):
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"cluster_id": "` + request.URL.Host + `"}`))}, nil
}

// K1770
func TestCallLeavesOnlyNodeThatAnswersNoProbe(t *testing.T) {
	const slow = 10 * time.Second
	for name, test := range map[string]struct {
		delays       delayedTransport
		expectedHost string
	}{
		"two frozen nodes": {delayedTransport{"a/v1/bulk/terms": slow, "a/healthz": slow, "b/v1/bulk/terms": slow, "b/healthz": slow}, "c"},
		"slow request":     {delayedTransport{"a/v1/bulk/terms": slow}, "a"},
		"slow link to all": {delayedTransport{"a/v1/bulk/terms": slow, "a/healthz": 3 * time.Second, "b/healthz": 3 * time.Second, "c/healthz": 3 * time.Second}, "a"},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, err := NewClient(ClientConfig{Address: "http://a", FallbackAddresses: []string{"http://b", "http://c"}})
			require.NoError(t, err)
			client.http.Transport = test.delays
			startedAt := time.Now()
			terms, err := client.GetTerms(t.Context())
			if test.expectedHost != "a" {
				require.Equal(t, CodeUnavailable, classifyError(err), name)
				require.LessOrEqual(t, time.Since(startedAt), 2*probeInterval, name)
				terms, err = client.GetTerms(t.Context())
			}
			require.NoError(t, err, name)
			require.Equal(t, test.expectedHost, terms.ClusterID, name)
		})
	}
}
