package membership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// minReportBytesPerSecond is the slowest link for which a report is not repeated
// while it is still in transit.
const minReportBytesPerSecond = 256 << 10

// sendLogReport answers a log request (M6, step 4). The report has a snapshot in
// place of the committed entries, so its cost does not depend on the length of the log.
func (c *coordinator) sendLogReport(recipientID uint64) {
	l := c.layer
	if l.now.Monotonic < c.nextReportAt[recipientID] {
		return
	}
	report := c.log
	if c.recovery == nil && c.applied > report.SnapshotIndex {
		report.compact(c.applied, c.state.encodeSnapshot())
	}
	if report.Commit > report.SnapshotIndex { // These entries await a sync.
		if _, err := report.compactCommitted(); err != nil {
			l.Stop(err)
			return
		}
	}
	payload := wire.EncodeVersioned(l.maps.current.GetFormatVersion(), &report)
	c.nextReportAt[recipientID] = l.now.Monotonic + time.Duration(len(payload))*time.Second/minReportBytesPerSecond
	c.send(recipientID, logReportPayload, payload)
}

// answerFromMemory answers a log request while the Log fails, so that one full disk blocks no
// restart. This process knows all that it has promised, and its next one must recover too.
func (c *coordinator) answerFromMemory(request *coordinatorMessage) {
	switch requester := c.state.Coordinators.Current.findByID(request.From); {
	case c.recovery != nil || c.log.getLastIndex() == 0: // Its identity may not be durable.
	case requester != nil && requester.FencedCounter != 0: // The end of a suspension must be durable (M18).
	case request.Starts.equals(&c.identity.Starts):
		c.sendLogReport(request.From)
	default:
		c.send(request.From, noPayload, nil)
	}
}

// handleLogReport takes the payload of the latest message of the coordinator from.
func (c *coordinator) handleLogReport(from uint64, payload []byte) {
	report := new(raftLog)
	if l := c.layer; !l.checkDecoded(wire.DecodeVersioned(payload, l.config.MaxFormatVersion, report)) {
		return
	}
	if c.needsReport(from) && c.layer.checkDecoded(report.validate(&c.layer.config)) {
		c.recovery.reports[from], c.recovery.isFromRunning[from] = report, c.peers[from].isRunning
		c.tryFinishRecovery()
	}
}

// compactCommitted replaces the committed entries of a valid, non-empty log with a
// snapshot, and returns the state that they yield.
func (r *raftLog) compactCommitted() (*replicatedState, error) {
	state := mustDecodeState(r.Snapshot)
	if r.Commit == r.SnapshotIndex {
		return state, nil
	}
	for _, entry := range r.Entries[:r.Commit-r.SnapshotIndex] {
		if _, err := state.applyEntry(mustDecodeEntry(entry)); err != nil {
			return nil, err
		}
	}
	r.compact(r.Commit, state.encodeSnapshot())
	return state, nil
}
