package home

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file passes records from an expelled incarnation to the next one of its process, if nobody has had them since (H27).

func (h *Home) handleReclaim(from clustermap.Incarnation, message *lookup.Reclaim) {
	answer := lookup.ReclaimAnswer{ID: message.ID}
	switch d := h.directories[message.Partition]; {
	case d == nil || d.term != message.Term:
	case len(d.unreported) > 0 || h.awaitsTail(d, message.Former):
		answer.IsTooEarly = true
	default:
		answer.Sequences = make([]uint64, len(message.Claims))
		for index, named := range message.Claims {
			if d.lastCounter < h.clusterMap.Settings.GetMaxCounter() && h.isUnchanged(d, message, named) {
				answer.Sequences[index] = h.allocateSequence(d)
				d.listings.put(named.Key, listing{owner: from, sequence: answer.Sequences[index]})
			}
		}
	}
	h.network.Send(from, &answer)
}

// isUnchanged reports whether nobody has owned the record of named since message.Former did, and its voters have all of its writes.
func (h *Home) isUnchanged(d *directory, message *lookup.Reclaim, named lookup.Claim) bool {
	if d.queues[named.Key] != nil || h.tails.EncodeEntries(named.Key) != "" {
		return false
	}
	listed := d.listings.get(named.Key)
	if listed.owner == 0 {
		return message.WasHome && !d.hasForgottenGrant
	}
	return listed.owner == message.Former && named.Sequence == listed.sequence
}
