package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/record"
)

// This file ends the writes of a mirror when its standby begins another copy (M30) or is promoted (M31).

// isFencedMirrorWrite reports whether the standby refuses operations, which follow a RequireNewerStamp with stamp. A repair is no such write.
func (n *shardState) isFencedMirrorWrite(stamp record.Stamp, operations []record.Operation) bool {
	settings := &n.clusterMap.Settings
	isFenced := settings.Standby.PromotedTerm != 0 || settings.IsStandby() && stamp.Epoch != settings.Standby.CopyEpoch
	return isFenced && len(operations) > 0 && operations[0].Kind == record.KindRestore
}

// predatesPromotion reports whether the versions of e may be below those of the standby's source, or of a cluster that was restored earlier.
func (n *shardState) predatesPromotion(e *entry) bool {
	settings := &n.clusterMap.Settings
	return settings.GetTerm(e.sequence) < settings.GetOpeningTerm()
}

// retireStandbyRecords runs at the promotion, and at the end of a restore. A lock's token is a version, so each record needs a new sequence, even without an acquire.
func (shard *Shard) retireStandbyRecords() {
	var retired []*entry
	for cursor := (entryCursor{}); len(retired) < shard.entries.count; {
		retired = append(retired, shard.entries.takeNext(&cursor))
	}
	for _, e := range retired {
		if shard.entries.find(e.key) == e {
			shard.retireEntry(e)
		}
	}
}

// retireEntry releases e once its writes have committed. An abandoned one could take effect after a client's read.
func (shard *Shard) retireEntry(e *entry) {
	if p := shard.startPipeline(e); p.isLoading {
		shard.releaseOwnership(e)
	} else {
		shard.stopServing(e)
		p.abandonAt = 0
		shard.advancePipeline(e)
	}
}

// HasFencedWrite reports whether a write that the installed map would refuse to a mirror or a restore may be in flight.
func (shard *Shard) HasFencedWrite() bool {
	settings := &shard.clusterMap.Settings
	return slices.ContainsFunc(shard.pipelines, func(p *pipeline) bool {
		if settings.IsStandby() {
			return (p.isDirty || p.sent != nil) && p.latest.getMetadata().Stamp.Epoch != settings.Standby.CopyEpoch
		}
		return shard.predatesPromotion(p.entry) || shard.hasEarlierOverwrite(p)
	})
}
