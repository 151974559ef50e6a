package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// O20: each outage starts the period of every id again, so the log can only refuse new ones.
func TestRepeatedOutagesFillRequestLogUntilWindowAfterLast(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 500 })
	c.acquire(nodeA)
	acceptedCount := 0
	for c.call(nodeA, makeRequestWithID(strconv.Itoa(acceptedCount), record.Increment(1))).Err == nil {
		acceptedCount++
		require.Less(t, acceptedCount, 100)
		c.runFor(DefaultConfig().RetryWindow / 2)
		c.tick(2 * maxGrantGap)
	}
	next := makeRequestWithID("next", record.Increment(1))
	require.ErrorIs(t, c.call(nodeA, next).Err, clientapi.ErrUnavailable)
	require.EqualValues(t, 1, c.requireSuccess(c.call(nodeA, makeRequestWithID("0", record.Increment(1)))).GetResults()[0].Number)
	c.execute(nodeA, record.Increment(1))

	c.runFor(DefaultConfig().RetryWindow + time.Second)
	c.requireSuccess(c.call(nodeA, next))
}
