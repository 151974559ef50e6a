package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// appendIndex has every batch that an owner has sent. Its zero value is empty.
type appendIndex struct {
	byPosition map[logPosition]*sentAppend
	byWrite    map[replication.KeyVersion][]*sentAppend
}

type logPosition struct {
	log      clustermap.LogID
	position uint64
}

type sentAppend struct {
	logPosition
	step int
	// awaited has the holders whose acknowledgements the owner has not received.
	awaited []clustermap.LogHolder
}

// recordAppends indexes the batches that the current step of p has sent.
func (x *appendIndex) recordAppends(p *process) {
	if x.byPosition == nil {
		*x = appendIndex{map[logPosition]*sentAppend{}, map[replication.KeyVersion][]*sentAppend{}}
	}
	for _, sent := range p.step.sent {
		if sent.getKind() != ownerlog.KindAppend {
			continue
		}
		_, decoded, _ := core.DecodeFrame(sent.frame)
		message := decoded.(*ownerlog.Append)
		at, log := logPosition{message.Log, message.Batch.Position}, p.core.Map().FindLog(message.Log)
		if x.byPosition[at] != nil || log == nil {
			continue
		}
		x.byPosition[at] = &sentAppend{at, p.step.index, slices.Clone(log.Holders)}
		for _, entry := range ownerlog.DecodeEntries(message.Batch.Payload) {
			write := replication.KeyVersion{Key: entry.Key, Version: entry.Copy.Version}
			x.byWrite[write] = append(x.byWrite[write], x.byPosition[at])
			p.cluster.counters["logged writes"]++
		}
	}
}

// hasCommitted reports whether every holder has acknowledged an entry of the given write (L3).
func (x *appendIndex) hasCommitted(key string, version versioned.Version) bool {
	return slices.ContainsFunc(x.byWrite[replication.KeyVersion{Key: key, Version: version}], func(sent *sentAppend) bool { return len(sent.awaited) == 0 })
}

func (r *quorumRules) recordAppendReply(from clustermap.Incarnation, reply *ownerlog.AppendReply) {
	for _, position := range reply.Positions {
		if sent := r.cluster.appends.byPosition[logPosition{reply.Log, position}]; sent != nil {
			sent.awaited = slices.DeleteFunc(sent.awaited, func(holder clustermap.LogHolder) bool { return holder.Incarnation == from })
			if len(sent.awaited) == 0 {
				r.loggedStep = max(r.loggedStep, sent.step)
			}
		}
	}
}

// isInEveryTail reports whether the newest map lists a log with an entry of the given
// write, and each of its holders that has not restarted still has that entry (L4, L8).
func (v *invariants) isInEveryTail(key string, version versioned.Version) bool {
	return slices.ContainsFunc(v.cluster.appends.byWrite[replication.KeyVersion{Key: key, Version: version}], func(sent *sentAppend) bool {
		log := v.newest.FindLog(sent.log)
		return log != nil && !slices.ContainsFunc(log.Holders, func(holder clustermap.LogHolder) bool {
			p := v.incarnations[holder.Incarnation]
			return p != nil && !p.isDead && !p.holdsBatch(sent.logPosition)
		})
	})
}

func (p *process) holdsBatch(at logPosition) bool {
	return slices.ContainsFunc(p.core.ListLogCopies(), func(held ownerlog.Tail) bool {
		return held.Log == at.log && slices.ContainsFunc(held.Batches, func(batch ownerlog.Batch) bool { return batch.Position == at.position })
	})
}
