package leader

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// witnessState is the leader's part of M21.
type witnessState struct {
	// checkpointMap is the map at the last checkpoint that this leader proposed, at checkpointAt.
	checkpointMap *clustermap.Map
	checkpointAt  time.Duration
	// forkRound is the first round that began while the log lacked the committed entry at missingIndex, or 0.
	forkRound, missingIndex uint64
}

// isCheckpointDue is true once the members have changed, and after CheckpointInterval for any other
// change. Each checkpoint costs every node a sync, so a series of changes shares one per lease.
func (l *Leader) isCheckpointDue() bool {
	previous, current, elapsed := l.witnesses.checkpointMap, l.getMap(), l.member.Now.Monotonic-l.witnesses.checkpointAt
	if previous == nil || previous.LastIncarnation != current.LastIncarnation || len(previous.Members) != len(current.Members) {
		return previous == nil || elapsed >= l.member.Config.LeaseDuration*time.Duration(current.GetSizeFactor())
	}
	return previous.Epoch != current.Epoch && elapsed >= l.member.Config.CheckpointInterval
}

// proposeCheckpoint commits the registry that follows a change of coordinators.
func (l *Leader) proposeCheckpoint() {
	l.witnesses.checkpointMap, l.witnesses.checkpointAt = l.getMap(), l.member.Now.Monotonic
	l.Propose(&messages.Command{Kind: messages.CheckpointCommand})
}

// renewRegistry restates the leader's own entry, which is followed by a checkpoint. It
// does not delay the promotion of a learner, which has a checkpoint too.
func (l *Leader) renewRegistry() {
	set := &l.coordinator.State.Coordinators
	own := set.Current.FindByID(l.coordinator.Identity.ID)
	if own != nil && l.isCheckpointDue() && len(set.Current.ListRaftVoters()) == len(set.Current) {
		change := coordinator.Change{CheckpointIndex: set.Marked.Index, Coordinator: *own}
		_ = l.coordinator.Node.ProposeConfChange(change.ToConfChange(l.getMap().GetFormatVersion()))
	}
}

// noteMissingCheckpoint runs when a round has begun.
func (l *Leader) noteMissingCheckpoint() {
	known := l.member.GetRegistry()
	l.noteCommittedEntry(messages.Position{Index: known.Index, Term: known.Term}, l.rounds.started)
}

// NoteShownPosition takes the position that a node has stored (M29).
func (l *Leader) NoteShownPosition(shown messages.Position) {
	l.noteCommittedEntry(shown, l.rounds.started+1)
}

// noteCommittedEntry takes an entry that committed before round begins.
func (l *Leader) noteCommittedEntry(committed messages.Position, round uint64) {
	if log := l.coordinator.Log; l.witnesses.forkRound == 0 && !log.RaiseCommit(committed.Index, committed.Term) {
		l.witnesses.forkRound, l.witnesses.missingIndex = round, committed.Index
	}
}

// stopIfForked runs when a round has finished, and reports whether it stopped the node. A
// deposed leader may lack a checkpoint too, but cannot finish a round that began after its commit.
func (l *Leader) stopIfForked() bool {
	isForked := l.witnesses.forkRound != 0 && l.rounds.finished >= l.witnesses.forkRound
	if isForked {
		l.stopAsOutdated(l.witnesses.missingIndex)
	}
	return isForked
}

// StopIfContradicted stops the node if it has committed another entry in place of the checkpoint of shown.
func (l *Leader) StopIfContradicted(shown *messages.Registry) {
	if log := l.coordinator.Log; shown.Index <= log.Commit && !log.RaiseCommit(shown.Index, shown.Term) {
		l.stopAsOutdated(shown.Index)
	}
}

func (l *Leader) stopAsOutdated(missingIndex uint64) {
	l.member.Stop(fmt.Errorf("%w: their log lacks entry %d; start them on their current disks, or restore a backup into a new cluster",
		member.ErrOutdatedCoordinators, missingIndex))
}
