package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file runs each forwarded batch at most once (O13).

// completedBatch is the outcomes of a forwarded batch. The outcome of a repeatable
// call is left empty.
type completedBatch struct {
	Origin    clustermap.Incarnation
	ID        uint64
	CreatedAt int64
	ExpiresAt int64
	Outcomes  []string
}

func (r *completedBatch) Code(c *wire.Codec) {
	wire.Uint(c, &r.Origin)
	wire.Uint(c, &r.ID)
	wire.Int(c, &r.CreatedAt)
	wire.Int(c, &r.ExpiresAt)
	wire.Slice(c, &r.Outcomes, wire.String)
}

// record replaces r with a later batch of the same origin.
// CreatedAt never falls, because it will raise the floor for both batches.
func (r *completedBatch) record(forwarded *lookup.Batch, outcomes []string, expiresAt int64) {
	r.ID, r.CreatedAt, r.ExpiresAt = forwarded.ID, max(r.CreatedAt, forwarded.CreatedAt), expiresAt
	r.Outcomes = slices.Clone(outcomes)
	for index := range r.Outcomes {
		if forwarded.Calls[index].IsRepeatable() {
			r.Outcomes[index] = ""
		}
	}
}

// findBatch returns the newest batch of origin, or nil.
func (m *recordMetadata) findBatch(origin clustermap.Incarnation) *completedBatch {
	for index := range m.Batches {
		if m.Batches[index].Origin == origin {
			return &m.Batches[index]
		}
	}
	return nil
}

// measureResults returns the size that discarding the results would free.
func (r *completedBatch) measureResults() (size int) {
	for _, encoded := range r.Outcomes {
		size += max(0, len(encoded)-len(discardedOutcome))
	}
	return size
}

// discardResults limits the results of the origins other than kept to maxBytes, largest first.
// Their batches stay, so a retry still runs nothing twice, but has an unknown outcome.
func (m *recordMetadata) discardResults(kept clustermap.Incarnation, maxBytes int) {
	for {
		var largest *completedBatch
		largestBytes, totalBytes := 0, 0
		for index := range m.Batches {
			if candidate := &m.Batches[index]; candidate.Origin != kept {
				size := candidate.measureResults()
				if totalBytes += size; size > largestBytes {
					largest, largestBytes = candidate, size
				}
			}
		}
		if totalBytes <= maxBytes {
			return
		}
		for index, encoded := range largest.Outcomes {
			if len(encoded) > len(discardedOutcome) {
				largest.Outcomes[index] = discardedOutcome
			}
		}
	}
}

// isOutdatedBatch reports whether later operations of the origin of message may have run, because it has
// owned the record since, or its incarnation has ended. The batch could then overwrite their writes (O10).
func (shard *Shard) isOutdatedBatch(e *entry, message *lookup.ForwardedBatch) bool {
	if message.Claim.Sequence < e.sequence {
		return true
	}
	if origin := message.Attempt.Origin; origin <= shard.clusterMap.LastIncarnation && !shard.clusterMap.IsMember(origin) {
		return true
	}
	if message.Attempt.Origin != shard.self {
		return false
	}
	o := shard.origins.byKey[e.key]
	return o == nil || o.forward == nil || o.forward.batch.ID != message.Batch.ID
}

// executeBatch runs or replays a forwarded batch, and reports whether it did.
func (shard *Shard) executeBatch(p *pipeline, j *job) bool {
	forwarded, origin := &j.forwarded.Batch, j.forwarded.Attempt.Origin
	if forwarded.IsRepeatable() {
		j.outcomes = shard.executeCalls(p, forwarded.Calls)
		return true
	}
	m := p.latest.getMetadata()
	m.dropExpired(shard.now.UnixMilli())
	completed := m.findBatch(origin)
	refusal := lookup.Answer{Key: p.entry.key, AnswerKind: lookup.AnswerBelowFloor, Floor: m.Floor}
	switch {
	case completed != nil && completed.ID == forwarded.ID:
		j.outcomes = shard.replayCalls(p, forwarded.Calls, completed.Outcomes)
		return true
	case completed != nil && completed.ID > forwarded.ID, forwarded.CreatedAt <= m.Floor:
	default:
		version := p.latest.version
		j.outcomes = shard.executeCalls(p, forwarded.Calls)
		if forwarded.Calls[0].ReleasedToken != 0 && p.latest.version == version {
			// A token never becomes valid again, so a repeat is refused too.
			return true
		}
		m.discardResults(origin, shard.config.MaxCompletedBatchBytes)
		if completed == nil {
			m.Batches = append(m.Batches, completedBatch{Origin: origin})
			completed = &m.Batches[len(m.Batches)-1]
		}
		completed.record(forwarded, j.outcomes, shard.addMilliseconds(shard.config.BatchWindow))
		p.markChanged()
		return true
	}
	lookup.SendAnswer(shard.host, j.forwarded.Attempt, refusal)
	return false
}

// executeCalls runs calls until their outcomes fill an answer, or the work budget is spent.
func (shard *Shard) executeCalls(p *pipeline, calls []lookup.Call) []string {
	outcomes := make([]string, 0, len(calls))
	for size := 0; len(outcomes) < len(calls) && size < shard.config.MaxBatchBytes; {
		if len(outcomes) > 0 && shard.work.isExceededBy(p, calls[len(outcomes)].Operations) {
			break
		}
		encoded := shard.executeCall(p, &calls[len(outcomes)])
		outcomes, size = append(outcomes, encoded), size+len(encoded)
	}
	shard.stats.ForwardedOperations += uint64(len(outcomes))
	return outcomes
}

// replayCalls returns the remembered outcomes, and runs the repeatable calls again.
func (shard *Shard) replayCalls(p *pipeline, calls []lookup.Call, remembered []string) []string {
	outcomes := make([]string, min(len(calls), len(remembered)))
	size, maxWork := 0, shard.work.spentWork+shard.config.MaxWorkPerTick
	for index := range outcomes {
		switch {
		case remembered[index] != "":
			outcomes[index] = remembered[index]
		case size < shard.config.MaxBatchBytes && shard.work.spentWork < maxWork:
			outcomes[index] = shard.executeCall(p, &calls[index])
			size += len(outcomes[index])
		default:
			outcomes[index] = shard.encodeString(&lookup.Outcome{Status: lookup.StatusAnswerFull})
		}
	}
	return outcomes
}
