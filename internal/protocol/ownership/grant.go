package ownership

import "github.com/roamkv/roamkv/internal/model/clustermap"

// This file grants records that no owner hands over (O4), once the home has every
// committed write that their voters may lack (L10).

// Tails has the entries of expelled owners' logs that this node has received (L9).
type Tails interface {
	// AwaitsTail reports whether entries of partition in a log of owner may be missing.
	AwaitsTail(owner clustermap.Incarnation, partition clustermap.PartitionID) bool
	// EncodeEntries returns the argument of Replicator.Load.
	EncodeEntries(key string) string
}

// awaitsTail reports whether the grant of a record must wait. lastOwner is its
// owner in the directory, or 0.
func (h *home) awaitsTail(d *directory, lastOwner clustermap.Incarnation) bool {
	for len(d.unlistedOwners) > 0 && !h.tails.AwaitsTail(d.unlistedOwners[0], d.partition) {
		d.unlistedOwners = d.unlistedOwners[1:]
	}
	return len(d.unlistedOwners) > 0 || lastOwner != 0 && !h.clusterMap.IsMember(lastOwner) && h.tails.AwaitsTail(lastOwner, d.partition)
}

func (h *home) sendGrant(received attempt, key string, sequence uint64) {
	h.sendAnswer(received, answer{Key: key, AnswerKind: answerGranted, Sequence: sequence, Entries: h.tails.EncodeEntries(key)})
}

// OnTailReported serves the lookups that waited for the tails of partitions.
func (l *Layer) OnTailReported(partitions []clustermap.PartitionID) {
	if l.beginCall() {
		l.home.resumeGrants(partitions)
	}
}

func (h *home) resumeGrants(partitions []clustermap.PartitionID) {
	// An expelled owner may have handed over, so only the same requester can succeed it (O9).
	h.transfers.visitAll(func(pending *pendingTransfer) {
		if pending.isReleased || !h.clusterMap.IsMember(pending.owner) {
			h.finishTransfer(pending, transferReleased, refusal{}, pending.message.Attempt.Hops)
		}
	})
	for _, partition := range partitions {
		if d := h.directories[partition]; d != nil && !h.awaitsTail(d, 0) {
			h.serveQueues(d)
		}
	}
}

// Hint gives key an owner that has committed it (L12), and then calls done.
func (l *Layer) Hint(key string, done func(error)) {
	if l.beginCall() {
		l.startHint(&Request{Key: key}, done)
	}
}
