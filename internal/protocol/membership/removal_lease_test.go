package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestRemovalOutlastsLongLease(t *testing.T) {
	const leaseDuration = 10 * time.Second
	c := startCluster(t, 7)
	c.updateParameters(clustermap.Parameters{LeaseDuration: leaseDuration})
	c.run(leaseDuration)
	var results []error
	c.findLeader().layer.RemoveNode(c.listPlainMembers()[0].name, clientapi.RemoveOnly, func(err error) { results = append(results, err) })
	c.run(4 * leaseDuration)

	require.Len(t, results, 1)
	require.ErrorIs(t, results[0], clientapi.ErrNodeRunning)
}
