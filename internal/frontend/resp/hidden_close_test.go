package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestUnsentAcquireWithAutoReleaseKeepsEventOfHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	abandoned, holder := connectClient(t, startServer(t, cluster, 0, Config{})), connectClient(t, startServer(t, cluster, 1, Config{}))
	abandoned.requireReply("SET large "+strings.Repeat("v", 1_000_000), okReply)
	abandoned.callCommand("STRLEN large")
	token := holder.callForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
	abandoned.sendCommands("GET large", "ROAM.ACQUIRE key AUTORELEASE", "HSET key field value")
	require.Eventually(t, func() bool { return holder.callCommand("HGET key field") == "value" }, testcluster.Timeout, testcluster.PollInterval)

	require.NoError(t, abandoned.Close())

	require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.callCommand("ROAM.EVENTS 0"))
}
