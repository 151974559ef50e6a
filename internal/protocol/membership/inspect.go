package membership

import (
	"math"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file exports what the simulator's rule checks read.

//nolint:revive // Each is documented under its unexported name.
type (
	JoinRequest        = joinRequest
	LeaseRequest       = leaseRequest
	LeaseReply         = leaseReply
	CoordinatorMessage = coordinatorMessage
	ContactMessage     = contactMessage
	ExitNotice         = exitNotice
	Start              = start
	StartVector        = startVector
)

// LogSummary describes a coordinator's Raft log.
type LogSummary struct {
	Term, Vote, Commit  uint64
	LastIndex, LastTerm uint64
	SnapshotIndex       uint64
	// RaftVoters has those of the last committed checkpoint, and those of the last entry.
	RaftVoters [2][]clustermap.Coordinator
	// Start is the coordinator's own start number. It is zero in a report.
	Start Start
}

// SummarizeLog describes the records of a Log.
func SummarizeLog(records [][]byte) (LogSummary, error) {
	var stored storedState
	for _, record := range records {
		if err := stored.loadRecord(record, math.MaxUint32); err != nil {
			return LogSummary{}, err
		}
	}
	summary := stored.raftLog.summarize()
	summary.Start = stored.identity.Starts.getStart(stored.identity.ID)
	return summary, nil
}

// IsLogReport reports whether the message carries the sender's log (M6, step 4).
func (m *coordinatorMessage) IsLogReport() bool { return m.PayloadKind == logReportPayload }

// GetDeclaredName returns the name in a query or an echo of M19, or else "".
func (m *coordinatorMessage) GetDeclaredName() string {
	if m.PayloadKind != declarationQueryPayload && m.PayloadKind != declarationPayload {
		return ""
	}
	return string(m.Payload)
}

// IsSuspended reports whether entry is suspended under the vector (M18).
func (v *startVector) IsSuspended(entry clustermap.Coordinator) bool { return v.isSuspended(entry) }

// SummarizeReport describes the log of a message for which IsLogReport is true.
func (m *coordinatorMessage) SummarizeReport() (LogSummary, error) {
	var report raftLog
	if err := wire.DecodeVersioned(m.Payload, math.MaxUint32, &report); err != nil {
		return LogSummary{}, err
	}
	return report.summarize(), nil
}

// GetSenderStart returns the sender's own start number.
func (m *coordinatorMessage) GetSenderStart() Start { return m.Starts.getStart(m.From) }

// HasStarts reports whether the message was sent under starts.
func (m *coordinatorMessage) HasStarts(starts *StartVector) bool { return m.Starts.equals(starts) }

func (r *raftLog) summarize() LogSummary {
	summary := LogSummary{Term: r.Term, Vote: r.Vote, Commit: r.Commit, LastIndex: r.getLastIndex(), LastTerm: r.getTerm(r.getLastIndex())}
	if summary.SnapshotIndex = r.SnapshotIndex; summary.LastIndex == 0 {
		return summary
	}
	set := mustDecodeState(r.Snapshot).Coordinators
	marked := set.Marked
	for _, entry := range r.Entries {
		if set.applyEntry(mustDecodeEntry(entry)); entry.GetIndex() <= r.Commit {
			marked = set.Marked
		}
	}
	summary.RaftVoters = [...][]clustermap.Coordinator{marked.Coordinators.listRaftVoters(), set.Current.listRaftVoters()}
	return summary
}
