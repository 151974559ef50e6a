package standby

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// BeginRestore returns a new Settings.RestoreID, once no overwrite with an earlier one can commit (Q5).
// Before format 7 it changes nothing, and returns 0. The node must have a map.
func (c *Controller) BeginRestore(ctx context.Context) (restoreID uint64, err error) {
	if c.host.Core.Map().GetFormatVersion() < wire.Format7 {
		return 0, nil
	}
	ctx, cancel := c.host.WithDefaultTimeout(ctx)
	defer cancel()
	restoreID = rand.Uint64() | 1
	err = c.host.WaitUntil(ctx, func() bool {
		previousID := c.host.Core.Map().Settings.RestoreID
		if previousID != restoreID {
			c.host.RequestSettings(membership.SettingsRequest{PreviousRestoreID: previousID, NextRestoreID: restoreID})
		}
		return previousID == restoreID
	})
	if err != nil {
		return 0, fmt.Errorf("the leader has not confirmed the start of the restore: %w", err)
	}
	return restoreID, c.waitForMirrorFence(ctx)
}

// EndRestore lets clients in, and returns once this node serves them. run, which may be nil, must have
// committed every record of the awaited backup. It is safe to repeat. The node must have a map.
func (c *Controller) EndRestore(ctx context.Context, run *clustermap.RestoreRun) error {
	ctx, cancel := c.host.WithDefaultTimeout(ctx)
	defer cancel()
	return c.requestUntil(ctx, membership.SettingsRequest{EndsRestore: true, Run: run}, func(current *clustermap.Map) (bool, error) {
		if current.Settings.AwaitedBackup == "" {
			return c.host.Core.ServesClients(), nil
		}
		return false, current.CheckRestoreRun(run)
	})
}
