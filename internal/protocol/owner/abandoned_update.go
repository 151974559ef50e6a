package owner

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/requestlog"
)

// This file keeps an earlier attempt of an Update from committing after a repeat has returned
// its closure's error (O15). The repeat logs its id for the record's revision. A commit with
// that id and revision then ends the revision, so it conflicts, and only a waiting caller tries again.

// stopAbandonedUpdate precedes s, whose id is not in the log. It returns lookup.StatusApplied if s may run.
func (r *stepRunner) stopAbandonedUpdate(p *pipeline, request *requestlog.Request, s *step) lookup.Status {
	last := len(s.operations) - 1
	if last < 1 || s.operations[last].Kind != record.KindReplace || !s.operations[last-1].ChecksRevision() {
		return lookup.StatusApplied
	}
	guard, revision := &s.operations[last-1], p.latest.record.Revision()
	isAbandoned := p.entry.requests.IsAbandoned(request, revision)
	switch {
	case !isAbandoned && isSameRevision(guard, record.RejectAnyRevision()):
		if result := r.checkGrowth(p, &step{hasRequestID: true, results: make([]record.Result, 1)}, p.latest.record); result != lookup.StatusApplied {
			return result
		}
		p.entry.startRequestLog().AbandonUpdate(new(r.buildWriteContext(p)), request, revision)
		p.markChanged()
	case isAbandoned && isSameRevision(guard, record.RequireRevision(revision)):
		r.setRecord(p, p.latest.record.WithRevision(p.getNextVersion()))
	}
	return lookup.StatusApplied
}

func isSameRevision(guard *record.Operation, other record.Operation) bool {
	return guard.Number == other.Number && guard.SecondNumber == other.SecondNumber
}
