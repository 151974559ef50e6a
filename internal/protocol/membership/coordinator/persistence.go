package coordinator

import (
	"fmt"
	"math"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func newRecordBody(kind member.RecordKind) wire.Codable {
	switch kind {
	case member.RegistryRecord:
		return new(messages.Registry)
	case member.PositionRecord:
		return new(messages.Position)
	case member.LeaderlessRecord:
		return new(member.LeaderlessEpoch)
	case member.IdentityRecord:
		return new(Identity)
	case member.RaftLogRecord, member.RaftUpdateRecord:
		return new(RaftLog)
	case member.StoredTimeRecord:
		return new(clustertime.Format5EstimateRecord)
	case member.BootOriginRecord:
		return new(clustertime.Format5BootRecord)
	default:
		return nil
	}
}

// Identity is what a coordinator stores besides its Raft log.
type Identity struct {
	ID     uint64
	Starts messages.StartVector
}

// Code implements wire.Codable.
func (i *Identity) Code(c *wire.Codec) {
	wire.Uint(c, &i.ID)
	i.Starts.Code(c)
}

// StoredState is the result of reading the Log.
type StoredState struct {
	// BootOrigin is zero unless the node has been a coordinator in format 5.
	BootOrigin      clustertime.Format5BootRecord
	Registry        messages.Registry
	Position        messages.Position
	LeaderlessEpoch member.LeaderlessEpoch
	Identity        Identity
	RaftLog         RaftLog
}

// LoadRecords decodes and validates the contents of a Log.
func LoadRecords(records [][]byte, config *member.Config) (*StoredState, error) {
	stored := new(StoredState)
	for index, record := range records {
		if err := stored.loadRecord(record, config.MaxFormatVersion); err != nil {
			return nil, fmt.Errorf("record %d: %w", index, err)
		}
	}
	return stored, stored.RaftLog.validate(config)
}

func (s *StoredState) loadRecord(encoded []byte, maxVersion uint32) error {
	kind, decoded, err := member.DecodeRecord(encoded, maxVersion, newRecordBody)
	if err != nil {
		return err
	}
	switch body := decoded.(type) {
	case *messages.Registry:
		s.Registry = *body
	case *messages.Position:
		s.Position = *body
	case *member.LeaderlessEpoch:
		s.LeaderlessEpoch = *body
	case *clustertime.Format5BootRecord:
		s.BootOrigin = *body
	case *Identity:
		s.Identity = *body
	case *RaftLog:
		if kind == member.RaftUpdateRecord {
			return s.RaftLog.applyUpdate(body)
		}
		s.RaftLog = *body
	}
	return nil
}

// EncodeRecords implements member.Coordinator.
func (c *Coordinator) EncodeRecords() [][]byte {
	return [][]byte{c.member.EncodeRecord(member.IdentityRecord, &c.Identity), c.member.EncodeRecord(member.RaftLogRecord, &c.Log)}
}

// LogSummary describes a coordinator's Raft log.
type LogSummary struct {
	Term, Vote, Commit  uint64
	LastIndex, LastTerm uint64
	SnapshotIndex       uint64
	// RaftVoters has those of the last committed checkpoint, and those of the last entry.
	RaftVoters [2][]clustermap.Coordinator
	// Start is the coordinator's own start number. It is zero in a report.
	Start messages.Start
}

// SummarizeLog describes the records of a Log.
func SummarizeLog(records [][]byte) (LogSummary, error) {
	var stored StoredState
	for _, record := range records {
		if err := stored.loadRecord(record, math.MaxUint32); err != nil {
			return LogSummary{}, err
		}
	}
	summary := stored.RaftLog.summarize()
	summary.Start = stored.Identity.Starts.GetStart(stored.Identity.ID)
	return summary, nil
}
