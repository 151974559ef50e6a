package coordinator

import (
	"math"

	"go.etcd.io/raft/v3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// SummarizeReport describes the log of a message for which IsLogReport is true.
func SummarizeReport(m *messages.CoordinatorMessage) (LogSummary, error) {
	var report RaftLog
	if err := wire.DecodeVersioned(m.Payload, math.MaxUint32, &report); err != nil {
		return LogSummary{}, err
	}
	return report.summarize(), nil
}

func (r *RaftLog) summarize() LogSummary {
	summary := LogSummary{Term: r.Term, Vote: r.Vote, Commit: r.Commit, LastIndex: r.GetLastIndex(), LastTerm: r.getTerm(r.GetLastIndex())}
	if summary.SnapshotIndex = r.SnapshotIndex; summary.LastIndex == 0 {
		return summary
	}
	set := MustDecodeState(r.Snapshot).Coordinators
	marked := set.Marked
	for _, entry := range r.Entries {
		if set.applyEntry(MustDecodeEntry(entry)); entry.GetIndex() <= r.Commit {
			marked = set.Marked
		}
	}
	summary.RaftVoters = [...][]clustermap.Coordinator{marked.Coordinators.ListRaftVoters(), set.Current.ListRaftVoters()}
	return summary
}

// GetRaftState returns the role as of Raft's last Ready.
func (c *Coordinator) GetRaftState() raft.StateType { return c.role.RaftState }

// GetRecoveryReports returns the logs that a recovery has collected, by Raft ID.
func (c *Coordinator) GetRecoveryReports() map[uint64]*RaftLog { return c.recovery.reports }

// SetRunningReport gives a recovery log as the report of the running coordinator id.
func (c *Coordinator) SetRunningReport(id uint64, log RaftLog) {
	c.recovery.reports[id], c.recovery.isFromRunning[id] = &log, true
}

// IsBlocked reports whether the coordinator waits for a write of M6.
func (c *Coordinator) IsBlocked() bool { return c.barrierCount > 0 }

// ExpediteCampaign makes the next tick campaign.
func (c *Coordinator) ExpediteCampaign() { c.CampaignAt = 0 }

// ForgetCampaigns ends the series that raises the election timeout.
func (c *Coordinator) ForgetCampaigns() { c.campaigns, c.suspicions = campaignSeries{}, suspicions{} }
