package membership

import (
	"maps"
	"math"
	"slices"
	"time"
)

// recovery is the state of a restarted coordinator, which cannot know whether
// its disk is old, while it collects the other coordinators' logs (M6).
type recovery struct {
	startedAt     time.Duration
	nextRequestAt time.Duration
	reports       map[uint64]*raftLog
	// isFromRunning is set for each of reports whose sender ran Raft.
	isFromRunning map[uint64]bool
	awaitedNames  []string
	// declaredAt is when an operator last declared each Raft ID's disk lost (M19).
	declaredAt map[uint64]time.Duration
	// configurations caches listConfigurations for the selected log, which has configurationsKey.
	configurations    []coordinatorList
	configurationsKey logKey
	// nodeCount is the size of the cluster according to that log.
	nodeCount int
	// missingWitnessCount is how many more of them must answer, once the logs suffice (M21).
	missingWitnessCount int
	// lacksCheckpoint is set while reports have arrived, but no log has the registry's checkpoint (M21).
	lacksCheckpoint bool
	// emptyRaftVoters await an operator's declaration, because too few others have a log.
	emptyRaftVoters coordinatorList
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
func (r *recovery) getConfigurations(selected *raftLog) []coordinatorList {
	key := logKey{&selected.Snapshot[0], selected.Commit, selected.getLastIndex(), selected.getTerm(selected.getLastIndex())}
	if key != r.configurationsKey {
		r.configurations, r.configurationsKey = listConfigurations(selected), key
		r.nodeCount = countExpectedWitnesses(selected)
	}
	return r.configurations
}

func (r *recovery) discardReports() {
	clear(r.reports)
	clear(r.isFromRunning)
	r.nextRequestAt = r.startedAt
}

// beginRecovery leaves Raft and persists a new start number (M6, step 1).
func (c *coordinator) beginRecovery() {
	l := c.layer
	c.stopRaft()
	c.recovery = &recovery{
		startedAt: l.now.Monotonic, nextRequestAt: l.now.Monotonic,
		reports: map[uint64]*raftLog{}, isFromRunning: map[uint64]bool{}, declaredAt: map[uint64]time.Duration{},
	}
	next := c.identity.Starts.getStart(c.identity.ID)
	next.Counter, next.Random = next.Counter+1, max(l.config.Random.Uint64(), 1) // 0 marks a fence (M18).
	c.identity.Starts = c.identity.Starts.merge(&startVector{Starts: []start{next}})
	c.storeIdentity()
	if c.log.getLastIndex() > 0 {
		if _, err := c.log.compactCommitted(); err != nil {
			l.Stop(err)
		}
	}
}

// tickRecovery requests the missing reports (M6, step 4).
func (c *coordinator) tickRecovery() {
	l, r := c.layer, c.recovery
	if l.now.Monotonic < r.nextRequestAt {
		return
	}
	r.nextRequestAt = l.now.Monotonic + l.config.retryInterval()/2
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
	recipients := slices.Concat(append(configurations, l.discovery.registry.Coordinators)...)
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		recipients = append(recipients, *c.findCoordinator(id))
	}
	r.awaitedNames = nil
	for index, recipient := range recipients {
		if recipient.ID == c.identity.ID || recipients[:index].findByID(recipient.ID) != nil {
			continue
		}
		if r.reports[recipient.ID] == nil {
			r.awaitedNames = append(r.awaitedNames, recipient.Name)
		}
		if c.needsReport(recipient.ID) {
			c.sendTo(&recipient, logRequestPayload, nil)
		}
	}
}

// needsReport is also true after a report, if the next may carry a declaration or a log, or come from a running coordinator.
func (c *coordinator) needsReport(id uint64) bool {
	known := c.recovery.reports[id]
	return known == nil || known.getLastIndex() == 0 || c.peers[id].isRunning && !c.recovery.isFromRunning[id]
}

// tryFinishRecovery starts Raft if the reports suffice (M6, steps 5 to 7). It
// returns the configurations from which reports are needed.
func (c *coordinator) tryFinishRecovery() []coordinatorList {
	selected, isComplete := c.selectLog()
	if selected.getLastIndex() == 0 {
		return nil
	}
	r := c.recovery
	configurations := r.getConfigurations(&selected)
	r.refusesToRunAlone, r.emptyRaftVoters, r.missingWitnessCount = false, nil, 0
	needsWitnesses := false
	for _, configuration := range configurations {
		if raftVoters := configuration.listRaftVoters(); len(raftVoters) == 1 && raftVoters[0].ID == c.identity.ID {
			r.refusesToRunAlone = !c.mayRunAlone(&selected)
		} else {
			active := c.identity.Starts.excludeSuspended(raftVoters)
			isComplete = isComplete && (c.canSkipDeclared(raftVoters) || c.hasEnoughLogs(active))
			needsWitnesses = needsWitnesses || !c.hasRunningQuorum(active)
		}
	}
	if isComplete && !r.refusesToRunAlone && r.creationError == nil && (!needsWitnesses || c.hasHeardWitnesses()) {
		c.finishRecovery(selected)
	}
	return configurations
}

// selectLog returns the highest log, with the highest commit index and term that
// the reports prove (M6, step 5). The registry proves that its checkpoint is
// committed; hasCheckpoint is false if the log lacks it, and so cannot be the highest.
func (c *coordinator) selectLog() (selected raftLog, hasCheckpoint bool) {
	logsByID := maps.Clone(c.recovery.reports)
	logsByID[c.identity.ID] = &c.log
	// The bootstrap node's log comes last and so loses ties: after a second creation, its
	// first snapshot differs from the one that the others have adopted (M7).
	var logs []*raftLog
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(logsByID))) {
		logs = append(logs, logsByID[id])
	}
	for _, log := range logs {
		if log.isHigherThan(&selected) {
			selected = *log
		}
	}
	for _, log := range logs {
		selected.raiseCommit(log.Commit, log.getTerm(log.Commit))
		selected.Term = max(selected.Term, log.Term)
	}
	known := &c.layer.discovery.registry
	hasCheckpoint = selected.raiseCommit(known.Index, known.Term)
	return selected, hasCheckpoint
}

// listConfigurations returns every configuration of a valid, non-empty log from
// its last committed checkpoint onward, pending ones included.
func listConfigurations(log *raftLog) []coordinatorList {
	set := mustDecodeState(log.Snapshot).Coordinators
	committedCount := log.Commit - log.SnapshotIndex
	for _, entry := range log.Entries[:committedCount] {
		set.applyEntry(mustDecodeEntry(entry))
	}
	configurations := []coordinatorList{set.Marked.Coordinators, set.Current}
	for _, entry := range log.Entries[committedCount:] {
		if set.applyEntry(mustDecodeEntry(entry)) {
			configurations = append(configurations, set.Current)
		}
	}
	return configurations
}

// finishRecovery persists log and starts Raft (M6, step 7). The vote for itself
// keeps the coordinator from voting a second time in the highest term.
func (c *coordinator) finishRecovery(log raftLog) {
	l := c.layer
	state, err := log.compactCommitted()
	if err != nil {
		l.Stop(err)
		return
	}
	c.log, c.state, c.applied = log, state, log.Commit
	c.log.Vote = c.identity.ID
	l.rewriteLog()
	c.blockUntilSynced()
	l.logger.Info("coordinator recovered its log", "raft_id", c.identity.ID, "term", log.Term, "commit", log.Commit)
	l.installFullMap(c.state.Map)
	c.startRaft()
	// After a full restart there is no leader to wait for.
	c.campaignAt = l.now.Monotonic
	if len(c.state.Coordinators.Current) > 1 {
		c.campaignAt += l.config.ElectionTimeout/6 + l.drawDuration(l.config.ElectionTimeout/3)
	}
}

// mustDecodeState decodes a snapshot that has passed validateSnapshot.
func mustDecodeState(snapshot []byte) *replicatedState {
	state, err := decodeState(snapshot, math.MaxUint32)
	if err != nil {
		panic("membership: validated snapshot does not decode: " + err.Error())
	}
	return state
}
