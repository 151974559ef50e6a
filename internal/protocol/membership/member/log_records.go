package member

import (
	"github.com/roamkv/roamkv/internal/model/wire"
)

// logRecord is one entry of the Log. A record supersedes earlier ones of its kind,
// except that a RaftUpdateRecord amends the latest RaftLogRecord.
type logRecord struct {
	Kind RecordKind
	Body wire.Codable
	// newBody serves decoding.
	newBody func(RecordKind) wire.Codable
}

func (r *logRecord) Code(c *wire.Codec) {
	if c.Version() == wire.UnprefixedVersion {
		var leadingByte uint8
		if wire.Uint(c, &leadingByte); leadingByte != 1 {
			c.Fail("first byte is %d, expected 0 or 1", leadingByte)
		}
	}
	wire.Uint(c, &r.Kind)
	if c.Decoding() {
		if r.Body = r.newBody(r.Kind); r.Body == nil {
			c.Fail("kind %d is unknown", r.Kind)
			return
		}
	}
	r.Body.Code(c)
}

// RecordKind selects the body of a record of the Log. Its values are stored.
type RecordKind byte

// The kinds of records.
const (
	RegistryRecord   RecordKind = iota + 1 // a registry
	IdentityRecord                         // an identity
	RaftLogRecord                          // a complete RaftLog
	RaftUpdateRecord                       // a RaftLog with only the hard state and new entries
	StoredTimeRecord                       // written only in format 5, and ignored
	BootOriginRecord                       // cluster time at a coordinator's boot, written only in format 5 (T6)
	PositionRecord                         // a position (M29)
	LeaderlessRecord                       // a LeaderlessEpoch (R25)
)

// EncodeRecord returns one entry of the Log in the format version.
func EncodeRecord(version uint32, kind RecordKind, body wire.Codable) []byte {
	return wire.EncodeVersioned(version, &logRecord{Kind: kind, Body: body})
}

// DecodeRecord is the inverse of EncodeRecord. newBody returns nil for an unknown kind.
func DecodeRecord(encoded []byte, maxVersion uint32, newBody func(RecordKind) wire.Codable) (RecordKind, wire.Codable, error) {
	record := logRecord{newBody: newBody}
	err := wire.DecodeVersioned(encoded, maxVersion, &record)
	return record.Kind, record.Body, err
}

// EncodeRecord uses the cluster's format, so that a node can return to its previous
// release until that format is raised.
func (m *Member) EncodeRecord(kind RecordKind, body wire.Codable) []byte {
	return EncodeRecord(m.maps.current.GetFormatVersion(), kind, body)
}

func (m *Member) encodeAllRecords() [][]byte {
	records := [][]byte{m.EncodeRecord(RegistryRecord, &m.discovery.registry)}
	if m.position.appended.Index != 0 {
		records = append(records, m.encodePosition())
	}
	if m.leaderlessEpoch != 0 {
		records = append(records, EncodeRecord(wire.Format7, LeaderlessRecord, &m.leaderlessEpoch))
	}
	if m.BootClock.hasOrigin() {
		records = append(records, m.EncodeRecord(BootOriginRecord, &m.BootClock.Origin))
	}
	if m.coordinator != nil {
		records = append(records, m.coordinator.EncodeRecords()...)
	}
	return records
}
