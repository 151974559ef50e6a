package admin_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestAlertsAndRunbookUseExportedMetrics(t *testing.T) {
	server := startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), admin.Config{})
	_, metrics := sendRequest(t, server, "GET /metrics")
	for _, path := range []string{"../../../deploy/prometheus/alerts.yml", "../../../docs/operations.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`\broamkv_[a-z_]+\b`).FindAllString(string(content), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(metrics), "%s names %s, which is not exported", path, name)
		}
	}
}
