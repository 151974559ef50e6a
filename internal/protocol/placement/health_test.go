package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A probe may have to diagnose a new map, within the timeout of a load balancer.
func TestAdviceIsNotFormattedForEachPartition(t *testing.T) {
	const partitionCount = 256
	c := newSettledCluster(t, 3, 1, partitionCount)
	c.expel("n1", "n2")
	require.Len(t, Diagnose(c.current).Waiting[0].Partitions, partitionCount)
	require.Less(t, testing.AllocsPerRun(10, func() { listWaiting(c.current, c.current) }), float64(partitionCount))
}
