package owner

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// This file is the owner's part of the change feed (docs/protocol/feed.md).

// getWriteTime returns the Time of a write of the latest state of p that starts now (F1).
// That is 0 for a tombstone that only a read has stored (O17), which is no change.
func (n *shardState) getWriteTime(p *pipeline) int64 {
	if stored := p.latest.record; !stored.Exists() && stored.Revision() == (versioned.Version{}) && p.latest.getMetadata().Token.Token == 0 {
		return 0
	}
	return max(n.clusterMap.GetWriteTimeBase()+n.now.UnixMilli(), n.closedTime+1)
}

// CloseTime gives all later writes a time after closedTime, and reports whether no write up to it is in flight (F2).
func (shard *Shard) CloseTime(closedTime int64) (isClosed bool) {
	shard.closedTime = max(shard.closedTime, closedTime)
	return !slices.ContainsFunc(shard.pipelines, func(p *pipeline) bool { return p.sent != nil && p.sent.Time != 0 && p.sent.Time <= closedTime })
}

// Describe reads the committed state of a record for the change feed, and does not move it (F4).
type Describe struct {
	// Unconfirmed, if not zero, is a version that voters have marked. An owner that has it writes the record again (F8).
	Unconfirmed versioned.Version
	// Result has no request log, and of the metadata only the token. Its Time is that which a write would get.
	Result DescribedCopy
}

func (*Describe) isPayload() {}

// DescribedCopy is a copy whose encoding includes its Time.
type DescribedCopy struct{ versioned.Copy }

// Code implements wire.Codable.
func (d *DescribedCopy) Code(c *wire.Codec) {
	d.Copy.Code(c)
	wire.Int(c, &d.Time)
}

func (shard *Shard) describeState(p *pipeline, unconfirmed versioned.Version) DescribedCopy {
	s := &p.latest
	if s.version == unconfirmed {
		p.markChanged()
	}
	// Decoding s itself would make its next write encode the metadata again.
	stored := &s.decoded
	if !s.isDecoded {
		stored = decodeMetadata(s.metadata)
	}
	return DescribedCopy{versioned.Copy{
		Header:   versioned.Header{Version: s.version, Holder: s.holder, Time: shard.getWriteTime(p), Tombstone: !s.record.Exists()},
		Value:    string(s.record),
		Metadata: shard.encodeString(&recordMetadata{State: session.State{Token: session.Token{Token: stored.Token.Token}}}),
	}}
}

func (j *job) hasDescribe() bool {
	if j.forwarded != nil {
		return slices.ContainsFunc(j.forwarded.Batch.Calls, func(call lookup.Call) bool { return call.IsDescribe })
	}
	_, isDescribe := j.task.request.Payload.(*Describe)
	return isDescribe
}

// answerAfterFlush holds the result of j until the voters have its state, so that no later page shows an earlier one (F4).
func (j *job) answerAfterFlush(shard *Shard, e *entry) {
	key, held := e.key, *j
	shard.replicator.AfterFlush(key, e.version, func() {
		switch {
		case !shard.beginCall() || held.isAbandoned():
		case held.forwarded != nil:
			held.answerBatch(shard.host, key)
		default:
			shard.tasks.complete(held.task, held.err)
		}
	})
}

func (d *Describe) decodeResult(encoded string) error {
	if err := wire.DecodeString(encoded, &d.Result); err != nil {
		// The answer to a replayed batch may have been full (O13).
		return fmt.Errorf("%w: the owner did not describe the record: %w", clientapi.ErrUnavailable, err)
	}
	return nil
}

// DecodeToken returns the last token in versioned.Copy.Metadata, or 0 if the record was never acquired.
func DecodeToken(metadata string) (uint64, error) {
	var decoded recordMetadata
	err := decoded.parse(metadata)
	return decoded.Token.Token, err
}
