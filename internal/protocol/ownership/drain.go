package ownership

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

// drainSchedule spreads the ends of handles over period, from the monotonic time startedAt.
type drainSchedule struct {
	startedAt time.Duration
	period    time.Duration
	// handleCount is the number of current and unverified handles at the start.
	handleCount int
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
	if p.drain != nil && request.GetAction() == clientapi.Execute && errors.Is(err, clientapi.ErrFenced) &&
		request.GetToken() != 0 && p.drain.endedTokens[request.Key] == request.GetToken() {
		return drainedError(request.GetToken())
	}
	return err
}

func (s *drainSchedule) getRemainingTime(now time.Duration) time.Duration {
	return max(0, s.startedAt+s.period-now)
}

// countKeptHandles returns how many handles may be left at now.
func (s *drainSchedule) countKeptHandles(now time.Duration) int {
	return int(float64(s.handleCount) * float64(s.getRemainingTime(now)) / float64(max(s.period, 1)))
}

// drain is one layer's progress of giving up every record (M9).
type drain struct {
	*drainSchedule
	handles *handleTable
	// overdueAt is the monotonic time from which records no longer delay the departure.
	overdueAt time.Duration
	// isAbrupt is set if one node cannot commit and hand over that many records within
	// period. It then drops them, and their next owners load them from all voters.
	isAbrupt bool
	// tokens are those of the handles that have ended. The node's absence will detach
	// them (H16), so they enter the detach queue only if it is slow to leave.
	tokens []queuedDetachment
}

// Drain refuses new acquires, ends the handles evenly over period so that their
// devices reconnect elsewhere, and then releases the records. Their tokens stay
// valid for the grace period. If the process is draining already, the rest of its period applies.
func (l *Layer) Drain(period time.Duration) {
	if !l.beginCall() || l.drain != nil {
		return
	}
	if l.process.drain == nil {
		l.process.drain = &drainSchedule{startedAt: l.now.Monotonic, period: period, handleCount: l.stats.Handles + len(l.handles.unverified.all)}
	}
	period = l.process.drain.getRemainingTime(l.now.Monotonic)
	l.drain = &drain{drainSchedule: l.process.drain, handles: &l.handles, overdueAt: l.now.Monotonic + period + l.config.RequestTimeout}
	l.drain.isAbrupt = time.Duration(l.stats.Handles)*l.config.HandoverCost > max(period, minDrainTime)
	l.drain.drainUnverifiedHandles(l.drain.countKeptHandles(l.now.Monotonic))
}

// drainUnverifiedHandles ends unverified handles while the node has more than keptCount of both kinds.
// They go before the current ones, since that saves their resumes.
func (d *drain) drainUnverifiedHandles(keptCount int) {
	for len(d.handles.unverified.all) > max(0, keptCount-d.handles.stats.Handles) {
		d.drainUnverifiedHandle(d.handles.unverified.all[0])
	}
}

func (d *drain) addToken(h *Handle) {
	d.recordEndedHandle(h)
	d.tokens = append(d.tokens, queuedDetachment{h.key, makeDetachment(h)})
}

func (d *drain) drainUnverifiedHandle(h *unverifiedHandle) {
	d.addToken(h.Handle)
	d.handles.unverified.End(h.key, h.token, clientapi.Drained)
}

func (l *Layer) isDrainOverdue() bool {
	return l.host.Now().Monotonic >= l.drain.overdueAt
}

// HasEndedDrainPeriod reports whether the node has no handle left, and no reason to keep a record.
func (l *Layer) HasEndedDrainPeriod() bool {
	if l.drain == nil {
		return false
	}
	hasHandles := l.stats.Handles > 0 || len(l.handles.unverified.all) > 0
	return l.isDrainOverdue() || !hasHandles && (len(l.entries.all) == 0 || l.drain.getRemainingTime(l.host.Now().Monotonic) == 0)
}

// HasClientRequests reports whether a request of a client is in progress.
func (l *Layer) HasClientRequests() bool {
	return slices.ContainsFunc(l.tasks.all, func(t *task) bool { return !t.request.isInternal })
}

// HasHandle reports whether the handle with token is current or unverified.
func (l *Layer) HasHandle(key string, token uint64) bool {
	e := l.entries.find(key)
	return e != nil && e.hasHandle(token) || l.process.IsUnverified(key, token)
}

// IsDrained reports whether the node has given up its records, or cannot do so in time.
func (l *Layer) IsDrained() bool {
	if l.drain == nil {
		return false
	}
	return l.isDrainOverdue() || len(l.entries.all) == 0 && len(l.tasks.all) == 0 && len(l.handles.unverified.all) == 0
}

func (l *Layer) tickDrain() {
	if l.drain == nil {
		return
	}
	if l.isDrainOverdue() {
		l.process.detachQueue, l.drain.tokens = append(l.process.detachQueue, l.drain.tokens...), nil
	}
	remaining, keptCount := l.drain.getRemainingTime(l.now.Monotonic), l.drain.countKeptHandles(l.now.Monotonic)
	l.drain.drainUnverifiedHandles(keptCount)
	// A record stays until the period ends, because a handover costs its next
	// owner less than a load.
	const maxVisitsPerTick = 1024
	visitCount := 0
	var released []lookup.Claim
	for index := len(l.entries.all) - 1; index >= 0 && visitCount < maxVisitsPerTick; index-- {
		if remaining > 0 && l.stats.Handles <= keptCount {
			break
		}
		e := l.entries.all[index]
		if !e.isServing() || e.pipeline != nil && e.pipeline.hasAcquirer() || remaining > 0 && !e.isHeld() {
			continue
		}
		if e.handle != nil {
			l.drain.addToken(e.handle)
			l.handles.revokeHandle(e, clientapi.Drained)
		}
		if l.drain.isAbrupt && e.pipeline == nil && !l.replicator.Flush(e.key) {
			released = append(released, l.releaseEntry(e))
			continue
		}
		visitCount++
		l.runJob(e, job{})
		if remaining > 0 {
			continue
		}
		if e.pipeline == nil && !l.replicator.Flush(e.key) {
			released = append(released, l.releaseEntry(e))
		} else if e.hasCommitted() && l.startPipeline(e).transfer == nil {
			l.stopServing(e)
			l.advancePipeline(e)
		}
	}
	l.reporter.SendDisowns(released...)
}

func (l *Layer) isDraining() bool { return l.drain != nil }
