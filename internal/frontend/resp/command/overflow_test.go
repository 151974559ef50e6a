package command

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// TestRepliesMatchValkey covers the times of the commands that Redis has too.
func TestLargeTimesAreKeptOrRefused(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	const beyondNanoseconds, nearLimit, limit = "9223372036855", "9000000000000000000", "9223372036854775807"
	for _, text := range []string{beyondNanoseconds, nearLimit} {
		expected, err := strconv.ParseInt(text, 10, 64)
		require.NoError(t, err)
		key, tolerance := "key"+text, float64(testcluster.Timeout.Milliseconds())
		token := client.CallForString("ROAM.ACQUIRE " + key)
		client.RequireReply("SET "+key+" value", resptest.OKReply)
		client.RequireReply("ROAM.SETIDLE "+key+" "+text, int64(1))
		client.CallForString("ROAM.LOCK " + key + " lock holder " + text)
		client.RequireReply("ROAM.RELEASE "+key+" "+token, resptest.OKReply)
		require.InDelta(t, expected, client.CallCommand("PTTL "+key), tolerance)
		client.RequireReply("ROAM.LOCK "+key+" lock other 1", nil)
	}

	client.RequireError("ROAM.LOCK key lock holder "+limit, "ERR invalid expire time")
	client.RequireReply("SET key value", resptest.OKReply)
	client.RequireReply("ROAM.SETIDLE key "+limit, int64(1))
	require.Greater(t, client.CallCommand("PTTL key"), int64(9e18))
	client.RequireReply("SCAN 0 MATCH key COUNT "+limit, []any{"0", []any{"key"}})
}
