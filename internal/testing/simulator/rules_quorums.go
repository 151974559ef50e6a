package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// quorumRules counts the replies that an owner receives, and asserts that they justify
// its commits (R2, R3), its results (O7, O17) and its scans.
type quorumRules struct {
	*process
	requests map[quorumRequestID]*quorumRequest
	// confirmedStep has, for each key, the latest step that sent a request to which a write
	// quorum replied. forwardedStep has the latest that received another owner's results.
	confirmedStep, forwardedStep map[string]int
	// loggedStep is the latest step that sent a batch which all holders have acknowledged (L3).
	loggedStep int
	barrier    barrierRules
	// unusedScanCount counts the scans that have a quorum, less the pages returned.
	unusedScanCount int
}

// quorumRequestID names a write, a confirmation or a scan.
type quorumRequestID struct {
	owner   clustermap.Incarnation
	key     string
	version versioned.Version
	id      uint64
}

type quorumRequest struct {
	partition clustermap.PartitionID
	firstStep int
	replies   []quorumReply
	// synced has those of replies that promise a sync despite memory durability.
	synced    []quorumReply
	hasQuorum bool
}

type quorumReply struct {
	voter        clustermap.Incarnation
	configNumber uint64
}

func newQuorumRules(p *process) *quorumRules {
	return &quorumRules{process: p, requests: map[quorumRequestID]*quorumRequest{}, confirmedStep: map[string]int{}, forwardedStep: map[string]int{}, barrier: newBarrierRules()}
}

func (r *quorumRules) checkStep(s *step) {
	if s.received != nil {
		r.recordReplies(s.received)
	}
	for _, sent := range s.sent {
		r.recordRequest(s, sent)
	}
	r.barrier.recordStep(s)
	for _, read := range s.confirmedReads {
		if r.barrier.getProvenStep(s, read.operation.key) < read.firstStep {
			r.failRule("O24", "answered %v without a later echo of every witness", read.operation)
		}
	}
	for index, owned := range s.after.owned {
		if index < len(s.before.owned) && owned == s.before.owned[index] {
			continue
		}
		version := owned.Committed.Version
		if previous, _ := s.before.findOwned(owned.Key); version == previous.Committed.Version || version.Sequence != owned.Sequence {
			continue
		}
		if write := r.requests[quorumRequestID{owner: s.after.self, key: owned.Key, version: version}]; (write == nil || !write.hasQuorum) &&
			!r.cluster.appends.hasCommitted(owned.Key, version) {
			r.failRule("R3", "committed %+v of %q without a write quorum under one number", version, owned.Key)
		}
	}
	for _, completed := range s.completed {
		o := completed.operation
		needsQuorum := completed.request.Err == nil && o.action != actionLocate && (r.cluster.needsConfirmation(o) || !r.core.HasLease())
		if needsQuorum && max(r.confirmedStep[o.key], r.forwardedStep[o.key], r.loggedStep, r.barrier.getProvenStep(s, o.key)) < completed.firstStep {
			r.failRule("O7", "answered %v without a lease that it may trust, or a later quorum", o)
		}
	}
	if reply, isReply := s.getHandled().(*replication.ScanReply); isReply && s.scanPageCount > 0 {
		r.checkTrustedPage(s, reply)
	}
	if r.unusedScanCount -= s.scanPageCount; r.unusedScanCount < 0 {
		r.failRule("R2", "returned a page of a scan without a write quorum")
	}
}

// checkTrustedPage asserts that a page needs no owner only if every voter has listed its unsettled copies (R16).
func (r *quorumRules) checkTrustedPage(s *step, last *replication.ScanReply) {
	isOwnedHere := func(owned owner.OwnedRecord) bool { return s.after.installed.HashKey(owned.Key) == last.Partition }
	if len(last.Entries) == 0 || s.installsMap() || slices.ContainsFunc(s.before.owned, isOwnedHere) {
		return
	}
	request := r.requests[quorumRequestID{owner: s.after.self, id: last.ID}]
	for _, voter := range s.after.installed.Partitions[last.Partition].Voters {
		if !slices.Contains(request.replies, quorumReply{voter.Incarnation, last.ConfigNumber}) {
			r.failRule("R16", "trusted a page without the unsettled copies of %s", voter.Name)
		}
	}
}

func (c *cluster) needsConfirmation(o *operation) bool {
	return o.confirmRead || c.settings.config.Ownership.ConfirmReads
}

func (r *quorumRules) recordRequest(s *step, sent *packet) {
	id, request := quorumRequestID{owner: sent.getSender()}, quorumRequest{firstStep: s.index}
	switch message := sent.message.(type) {
	case *replication.WriteRequest:
		id.key, id.version = message.Key, message.Copy.Version
		if !r.cluster.sentWrites.add(id.owner, message) {
			r.failRule("R1", "used the id %+v for a second write, %+v", message.ID, id)
		}
	case *replication.ConfirmRequest:
		id.key, id.id = message.Key, message.ID
	case *replication.ScanRequest:
		id.id, request.partition = message.ID, message.Partition
	default:
		return
	}
	if id.key != "" {
		request.partition = s.after.installed.HashKey(id.key)
	}
	if first := r.requests[id]; first == nil {
		r.requests[id] = new(request)
	} else if _, isOwned := s.before.findOwned(id.key); !isOwned && id.key != "" && first.firstStep < s.index {
		r.failRule("R2", "retransmitted %+v for a record that it no longer owns", id)
	}
}

func (r *quorumRules) recordReplies(received *packet) {
	owner, voter := received.getRecipient(), received.getSender()
	switch message := received.message.(type) {
	case *replication.WriteReply:
		for _, received := range message.Acknowledgements {
			acknowledgement := r.cluster.sentWrites.resolve(owner, received)
			id := quorumRequestID{owner: owner, key: acknowledgement.Key, version: acknowledgement.Version}
			reply := quorumReply{voter, acknowledgement.ConfigNumber}
			if request := r.requests[id]; request != nil && acknowledgement.IsSynced {
				request.synced = append(request.synced, reply)
			}
			r.addReply(id, reply)
		}
	case *replication.ConfirmReply:
		r.addReply(quorumRequestID{owner: owner, key: message.Key, id: message.ID}, quorumReply{voter, message.ConfigNumber})
	case *replication.ScanReply:
		r.addReply(quorumRequestID{owner: owner, id: message.ID}, quorumReply{voter, message.ConfigNumber})
	case *ownerlog.AppendReply:
		r.recordAppendReply(voter, message)
	case *lookup.Answer:
		if message.AnswerKind == lookup.AnswerExecuted {
			r.forwardedStep[message.Key] = r.step.index
		}
	}
}

func (r *quorumRules) addReply(id quorumRequestID, reply quorumReply) {
	request := r.requests[id]
	if request == nil {
		return
	}
	if request.replies = append(request.replies, reply); request.hasQuorum {
		return
	}
	number, isWrite := reply.configNumber, id.id == 0
	configuration := r.cluster.invariants.configurations[configurationID{request.partition, number}]
	replied := request
	if isWrite && r.cluster.settings.memoryDurability && (!configuration.HasSets || r.cluster.appends.isLogged(replication.KeyVersion{Key: id.key, Version: id.version})) {
		// Only syncs count for a majority (R7), and for a write that makes a synced entry obsolete (L4).
		replied = &quorumRequest{replies: request.synced}
	}
	zoneCount := min(2, countMemberZones(r.step.before.installed), countMemberZones(r.step.after.installed))
	request.hasQuorum = replied.hasEnoughReplies(configuration, number, isWrite) &&
		(!isWrite || countZones(request.listReplied(slices.Concat(configuration.Voters, configuration.Next), number)) >= zoneCount)
	if request.hasQuorum && isWrite {
		r.checkFence(request.partition, configuration)
	}
	switch {
	case !request.hasQuorum:
	case id.key == "":
		r.unusedScanCount++
	default:
		r.confirmedStep[id.key] = max(r.confirmedStep[id.key], request.firstStep)
		if appends := &r.cluster.appends; !appends.isFlushed(id.key, id.version) {
			appends.flushed[id.key] = id.version
		}
	}
}

// hasEnoughReplies reports whether every member of the open set has replied (R3), or the majorities of format 5 (R7).
func (q *quorumRequest) hasEnoughReplies(configuration *clustermap.Partition, number uint64, isWrite bool) bool {
	if configuration.HasSets {
		return len(q.listReplied(configuration.Voters, number)) == len(configuration.Voters)
	}
	return q.hasMajority(configuration.Voters, number, isWrite) && (len(configuration.Next) == 0 || q.hasMajority(configuration.Next, number, isWrite))
}

// checkFence asserts that no closed set can answer a scan under an earlier number, once a write has committed under configuration (R2).
func (r *quorumRules) checkFence(id clustermap.PartitionID, configuration *clustermap.Partition) {
	for _, set := range configuration.ClosedSets {
		if !slices.ContainsFunc(set.Members, func(replica clustermap.Replica) bool {
			p := r.cluster.invariants.incarnations[replica.Incarnation]
			return p == nil || p.isDead || p.core.Self() != replica.Incarnation || p.core.Map().Partitions[id].ConfigNumber >= configuration.ConfigNumber
		}) {
			r.failRule("R2", "committed under number %d, which no member of %+v has installed", configuration.ConfigNumber, set)
		}
	}
}

func (q *quorumRequest) listReplied(replicas []clustermap.Replica, number uint64) []clustermap.Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica clustermap.Replica) bool {
		return !slices.Contains(q.replies, quorumReply{replica.Incarnation, number})
	})
}

// countMemberZones omits the members that will not return (R19).
func countMemberZones(m *clustermap.Map) int {
	zones := map[string]bool{}
	for index := range m.Members {
		if !m.Members[index].Decommissioning && !m.Members[index].Ephemeral {
			zones[m.Members[index].Zone] = true
		}
	}
	return len(zones)
}

func (q *quorumRequest) hasMajority(replicas []clustermap.Replica, number uint64, needsTwoZones bool) bool {
	replied := q.listReplied(replicas, number)
	return 2*len(replied) > len(replicas) && (!needsTwoZones || countZones(replied) >= min(2, countZones(replicas)))
}

func countZones(replicas []clustermap.Replica) (count int) {
	for index, replica := range replicas {
		if !slices.ContainsFunc(replicas[:index], func(earlier clustermap.Replica) bool { return earlier.Zone == replica.Zone }) {
			count++
		}
	}
	return count
}
