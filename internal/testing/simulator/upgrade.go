package simulator

import (
	"errors"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// upgradeRate is the share of the schedules with overlapping faults whose cluster
// begins in an earlier format, and raises it among the faults (M12).
const upgradeRate = 0.3

// configureForUpgrade is configure for a cluster that a former release has created.
// It starts up to two nodes with that release. All later processes run the current one.
func (c *cluster) configureForUpgrade(chosen settings) (outdated []*process) {
	membership := &chosen.config.Membership
	membership.MaxFormatVersion = drawOne[uint32](c.random, wire.MinVersion, wire.MinVersion, wire.Version-1)
	if membership.MaxFormatVersion == wire.MinVersion {
		chosen.counterBits = 0
	}
	membership.FormatRaiseDelay = c.drawDuration(0, chosen.faultPhase/2)
	c.configure(chosen)
	for range drawOne(c.random, 0, 1, 1, 2) {
		c.startNode(drawOne(c.random, c.nodes...))
	}
	c.settings.config.Membership.MaxFormatVersion = wire.Version
	outdated = c.listProcesses()
	for _, p := range outdated {
		// The format can rise before p has joined a forming cluster.
		c.schedule(convergenceTimeout/4, func() {
			if !p.isDead && errors.Is(p.core.Status().FatalError, wire.ErrNewerFormat) {
				c.stopNode(p.node, false)
				c.startNode(p.node)
			}
		})
	}
	return outdated
}

// scheduleUpgrades restarts each of outdated that no other fault has stopped by then.
func (j *injector) scheduleUpgrades(outdated []*process) {
	for _, p := range outdated {
		j.scheduleInRound(j.drawDuration(0, j.settings.faultPhase/2), func() {
			if !p.isDead {
				j.tracef("%s is upgraded", p.node.name)
				j.restart(p.node, false)
			}
		})
	}
}
