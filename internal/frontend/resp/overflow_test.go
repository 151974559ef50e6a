package resp

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// TestRepliesMatchValkey covers the times of the commands that Redis has too.
func TestLargeTimesAreKeptOrRefused(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	const beyondNanoseconds, nearLimit, limit = "9223372036855", "9000000000000000000", "9223372036854775807"
	for _, text := range []string{beyondNanoseconds, nearLimit} {
		expected, err := strconv.ParseInt(text, 10, 64)
		require.NoError(t, err)
		key, tolerance := "key"+text, float64(testcluster.Timeout.Milliseconds())
		token := client.callForString("ROAM.ACQUIRE " + key)
		client.requireReply("SET "+key+" value", okReply)
		client.requireReply("ROAM.SETIDLE "+key+" "+text, int64(1))
		client.callForString("ROAM.LOCK " + key + " lock holder " + text)
		client.requireReply("ROAM.RELEASE "+key+" "+token, okReply)
		require.InDelta(t, expected, client.callCommand("PTTL "+key), tolerance)
		client.requireReply("ROAM.LOCK "+key+" lock other 1", nil)
	}

	client.requireError("ROAM.LOCK key lock holder "+limit, "ERR invalid expire time")
	client.requireReply("SET key value", okReply)
	client.requireReply("ROAM.SETIDLE key "+limit, int64(1))
	require.Greater(t, client.callCommand("PTTL key"), int64(9e18))
	client.requireReply("SCAN 0 MATCH key COUNT "+limit, []any{"0", []any{"key"}})
}
