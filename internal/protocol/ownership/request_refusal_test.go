package ownership

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

func (c *testCluster) incrementWithToken(node clustermap.Incarnation, id string, token uint64) error {
	request := makeRequestWithID(id, record.Increment(1))
	request.Token = token
	return c.call(node, request).Err
}

// The limits cover every position within the two entries of a refusal.
func TestRefusalByKeyThatFillsLogDoesNotFenceHandle(t *testing.T) {
	for maxLogBytes := 400; maxLogBytes <= 520; maxLogBytes += 10 {
		c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = maxLogBytes })
		token, refusedCount := c.acquire(nodeA).Token(), 0
		for errors.Is(c.incrementWithToken(nodeB, strconv.Itoa(refusedCount), clientapi.RepeatOnlyToken), clientapi.ErrFenced) {
			refusedCount++
			require.Less(t, refusedCount, 100)
		}

		require.NotZero(t, refusedCount)
		for index := range refusedCount {
			require.ErrorIs(t, c.incrementWithToken(nodeA, strconv.Itoa(index), token), record.ErrCursorRequired)
		}
		require.NoError(t, c.incrementWithToken(nodeA, strconv.Itoa(refusedCount), token), "a retryable refusal has no effect")
	}
}

func TestAppliedIDsLeaveRefusalsFinalUntilLogIsFull(t *testing.T) {
	const maxLogBytes = 1000
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = maxLogBytes })
	token, appliedCount := c.acquire(nodeA).Token(), 0
	for ; len(c.stored[testKey].Log.Data) < maxLogBytes*3/4; appliedCount++ {
		require.NoError(t, c.incrementWithToken(nodeA, strconv.Itoa(appliedCount), token))
	}

	require.ErrorIs(t, c.incrementWithToken(nodeB, "fenced", token), clientapi.ErrFenced)
	var err error
	for id := "fenced"; !errors.Is(err, clientapi.ErrUnavailable); id += "+" {
		require.Less(t, len(id), 100)
		err = c.incrementWithToken(nodeB, id, token)
	}

	require.InDelta(t, maxLogBytes, len(c.stored[testKey].Log.Data), 50)
	for _, node := range []clustermap.Incarnation{nodeA, nodeB} {
		require.NoError(t, c.incrementWithToken(node, "0", token))
		require.ErrorIs(t, c.incrementWithToken(node, "fenced", token), clientapi.ErrFenced)
	}
	require.Equal(t, strconv.Itoa(appliedCount), c.execute(nodeA, record.Get()).Value)
}

func TestLimitOfRefusalsOutlastsMove(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 1000 })
	token := c.acquire(nodeA).Token()
	for index := 0; errors.Is(c.incrementWithToken(nodeB, strconv.Itoa(index), token), clientapi.ErrFenced); index++ {
		require.Less(t, index, 100)
	}

	token = c.acquire(nodeC).Token()

	require.ErrorIs(t, c.incrementWithToken(nodeB, "late", token), clientapi.ErrUnavailable)
	require.NoError(t, c.incrementWithToken(nodeC, "late", token))
	require.NoError(t, c.incrementWithToken(nodeB, "late", token))
	require.Equal(t, "1", c.execute(nodeC, record.Get()).Value)
}

func TestRefusalByKeyIsRetryableIfEarlierReleaseMayHaveDecided(t *testing.T) {
	for name, test := range map[string]struct {
		ownerFormat  uint32
		isAnswerLost bool
		expected     error
	}{
		"earlier release": {4, false, clientapi.ErrUnavailable},
		"upgraded owner":  {5, false, clientapi.ErrFenced},
		"replayed batch":  {5, true, clientapi.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.setFormat(4)
			c.clusterMap.FindMember(nodeA).MaxFormatVersion = test.ownerFormat
			token := c.acquire(nodeA).Token()
			require.NoError(t, c.incrementWithToken(nodeA, "applied", token))
			request := makeRequestWithID("new", record.Increment(1))
			request.Token = clientapi.RepeatOnlyToken

			repeat := c.submit(nodeB, request)
			if test.isAnswerLost {
				c.intercept(kindAnswer)
			}
			c.runFor(3 * time.Second)

			require.ErrorIs(t, repeat.Err, test.expected)
			require.NoError(t, c.incrementWithToken(nodeB, "applied", clientapi.RepeatOnlyToken))
			require.ErrorIs(t, c.incrementWithToken(nodeB, "other", token), clientapi.ErrFenced)
		})
	}
}
