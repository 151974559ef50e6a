package coordinator

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// recovery is the state of a restarted coordinator, which cannot know whether
// its disk is old, while it collects the other coordinators' logs (M6).
type recovery struct {
	startedAt     time.Duration
	nextRequestAt time.Duration
	reports       map[uint64]*RaftLog
	// isFromRunning is set for each of reports whose sender ran Raft.
	isFromRunning map[uint64]bool
	awaitedNames  []string
	// declaredAt is when an operator last declared each Raft ID's disk lost (M19).
	declaredAt map[uint64]time.Duration
	// configurations caches listConfigurations for the selected log, which has configurationsKey.
	configurations    []messages.CoordinatorList
	configurationsKey logKey
	// lastMap is the map at the last entry of that log.
	lastMap *clustermap.Map
	// shownPositions has what each node has shown, by name (M29).
	shownPositions map[string]messages.Position
	// missingWitnessCount is how many more nodes must answer, once the logs suffice (M21).
	missingWitnessCount int
	// missingWitnessNames has those, if no other node can answer in their place (M29).
	missingWitnessNames []string
	// lacksCheckpoint is set while reports have arrived, but no log has the registry's checkpoint and shownPositions (M21, M29).
	lacksCheckpoint bool
	// emptyRaftVoters await an operator's declaration, because too few others have a log.
	emptyRaftVoters messages.CoordinatorList
	// refusesToRunAlone is set while this sole Raft voter may not start (M7).
	refusesToRunAlone bool
	// creationError keeps a coordinator that knows of two creations from starting (M7).
	creationError error
}

// logKey identifies the contents of a non-empty log without decoding them.
type logKey struct {
	snapshot                    *byte
	commit, lastIndex, lastTerm uint64
}

// getConfigurations decodes selected only if it differs from the log of the last call.
func (r *recovery) getConfigurations(selected *RaftLog) []messages.CoordinatorList {
	key := logKey{&selected.Snapshot[0], selected.Commit, selected.GetLastIndex(), selected.getTerm(selected.GetLastIndex())}
	if key != r.configurationsKey {
		r.configurations, r.configurationsKey = listConfigurations(selected), key
		r.lastMap = computeLastMap(selected)
	}
	return r.configurations
}

func (r *recovery) discardReports() {
	clear(r.reports)
	clear(r.isFromRunning)
	r.nextRequestAt = r.startedAt
}

// BeginRecovery leaves Raft and persists a new start number (M6, step 1).
func (c *Coordinator) BeginRecovery() {
	m := c.member
	c.stopRaft()
	c.recovery = &recovery{
		startedAt: m.Now.Monotonic, nextRequestAt: m.Now.Monotonic,
		reports: map[uint64]*RaftLog{}, isFromRunning: map[uint64]bool{}, declaredAt: map[uint64]time.Duration{},
		shownPositions: map[string]messages.Position{m.Config.Name: m.GetLatestPosition()},
	}
	next := c.Identity.Starts.GetStart(c.Identity.ID)
	next.Counter, next.Random = next.Counter+1, max(m.Config.Random.Uint64(), 1) // 0 marks a fence (M18).
	c.Identity.Starts = c.Identity.Starts.Merge(&messages.StartVector{Starts: []messages.Start{next}})
	c.StoreIdentity()
	if c.Log.GetLastIndex() > 0 {
		if _, err := c.Log.compactCommitted(); err != nil {
			m.Stop(err)
		}
	}
}

// tickRecovery requests the missing reports (M6, step 4).
func (c *Coordinator) tickRecovery() {
	m, r := c.member, c.recovery
	if m.Now.Monotonic < r.nextRequestAt {
		return
	}
	r.nextRequestAt = m.Now.Monotonic + m.Config.RetryInterval()/2
	configurations := c.tryFinishRecovery()
	if c.recovery == nil {
		return
	}
	// Reports that predate the registry can never suffice, so they are requested again.
	if _, hasCheckpoint := c.selectLog(); !hasCheckpoint {
		r.lacksCheckpoint = r.lacksCheckpoint || len(r.reports) > 0
		clear(r.reports)
		clear(r.isFromRunning)
	} else {
		r.lacksCheckpoint = false
	}
	recipients := slices.Concat(append(configurations, m.GetRegistry().Coordinators)...)
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		recipients = append(recipients, *c.findCoordinator(id))
	}
	r.awaitedNames = nil
	for index, recipient := range recipients {
		if recipient.ID == c.Identity.ID || recipients[:index].FindByID(recipient.ID) != nil {
			continue
		}
		if r.reports[recipient.ID] == nil {
			r.awaitedNames = append(r.awaitedNames, recipient.Name)
		}
		if c.needsReport(recipient.ID) {
			c.sendTo(&recipient, messages.LogRequestPayload, nil)
		}
	}
}

// needsReport is also true after a report, if the next may carry a declaration or a log, or come from a running coordinator.
func (c *Coordinator) needsReport(id uint64) bool {
	known := c.recovery.reports[id]
	return known == nil || known.GetLastIndex() == 0 || c.peers[id].isRunning && !c.recovery.isFromRunning[id]
}

// tryFinishRecovery starts Raft if the reports suffice (M6, steps 5 to 7). It
// returns the configurations from which reports are needed.
func (c *Coordinator) tryFinishRecovery() []messages.CoordinatorList {
	selected, isComplete := c.selectLog()
	if selected.GetLastIndex() == 0 {
		return nil
	}
	r := c.recovery
	configurations := r.getConfigurations(&selected)
	r.refusesToRunAlone, r.emptyRaftVoters, r.missingWitnessCount, r.missingWitnessNames = false, nil, 0, nil
	needsWitnesses, needsAllMembers := false, false
	for _, configuration := range configurations {
		if raftVoters := configuration.ListRaftVoters(); len(raftVoters) == 1 && raftVoters[0].ID == c.Identity.ID {
			r.refusesToRunAlone = !c.mayRunAlone(&selected)
		} else {
			active := c.Identity.Starts.ExcludeSuspended(raftVoters)
			isComplete = isComplete && (c.canSkipDeclared(raftVoters) || c.hasEnoughLogs(active))
			needsWitnesses = needsWitnesses || !c.hasRunningQuorum(active)
			needsAllMembers = needsAllMembers || c.lacksSpareLog(active)
		}
	}
	isComplete = isComplete && !r.refusesToRunAlone && r.creationError == nil
	if isComplete && (!needsAllMembers || c.hasHeardAllMembers()) && (!needsWitnesses || c.hasHeardWitnesses()) {
		c.finishRecovery(selected)
	}
	return configurations
}

// selectLog returns the highest log, with the highest commit index and term that
// the reports prove (M6, step 5). The registry's checkpoint and the shown positions are
// committed; hasCheckpoint is false if the log lacks one, and so cannot be the highest.
func (c *Coordinator) selectLog() (selected RaftLog, hasCheckpoint bool) {
	logsByID := maps.Clone(c.recovery.reports)
	logsByID[c.Identity.ID] = &c.Log
	// The bootstrap node's log comes last and so loses ties: after a second creation, its
	// first snapshot differs from the one that the others have adopted (M7).
	var logs []*RaftLog
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(logsByID))) {
		logs = append(logs, logsByID[id])
	}
	for _, log := range logs {
		if log.isHigherThan(&selected) {
			selected = *log
		}
	}
	for _, log := range logs {
		selected.RaiseCommit(log.Commit, log.getTerm(log.Commit))
		selected.Term = max(selected.Term, log.Term)
	}
	known := c.member.GetRegistry()
	hasCheckpoint = selected.RaiseCommit(known.Index, known.Term)
	for _, shown := range c.recovery.shownPositions {
		hasCheckpoint = selected.RaiseCommit(shown.Index, shown.Term) && hasCheckpoint
	}
	return selected, hasCheckpoint
}

// listConfigurations returns every configuration of a valid, non-empty log from
// its last committed checkpoint onward, pending ones included.
func listConfigurations(log *RaftLog) []messages.CoordinatorList {
	set := MustDecodeState(log.Snapshot).Coordinators
	committedCount := log.Commit - log.SnapshotIndex
	for _, entry := range log.Entries[:committedCount] {
		set.applyEntry(MustDecodeEntry(entry))
	}
	configurations := []messages.CoordinatorList{set.Marked.Coordinators, set.Current}
	for _, entry := range log.Entries[committedCount:] {
		if set.applyEntry(MustDecodeEntry(entry)) {
			configurations = append(configurations, set.Current)
		}
	}
	return configurations
}

// finishRecovery persists log and starts Raft (M6, step 7). The vote for itself
// keeps the coordinator from voting a second time in the highest term.
func (c *Coordinator) finishRecovery(log RaftLog) {
	m := c.member
	state, err := log.compactCommitted()
	if err != nil {
		m.Stop(err)
		return
	}
	c.Log, c.State, c.Applied = log, state, log.Commit
	c.Log.Vote = c.Identity.ID
	c.storeSnapshot()
	c.blockUntilSynced()
	m.Logger.Info("coordinator recovered its log", "raft_id", c.Identity.ID, "term", log.Term, "commit", log.Commit)
	c.StartRaft()
	// After a full restart there is no leader to wait for.
	c.CampaignAt = m.Now.Monotonic
	if len(c.State.Coordinators.Current) > 1 {
		c.CampaignAt += m.Config.ElectionTimeout/6 + m.DrawDuration(m.Config.ElectionTimeout/3)
	}
}

// MustDecodeState decodes a snapshot that has passed validateSnapshot.
func MustDecodeState(snapshot []byte) *State {
	state, err := decodeState(snapshot, math.MaxUint32)
	if err != nil {
		panic("membership: validated snapshot does not decode: " + err.Error())
	}
	return state
}

// IsRecovering reports whether the coordinator still collects logs, and so takes no part in Raft.
func (c *Coordinator) IsRecovering() bool { return c.recovery != nil }

// RecoveryStatus says what a recovery waits for. membership.Status documents the fields.
type RecoveryStatus struct {
	AwaitedNames, MissingWitnessNames  []string
	MissingWitnessCount                int
	HasOutdatedLogs, RefusesToRunAlone bool
	CreationError                      error
}

// DescribeRecovery requires IsRecovering.
func (c *Coordinator) DescribeRecovery() RecoveryStatus {
	r := c.recovery
	return RecoveryStatus{slices.Clone(r.awaitedNames), slices.Clone(r.missingWitnessNames), r.missingWitnessCount, r.lacksCheckpoint, r.refusesToRunAlone, r.creationError}
}
