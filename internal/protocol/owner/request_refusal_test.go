package owner

import (
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

func (c *testCluster) incrementWithToken(node clustermap.Incarnation, id string, token uint64) error {
	request := makeRequestWithID(id, record.Increment(1))
	request.AsExecute().Token = token
	return c.call(node, request).Err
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
