package membership

import (
	"errors"
	"fmt"
	"time"
)

// Coordinators that all have old or empty disks agree with each other, so only other
// nodes can show that the cluster went on. Each stores the registry, which the leader
// therefore renews while the map changes (M21).

// witnessTimeoutLeases is for how many lease durations a recovery without a leader waits for other nodes.
const witnessTimeoutLeases = 2

// ErrOutdatedCoordinators reports that the coordinators lack a checkpoint that another node has stored (M21).
var ErrOutdatedCoordinators = errors.New("the coordinators' disks are older than another node's")

// hasHeardWitnesses reports whether the other nodes of a cluster of nodeCount have had the
// chance to show a newer registry. A leader vouches for its own.
func (c *coordinator) hasHeardWitnesses(nodeCount int) bool {
	l := c.layer
	heardCount := len(l.discovery.addresses)
	if _, hasOwn := l.discovery.addresses[l.config.Name]; hasOwn {
		heardCount--
	}
	return l.discovery.leader.Term != 0 || heardCount >= max(nodeCount-1, len(l.discovery.seeds)) ||
		l.now.Monotonic-c.recovery.startedAt >= witnessTimeoutLeases*l.config.LeaseDuration
}

// witnessState is the leader's part of M21.
type witnessState struct {
	// checkpointEpoch is the epoch of the last checkpoint that this leader proposed.
	checkpointEpoch  uint64
	nextCheckpointAt time.Duration
	// forkRound is the first round that began while the log lacked the registry's checkpoint, or 0.
	forkRound uint64
}

// proposeCheckpoint restates the leader's own entry, which every release follows with a checkpoint.
func (d *leader) proposeCheckpoint() {
	l, c, w := d.layer, d.coordinator, &d.witnesses
	own := c.state.Coordinators.Current.findByID(c.identity.ID)
	if own == nil || l.now.Monotonic < w.nextCheckpointAt || d.getMap().Epoch == w.checkpointEpoch {
		return
	}
	w.checkpointEpoch, w.nextCheckpointAt = d.getMap().Epoch, l.now.Monotonic+l.config.CheckpointInterval
	change := coordinatorChange{CheckpointIndex: c.state.Coordinators.Marked.Index, Coordinator: *own}
	_ = c.node.ProposeConfChange(change.toConfChange(d.getMap().GetFormatVersion()))
}

// noteMissingCheckpoint runs when a round has begun.
func (d *leader) noteMissingCheckpoint() {
	log, known := d.coordinator.log, &d.layer.discovery.registry
	if d.witnesses.forkRound == 0 && !log.raiseCommit(known.Index, known.Term) {
		d.witnesses.forkRound = d.rounds.started
	}
}

// stopIfForked runs when a round has finished, and reports whether it stopped the node. A
// deposed leader may lack a checkpoint too, but cannot finish a round that began after its commit.
func (d *leader) stopIfForked() bool {
	isForked := d.witnesses.forkRound != 0 && d.rounds.finished >= d.witnesses.forkRound
	if isForked {
		d.layer.Stop(fmt.Errorf("%w: their log lacks entry %d; start them on their current disks, or restore a backup into a new cluster",
			ErrOutdatedCoordinators, d.layer.discovery.registry.Index))
	}
	return isForked
}
