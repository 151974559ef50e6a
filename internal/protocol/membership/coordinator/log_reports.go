package coordinator

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// MinReportBytesPerSecond is the slowest link for which a report is not repeated
// while it is still in transit.
const MinReportBytesPerSecond = 256 << 10

// sendLogReport answers a log request (M6, step 4). The report has a snapshot in
// place of the committed entries, so its cost does not depend on the length of the log.
func (c *Coordinator) sendLogReport(recipientID uint64) {
	m := c.member
	if m.Now.Monotonic < c.nextReportAt[recipientID] {
		return
	}
	report := c.Log
	if c.recovery == nil && c.Applied > report.SnapshotIndex {
		report.compact(c.Applied, c.State.EncodeSnapshot())
	}
	if report.Commit > report.SnapshotIndex { // These entries await a sync.
		if _, err := report.compactCommitted(); err != nil {
			m.Stop(err)
			return
		}
	}
	payload := wire.EncodeVersioned(m.GetMap().GetFormatVersion(), &report)
	c.nextReportAt[recipientID] = m.Now.Monotonic + time.Duration(len(payload))*time.Second/MinReportBytesPerSecond
	c.send(recipientID, messages.LogReportPayload, payload)
}

// answerFromMemory answers a log request while the Log fails, so that one full disk blocks no
// restart. This process knows all that it has promised, and its next one must recover too.
func (c *Coordinator) answerFromMemory(request *messages.CoordinatorMessage) {
	switch requester := c.State.Coordinators.Current.FindByID(request.From); {
	case c.recovery != nil || c.Log.GetLastIndex() == 0: // Its identity may not be durable.
	case requester != nil && requester.FencedCounter != 0: // The end of a suspension must be durable (M18).
	case request.Starts.Equals(&c.Identity.Starts):
		c.sendLogReport(request.From)
	default:
		c.send(request.From, messages.NoPayload, nil)
	}
}

// handleLogReport takes the payload of the latest message of the coordinator from.
func (c *Coordinator) handleLogReport(from uint64, payload []byte) {
	report := new(RaftLog)
	if m := c.member; !m.CheckDecoded(wire.DecodeVersioned(payload, m.Config.MaxFormatVersion, report)) {
		return
	}
	if c.needsReport(from) && c.member.CheckDecoded(report.validate(&c.member.Config)) {
		c.recovery.reports[from], c.recovery.isFromRunning[from] = report, c.peers[from].isRunning
		c.tryFinishRecovery()
	}
}

// compactCommitted replaces the committed entries of a valid, non-empty log with a
// snapshot, and returns the state that they yield.
func (r *RaftLog) compactCommitted() (*State, error) {
	state := MustDecodeState(r.Snapshot)
	if r.Commit == r.SnapshotIndex {
		return state, nil
	}
	for _, entry := range r.Entries[:r.Commit-r.SnapshotIndex] {
		if _, err := state.ApplyEntry(MustDecodeEntry(entry)); err != nil {
			return nil, err
		}
	}
	r.compact(r.Commit, state.EncodeSnapshot())
	return state, nil
}
