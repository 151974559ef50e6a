package integration

import (
	"io"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestClusterSurvivesCrashWhileEveryLoggerIsBlocked(t *testing.T) {
	t.Parallel()
	unread, blocked := io.Pipe()
	defer unread.Close()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Configure: func(config *roamkv.Config) {
		config.Logger = slog.New(slog.NewTextHandler(blocked, nil))
	}})
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "value"))
	cluster.Stop(0)
	cluster.WaitUntilSettled()
	require.Equal(t, "value", getRecord(t, cluster.Node(1), "key").Value())
}
