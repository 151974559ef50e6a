package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFormat5PartitionWithOnlyEmptyDisksAdvisesBackup(t *testing.T) {
	c := newFormat5Cluster(t, 3, 1)
	c.expel(threeNodes...)
	c.join(threeNodes...)
	c.apply(Input{LostDisks: threeNodes})
	for _, source := range c.findIncarnations(threeNodes...) {
		c.planner.RecordSync(c.current, source, 0, c.current.Partitions[0].ConfigNumber, true)
	}
	for end := c.now + time.Second; c.now < end; {
		c.apply(Input{})
	}

	waiting := Diagnose(c.current).Waiting
	require.Len(t, waiting, len(threeNodes))
	require.Contains(t, waiting[0].Advice, "restore a backup")
}
