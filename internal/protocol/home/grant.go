package home

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file grants records that no owner hands over (O4), once the home has every
// committed write that their voters may lack (L10).

// Tails has the entries of expelled owners' logs that this node has received (L9).
type Tails interface {
	// AwaitsTail reports whether entries of partition in a log of owner may be missing.
	AwaitsTail(owner clustermap.Incarnation, partition clustermap.PartitionID) bool
	// EncodeEntries returns the entries that a load of key applies.
	EncodeEntries(key string) string
}

// awaitsTail reports whether the grant of a record must wait. lastOwner is its
// owner in the directory, or 0.
func (h *Home) awaitsTail(d *directory, lastOwner clustermap.Incarnation) bool {
	for len(d.unlistedOwners) > 0 && !h.tails.AwaitsTail(d.unlistedOwners[0], d.partition) {
		d.unlistedOwners = d.unlistedOwners[1:]
	}
	return len(d.unlistedOwners) > 0 || lastOwner != 0 && !h.clusterMap.IsMember(lastOwner) && h.tails.AwaitsTail(lastOwner, d.partition)
}

func (h *Home) sendGrant(received lookup.Attempt, key string, sequence uint64) {
	h.grant = lookup.Answer{Key: key, Attempt: received.AddHop(), AnswerKind: lookup.AnswerGranted, Sequence: sequence, Entries: h.tails.EncodeEntries(key)}
	h.network.Send(received.Origin, &h.grant)
}

// ResumeGrants serves the lookups that waited for the tails of partitions.
func (h *Home) ResumeGrants(partitions []clustermap.PartitionID, now time.Duration) {
	h.now = now
	// An expelled owner may have handed over, so only the same requester can succeed it (O9).
	h.transfers.VisitAll(func(pending *pendingTransfer) {
		if pending.isReleased || !h.clusterMap.IsMember(pending.owner) {
			h.finishTransfer(pending, lookup.TransferReleased, lookup.Refusal{}, pending.message.Attempt.Hops)
		}
	})
	for _, partition := range partitions {
		if d := h.directories[partition]; d != nil && !h.awaitsTail(d, 0) {
			h.serveQueues(d)
		}
	}
}

// CountBlockedPartitions returns how many of the directories grant no record for lack of a tail (L10).
func (h *Home) CountBlockedPartitions() (blockedCount int) {
	for _, d := range h.directories {
		if slices.ContainsFunc(d.unlistedOwners, func(owner clustermap.Incarnation) bool { return h.tails.AwaitsTail(owner, d.partition) }) {
			blockedCount++
		}
	}
	return blockedCount
}
