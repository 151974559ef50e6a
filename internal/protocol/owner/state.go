package owner

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// state is a version of a record, in the form that jobs change.
type state struct {
	version versioned.Version
	record  record.Record
	// holder is versioned.Header.Holder.
	holder uint64
	// decoded is filled on first use, and then supersedes metadata.
	metadata  string
	decoded   recordMetadata
	isDecoded bool
	// watchedUntil is for how long a client may still require the revision of a tombstone (O23).
	// It is stored only as part of the Deadline.
	watchedUntil int64
}

// reset makes s the state of copied.
func (s *state) reset(copied *versioned.Copy) {
	s.version, s.record, s.holder, s.metadata = copied.Version, record.Record(copied.Value), copied.Holder, copied.Metadata
	s.isDecoded, s.watchedUntil = false, 0
	if copied.Tombstone {
		s.watchedUntil = copied.Deadline
	}
}

func (s *state) getMetadata() *recordMetadata {
	if !s.isDecoded {
		s.decoded.mustParse(s.metadata)
		s.isDecoded = true
	}
	return &s.decoded
}

// getCommittedMetadata returns metadata that the caller must not change.
func (e *entry) getCommittedMetadata() *recordMetadata {
	if p := e.pipeline; p != nil && p.latest.version == e.version {
		return p.latest.getMetadata()
	}
	return decodeMetadata(e.metadata)
}

func (s *state) getToken() *session.Token { return &s.getMetadata().Token }

func (s *state) getEvents() *session.PendingEvents { return &s.getMetadata().Events }

// getNextVersion returns the version that the next change of p.latest will have.
func (p *pipeline) getNextVersion() versioned.Version {
	if p.latest.version.Sequence != p.entry.sequence {
		return versioned.Version{Sequence: p.entry.sequence, Counter: 1}
	}
	return versioned.Version{Sequence: p.entry.sequence, Counter: p.latest.version.Counter + 1}
}

// markChanged gives p.latest a new version, which must commit.
func (p *pipeline) markChanged() {
	p.latest.version, p.isDirty = p.getNextVersion(), true
}

// encodeState returns the copy of the latest state that voters store.
func (shard *Shard) encodeState(p *pipeline) versioned.Copy {
	s, requests := &p.latest, p.entry.requests
	if !requests.IsEmpty() {
		requests.DropExpired(new(shard.steps.buildWriteContext(p)))
	}
	p.storeRequestFloor()
	p.dropInheritance(session.StoredInheritance)
	if _, deadline := versioned.DecodeHolder(s.holder); deadline != 0 {
		s.holder = s.getMetadata().UpdateHolderDeadline(s.holder, s.record)
	}
	// Neither the token nor the events have changed unless the metadata is decoded.
	if s.isDecoded {
		s.holder = s.decoded.UpdateHolderEventsBit(s.holder)
	}
	// Metadata this short is not worth decoding to look for expired batches.
	const maxUntrimmedBytes = 64
	isTombstone := !s.record.Exists()
	if s.isDecoded || isTombstone || len(s.metadata) > maxUntrimmedBytes {
		s.getMetadata().dropExpired(shard.now.UnixMilli())
		shard.dropExpiredStamp(&s.decoded)
		// Most writes only read the metadata, and keep the committed string. A loaded one may share a larger allocation.
		shard.scratch = wire.Append(shard.scratch[:0], &s.decoded)
		if s.metadata = p.entry.metadata; s.metadata != string(shard.scratch) {
			s.metadata = string(shard.scratch)
		}
	}
	copied := versioned.Copy{
		Header:   versioned.Header{Version: s.version, Deadline: s.record.ExpiresAt(), Holder: s.holder, Tombstone: isTombstone},
		Value:    string(s.record),
		Metadata: s.metadata,
		Log:      requests.GetLatest(),
	}
	if isTombstone {
		copied.Deadline = shard.getTombstoneDeadline(p)
	} else {
		s.watchedUntil = 0
	}
	return copied
}

func (shard *Shard) encodeString(value wire.Codable) string {
	shard.scratch = wire.Append(shard.scratch[:0], value)
	return string(shard.scratch)
}

func (n *shardState) buildRecordContext(p *pipeline) record.Context {
	return record.Context{
		Now: n.addMilliseconds(0), Version: p.getNextVersion(), MaxBytes: n.clusterMap.Settings.GetParameters().MaxRecordBytes,
		Held: session.IsAttached(p.latest.holder), HasSession: p.latest.hasSession(), HasHandle: session.IsAttached(p.latest.holder) && p.hasHolder(),
		CreationID: n.clusterMap.Settings.CreationID,
	}
}

// setRecord is the only way to change the latest record.
func (n *shardState) setRecord(p *pipeline, next record.Record) {
	p.entry.requests.RecordChange(n.config.getLogConfig(), p.latest.record, next)
	p.suspendIdleTimeout(next)
	p.latest.record = next
	p.markChanged()
}
