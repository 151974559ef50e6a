package command

import (
	"errors"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// A WATCH of an absent key stores a tombstone until a purge (O23). These limits, for all
// read-only clients of a server together, keep them from filling the voters with those.
const (
	readOnlyTombstonesPerSecond = 100
	readOnlyTombstoneBurst      = 1000
)

var errWatchRate = node.WrapUnavailable(errors.New("clients that may only read have watched too many absent keys"))

// checkWatchRate precedes a WATCH, whose key is not yet known to be absent.
func (c *client) checkWatchRate() error {
	if c.GetRole() == access.RoleReadOnly && c.service.readOnlyTombstones.Tokens() < 1 {
		return errWatchRate
	}
	return nil
}

func (c *client) chargeAbsentWatch() {
	if c.GetRole() == access.RoleReadOnly {
		c.service.readOnlyTombstones.Reserve()
	}
}
