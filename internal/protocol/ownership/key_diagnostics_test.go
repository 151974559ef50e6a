package ownership

import (
	"log/slog"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestCounterFindsFrequentKeyAmongManyAndForgetsIt(t *testing.T) {
	const repeatCount, overflowCount = 50, 10
	var counter keyCounter
	for index := range overflowCount * maxCountedKeys {
		if counter.add(strconv.Itoa(index), nil, 0); index%(overflowCount*maxCountedKeys/repeatCount) == 0 {
			counter.add("frequent", nil, 0)
		}
	}
	require.LessOrEqual(t, len(counter.current), maxCountedKeys)

	listed := counter.listMostFrequent(2, 10, keyCountPeriod)
	require.Len(t, listed, 1)
	require.InDelta(t, repeatCount, listed[0].Count, overflowCount)
	require.Empty(t, counter.listMostFrequent(1, 10, 2*keyCountPeriod))
}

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
