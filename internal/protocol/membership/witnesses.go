package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Coordinators that all have old or empty disks agree with each other, so only other
// nodes can show that the cluster went on. Each stores the registry, which the leader
// therefore renews while the map changes (M21).

// witnessTimeoutLeases is for how many lease durations a recovery without a leader waits for all members.
const witnessTimeoutLeases = 2

// ErrOutdatedCoordinators reports that the coordinators lack a checkpoint that another node has stored (M21).
var ErrOutdatedCoordinators = errors.New("the coordinators' disks are older than another node's")

// countExpectedWitnesses returns the size of the cluster at the last entry of a valid, non-empty log.
func countExpectedWitnesses(log *raftLog) int {
	state := mustDecodeState(log.Snapshot)
	for _, entry := range log.Entries {
		_, _ = state.applyEntry(mustDecodeEntry(entry)) // An error stops the coordinator when the entry commits.
	}
	current := state.Map
	if current.Partitions[0].ConfigNumber == 0 {
		return max(len(current.Members), int(current.Settings.InitialNodeCount))
	}
	return len(current.Members)
}

// hasHeardWitnesses reports whether the other nodes have had the chance to show a newer
// registry: all of them, or after a timeout most. A leader vouches for its own.
func (c *coordinator) hasHeardWitnesses() bool {
	l, r := c.layer, c.recovery
	heardCount := len(l.discovery.addresses)
	if _, hasOwn := l.discovery.addresses[l.config.Name]; !hasOwn {
		heardCount++
	}
	if l.discovery.leader.Term != 0 || heardCount >= max(r.nodeCount, len(l.discovery.seeds)+1) {
		return true
	}
	r.missingWitnessCount = max(r.nodeCount/2+1-heardCount, 0)
	return r.missingWitnessCount == 0 && l.now.Monotonic-r.startedAt >= witnessTimeoutLeases*l.config.LeaseDuration
}

// witnessState is the leader's part of M21.
type witnessState struct {
	// checkpointMap is the map at the last checkpoint that this leader proposed, at checkpointAt.
	checkpointMap *clustermap.Map
	checkpointAt  time.Duration
	// forkRound is the first round that began while the log lacked the registry's checkpoint, or 0.
	forkRound uint64
}

// isCheckpointDue is true once the members have changed, and after CheckpointInterval for any other
// change. Each checkpoint costs every node a sync, so a series of changes shares one per lease.
func (d *leader) isCheckpointDue() bool {
	previous, current, elapsed := d.witnesses.checkpointMap, d.getMap(), d.layer.now.Monotonic-d.witnesses.checkpointAt
	if previous == nil || previous.LastIncarnation != current.LastIncarnation || len(previous.Members) != len(current.Members) {
		return previous == nil || elapsed >= d.layer.config.LeaseDuration*time.Duration(current.GetSizeFactor())
	}
	return previous.Epoch != current.Epoch && elapsed >= d.layer.config.CheckpointInterval
}

// proposeCheckpoint commits the registry that follows a change of coordinators.
func (d *leader) proposeCheckpoint() {
	d.witnesses.checkpointMap, d.witnesses.checkpointAt = d.getMap(), d.layer.now.Monotonic
	d.propose(&command{Kind: checkpointCommand})
}

// renewRegistry restates the leader's own entry, which is followed by a checkpoint. It
// does not delay the promotion of a learner, which has a checkpoint too.
func (d *leader) renewRegistry() {
	set := &d.coordinator.state.Coordinators
	own := set.Current.findByID(d.coordinator.identity.ID)
	if own != nil && d.isCheckpointDue() && len(set.Current.listRaftVoters()) == len(set.Current) {
		change := coordinatorChange{CheckpointIndex: set.Marked.Index, Coordinator: *own}
		_ = d.coordinator.node.ProposeConfChange(change.toConfChange(d.getMap().GetFormatVersion()))
	}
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
		d.stopAsOutdated(d.layer.discovery.registry.Index)
	}
	return isForked
}

// showStoredRegistry precedes the first join of a process, because a fork may have replaced that registry with one of a higher index.
func (l *Layer) showStoredRegistry() {
	if stored := l.discovery.storedRegistry; l.stats.Joins == 0 && stored.Index != 0 && stored.Index < l.discovery.registry.Index {
		l.host.Send(l.discovery.leader.Address, &discoveryMessage{Name: l.config.Name, Registry: stored})
	}
}

// stopIfContradicted stops the node if it has committed another entry in place of the checkpoint of shown.
func (d *leader) stopIfContradicted(shown *registry) {
	if log := d.coordinator.log; shown.Index <= log.Commit && !log.raiseCommit(shown.Index, shown.Term) {
		d.stopAsOutdated(shown.Index)
	}
}

func (d *leader) stopAsOutdated(missingIndex uint64) {
	d.layer.Stop(fmt.Errorf("%w: their log lacks entry %d; start them on their current disks, or restore a backup into a new cluster",
		ErrOutdatedCoordinators, missingIndex))
}
