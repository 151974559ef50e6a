package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file connects the shard to the directories of its own and of other homes.

// OnTailReported serves the lookups that waited for the tails of partitions.
func (shard *Shard) OnTailReported(partitions []clustermap.PartitionID) {
	if shard.beginCall() {
		shard.home.ResumeGrants(partitions, shard.now.Monotonic)
	}
}

// ListEndingTerms returns the home terms that the leader should renew (M24). The caller may keep the result.
func (shard *Shard) ListEndingTerms() []clustermap.HomeTermID { return shard.home.ListEndingTerms() }

// CountBlockedPartitions returns how many of the node's directories grant no record for lack of a tail (L10).
func (shard *Shard) CountBlockedPartitions() int { return shard.home.CountBlockedPartitions() }

// listClaims returns the records of partition that the node owns or loads, for a report (O8).
func (shard *Shard) listClaims(partition clustermap.PartitionID) []lookup.Claim {
	return makeClaims(shard.entries.listPartition(partition))
}

func makeClaims(entries []*entry) []lookup.Claim {
	claims := make([]lookup.Claim, len(entries))
	for index, e := range entries {
		claims[index] = lookup.Claim{Key: e.key, Sequence: e.sequence}
	}
	return claims
}

func (shard *Shard) handleAudit(message *lookup.Audit) {
	absent := slices.DeleteFunc(message.Claims, func(named lookup.Claim) bool {
		return shard.entries.find(named.Key) != nil || shard.origins.findOutstanding(named.Key, named.LookupID) != nil
	})
	for _, named := range absent {
		shard.reclaims.cancelReclaim(named.Key)
	}
	shard.reporter.SendDisowns(absent...)
}
