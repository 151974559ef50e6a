package replication

import (
	"math"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// A copy begins by comparing the digest that the store keeps of the whole partition. If
// a read quorum has the same, nobody visits a key (R5).

// maxRepairSummaryAttempts lets a repair outlast the writes in flight, which are its usual difference.
const maxRepairSummaryAttempts = 4

// countSummaryAttempts returns 0 if the keys would fit in one bucket anyway.
func (v *Voter) countSummaryAttempts(task *copyTask) int {
	switch {
	case v.partitions[task.partition].isStale || int(v.store.GetSummary(uint32(task.partition)).KeyCount) <= v.config.KeysPerDigest:
		return 0
	case task.configuration.IsRepairing():
		return maxRepairSummaryAttempts
	default:
		return 1
	}
}

func (v *Voter) makeSummaryRequest(task *copyTask) *CompareRequest {
	task.summaryAttemptCount--
	v.copies.budget.spend(partitionCost)
	return &CompareRequest{Exchange: v.beginExchange(task), Digests: []uint64{v.store.GetSummary(uint32(task.partition)).Digest}, IsSummary: true}
}

func (v *Voter) answerSummaryRequest(from clustermap.Incarnation, message *CompareRequest) {
	differs := v.partitions[message.Partition].isStale || v.store.GetSummary(uint32(message.Partition)).Digest != message.Digests[0]
	v.host.Send(from, wire.BulkLane, &CompareReply{Exchange: message.Exchange, DiskMarks: v.getMarks(message.Partition), LastHash: math.MaxUint32, Differs: []bool{differs}})
}

// hasSummaryFailed reports whether the comparison of task must start again. A new member of the
// open set always differs, and may not be needed, so the other sources are then still awaited.
func (v *Voter) hasSummaryFailed(task *copyTask) bool {
	page := &task.page
	hasCopied := func(source clustermap.Incarnation) bool {
		member := v.clusterMap.FindMember(source)
		return member != nil && namesNode(task.configuration.GetCopiedSet(), member.Name)
	}
	return len(page.differing) > 0 && (len(page.differing)+len(page.replies) >= len(page.sentAt) || slices.ContainsFunc(page.differing, hasCopied))
}
