package ownership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file connects the layer to the directories of its own and of other homes.

// OnTailReported serves the lookups that waited for the tails of partitions.
func (l *Layer) OnTailReported(partitions []clustermap.PartitionID) {
	if l.beginCall() {
		l.home.ResumeGrants(partitions, l.now.Monotonic)
	}
}

// ListEndingTerms returns the home terms that the leader should renew (M24). The caller may keep the result.
func (l *Layer) ListEndingTerms() []clustermap.HomeTermID { return l.home.ListEndingTerms() }

// CountBlockedPartitions returns how many of the node's directories grant no record for lack of a tail (L10).
func (l *Layer) CountBlockedPartitions() int { return l.home.CountBlockedPartitions() }

// listClaims iterates over the records that the node owns or loads, for a report (O8).
func (l *Layer) listClaims(yield func(clustermap.PartitionID, lookup.Claim) bool) {
	for _, e := range l.entries.all {
		if !yield(e.partition, lookup.Claim{Key: e.key, Sequence: e.sequence}) {
			return
		}
	}
}

func (l *Layer) handleAudit(message *lookup.Audit) {
	absent := slices.DeleteFunc(message.Claims, func(named lookup.Claim) bool {
		return l.entries.find(named.Key) != nil || l.origins.findOutstanding(named.Key, named.LookupID) != nil
	})
	l.reporter.SendDisowns(absent...)
}
