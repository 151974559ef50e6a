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
	// A pipeline counts as abandoned only from minAbandonedAge. An earlier close is no timeout.
	minAbandonedAge = minDeclaredReadTimeout
	// minHalfCloseStallTime is the stall after which even an earlier close of a possible client counts.
	minHalfCloseStallTime = 500 * time.Millisecond
	// resendWindow exceeds the back-off of go-redis, its wait for a connection, and the resent pipeline.
	resendWindow = 10 * time.Second
	// indexInterval is below minAbandonedAge, so that every abandoned pipeline is in the index.
	indexInterval = minAbandonedAge / 2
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
}

// Guard remembers the writes of abandoned pipelines for all connections of a server. It is safe for concurrent use.
type Guard struct {
	seed maphash.Seed
	// fingerprintCount counts the capacity of all logs, and of those in expiries.
	fingerprintCount atomic.Int64
	// logs has keys of type *writeLog, and no values.
	logs sync.Map
	// indexMutex is held while index is replaced.
	indexMutex sync.Mutex
	index      atomic.Pointer[pipelineIndex]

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

// pipelineIndex has the pipelines in progress by their first writes. A resend can arrive
// before the connection of the original has noticed its close, so it looks for that itself.
type pipelineIndex struct {
	builtAt time.Time
	buckets map[uint64]*pipelineBucket
}

type pipelineBucket struct {
	mutex     sync.Mutex
	checkedAt time.Time
	logs      []*writeLog
}

// NewGuard returns an empty Guard.
func NewGuard() *Guard {
	g := &Guard{seed: maphash.MakeSeed()}
	g.index.Store(new(pipelineIndex))
	return g
}

// writeLog has the writes of a connection's current pipeline.
type writeLog struct {
	guard *Guard
	host  string
	peer  Peer
	// isUnanswered is set from any input until all of it has its replies.
	isUnanswered atomic.Bool
	// Only the connection uses these.
	isRegistered bool
	hash         maphash.Hash

	mutex                 sync.Mutex
	startedAt, answeredAt time.Time
	fingerprints          []uint64
	isAbandoned           bool
	// progressAt is the latest read or write. The end of the client's output counts as a close only minStallTime later.
	progressAt   time.Time
	minStallTime time.Duration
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
	c.recordProgress()
	l.hash.SetSeed(g.seed)
	_, _ = l.hash.WriteString(l.host) // never fails
	describe(&l.hash)
	fingerprint := l.hash.Sum64()
	g.findAbandonedPipelines(fingerprint)
	if l.hasClientGone() {
		return errAbandoned
	}
	// A resent write is logged too, since it may be resent again.
	if g.takeAbandonedWrite(fingerprint) {
		l.addWrite(fingerprint)
		return errResent
	}
	if refusal == nil && !l.addWrite(fingerprint) {
		return errAbandoned
	}
	c.budget.hasRepeatableWrite = c.budget.hasRepeatableWrite || refusal == nil
	return refusal
}

func (l *writeLog) hasClientGone() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isAbandoned
}

// recordProgress precedes each write, and follows each read that continues a pipeline.
// A pipeline that has waited, even unread, starts no write after its close.
func (c *Client) recordProgress() {
	l, now := &c.writes, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.minStallTime = c.getMinStallTime(); l.isRegistered && now.Sub(l.progressAt) >= minAbandonedAge {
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
		l.checkCloseLocked()
		l.answeredAt = time.Now()
		l.isUnanswered.Store(false)
	}
}

// RecordEndOfInput follows the last read. isReset means that the client has closed with unread replies.
func (c *Client) RecordEndOfInput(isReset bool) {
	l := &c.writes
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.certainty == possible && time.Since(l.startedAt) < minAbandonedAge {
		l.minStallTime = minHalfCloseStallTime
	}
	if isReset && l.answeredAt.Sub(l.startedAt) >= minAbandonedAge && time.Since(l.answeredAt) < c.readTimeout {
		l.abandonLocked()
	}
	l.checkCloseLocked()
}

// Close frees the client's memory in its Guard.
func (c *Client) Close() {
	l := &c.writes
	l.guard.logs.Delete(l)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freeLocked()
}

func (l *writeLog) startPipeline(startedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.startedAt, l.progressAt, l.fingerprints = startedAt, startedAt, l.fingerprints[:0]; cap(l.fingerprints) > fingerprintBlockLength {
		l.freeLocked()
	}
}

func (l *writeLog) freeLocked() {
	l.guard.fingerprintCount.Add(-int64(cap(l.fingerprints)))
	l.fingerprints = nil
}

// addWrite returns false if the client has gone.
func (l *writeLog) addWrite(fingerprint uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isAbandoned && (len(l.fingerprints) < cap(l.fingerprints) || l.growLocked()) {
		l.fingerprints = append(l.fingerprints, fingerprint)
	}
	return !l.isAbandoned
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

func (l *writeLog) checkCloseLocked() {
	if l.isAbandoned || !l.isInProgress() || time.Since(l.startedAt) < minAbandonedAge || !l.peer.IsDisconnected() {
		return
	}
	if time.Since(l.progressAt) >= l.minStallTime || l.peer.IsReset() {
		l.abandonLocked()
	}
}

func (l *writeLog) abandonLocked() {
	if l.isAbandoned = true; len(l.fingerprints) == 0 {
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

// findAbandonedPipelines checks the connections whose pipelines in progress start with the write of fingerprint.
func (g *Guard) findAbandonedPipelines(fingerprint uint64) {
	bucket := g.getIndex().buckets[fingerprint]
	if bucket == nil {
		return
	}
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	if now := time.Now(); now.Sub(bucket.checkedAt) >= closeCheckInterval {
		bucket.checkedAt = now
		for _, l := range bucket.logs {
			l.mutex.Lock()
			l.checkCloseLocked()
			l.mutex.Unlock()
		}
	}
}

// getIndex returns an index that is younger than indexInterval. Building it also frees the logs of idle connections.
func (g *Guard) getIndex() *pipelineIndex {
	if index := g.index.Load(); time.Since(index.builtAt) < indexInterval {
		return index
	}
	g.indexMutex.Lock()
	defer g.indexMutex.Unlock()
	if index := g.index.Load(); time.Since(index.builtAt) < indexInterval {
		return index
	}
	index := &pipelineIndex{builtAt: time.Now(), buckets: map[uint64]*pipelineBucket{}}
	for key := range g.logs.Range {
		index.addLog(key.(*writeLog))
	}
	g.index.Store(index)
	return index
}

func (i *pipelineIndex) addLog(l *writeLog) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case len(l.fingerprints) == 0:
	case l.isInProgress():
		first := l.fingerprints[0]
		if i.buckets[first] == nil {
			i.buckets[first] = new(pipelineBucket)
		}
		i.buckets[first].logs = append(i.buckets[first].logs, l)
	case i.builtAt.Sub(l.answeredAt) >= resendWindow:
		l.freeLocked()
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
