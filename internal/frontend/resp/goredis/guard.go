package goredis

import (
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// A budget cannot know a ReadTimeout that was lowered and not declared, and a paused node cannot keep one.
// But go-redis closes its connection before it resends. So each write of a pipeline that was abandoned like that
// makes the node refuse one identical write from the same host. If that is another caller's, the resend
// runs in its place, and the number of runs still does not exceed the number of calls.

const (
	// A client that may have closed only its output has abandoned a pipeline only from minAbandonedAge.
	minAbandonedAge = minDeclaredReadTimeout
	// minCloseDelay separates a timeout of go-redis 8 from a close of the output that follows the input at once.
	minCloseDelay = 10 * time.Millisecond
	// minHalfCloseStallTime is the stall after which even an earlier close of a possible client counts.
	minHalfCloseStallTime = 500 * time.Millisecond
	// resendWindow exceeds the back-off of go-redis, its wait for a connection, and the resent pipeline.
	resendWindow = 10 * time.Second
	// sweepInterval is how often a Guard that is half full frees the logs of idle connections.
	sweepInterval = 100 * time.Millisecond
	// closeCheckInterval is below the shortest default back-off, 8 ms.
	closeCheckInterval = 2 * time.Millisecond
	// maxLogLength exceeds the writes that a node starts within the default timeouts. A Guard remembers
	// at most the four attempts of such a pipeline, and no further writes.
	maxLogLength        = 1 << 20
	maxFingerprintCount = 4 * maxLogLength
	// A log reserves fingerprints in blocks, and keeps one block between pipelines.
	fingerprintBlockLength = 32
)

var (
	errResent = fmt.Errorf("%w: this host has sent the same command on a connection that it closed before the reply, so it was not run again",
		clientapi.ErrOutcomeUnknown)
	errAbandoned = fmt.Errorf("%w: the client has closed its connection", clientapi.ErrUnavailable)
)

// Peer is the socket of a connection. Its methods must be safe for concurrent use.
type Peer interface {
	// IsDisconnected is also true if the client has closed only its output, and IsReset only if it no longer reads.
	IsDisconnected() bool
	IsReset() bool
	HasUnsentOutput() bool
	// HasLostOutput is true if the client has closed, or is unreachable, without having received all that the kernel has got.
	HasLostOutput() bool
}

// Guard remembers the writes of abandoned pipelines for all connections of a server. It is safe for concurrent use.
type Guard struct {
	seed maphash.Seed
	// fingerprintCount counts the capacity of all logs, and of those in expiries.
	fingerprintCount atomic.Int64
	// logs has keys of type *writeLog, and no values.
	logs sync.Map
	// sweptAt is in Unix nanoseconds.
	sweptAt atomic.Int64
	index   pipelineIndex

	hasAbandoned atomic.Bool
	mutex        sync.Mutex
	abandoned    map[uint64]abandonedWrite
	expiries     []abandonedPipeline
	lastSerial   uint32
}

type abandonedWrite struct {
	count int32
	// latestSerial is that of the latest pipeline with this write, at whose expiry it is forgotten.
	latestSerial uint32
}

type abandonedPipeline struct {
	fingerprints []uint64
	serial       uint32
	expiresAt    time.Time
}

// NewGuard returns an empty Guard.
func NewGuard() *Guard { return &Guard{seed: maphash.MakeSeed()} }

// writeLog has the writes of a connection's current pipeline.
type writeLog struct {
	guard *Guard
	host  string
	peer  Peer
	// isUnanswered is set from any input until all of it has its replies.
	isUnanswered atomic.Bool
	// Only the connection uses these.
	isRegistered bool
	// hasWrites is set once the current pipeline has logged a write.
	hasWrites bool
	hash      maphash.Hash

	mutex                 sync.Mutex
	startedAt, answeredAt time.Time
	fingerprints          []uint64
	isAbandoned           bool
	hasEndOfInput         bool
	// progressAt is the latest read or write. The end of the client's output counts as a close only minStallTime later.
	progressAt   time.Time
	minStallTime time.Duration
	// certainty and readTimeout are those of the Client at progressAt, since other connections cannot read that.
	certainty   certainty
	readTimeout time.Duration

	entry indexEntry
}

// CheckWrite precedes a write that a repeat would apply again, and returns the error with which it must not run.
// describe passes everything that identifies the write to its argument. refusal is nil, or the error of a write that will
// not run anyway. That says "not applied", so it is returned only if the write is no resend.
func (c *Client) CheckWrite(describe func(*maphash.Hash), refusal error) error {
	if c.certainty == excluded {
		return refusal
	}
	l, g := &c.writes, c.writes.guard
	if !l.isRegistered {
		l.isRegistered = true
		g.logs.Store(l, nil)
	}
	l.hash.SetSeed(g.seed)
	_, _ = l.hash.WriteString(l.host) // never fails
	describe(&l.hash)
	fingerprint := l.hash.Sum64()
	g.freeIdleLogs()
	g.index.checkPipelines(fingerprint, l)
	if !l.hasWrites {
		g.index.moveLog(l, fingerprint)
	}
	// A resend that finds l waits for this mutex, so either this call sees the close or that resend sees the write.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.recordProgressLocked(!l.hasWrites); l.isAbandoned {
		return errAbandoned
	}
	// A resent write is logged too, since it may be resent again.
	if g.takeAbandonedWrite(fingerprint) {
		l.addWrite(fingerprint)
		return errResent
	}
	if refusal == nil {
		l.addWrite(fingerprint)
		c.budget.hasRepeatableWrite = true
	}
	return refusal
}

// recordProgress follows each read that continues a pipeline.
func (c *Client) recordProgress() {
	c.writes.mutex.Lock()
	defer c.writes.mutex.Unlock()
	c.recordProgressLocked(false)
}

// recordProgressLocked also precedes each write. A pipeline that has waited, even unread, starts no write after its close.
func (c *Client) recordProgressLocked(isFirstWrite bool) {
	l, now := &c.writes, time.Now()
	l.certainty, l.readTimeout = c.certainty, c.readTimeout
	if l.minStallTime = c.getMinStallTime(); l.isRegistered && (isFirstWrite || now.Sub(l.progressAt) >= closeCheckInterval) {
		l.checkCloseLocked()
	}
	l.progressAt = now
}

// getMinStallTime is 0 for a client that is certainly go-redis or redis-py. Another may close its output and still read, as nc does.
func (c *Client) getMinStallTime() time.Duration {
	if c.OmitsRetryReason() || c.certainty == redisPy || c.budget.hasTimedOut {
		return 0
	}
	return minAbandonedAge
}

// RecordAnswered precedes the sending of the last reply for the input so far.
func (c *Client) RecordAnswered() {
	if l := &c.writes; l.isRegistered && l.isUnanswered.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if time.Since(l.startedAt) >= closeCheckInterval {
			l.checkCloseLocked()
		}
		l.answeredAt = time.Now()
		l.isUnanswered.Store(false)
	}
}

// RecordEndOfInput follows the last read. isReset is set after a reset, such as that of a close with unread replies.
func (c *Client) RecordEndOfInput(isReset bool) {
	l := &c.writes
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.certainty == possible && time.Since(l.startedAt) < minAbandonedAge {
		l.minStallTime = minHalfCloseStallTime
	}
	if c.certainty == probable && time.Since(l.progressAt) >= minCloseDelay {
		l.minStallTime = 0
	}
	if isReset && l.isOldEnough() && (l.isInProgress() || l.mayResendAfterReset()) {
		l.abandonLocked()
	}
	l.checkCloseLocked()
	l.hasEndOfInput = true
}

// Close frees the client's memory in its Guard.
func (c *Client) Close() {
	l := &c.writes
	l.guard.logs.Delete(l)
	l.guard.index.removeLog(l)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freeLocked()
}

func (l *writeLog) startPipeline(startedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasWrites = false
	if l.startedAt, l.progressAt, l.fingerprints = startedAt, startedAt, l.fingerprints[:0]; cap(l.fingerprints) > fingerprintBlockLength {
		l.freeLocked()
	}
}

func (l *writeLog) freeLocked() {
	l.guard.fingerprintCount.Add(-int64(cap(l.fingerprints)))
	l.fingerprints = nil
}

// addWrite requires the mutex.
func (l *writeLog) addWrite(fingerprint uint64) {
	if l.hasWrites = true; len(l.fingerprints) < cap(l.fingerprints) || l.growLocked() {
		l.fingerprints = append(l.fingerprints, fingerprint)
	}
}

func (l *writeLog) growLocked() bool {
	addedCount := min(max(len(l.fingerprints)/2, fingerprintBlockLength), maxLogLength-len(l.fingerprints))
	if addedCount == 0 {
		return false
	}
	if l.guard.fingerprintCount.Add(int64(addedCount)) > maxFingerprintCount {
		l.guard.fingerprintCount.Add(-int64(addedCount))
		return false
	}
	l.fingerprints = append(make([]uint64, 0, len(l.fingerprints)+addedCount), l.fingerprints...)
	return true
}

func (l *writeLog) isInProgress() bool { return l.isUnanswered.Load() || l.peer.HasUnsentOutput() }

// isOldEnough reports whether a close can be a timeout.
func (l *writeLog) isOldEnough() bool {
	return l.minStallTime == 0 || time.Since(l.startedAt) >= minAbandonedAge
}

// mayResendAfterReset reports whether a reset now can mean that the client has not read its replies.
// A proxy also resets an idle connection, and a client with an SO_LINGER of 0 resets each one.
func (l *writeLog) mayResendAfterReset() bool {
	switch l.certainty {
	case redisPy: // After a pause it reads a reply that has arrived, whereas go-redis tests its deadline first.
		return time.Since(l.answeredAt) < resendWindow
	case possible:
		return l.answeredAt.Sub(l.startedAt) >= minAbandonedAge || time.Since(l.startedAt) >= l.readTimeout
	default:
		return true
	}
}

func (l *writeLog) checkCloseLocked() {
	switch {
	case l.isAbandoned || !l.isOldEnough():
	case !l.isInProgress():
		// The connection may still recover, so it can run further pipelines.
		if len(l.fingerprints) > 0 && !l.hasEndOfInput && (l.peer.HasLostOutput() || l.mayResendAfterReset() && l.peer.IsReset()) {
			l.rememberWritesLocked()
		}
	case l.peer.IsDisconnected() && (time.Since(l.progressAt) >= l.minStallTime || l.peer.IsReset()):
		l.abandonLocked()
	}
}

func (l *writeLog) abandonLocked() {
	l.isAbandoned = true
	l.rememberWritesLocked()
}

// rememberWritesLocked makes the Guard refuse one repeat of each logged write.
func (l *writeLog) rememberWritesLocked() {
	if len(l.fingerprints) == 0 {
		return
	}
	g := l.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.abandoned == nil {
		g.abandoned = map[uint64]abandonedWrite{}
	}
	g.lastSerial++
	for _, fingerprint := range l.fingerprints {
		g.abandoned[fingerprint] = abandonedWrite{g.abandoned[fingerprint].count + 1, g.lastSerial}
	}
	g.expiries, l.fingerprints = append(g.expiries, abandonedPipeline{l.fingerprints, g.lastSerial, time.Now().Add(resendWindow)}), nil
	g.hasAbandoned.Store(true)
}

// freeIdleLogs waits until memory is short, because a client that has stalled can close at any later time.
func (g *Guard) freeIdleLogs() {
	if g.fingerprintCount.Load() <= maxFingerprintCount/2 {
		return
	}
	now, sweptAt := time.Now(), g.sweptAt.Load()
	if now.Sub(time.Unix(0, sweptAt)).Abs() < sweepInterval || !g.sweptAt.CompareAndSwap(sweptAt, now.UnixNano()) {
		return
	}
	for key := range g.logs.Range {
		l := key.(*writeLog)
		l.mutex.Lock()
		if !l.isInProgress() && now.Sub(l.answeredAt) >= resendWindow {
			l.freeLocked()
		}
		l.mutex.Unlock()
	}
}

// takeAbandonedWrite reports whether an abandoned pipeline had the write of fingerprint, and forgets one such write.
func (g *Guard) takeAbandonedWrite(fingerprint uint64) bool {
	if !g.hasAbandoned.Load() {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.removeExpiredLocked()
	write := g.abandoned[fingerprint]
	if write.count == 0 {
		return false
	}
	write.count--
	g.abandoned[fingerprint] = write
	return true
}

func (g *Guard) removeExpiredLocked() {
	for now := time.Now(); len(g.expiries) > 0 && !now.Before(g.expiries[0].expiresAt); {
		for _, fingerprint := range g.expiries[0].fingerprints {
			if g.abandoned[fingerprint].latestSerial == g.expiries[0].serial {
				delete(g.abandoned, fingerprint)
			}
		}
		g.fingerprintCount.Add(-int64(cap(g.expiries[0].fingerprints)))
		g.expiries[0], g.expiries = abandonedPipeline{}, g.expiries[1:]
	}
	if len(g.expiries) == 0 {
		g.abandoned = nil
		g.hasAbandoned.Store(false)
	}
}
