package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// This file serves only clusters in format 5, whose nodes of the previous release still undo failed acquires.

// finalFormatVersion is the first format in which no node restores a replaced token, and tokens store their arrival.
const finalFormatVersion = 6

// PartitionOrderVersion is the first format in which messages need to keep their order only within a partition (S3).
const PartitionOrderVersion = 6

// finalizeToken runs when the record of e has arrived. If an earlier release could still restore a
// replaced token, it starts a write that rules that out. Every answer and report then awaits that write (H21).
func (shard *Shard) finalizeToken(e *entry) {
	if shard.clusterMap.GetFormatVersion() >= finalFormatVersion {
		return
	}
	if p := shard.startPipeline(e); p.latest.getMetadata().IsRevocable {
		p.markChanged()
	}
}

// tickGaps finds the times in which the shard did not run, as in a pause or before its creation. Both are monotonic.
type tickGaps struct{ lastTickAt, lastGapEndedAt time.Duration }

func (g *tickGaps) recordTick(now, minGap time.Duration) {
	g.lastGapEndedAt, g.lastTickAt = g.getLastGapEnd(now, minGap), now
}

func (g *tickGaps) getLastGapEnd(now, minGap time.Duration) time.Duration {
	if now-g.lastTickAt > minGap {
		return now
	}
	return g.lastGapEndedAt
}

// mayBeLateInFormat5 stands in for session.Token.ArrivedAt, which format 5 cannot store. An unconditional acquire
// that has waited through a pause then fences no handle of a member, however old that is (H24).
func (shard *Shard) mayBeLateInFormat5(p *pipeline, t *task) bool {
	acquire, maxWait := t.request.AsAcquire(), shard.config.MaxAcquireWait
	if shard.clusterMap.GetFormatVersion() >= finalFormatVersion || acquire.MaxInputAge <= maxWait {
		return false
	}
	process, _ := session.DecodeAttachment(p.latest.holder)
	isOrdered := acquire.Condition.Token != 0 || acquire.Generation > p.latest.getMetadata().Generation
	wasPaused := t.getArrivalTime()-acquire.MaxInputAge < shard.tickGaps.getLastGapEnd(shard.now.Monotonic, maxWait)
	return wasPaused && !isOrdered && process != 0 && !shard.host.GetTimeline().IsAbsent(process)
}

// ownersCheckKeySize reports whether every owner applies the key limit to a request with an id (O14).
func ownersCheckKeySize(clusterMap *clustermap.Map) bool { return clusterMap.GetFormatVersion() > 5 }
