package membership

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/wire"
)

// Each entry of the Log is one record:
//
//	+----------------+------+------+
//	| format version | kind | body |
//	+----------------+------+------+
//	      1 byte      1 byte
//
// A record supersedes earlier ones of its kind, except that a raftUpdateRecord
// amends the latest raftLogRecord.
const recordFormatVersion = 1

type recordKind byte

const (
	directoryRecord  recordKind = iota + 1 // a directory
	identityRecord                         // an identity
	raftLogRecord                          // a complete raftLog
	raftUpdateRecord                       // a raftLog with only the hard state and new entries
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
	directory directory
	identity  identity
	raftLog   raftLog
}

func encodeRecord(kind recordKind, body wire.Codable) []byte {
	return wire.Append([]byte{recordFormatVersion, byte(kind)}, body)
}

func loadRecords(records [][]byte, clusterID string) (*storedState, error) {
	stored := new(storedState)
	for index, record := range records {
		if err := stored.loadRecord(record); err != nil {
			return nil, fmt.Errorf("record %d: %w", index, err)
		}
	}
	return stored, stored.raftLog.validate(clusterID)
}

func (s *storedState) loadRecord(record []byte) error {
	if len(record) < 2 {
		return fmt.Errorf("length is %d bytes, expected at least 2", len(record))
	}
	if record[0] != recordFormatVersion {
		return fmt.Errorf("format version is %d, but this release reads only version %d", record[0], recordFormatVersion)
	}
	switch kind, body := recordKind(record[1]), record[2:]; kind {
	case directoryRecord:
		return wire.Decode(body, &s.directory)
	case identityRecord:
		return wire.Decode(body, &s.identity)
	case raftLogRecord:
		return wire.Decode(body, &s.raftLog)
	case raftUpdateRecord:
		var update raftLog
		if err := wire.Decode(body, &update); err != nil {
			return err
		}
		return s.raftLog.applyUpdate(&update)
	default:
		return fmt.Errorf("kind %d is unknown", kind)
	}
}

// appendRecord stores one record, and reports whether it is durable.
func (l *Layer) appendRecord(kind recordKind, body wire.Codable) bool {
	l.appendCount++
	return l.logError == nil && l.checkLogError(l.log.Append(encodeRecord(kind, body)))
}

// rewriteLog replaces the Log with the current state, and reports whether that
// is durable.
func (l *Layer) rewriteLog() bool {
	records := [][]byte{encodeRecord(directoryRecord, &l.discovery.directory)}
	if c := l.coordinator; c != nil {
		records = append(records, encodeRecord(identityRecord, &c.identity), encodeRecord(raftLogRecord, &c.log))
	}
	l.appendCount = 0
	return l.logError == nil && l.checkLogError(l.log.Replace(records...))
}

// checkLogError stops the layer for good if err is not nil (M8).
func (l *Layer) checkLogError(err error) bool {
	if err != nil {
		l.logError = fmt.Errorf("write membership log: %w", err)
		l.logger.Error("membership log failed; the node stops renewing and coordinating", "error", err)
	}
	return err == nil
}
