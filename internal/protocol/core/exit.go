package core

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// ExitWatcher is the memory that a node shares with the process that reports its
// exit (M13). Its methods must not block.
type ExitWatcher interface {
	// SetPlan replaces the plan. Calls do not overlap.
	SetPlan(plan membership.ExitPlan)
	// IsRevoked must be true from before the notice of incarnation is sent. Every
	// lease check calls it, on any goroutine.
	IsRevoked(incarnation clustermap.Incarnation) bool
}

func (c *Core) isRevoked(self clustermap.Incarnation) bool {
	return c.config.ExitWatcher != nil && c.config.ExitWatcher.IsRevoked(self)
}

// updateExitWatcher passes on a new plan, and makes a running node whose lease was
// revoked join again. It requires the control mutex.
func (c *Core) updateExitWatcher() {
	if c.config.ExitWatcher == nil {
		return
	}
	if plan, hasChanged := c.control.layer.TakeExitPlan(); hasChanged {
		c.config.ExitWatcher.SetPlan(plan)
	}
	if self := c.announced.Load().self; self != 0 && c.isRevoked(self) {
		c.control.layer.ReportRevocation()
	}
}
