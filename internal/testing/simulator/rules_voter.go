package simulator

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// voterRules compares a voter's replies with its map and its store (R1, R2, R13).
type voterRules struct {
	*process
	// positions has the position of the store at which each version was first stored.
	positions    map[replication.KeyVersion]uint64
	wasRequested map[replication.Claim]bool
	// acknowledged has the last acknowledgement of each key.
	acknowledged map[string]replication.Acknowledgement
}

func newVoterRules(p *process) *voterRules {
	return &voterRules{p, map[replication.KeyVersion]uint64{}, map[replication.Claim]bool{}, map[string]replication.Acknowledgement{}}
}

func (r *voterRules) checkStep(s *step) {
	if request, isLoad := s.getReceived().(*replication.LoadRequest); isLoad {
		r.wasRequested[request.Claim] = true
	}
	for _, mutation := range s.mutations {
		if mutation.isRemoval {
			mutation.position = 0 // Unless this process stored the copy, it was durable at the start.
		}
		storeIfAbsent(r.positions, replication.KeyVersion{Key: mutation.key, Version: mutation.header.Version}, mutation.position)
		r.checkAcceptedWrite(s, mutation.key)
	}
	for _, sent := range s.sent {
		switch reply := sent.message.(type) {
		case *replication.WriteReply:
			for _, acknowledgement := range reply.Acknowledgements {
				r.checkAcknowledgement(s, acknowledgement)
			}
		case *replication.ConfirmReply:
			r.checkClaim(s, reply.Claim)
		case *replication.LoadReply:
			r.checkLoadReply(s, reply)
		case *replication.ScanReply:
			r.checkNumber(s, reply.Partition, reply.ConfigNumber)
		case *replication.CompareReply:
			r.checkNumber(s, reply.Partition, reply.ConfigNumber)
		case *replication.FetchReply:
			r.checkNumber(s, reply.Partition, reply.ConfigNumber)
		}
	}
}

func (r *voterRules) getStoredVersion(s *step, key string) versioned.Version {
	header, _ := r.disk.replicas.GetHeader(uint32(s.after.installed.HashKey(key)), key)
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
	if stored := r.getStoredVersion(s, reply.Key); stored != reply.Copy.Version && !s.installsMap() {
		r.failRule("R1", "answered a load of %q with %+v, although it stores %+v", reply.Key, reply.Copy.Version, stored)
	}
}

func (r *voterRules) checkAcknowledgement(s *step, acknowledgement replication.Acknowledgement) {
	c, store := r.cluster, r.disk.replicas
	configuration := c.invariants.configurations[configurationID{s.after.installed.HashKey(acknowledgement.Key), acknowledgement.ConfigNumber}]
	needsSync := !c.settings.memoryDurability || len(configuration.Voters) == 1 ||
		c.appends.isLogged(acknowledgement.KeyVersion) || c.appends.writeBacks[acknowledgement.KeyVersion]
	if needsSync && r.positions[acknowledgement.KeyVersion] > store.Position()-uint64(store.CountUnsynced()) {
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
	if configuration.ConfigNumber == last.ConfigNumber && len(configuration.Next) > 0 && stored.Compare(last.Version) < 0 {
		r.failRule("R6", "stores %+v, although it has sent %+v", stored, last)
	}
}
