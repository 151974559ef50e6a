package admin_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestAlertsAndRunbookUseExportedMetrics(t *testing.T) {
	server := startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1}), admin.Config{})
	_, metrics := sendRequest(t, server, "GET /metrics")
	standby := backuptest.StartStandby(t, testcluster.Options{Nodes: 1})
	for _, position := range []string{"", "position"} {
		state := clustermap.MirrorState{SourceID: "source", CopyEpoch: 1, CopyID: 1, Position: position, CompleteAt: 1}
		require.NoError(t, standby.Internal(0).ReportMirror(t.Context(), clustermap.MirrorReport{MirrorState: state}))
	}
	_, standbyMetrics := sendRequest(t, startServer(t, standby, admin.Config{}), "GET /metrics")
	metrics += standbyMetrics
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
