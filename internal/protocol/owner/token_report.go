package owner

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/session"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file tells a process what has become of a token that was attached to it (H19).
// A report may be lost. The handle's next use or the sweep then finds the same answer.

// tokenReport has the committed token of a record that its sender owns under Sequence.
type tokenReport struct {
	Key      string
	Sequence uint64
	// Token is 0 if the sender is of format 5, and may still restore an earlier token.
	Token     uint64
	EndReason clientapi.LossReason
	// DeliveredToken spares the holder of that token, or of an earlier one, its proof (H25).
	DeliveredToken uint64
}

func (*tokenReport) Kind() wire.Kind { return KindTokenReport }

func (m *tokenReport) Code(c *wire.Codec) {
	wire.String(c, &m.Key)
	wire.Uint(c, &m.Sequence)
	wire.Uint(c, &m.Token)
	if wire.Uint(c, &m.EndReason); c.Version() >= 6 {
		wire.Uint(c, &m.DeliveredToken)
	}
}

func makeTokenReport(e *entry) tokenReport {
	token := &e.getCommittedMetadata().Token
	return tokenReport{Key: e.key, Sequence: e.sequence, Token: token.Token, EndReason: token.EndReason, DeliveredToken: token.GetDeliveredToken()}
}

// tokenReporter is the owner's side of the reports.
type tokenReporter struct {
	*shardState
	// repeats has the records whose holders have yet to resume, ordered by dueAt.
	repeats  []repeatedReport
	backlogs []*reportBacklog
	// sent is reused, because a message passed to Send escapes.
	sent tokenReport
}

func (r *tokenReporter) send(to clustermap.Incarnation, report tokenReport) {
	r.sent = report
	r.host.Send(to, &r.sent)
}

type repeatedReport struct {
	entry   *entry
	process clustermap.Incarnation
	dueAt   time.Duration
}

// reportBacklog has the reports for a process that was absent. After expiresAt its
// absence exceeds the limits of their tokens, so it would resume those handles at once (H17).
type reportBacklog struct {
	process clustermap.Incarnation
	// Each of pages is sent in one tick. A single slice would be copied again and again during a recovery.
	pages             [][]tokenReport
	sentAt, expiresAt time.Duration
}

// reportToken sends the report that is due since the arrival of the record of p, if any.
func (r *tokenReporter) reportToken(p *pipeline) {
	e, process := p.entry, p.unreportedProcess
	if p.unreportedProcess = 0; process == 0 || e.handle != nil && e.isAttachedTo(process) {
		return
	}
	if !r.sendReport(e, process) {
		backlog := r.getBacklog(process)
		backlog.expiresAt = max(backlog.expiresAt, r.now.Monotonic+r.config.addDrift(p.unreportedLimit))
		backlog.addReport(makeTokenReport(e), r.config.MaxKeysPerMessage)
	}
}

func (b *reportBacklog) addReport(report tokenReport, pageLength int) {
	if len(b.pages) == 0 {
		b.pages = append(b.pages, nil)
	} else if len(b.pages[len(b.pages)-1]) >= pageLength {
		b.pages = append(b.pages, make([]tokenReport, 0, pageLength))
	}
	last := &b.pages[len(b.pages)-1]
	*last = append(*last, report)
}

// sendReport returns false if process is absent.
func (r *tokenReporter) sendReport(e *entry, process clustermap.Incarnation) bool {
	if e.isAttachedTo(process) {
		r.repeats = append(r.repeats, repeatedReport{e, process, r.now.Monotonic + r.config.MaxRetryInterval})
	}
	member := r.clusterMap.FindMemberByProcess(process)
	if member != nil {
		r.send(member.Incarnation, makeTokenReport(e))
	}
	return member != nil
}

// repeatReport starts the resume of the handle of e, whose token is attached to a member, even if an earlier report was lost.
// It ignores a nil e, and a busy one, which may have a report to come.
func (r *tokenReporter) repeatReport(e *entry) {
	if e != nil && e.pipeline == nil {
		process, _ := session.DecodeAttachment(e.holder)
		r.send(r.clusterMap.FindMemberByProcess(process).Incarnation, makeTokenReport(e))
	}
}

func (e *entry) isAttachedTo(process clustermap.Incarnation) bool {
	holder, _ := session.DecodeAttachment(e.holder)
	return holder == process
}

func (r *tokenReporter) getBacklog(process clustermap.Incarnation) *reportBacklog {
	index := slices.IndexFunc(r.backlogs, func(b *reportBacklog) bool { return b.process == process })
	if index < 0 {
		index = len(r.backlogs)
		r.backlogs = append(r.backlogs, &reportBacklog{process: process})
	}
	return r.backlogs[index]
}

func (r *tokenReporter) tick() {
	for len(r.repeats) > 0 && r.repeats[0].dueAt <= r.now.Monotonic {
		// An entry that has been removed has no committed copy.
		if next := collections.TakeFirst(&r.repeats); next.entry.hasCommitted() {
			r.sendReport(next.entry, next.process)
		}
	}
	r.backlogs = slices.DeleteFunc(r.backlogs, r.advanceBacklog)
}

// advanceBacklog sends the next reports once the receiver has answered a marker (B4),
// since a connection to a node that has just returned may not work yet.
func (r *tokenReporter) advanceBacklog(b *reportBacklog) (isFinished bool) {
	member := r.clusterMap.FindMemberByProcess(b.process)
	if member == nil {
		return r.now.Monotonic >= b.expiresAt
	}
	if r.host.HasConsumed(member.Incarnation, b.sentAt) {
		b.sentAt = r.now.Monotonic
		for _, report := range collections.TakeFirst(&b.pages) {
			r.send(member.Incarnation, report)
		}
	}
	return len(b.pages) == 0
}

// handleTokenReport is the holder's side. A lower token is from before the handle's acquire.
func (t *handleTable) handleTokenReport(message *tokenReport) {
	switch h := t.unverified.findKey(message.Key); {
	case h == nil:
	case message.Token > h.token:
		t.process.endReplacedHandle(h, clientapi.TakenOver, message.DeliveredToken)
	case message.Token == h.token && message.EndReason != clientapi.NotLost:
		t.unverified.End(h.key, h.token, message.EndReason)
	case !h.isUrgent || h.recordLeftAt != 0:
		t.sweep.expedite(h)
	}
}
