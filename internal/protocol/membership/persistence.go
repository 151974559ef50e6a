package membership

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// logRecord is one entry of the Log. A record supersedes earlier ones of its kind,
// except that a raftUpdateRecord amends the latest raftLogRecord.
type logRecord struct {
	Kind recordKind
	Body wire.Codable
}

func (r *logRecord) Code(c *wire.Codec) {
	if c.Version() == wire.UnprefixedVersion {
		var leadingByte uint8
		if wire.Uint(c, &leadingByte); leadingByte != 1 {
			c.Fail("first byte is %d, expected 0 or 1", leadingByte)
		}
	}
	wire.Uint(c, &r.Kind)
	switch {
	case !c.Decoding():
	case r.Kind == registryRecord:
		r.Body = new(registry)
	case r.Kind == identityRecord:
		r.Body = new(identity)
	case r.Kind == raftLogRecord || r.Kind == raftUpdateRecord:
		r.Body = new(raftLog)
	case r.Kind == storedTimeRecord:
		r.Body = new(clustertime.Format5EstimateRecord)
	case r.Kind == bootOriginRecord:
		r.Body = new(clustertime.Format5BootRecord)
	default:
		c.Fail("kind %d is unknown", r.Kind)
		return
	}
	r.Body.Code(c)
}

type recordKind byte

const (
	registryRecord   recordKind = iota + 1 // a registry
	identityRecord                         // an identity
	raftLogRecord                          // a complete raftLog
	raftUpdateRecord                       // a raftLog with only the hard state and new entries
	storedTimeRecord                       // written only in format 5, and ignored
	bootOriginRecord                       // likewise
)

// identity is what a coordinator stores besides its Raft log.
type identity struct {
	ID     uint64
	Starts startVector
}

func (i *identity) Code(c *wire.Codec) {
	wire.Uint(c, &i.ID)
	i.Starts.Code(c)
}

// storedState is the result of reading the Log.
type storedState struct {
	registry registry
	identity identity
	raftLog  raftLog
}

func encodeRecord(version uint32, kind recordKind, body wire.Codable) []byte {
	return wire.EncodeVersioned(version, &logRecord{kind, body})
}

// encodeRecord uses the cluster's format, so that a node can return to its previous
// release until that format is raised.
func (l *Layer) encodeRecord(kind recordKind, body wire.Codable) []byte {
	return encodeRecord(l.maps.current.GetFormatVersion(), kind, body)
}

func loadRecords(records [][]byte, config *Config) (*storedState, error) {
	stored := new(storedState)
	for index, record := range records {
		if err := stored.loadRecord(record, config.MaxFormatVersion); err != nil {
			return nil, fmt.Errorf("record %d: %w", index, err)
		}
	}
	return stored, stored.raftLog.validate(config)
}

func (s *storedState) loadRecord(encoded []byte, maxVersion uint32) error {
	var record logRecord
	if err := wire.DecodeVersioned(encoded, maxVersion, &record); err != nil {
		return err
	}
	switch body := record.Body.(type) {
	case *registry:
		s.registry = *body
	case *identity:
		s.identity = *body
	case *raftLog:
		if record.Kind == raftUpdateRecord {
			return s.raftLog.applyUpdate(body)
		}
		s.raftLog = *body
	}
	return nil
}

func (l *Layer) encodeAllRecords() [][]byte {
	records := [][]byte{l.encodeRecord(registryRecord, &l.discovery.registry)}
	if c := l.coordinator; c != nil {
		records = append(records, l.encodeRecord(identityRecord, &c.identity), l.encodeRecord(raftLogRecord, &c.log))
	}
	return records
}
