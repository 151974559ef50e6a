package roamkv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

// ClusterTime returns the time by which records and locks expire. Compare
// [Record.ExpiresAt] and [Lock.ExpiresAt] with it rather than with [time.Now], which
// differs if this machine's clock is wrong. It waits only just after a join or a
// step of that clock. Once the node has been cut off for 5 s, it waits like an operation,
// and then fails with [ErrUnavailable].
func (n *Node) ClusterTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := n.internal.WithDefaultTimeout(ctx)
	defer cancel()
	for {
		now, err := n.internal.WaitForClusterTime(ctx)
		if !errors.Is(err, node.ErrIsolated) {
			return now, err
		}
		if err := n.internal.WaitForEndOfIsolation(ctx); err != nil {
			return time.Time{}, fmt.Errorf("wait for cluster time on an isolated node: %w", err)
		}
	}
}
