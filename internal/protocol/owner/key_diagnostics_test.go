package owner

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestFailuresAreCountedAndLoggedOncePerInterval(t *testing.T) {
	var log strings.Builder
	c := newTestCluster(t, func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	replaced := c.acquire(nodeA)
	c.acquire(nodeA)
	c.call(nodeA, makeFencedRequest(replaced, record.Get()))
	c.execute(nodeA, record.Set("value", 0))
	require.Equal(t, ProblemKeys{}, c.nodes[nodeA].ListProblemKeys(1))

	for range 2 {
		c.execute(nodeA, record.Set(strings.Repeat("x", 1<<20+1), 0))
	}

	failing := c.nodes[nodeA].ListProblemKeys(1).Failing[0]
	require.Equal(t, 2, failing.Count)
	require.ErrorIs(t, failing.LastError, record.ErrTooLarge)
	require.Equal(t, 1, strings.Count(log.String(), "key="+testKey))
}
