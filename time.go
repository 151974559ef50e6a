package roamkv

import (
	"context"
	"time"
)

// ClusterTime returns the time by which records and locks expire. Compare
// [Record.ExpiresAt] and [Lock.ExpiresAt] with it rather than with [time.Now], which
// differs if this machine's clock is wrong. It waits only just after a join or a
// step of that clock.
func (n *Node) ClusterTime(ctx context.Context) (time.Time, error) {
	return n.internal.WaitForClusterTime(ctx)
}
