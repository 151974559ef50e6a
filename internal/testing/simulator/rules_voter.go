package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// voterRules compares a voter's replies with its map and its store (R1, R2).
type voterRules struct {
	*process
	// positions has the position of the store at which each version was first stored.
	positions    map[replication.KeyVersion]uint64
	wasRequested map[replication.Claim]bool
	// acknowledged has the last acknowledgement of each key.
	acknowledged map[string]namedAcknowledgement
	// writtenUnder has the configuration number of each write that changed a copy, and
	// loadSequences the highest load of each key that it has answered with a copy under its map.
	writtenUnder  map[replication.KeyVersion]uint64
	loadSequences map[string]uint64
}

func newVoterRules(p *process) *voterRules {
	return &voterRules{
		process: p, positions: map[replication.KeyVersion]uint64{}, wasRequested: map[replication.Claim]bool{},
		acknowledged: map[string]namedAcknowledgement{}, writtenUnder: map[replication.KeyVersion]uint64{}, loadSequences: map[string]uint64{},
	}
}

func (r *voterRules) checkStep(s *step) {
	if request, isLoad := s.getReceived().(*replication.LoadRequest); isLoad {
		r.wasRequested[request.Claim] = true
	}
	if write, isWrite := s.getHandled().(*replication.WriteRequest); isWrite && len(s.mutations) > 0 {
		r.writtenUnder[replication.KeyVersion{Key: write.Key, Version: write.Copy.Version}] = write.ConfigNumber
	}
	if s.installsMap() {
		clear(r.loadSequences)
	}
	for _, mutation := range s.mutations {
		if mutation.isRemoval || mutation.keepsVersion {
			mutation.position = 0 // Unless this process stored the copy, it was durable at the start.
		}
		storeIfAbsent(r.positions, replication.KeyVersion{Key: mutation.key, Version: mutation.header.Version}, mutation.position)
		r.checkAcceptedWrite(s, mutation.key)
	}
	for _, sent := range s.sent {
		switch reply := sent.message.(type) {
		case *replication.WriteReply:
			for _, acknowledgement := range reply.Acknowledgements {
				r.checkAcknowledgement(s, r.cluster.sentWrites.resolve(sent.getRecipient(), acknowledgement))
			}
		case *replication.ConfirmReply:
			r.checkClaim(s, reply.Claim)
		case *replication.LoadReply:
			r.checkLoadReply(s, reply)
		case *replication.ScanReply:
			r.checkNumber(s, reply.Partition, reply.ConfigNumber)
			r.checkUnsettledKeys(s, reply)
		case *replication.CompareReply:
			r.checkNumber(s, reply.Partition, reply.ConfigNumber)
		case *replication.FetchReply:
			r.checkNumber(s, reply.Partition, reply.ConfigNumber)
		}
	}
}

func (r *voterRules) getStoredVersion(s *step, key string) versioned.Version {
	id := s.after.installed.HashKey(key)
	if r.disk.replicas.GetSyncMark(uint32(id))&^erasedFlag < s.after.installed.Partitions[id].GetMinSyncMark(r.node.name) {
		return versioned.Version{} // The data is stale (R6, R23).
	}
	header, _ := r.disk.replicas.GetHeader(uint32(id), key)
	return header.Version
}

func (r *voterRules) checkNumber(s *step, partition clustermap.PartitionID, number uint64) {
	if expected := s.after.installed.Partitions[partition].ConfigNumber; number != expected {
		r.failRule("R2", "answered under number %d of partition %d, expected %d", number, partition, expected)
	}
}

func (r *voterRules) checkClaim(s *step, claim replication.Claim) {
	r.checkNumber(s, s.after.installed.HashKey(claim.Key), claim.ConfigNumber)
	if stored := r.getStoredVersion(s, claim.Key); stored.Sequence > claim.Sequence && !s.installsMap() {
		r.failRule("R1", "accepted %+v, although it stores %+v", claim, stored)
	}
}

func (r *voterRules) checkLoadReply(s *step, reply *replication.LoadReply) {
	r.checkClaim(s, reply.Claim)
	if !r.wasRequested[reply.Claim] {
		r.failRule("R2", "answered the load %+v, which it never received", reply.Claim)
	}
	if reply.Copy.Version != (versioned.Version{}) && !s.installsMap() {
		r.loadSequences[reply.Key] = max(r.loadSequences[reply.Key], reply.Sequence)
	}
	if stored := r.getStoredVersion(s, reply.Key); stored != reply.Copy.Version && !s.installsMap() {
		r.failRule("R1", "answered a load of %q with %+v, although it stores %+v", reply.Key, reply.Copy.Version, stored)
	}
}

// checkUnsettledKeys asserts that a scan does not count a copy that may yet be lost or replaced (R16).
func (r *voterRules) checkUnsettledKeys(s *step, reply *replication.ScanReply) {
	for _, entry := range reply.Entries {
		stored := replication.KeyVersion{Key: entry.Key, Version: entry.Copy.Version}
		if s.installsMap() || slices.Contains(reply.UnsettledKeys, entry.Key) {
			continue
		}
		configuration := s.after.getPartition(entry.Key)
		isBeingCopied := len(configuration.Next) > 0 ||
			slices.ContainsFunc(configuration.ClosedSets, func(set clustermap.ReplicaSet) bool { return clustermap.HasReplica(set.Members, s.after.self) })
		isReconfigured := isBeingCopied && r.writtenUnder[stored] == configuration.ConfigNumber &&
			(!configuration.HasSets || !slices.Contains(reply.LateKeys, entry.Key))
		if r.isUnsynced(stored) && !r.cluster.settings.memoryDurability || isReconfigured || r.loadSequences[entry.Key] > stored.Version.Sequence {
			r.failRule("R16", "reported %+v as settled", stored)
		}
	}
}

func (r *voterRules) isUnsynced(stored replication.KeyVersion) bool {
	return r.positions[stored] > r.disk.replicas.Position()-uint64(r.disk.replicas.CountUnsynced())
}

func (r *voterRules) checkAcknowledgement(s *step, acknowledgement namedAcknowledgement) {
	c := r.cluster
	configuration := c.invariants.configurations[configurationID{s.after.installed.HashKey(acknowledgement.Key), acknowledgement.ConfigNumber}]
	needsSync := !c.settings.memoryDurability || len(configuration.Voters) < fullCopyCount || acknowledgement.IsSynced ||
		c.appends.isLogged(acknowledgement.KeyVersion) && !c.appends.earlyRequests[acknowledgement.KeyVersion] ||
		c.appends.writeBacks[acknowledgement.KeyVersion]
	if needsSync && r.isUnsynced(acknowledgement.KeyVersion) {
		r.failRule("R1", "sent %+v before its sync", acknowledgement)
	}
	r.acknowledged[acknowledgement.Key] = acknowledgement
	r.checkAcceptedWrite(s, acknowledgement.Key)
}

// checkAcceptedWrite asserts that a copy keeps the writes accepted under its number (R6).
func (r *voterRules) checkAcceptedWrite(s *step, key string) {
	last, found := r.acknowledged[key]
	if !found {
		return
	}
	configuration, stored := s.after.getPartition(key), r.getStoredVersion(s, key)
	if configuration.ConfigNumber == last.ConfigNumber && len(configuration.Next)+len(configuration.ClosedSets) > 0 && stored.Compare(last.Version) < 0 {
		r.failRule("R6", "stores %+v, although it has sent %+v", stored, last)
	}
}
