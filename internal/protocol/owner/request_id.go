package owner

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/requestlog"
)

// This file runs a request with an id at most once, by its record's request log (O14, O15).

// applyOnce is applyOperations, unless the record has run requestID. It then fills
// results with those of the first run, and changes nothing.
//
// isWritten reports whether this run or the first has changed the latest state.
func (r *stepRunner) applyOnce(p *pipeline, requestID string, s step) (result lookup.Status, isWritten bool) {
	if requestID == "" {
		return r.applyOperations(p, s)
	}
	e, context := p.entry, r.buildWriteContext(p)
	request := requestlog.Request{ID: requestID, Operations: s.operations, Token: s.token, FirstSeenAt: s.firstSeenAt}
	request.ComputeFingerprint(&r.scratch)
	e.requests.DropExpired(&context)
	if repeat, isFound := e.requests.FindRepeat(&request, p.latest.record); isFound {
		if r.work.charge(p, repeat.Work); repeat.Status != lookup.StatusApplied {
			if repeat.Err != nil {
				r.config.Logger.Error("a logged result is invalid, so its repeat has an unknown outcome", "key", e.key, "error", repeat.Err)
			}
			return repeat.Status, false
		}
		if copy(s.results, repeat.Results); s.dropOversizedResults() {
			return lookup.StatusResultTooLarge, false
		}
		p.outsideChanges.inLatest = p.outsideChanges.inLatest || s.isAcquire // O18
		return lookup.StatusApplied, true
	}
	switch result = e.requests.CheckAge(&context, &request); {
	case p.latest.containsFormat2RequestID(requestID, r.now.UnixMilli()):
		return lookup.StatusRequestIDExpired, false
	case result != lookup.StatusApplied:
		return result, false
	case s.token != 0 && e.requests.HasRefusal(&request):
		return lookup.StatusFenced, false
	case s.isFenced:
		return p.refuseFencedRequest(&context, &request), false
	}
	if result = r.stopAbandonedUpdate(p, &request, &s); result != lookup.StatusApplied {
		return result, false
	}
	s.hasRequestID = true
	previous := p.latest.record
	if result, _ = r.applyOperations(p, s); result != lookup.StatusApplied || record.HasFailedGuard(s.results) {
		return result, false // O15
	}
	// Any other failure is logged, or a delayed first attempt could still succeed.
	e.startRequestLog().AddRequest(&context, &request, s.results, previous, p.latest.record, &r.scratch)
	p.markChanged()
	return lookup.StatusApplied, true
}

// hasLoggedRequest reports whether applyOnce would find requestID.
func (r *stepRunner) hasLoggedRequest(p *pipeline, requestID string) bool {
	if requestID == "" {
		return false
	}
	p.entry.requests.DropExpired(new(r.buildWriteContext(p)))
	return p.entry.requests.HasRequest(requestID)
}

// refuseFencedRequest logs the refusal of request if its token is live, because an earlier attempt may still wait at the handle's node.
func (p *pipeline) refuseFencedRequest(context *requestlog.Context, request *requestlog.Request) lookup.Status {
	if !p.latest.mayAcceptToken(request.Token) {
		return lookup.StatusFenced
	}
	if p.entry.requests.IsFull(context.Config, len(p.latest.record)) {
		return lookup.StatusRequestLogFull
	}
	p.entry.startRequestLog().AddRefusal(context, request)
	p.markChanged()
	return lookup.StatusFenced
}

// buildLogContext is for the calls that only read the request log of e.
func (r *stepRunner) buildLogContext(e *entry) requestlog.Context {
	return requestlog.Context{
		Config: r.config.getLogConfig(), Now: r.now, Timeline: r.host.GetTimeline(), Partition: e.partition,
		FormatVersion: r.clusterMap.GetFormatVersion(), IsMemoryShort: r.memory.staysAbove(forcedEvictionPercent),
		RestoredAt: r.clusterMap.Settings.RestoredAt,
	}
}

// buildWriteContext is for the calls that change the latest request log of p.
func (r *stepRunner) buildWriteContext(p *pipeline) requestlog.Context {
	context := r.buildLogContext(p.entry)
	context.BaseEnd, context.Record = p.getBase().Log.End, &p.latest
	return context
}

// GetRequestFloor implements requestlog.FloorSource.
func (s *state) GetRequestFloor() int64 { return int64(s.getMetadata().RequestFloor) }

// storeRequestFloor adds the requests that were dropped to the write that omits them.
func (p *pipeline) storeRequestFloor() {
	if floor, hasRisen := p.entry.requests.TakeFloor(&p.latest); hasRisen {
		p.latest.getMetadata().RequestFloor = uint64(floor)
	}
}

// startRequestLog returns the log of e, which it creates if there is none.
func (e *entry) startRequestLog() *requestlog.Log {
	if e.requests == nil {
		e.requests = new(requestlog.Log)
	}
	return e.requests
}

// mayAcceptToken reports whether token is live.
func (s *state) mayAcceptToken(token uint64) bool {
	return token != 0 && s.getMetadata().CheckAcquire(clientapi.Condition{Token: token}, 0).Cause == lookup.NotRefused
}
