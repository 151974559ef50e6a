package simulator

import (
	"fmt"
	"iter"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// A broken rule usually needs several more faults to break a promise. So the files
// rules_*.go check the rules of docs/protocol directly, on the inputs and outputs of
// each step of a process. They draw no random numbers.

// ruleChecker checks some rules on the steps of one process.
type ruleChecker interface{ checkStep(s *step) }

func newRuleCheckers(p *process) []ruleChecker {
	logOwner := newLogOwnerRules(p)
	return []ruleChecker{
		streamRules{p, map[numberedStream]uint64{}}, frameRules{p}, newVoterRules(p), newCopyRules(p), newQuorumRules(p), newFlowRules(p), newTransferRules(p),
		newRequestRules(p), newLeaseRules(p), &coordinatorRules{process: p}, newMemberTimeRules(p), &leaderTimeRules{process: p},
		newSlewRules(p), newAcquireRules(p), newReportRules(p), logOwner, newEntryRules(logOwner), newHolderRules(p), tailRules{p}, purgeRules{p},
		eventRules{p}, floorRules{p, map[keySequence]int64{}}, slowMemberRules{p}, &renewalRules{process: p}, &memoryRules{process: p},
	}
}

// step is one call into a core.
type step struct {
	// dropsData is set if the process has lost contact with its cluster (M20).
	dropsData bool
	// index rises from 1 in each process.
	index int
	// now is read after the call, and startedAt before it if it receives a frame.
	startedAt, now clock.Instant
	before, after  processState

	// At most one input is set. tickStatus follows a tick of membership.
	received   *packet
	submitted  *attempt
	isDataTick bool
	tickStatus *membership.Status

	sent      []*packet
	completed []*attempt
	// confirmedReads have returned without a request.
	confirmedReads []*attempt
	mutations      []storeMutation
	logged         []sentEntry
	// notifiedKeys have had a change notice.
	notifiedKeys  []string
	scanPageCount int
	logWrite      *membership.LogWrite
}

// processState is the state of the data layers between two steps.
type processState struct {
	self clustermap.Incarnation
	// installed is nil before the first map.
	installed         *clustermap.Map
	hasUninstalledMap bool
	owned             []owner.OwnedRecord
}

// storeMutation changes the copy of key or, if that is empty, the sync mark.
type storeMutation struct {
	// keepsVersion is set if the store had that version already (F8).
	keepsVersion bool
	partition    clustermap.PartitionID
	position     uint64
	key          string
	// header is that of the stored or removed copy.
	header                     versioned.Header
	isRemoval                  bool
	previousSyncMark, syncMark uint64
}

// erasedFlag is set in the sync mark that follows the erasure of stale data (R6).
const erasedFlag = 1 << 62

func (m *storeMutation) isErasure() bool { return m.syncMark&erasedFlag != 0 && !m.keepsSyncMark() }

// keepsSyncMark is also true if the mutation only flags the mark of an old disk (R8).
func (m *storeMutation) keepsSyncMark() bool {
	return m.syncMark == m.previousSyncMark || m.syncMark == m.previousSyncMark|erasedFlag
}

func (s *step) erasesPartition(partition clustermap.PartitionID) bool {
	return slices.ContainsFunc(s.mutations, func(mutation storeMutation) bool { return mutation.partition == partition && mutation.isErasure() })
}

func (s *processState) findOwned(key string) (owned owner.OwnedRecord, found bool) {
	if index := slices.IndexFunc(s.owned, func(owned owner.OwnedRecord) bool { return owned.Key == key }); index >= 0 {
		return s.owned[index], true
	}
	return owned, false
}

func (s *processState) hasSequence(key string, sequence uint64) bool {
	owned, _ := s.findOwned(key)
	return owned.Sequence == sequence
}

func (s *processState) getPartition(key string) *clustermap.Partition {
	return s.installed.Partitions[s.installed.HashKey(key)]
}

// installsMap reports whether the step may also have handled frames that waited for a map.
func (s *step) installsMap() bool { return s.before.hasUninstalledMap && !s.after.hasUninstalledMap }

// getReceived returns the message that the step received, or nil.
func (s *step) getReceived() wire.Message {
	if s.received == nil {
		return nil
	}
	return s.received.message
}

// listSent iterates over the messages of type M that s has sent.
func listSent[M wire.Message](s *step) iter.Seq2[*packet, M] {
	return func(yield func(*packet, M) bool) {
		for _, sent := range s.sent {
			if message, matches := sent.message.(M); matches && !yield(sent, message) {
				return
			}
		}
	}
}

// listWrites iterates over the keys and the copies, perhaps without values, that s has sent to voters or logged.
func (s *step) listWrites() iter.Seq2[string, *versioned.Copy] {
	return func(yield func(string, *versioned.Copy) bool) {
		for _, write := range listSent[*replication.WriteRequest](s) {
			if !yield(write.Key, &write.Copy) {
				return
			}
		}
		for index := range s.logged {
			if !yield(s.logged[index].Key, &s.logged[index].Copy) {
				return
			}
		}
	}
}

// finishStep runs the checks, and begins the next step.
func (p *process) finishStep() {
	s := &p.step
	s.now, s.after = p.core.Now(), processState{p.core.Self(), s.before.installed, p.core.HasUninstalledMap(), p.core.ListOwned()}
	s.dropsData = s.received != nil && s.received.getKind() >= wire.FirstReplicationKind && !p.core.HasContact()
	if !s.after.hasUninstalledMap {
		s.after.installed = p.core.Map()
	}
	p.cluster.invariants.checkProcess(p)
	for _, checker := range p.ruleCheckers {
		checker.checkStep(s)
	}
	*s = step{index: s.index + 1, before: s.after, sent: s.sent[:0], completed: s.completed[:0], mutations: s.mutations[:0]}
}

// failRule ends the run. format continues a sentence whose subject is p.
func (p *process) failRule(ruleID, format string, arguments ...any) {
	p.cluster.fail("%s: %s %s", ruleID, p.node.name, fmt.Sprintf(format, arguments...))
}

// storeIfAbsent returns the first value that was stored under key.
func storeIfAbsent[K comparable, V any](values map[K]V, key K, value V) V {
	if first, found := values[key]; found {
		return first
	}
	values[key] = value
	return value
}

// isPartOfLoad reports whether the request that the step has sent belongs to a load, not to a reload or a fence (R22).
func (s *step) isPartOfLoad(request *replication.LoadRequest) bool {
	owned, isOwned := s.after.findOwned(request.Key)
	return !request.OmitsValue || isOwned && owned.IsLoading && owned.Sequence == request.Sequence
}
