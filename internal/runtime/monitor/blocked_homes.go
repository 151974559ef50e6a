package monitor

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

const (
	// blockedHomesTopic is answered with the number of the node's partitions that await a tail.
	blockedHomesTopic    query.Topic = "blocked_homes"
	blockedHomesInterval             = time.Second
)

// blockedHomeSampler estimates how many partitions grant no record, because their homes await
// the tail of a blocked log (L10). The map cannot tell them from those that delay only the
// failed owner's records, so the node asks some homes while a log is blocked.
type blockedHomeSampler struct {
	ownCount, estimatedCount atomic.Int64
}

// CountBlockedPartitions returns an estimate, which is 0 unless view has a blocked log.
func (r *Readiness) CountBlockedPartitions(view *ClusterView) int {
	if view.Health.BlockedLogs == 0 {
		return 0
	}
	return int(r.blockedHomes.estimatedCount.Load())
}

func (r *Readiness) isMostlyBlocked(view *ClusterView) bool {
	return 2*r.CountBlockedPartitions(view) > len(view.Map.Partitions)
}

func (r *Readiness) runBlockedHomesLoop(reporter *Reporter) {
	for ticks := time.Tick(blockedHomesInterval); ; {
		select {
		case <-ticks:
		case <-r.source.Closed:
			return
		}
		if current := r.source.Core.Map(); current == nil || current.CountBlockedLogs() == 0 {
			r.blockedHomes.ownCount.Store(0)
			r.blockedHomes.estimatedCount.Store(0)
			continue
		}
		ownCount, _ := readDataPath(reporter, string(blockedHomesTopic), statsTimeout, r.source.Core.CountBlockedPartitions) // A stuck node is not ready anyway.
		r.blockedHomes.ownCount.Store(int64(ownCount))
		r.blockedHomes.estimatedCount.Store(r.estimateBlockedPartitions(r.liveness.GetClusterView()))
	}
}

func (r *Readiness) estimateBlockedPartitions(view *ClusterView) int64 {
	self := r.source.Core.Self()
	sample, request := selectContactSample(view, self), query.Request{Topic: blockedHomesTopic}
	for _, member := range sample {
		request.Addresses = append(request.Addresses, member.Address)
	}
	ctx, cancel := context.WithTimeout(context.Background(), blockedHomesInterval)
	defer cancel()
	replies := query.Send[int64](ctx, r.source.Queries, request)
	blockedCount, hasAnswered := r.blockedHomes.ownCount.Load(), map[clustermap.Incarnation]bool{self: true}
	for _, member := range sample {
		if reply := replies[member.Address]; reply != nil {
			blockedCount, hasAnswered[member.Incarnation] = blockedCount+*reply, true
		}
	}
	var sampledCount int64
	for _, partition := range view.Map.Partitions {
		if hasAnswered[partition.Home] {
			sampledCount++
		}
	}
	return min(blockedCount, sampledCount) * int64(len(view.Map.Partitions)) / max(1, sampledCount)
}
