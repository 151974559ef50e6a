package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// keyKind names the workload that uses a key, and so the checks that apply to it.
type keyKind string

const (
	sessionKey  keyKind = "session"
	queueKey    keyKind = "queue"
	lifetimeKey keyKind = "lifetime"
	lockKey     keyKind = "lock"
)

const (
	// prefixPeriod is how long new keys share a prefix, which keeps each scan small.
	prefixPeriod = 3 * time.Second
	maxThinkTime = 30 * time.Millisecond
	// maxShortTimeout is about the duration of a call, so that its timeout falls into any of its steps.
	maxShortTimeout = 8 * time.Millisecond
	// shortGracePeriod exceeds the time that a restart of all nodes takes.
	shortGracePeriod   = 4 * time.Second
	defaultGracePeriod = 45 * time.Second
	// idRetention is how long a request id must be remembered.
	idRetention = 30 * time.Second
	batchSize   = 500
)

// getPrefix returns the prefix of the keys that were created age ago.
func (r *Run) getPrefix(age time.Duration) string {
	return fmt.Sprintf("%d/", max(0, r.getTime()-age)/prefixPeriod)
}

func (r *Run) newKey(kind keyKind) string {
	return fmt.Sprintf("%s%s/%d", r.getPrefix(0), kind, r.newID())
}

// getKeyKind returns "" for the prefix of a scan.
func getKeyKind(key string) keyKind {
	_, rest, _ := strings.Cut(key, "/")
	kind, _, _ := strings.Cut(rest, "/")
	return keyKind(kind)
}

func sleepUpTo(maxDuration time.Duration) { time.Sleep(rand.N(maxDuration)) }

// device is what the connections of one device share.
type device struct {
	key         string
	gracePeriod time.Duration
	// generation stays 0 for a device without generations.
	latestToken, generation atomic.Uint64
}

// runSession lets up to three connections compete for a new key. The last handle often
// stays idle until the end of the run, and so goes through all later faults.
func (r *Run) runSession() {
	d := &device{key: r.newKey(sessionKey), gracePeriod: pickOne(shortGracePeriod, shortGracePeriod, defaultGracePeriod)}
	d.generation.Store(pickOne[uint64](0, 0, 3))
	var connections sync.WaitGroup
	for range 1 + rand.IntN(3) {
		connections.Go(func() { r.runConnection(d) })
	}
	connections.Wait()
}

func (r *Run) runConnection(d *device) {
	var holder Process
	var token uint64
	hasEnded := false
	for stepCount := 2 + rand.IntN(20); stepCount > 0 && !r.isStopped.Load(); stepCount-- {
		switch choice := rand.IntN(100); {
		case token == 0 || choice < 20:
			if acquired, process := r.acquireSession(d); acquired.isOK() {
				holder, token, hasEnded = process, acquired.Number, false
				d.latestToken.Store(token)
			}
		case choice < 40:
			r.send(holder, Request{Action: read, Key: d.key, Token: token})
		case choice < 65:
			r.writeAndRepeat(holder, d.key, token)
		case choice < 78:
			r.writeAndRepeat(r.pickProcess(), d.key, 0)
		case choice < 92 || hasEnded:
			r.send(r.pickProcess(), Request{Action: read, Key: d.key})
		default:
			r.send(holder, Request{Action: pickOne(release, abandon, detach), Key: d.key, Token: token})
			hasEnded = true
		}
		sleepUpTo(maxThinkTime)
	}
	if token != 0 && token == d.latestToken.Load() {
		r.idleHandles.addRequest(sentRequest{Request{Action: read, Key: d.key, Token: token}, holder})
	}
}

// takeOverIdleHandle acquires the key of an earlier session, whose node may be cut off or whose
// grace period may have ended. It then reads through that session's handle.
func (r *Run) takeOverIdleHandle() {
	sleepUpTo(5 * maxThinkTime)
	if idle, isFound := r.idleHandles.pickRequest(); isFound {
		r.send(r.pickProcess(), Request{Action: acquire, Key: idle.Key, IfToken: pickOne(0, idle.Token), Duration: shortGracePeriod})
		r.workers.Go(func() { r.send(idle.process, idle.Request) })
	}
}

func (r *Run) acquireSession(d *device) (*call, Process) {
	request := Request{Action: acquire, Key: d.key, Duration: d.gracePeriod}
	if d.generation.Load() != 0 {
		request.Generation = d.generation.Add(1) - pickOne[uint64](0, 0, 2)
	}
	if hasChance(40) {
		request.IfToken = d.latestToken.Load()
	}
	if hasChance(25) {
		request.Timeout = 1 + rand.N(maxShortTimeout)
	}
	if request.IfToken != 0 && hasChance(50) {
		request.AttemptID = r.newID()
	} else if hasChance(30) {
		request.Value = r.newID()
	}
	process := r.pickProcess()
	acquired := r.send(process, request)
	if request.AttemptID != 0 && acquired.isRetryable() {
		request.Timeout = 0
		return r.sendUntilAnswered(Process{}, request)
	}
	return acquired, process
}

type sentRequest struct {
	Request
	process Process
}

// requestPool keeps requests for a later repeat. It is safe for concurrent use.
type requestPool struct {
	mutex    sync.Mutex
	requests []sentRequest
}

func (p *requestPool) addRequest(request sentRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requests = append(p.requests, request)
}

// pickRequest returns one of the latest requests as often as one of any age.
func (p *requestPool) pickRequest() (request sentRequest, isFound bool) {
	const recentCount = 200
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.requests) == 0 {
		return request, false
	}
	return pickOne(p.requests[pickOne(0, max(0, len(p.requests)-recentCount)):]...), true
}

// writeAndRepeat appends a value, and may repeat or misuse its request id, also while the first attempt runs.
func (r *Run) writeAndRepeat(process Process, key string, token uint64) {
	request := Request{Action: enqueue, Key: key, Token: token, Value: r.newID()}
	request.RequestID = pickOne("", r.newTimedID(), r.newTimedID())
	first := request
	if hasChance(15) {
		first.Timeout = 1 + rand.N(maxShortTimeout)
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	if request.RequestID != "" && hasChance(15) {
		attempts.Go(func() { r.repeatWrite(sentRequest{request, process}) })
	}
	written := r.send(process, first)
	for repeats := written.isRetryable() || hasChance(20); repeats && request.RequestID != "" && !r.isStopped.Load(); {
		repeats = r.repeatWrite(sentRequest{request, process}).isRetryable()
	}
	if request.RequestID == "" {
		return
	}
	if hasChance(10) || written.isInDoubt() {
		r.timedWrites.addRequest(sentRequest{request, process})
	}
	if written.isOK() && hasChance(10) {
		r.send(r.pickProcess(), Request{Action: enqueue, Key: key, Value: r.newID(), RequestID: request.RequestID})
	}
}

// repeatWrite uses any process that can name the token of write.
func (r *Run) repeatWrite(write sentRequest) *call {
	process := r.pickProcess()
	if write.Token != 0 && (process.IsEmbedded || hasChance(50)) {
		process = write.process
	}
	return r.send(process, write.Request)
}

// repeatOldWrite repeats a timed id of any age, after a write that lets the record forget it.
func (r *Run) repeatOldWrite() {
	sleepUpTo(maxThinkTime)
	if write, isFound := r.timedWrites.pickRequest(); isFound {
		r.send(r.pickProcess(), Request{Action: enqueue, Key: write.Key, Value: r.newID()})
		r.repeatWrite(write)
	}
}

// Overload offers thousands of acquires and writes at once for duration.
func (r *Run) Overload(duration time.Duration) {
	var senders sync.WaitGroup
	deadline := r.getTime() + duration
	for range 8 * r.config.Scale {
		senders.Go(func() {
			var requests []Request
			for range batchSize {
				requests = append(requests, Request{Key: fmt.Sprintf("burst/%s/%d", sessionKey, r.newID())})
			}
			// The limit keeps each queue within one page of ROAM.READQUEUE.
			for batchCount := 0; batchCount < 100 && r.getTime() < deadline; batchCount++ {
				batch := slices.Clone(requests)
				for index := range batch {
					batch[index].Action, batch[index].Value = pickOne(acquire, enqueue), r.newID()
				}
				process := r.pickProcess()
				if r.getTime() >= deadline {
					return // An outage has outlasted the overload.
				}
				if !slices.ContainsFunc(r.sendBatch(process, batch), (*call).isOK) {
					time.Sleep(retryInterval)
				}
			}
		})
	}
	senders.Wait()
}

// runQueue is the only client of its key. It stops at the first call whose effect it cannot learn.
func (r *Run) runQueue() {
	const stepCount, maxEntries, gracePeriod = 60, 4, time.Hour
	key := r.newKey(queueKey)
	var holder Process
	var token uint64
	var cursor string
	for range stepCount {
		request := Request{Action: pickOne(enqueue, enqueue, enqueue, enqueue, read, read, read, trim, remove, acquire), Key: key}
		switch {
		case request.Action == acquire && token != 0:
			request.Action, request.Token = release, token
		case request.Action == acquire:
			request.Duration = gracePeriod
		case request.Action == enqueue:
			request.Value, request.MaxEntries, request.RequestID = r.newID(), pickOne(0, maxEntries), r.newTimedID()
		case request.Action == remove:
			request.RequestID = r.newTimedID()
		case request.Action == trim && cursor != "":
			request.Cursor, request.RequestID = cursor, r.newTimedID()
		default:
			request.Action, request.Cursor = read, cursor
		}
		answered, process := r.sendUntilAnswered(holder, request)
		switch {
		case !answered.isOK() && answered.Outcome != queueReset || r.isStopped.Load():
			return
		case request.Action == acquire || request.Action == release:
			holder, token = process, answered.Number
		case answered.NextCursor != "" || answered.Outcome == queueReset && hasChance(50):
			cursor = answered.NextCursor
		}
		sleepUpTo(maxThinkTime)
	}
}

// runLifetime creates a record, arranges its end or cancels that, and polls whether it exists.
func (r *Run) runLifetime() {
	const pollInterval, minPeriod = 100 * time.Millisecond, 800 * time.Millisecond
	// wait stands for a time in which the handle is held.
	const wait Action = "wait"
	key, period := r.newKey(lifetimeKey), minPeriod+rand.N(minPeriod).Truncate(time.Millisecond)
	if hasChance(20) {
		period = shortGracePeriod
	}
	pollRecord := func(duration time.Duration) {
		for deadline := r.getTime() + duration; r.getTime() < deadline && !r.isStopped.Load(); sleepUpTo(2 * pollInterval) {
			r.send(r.pickProcess(), Request{Action: read, Key: key})
		}
	}
	defer pollRecord(2 * period)
	var holder Process
	var token uint64
	for _, action := range pickOne([][]Action{
		{enqueue, expire},
		{enqueue, wait, remove},
		{enqueue, setIdle, remove, enqueue},
		{enqueue, acquire, setIdle, wait, pickOne(release, detach)},
		{acquire, setIdle, enqueue, remove, wait, enqueue, wait, pickOne(release, detach)},
		{enqueue, acquire, setIdle, remove, pickOne(release, detach), enqueue},
		{enqueue, acquire, setIdle, pickOne(release, detach), remove, enqueue},
	}...) {
		request := Request{Action: action, Key: key, Token: token, RequestID: r.newTimedID()}
		switch action {
		case wait:
			pollRecord(rand.N(2 * period))
			continue
		case enqueue:
			request.Value = r.newID()
		case expire, setIdle:
			request.Duration = period
		}
		answered, process := r.sendUntilAnswered(holder, request)
		if !answered.isOK() {
			return
		} else if action == acquire || action == release || action == detach {
			holder, token = process, answered.Number
		}
	}
}

// runLockContention lets clients compete for one lock, while its record moves and is deleted.
func (r *Run) runLockContention() {
	const clientCount, stepCount, timeToLive = 3, 30, time.Second
	key := r.newKey(lockKey)
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for index := 0; index < stepCount && !r.isStopped.Load(); index++ {
				granted := r.send(r.pickProcess(), Request{Action: lock, Key: key, Duration: timeToLive})
				sleepUpTo(5 * maxThinkTime)
				if granted.NextCursor == "" {
					r.send(r.pickProcess(), Request{Action: pickOne(acquire, remove), Key: key})
				} else if hasChance(90) {
					r.send(r.pickProcess(), Request{Action: unlock, Key: key, Cursor: granted.NextCursor})
				}
			}
		})
	}
	clients.Wait()
}

func (r *Run) scanRecentKeys() {
	r.send(r.pickProcess(), Request{Action: scan, Key: r.getPrefix(rand.N(prefixPeriod))})
	sleepUpTo(prefixPeriod / 3)
}
