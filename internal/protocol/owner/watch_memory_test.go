package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestFullNodeStoresNoTombstoneForWatch(t *testing.T) {
	c, _ := newClusterWithFullNode(t)
	watch := makeRequest(record.GetRevision())
	c.requireSuccess(c.call(nodeA, watch))
	watch.Key = "absent"
	require.ErrorContains(t, c.call(nodeA, watch).Err, "memory limit")
}
