package owner

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// minDrainTime is a delay that no device notices.
const minDrainTime = 100 * time.Millisecond

// maxDetachmentDelay is the rest of an abrupt drain's period within which it detaches no token.
const maxDetachmentDelay = time.Second

// drainSchedule spreads the ends of handles over period, from the monotonic time startedAt.
type drainSchedule struct {
	startedAt time.Duration
	period    time.Duration
	// handleCount is the number of current and unverified handles at the start.
	handleCount int
	// rounding is below 1, and differs between the shards, so that they do not all end a handle at once.
	rounding float64
	// endedTokens has the token of each key whose handle the drain has ended.
	endedTokens map[string]uint64
}

func (s *drainSchedule) recordEndedHandle(h *Handle) {
	if s.endedTokens == nil {
		s.endedTokens = map[string]uint64{}
	}
	s.endedTokens[h.key] = h.token
}

// drainedError is the error of a request whose token belongs to a drained handle.
type drainedError uint64

func (token drainedError) Error() string {
	return fmt.Sprintf("%v: the node is stopping, and has ended the handle of token %d; continue with that token on another node", clientapi.ErrDrained, uint64(token))
}

func (drainedError) Unwrap() []error { return []error{clientapi.ErrDrained, clientapi.ErrFenced} }

// MarkIfDrained returns err, the result of request. It adds ErrDrained to an ErrFenced that the drain has caused.
func (p *Process) MarkIfDrained(request *Request, err error) error {
	if p.usesDrainedHandle(request) && errors.Is(err, clientapi.ErrFenced) {
		return drainedError(request.GetToken())
	}
	return err
}

// MarkRefusalIfDrained adds ErrDrained to err, with which the stopped node refuses request, if the drain has ended its handle.
// A request with an id is not fenced then, because an earlier attempt may have been applied (O13).
func (p *Process) MarkRefusalIfDrained(request *Request, err error) error {
	if p.usesDrainedHandle(request) {
		return fmt.Errorf("%w (%w)", err, clientapi.ErrDrained)
	}
	return err
}

func (p *Process) usesDrainedHandle(request *Request) bool {
	return p.drain != nil && request.GetAction() == clientapi.Execute && request.GetToken() != 0 && p.drain.endedTokens[request.Key] == request.GetToken()
}

func (s *drainSchedule) getRemainingTime(now time.Duration) time.Duration {
	return max(0, s.startedAt+s.period-now)
}

// countKeptHandles returns how many handles may be left at now.
func (s *drainSchedule) countKeptHandles(now time.Duration) int {
	return int(float64(s.handleCount)*float64(s.getRemainingTime(now))/float64(max(s.period, 1)) + s.rounding)
}

// drain is one shard's progress of giving up every record (M9).
type drain struct {
	*drainSchedule
	handles *handleTable
	// overdueAt is the monotonic time from which records no longer delay the departure.
	overdueAt time.Duration
	// isAbrupt is set if one node cannot commit and hand over that many records within
	// period. It then drops them, and their next owners load them from all voters.
	isAbrupt bool
	// tokens are those of the handles that have ended. Their own writes or, in an abrupt drain, the node's absence
	// (H16) will detach them. So they enter the detach queue only if the node is slow to leave, or is expelled.
	tokens []queuedDetachment
	cursor entryCursor
}

// Drain refuses new acquires, ends the handles evenly over period so that their
// devices reconnect elsewhere, and then releases the records. Their tokens stay
// valid for the grace period. If the process is draining already, the rest of its period applies.
func (shard *Shard) Drain(period time.Duration) {
	if !shard.beginCall() || shard.drain != nil {
		return
	}
	if shard.process.drain == nil {
		shard.process.drain = &drainSchedule{startedAt: shard.now.Monotonic, period: period, handleCount: shard.stats.Handles + shard.handles.unverified.count()}
		shard.process.drain.rounding = float64(shard.config.Shard.Index) / float64(shard.config.Shard.GetCount())
	}
	period = shard.process.drain.getRemainingTime(shard.now.Monotonic)
	shard.drain = &drain{drainSchedule: shard.process.drain, handles: &shard.handles, overdueAt: shard.now.Monotonic + period + shard.config.RequestTimeout}
	shard.drain.isAbrupt = time.Duration(shard.stats.Handles)*shard.config.HandoverCost > max(period, minDrainTime)
	shard.drain.drainUnverifiedHandles(shard.drain.countKeptHandles(shard.now.Monotonic))
}

// drainUnverifiedHandles ends unverified handles while the node has more than keptCount of both kinds.
// They go before the current ones, since that saves their resumes.
func (d *drain) drainUnverifiedHandles(keptCount int) {
	for d.handles.unverified.count() > max(0, keptCount-d.handles.stats.Handles) {
		d.drainUnverifiedHandle(d.handles.unverified.findFirst())
	}
}

func (d *drain) addToken(h *Handle) {
	d.recordEndedHandle(h)
	d.tokens = append(d.tokens, queuedDetachment{h.key, makeDetachment(h)})
}

// queueTokens passes the tokens to the detach queue (H18).
func (d *drain) queueTokens() {
	d.handles.process.detachQueue, d.tokens = append(d.handles.process.detachQueue, d.tokens...), nil
}

// detachesTokens reports whether each token is detached when its handle ends (H18). Only an abrupt
// drain that is about to end leaves that to the node's absence, since it has no time for the writes.
func (d *drain) detachesTokens() bool {
	return !d.isAbrupt || d.getRemainingTime(d.handles.now.Monotonic) > maxDetachmentDelay
}

func (d *drain) drainUnverifiedHandle(h *unverifiedHandle) {
	if d.detachesTokens() {
		d.recordEndedHandle(h.Handle)
		d.handles.process.EndUnverified(h.key, h.token, clientapi.Drained)
		return
	}
	d.addToken(h.Handle)
	d.handles.unverified.End(h.key, h.token, clientapi.Drained)
}

// drainCurrentHandle ends the handle of e. The next job of e detaches its token.
func (d *drain) drainCurrentHandle(e *entry) {
	d.addToken(e.handle)
	if d.detachesTokens() && e.shard.startPipeline(e).discard == nil {
		e.pipeline.discard = new(makeDetachment(e.handle))
	}
	d.handles.revokeHandle(e, clientapi.Drained)
}

// IsDrainOverdue reports whether a request timeout has passed since the end of the period. It must follow Drain.
func (shard *Shard) IsDrainOverdue() bool {
	return shard.host.Now().Monotonic >= shard.drain.overdueAt
}

// HasEndedDrainPeriod reports whether the node has no handle left, and no reason to keep a record.
func (shard *Shard) HasEndedDrainPeriod() bool {
	if shard.drain == nil {
		return false
	}
	hasHandles := shard.stats.Handles > 0 || shard.handles.unverified.count() > 0
	return shard.IsDrainOverdue() || !hasHandles && (shard.entries.count == 0 || shard.drain.getRemainingTime(shard.host.Now().Monotonic) == 0)
}

// HasClientRequests reports whether a request of a client is in progress.
func (shard *Shard) HasClientRequests() bool {
	return slices.ContainsFunc(shard.tasks.all, (*task).isOfClient)
}

// HasHandle reports whether the handle with token is current or unverified.
func (shard *Shard) HasHandle(key string, token uint64) bool {
	e := shard.entries.find(key)
	return e != nil && e.hasHandle(token) || shard.process.IsUnverified(key, token)
}

// IsDrained reports whether the node has given up its records, or cannot do so in time.
func (shard *Shard) IsDrained() bool {
	if shard.drain == nil {
		return false
	}
	return shard.IsDrainOverdue() || shard.entries.count == 0 && len(shard.tasks.all) == 0 && shard.handles.unverified.count() == 0
}

func (shard *Shard) tickDrain() {
	if shard.drain == nil {
		return
	}
	if shard.IsDrainOverdue() {
		shard.drain.queueTokens()
	}
	remaining, keptCount := shard.drain.getRemainingTime(shard.now.Monotonic), shard.drain.countKeptHandles(shard.now.Monotonic)
	shard.drain.drainUnverifiedHandles(keptCount)
	// A record stays until the period ends, because a handover costs its next
	// owner less than a load.
	const maxVisitsPerTick, maxInspectionsPerTick = 1024, 4096
	visitCount := 0
	var released []lookup.Claim
	for range min(shard.entries.count, maxInspectionsPerTick) {
		if visitCount == maxVisitsPerTick || remaining > 0 && shard.stats.Handles <= keptCount {
			break
		}
		e := shard.entries.takeNext(&shard.drain.cursor)
		if !e.isServing() || e.pipeline != nil && e.pipeline.hasAcquirer() || remaining > 0 && !e.isHeld() {
			continue
		}
		if e.handle != nil {
			shard.drain.drainCurrentHandle(e)
		}
		if shard.drain.isAbrupt || remaining == 0 {
			shard.sessions.storeRepeatTimes(e)
		}
		if shard.drain.isAbrupt && e.pipeline == nil && !shard.replicator.Flush(e.key) {
			released = append(released, shard.releaseEntry(e))
			continue
		}
		visitCount++
		shard.runJob(e, job{})
		if remaining > 0 && !shard.drain.isAbrupt {
			continue
		}
		if e.pipeline == nil && !shard.replicator.Flush(e.key) {
			released = append(released, shard.releaseEntry(e))
		} else if e.hasCommitted() && shard.startPipeline(e).transfer == nil {
			shard.stopServing(e)
			shard.advancePipeline(e)
		}
	}
	shard.reporter.SendDisowns(released...)
}

func (shard *Shard) isDraining() bool { return shard.drain != nil }
