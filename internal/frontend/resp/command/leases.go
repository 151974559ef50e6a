package command

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// A client lease ties handles to a client instead of a connection, and carries their
// notices. Reading the notices or acquiring with it renews it (N7, N8).

const (
	maxLeases        = 1024
	minLeaseDuration = 100 * time.Millisecond
	maxLeaseDuration = time.Hour
	// A lease counts ticks, not time, so a pause of this process costs it only one.
	ticksPerLease = 10
	// renewalsPerLease bounds the wait of ROAM.NOTICES to that fraction of the duration.
	renewalsPerLease = 3

	errNoLease = codec.Error("NOLEASE the lease has expired or belongs to another node")
)

// leaseTable holds the leases of a server.
type leaseTable struct {
	byID       sync.Map // from string to *lease
	leaseCount atomic.Int32
	// unreadLossCount counts the ended handles in the queues of all leases.
	unreadLossCount atomic.Int64
}

func (t *leaseTable) findLease(id string, user *access.User) (*lease, error) {
	if found, exists := t.byID.Load(id); exists && found.(*lease).user == user {
		return found.(*lease), nil
	}
	return nil, errNoLease
}

type lease struct {
	table *leaseTable
	// user has created the lease. No other may use it, and its revocation ends it.
	user     *access.User
	duration time.Duration
	// ctx ends with the lease.
	ctx    context.Context
	cancel context.CancelFunc
	// tickCount counts from the last renewal.
	tickCount atomic.Int32

	// mutex is taken under the node's lock.
	mutex   sync.Mutex
	handles map[*node.Handle]struct{}
	// queue has each handle with an unsent notice once. isQueuedAsLost has the same handles.
	queue          []*node.Handle
	isQueuedAsLost map[*node.Handle]bool
	// added is closed by the next addNotice. It is nil if nobody waits.
	added chan struct{}
	// sent is repeated until the client returns its cursor.
	sent noticeBatch
}

type noticeBatch struct {
	cursor  int64
	notices []notice
}

// followsCursor reports whether a client at cursor has missed no notice before b (N10).
func (b noticeBatch) followsCursor(cursor int64) bool {
	return cursor == b.cursor || cursor == b.cursor-1 && b.notices != nil
}

// runCreateLease runs: ROAM.LEASE duration-ms
func (c *client) runCreateLease(arguments []string, _ requestOptions) error {
	milliseconds, err := parseInteger(arguments[0])
	if err != nil || milliseconds < minLeaseDuration.Milliseconds() || milliseconds > maxLeaseDuration.Milliseconds() {
		return codec.NewError("ERR lease duration '%s' is not from %d to %d milliseconds",
			truncateArgument(arguments[0]), minLeaseDuration.Milliseconds(), maxLeaseDuration.Milliseconds())
	}
	user := c.GetUser()
	c.RunWithReplyContext(func(ctx context.Context) (func(*codec.Writer), error) {
		id, err := c.service.createLease(ctx, user, time.Duration(milliseconds)*time.Millisecond)
		return func(w *codec.Writer) { w.WriteBulk(id) }, err
	})
	return nil
}

// createLease refuses a client that fails over to a node without contact to its cluster (N9).
func (s *Service) createLease(ctx context.Context, user *access.User, duration time.Duration) (id string, err error) {
	if err := s.node.WaitForContact(ctx); err != nil {
		return "", err
	}
	id = rand.Text()
	if s.leases.leaseCount.Add(1) > maxLeases {
		s.leases.leaseCount.Add(-1)
		return "", codec.NewError("TRYAGAIN the node has its limit of %d leases", maxLeases)
	}
	created := &lease{
		table: &s.leases, user: user, duration: duration,
		handles: map[*node.Handle]struct{}{}, isQueuedAsLost: map[*node.Handle]bool{},
	}
	created.ctx, created.cancel = context.WithCancel(s.server.GetContext())
	s.leases.byID.Store(id, created)
	s.server.RunUntilClosed(func(context.Context) {
		created.waitForExpiry(s.node.CheckIsolation)
		s.leases.byID.Delete(id)
		s.leases.leaseCount.Add(-1)
		for handle := range created.takeHandles() {
			s.node.Detach(handle.Key(), handle.Token())
		}
		s.node.Flush()
	})
	return id, nil
}

// waitForExpiry does not count the time in which the client may have found no node to fail over to (N9).
func (l *lease) waitForExpiry(checkIsolation func() error) {
	defer l.cancel()
	defer context.AfterFunc(l.user.GetContext(), l.cancel)()
	for ticks := time.Tick(l.duration / ticksPerLease); ; {
		select {
		case <-l.ctx.Done():
			return
		case <-ticks:
			if !errors.Is(checkIsolation(), node.ErrLacksCoordinators) && l.tickCount.Add(1) > ticksPerLease {
				return
			}
		}
	}
}

// takeHandles empties a lease that has ended.
func (l *lease) takeHandles() map[*node.Handle]struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dequeueNotices(len(l.queue))
	handles := l.handles
	l.handles = nil
	return handles
}

// addHandle returns false if the lease has ended.
func (l *lease) addHandle(handle *node.Handle) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() != nil {
		return false
	}
	if handle.LossReason() == clientapi.NotLost {
		l.handles[handle] = struct{}{}
	}
	return true
}

// addNotice runs under the node's lock, for a change or for the end of handle.
func (l *lease) addNotice(handle *node.Handle) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	if _, isQueued := l.isQueuedAsLost[handle]; !isQueued {
		l.queue = append(l.queue, handle)
	}
	isLost := handle.LossReason() != clientapi.NotLost
	if l.isQueuedAsLost[handle] = isLost; isLost {
		delete(l.handles, handle)
		// No notice is dropped, so a client that falls far behind loses its lease.
		if l.table.unreadLossCount.Add(1) > maxQueuedNotices && len(l.queue) > maxNoticesPerReply {
			l.cancel()
		}
	}
	if l.added != nil {
		close(l.added)
		l.added = nil
	}
}

func (l *lease) dequeueNotices(count int) (notices []notice) {
	for _, handle := range l.queue[:count] {
		next := notice{key: handle.Key(), token: handle.Token()}
		if l.isQueuedAsLost[handle] {
			next.reason = handle.LossReason()
			l.table.unreadLossCount.Add(-1)
		}
		delete(l.isQueuedAsLost, handle)
		notices = append(notices, next)
	}
	clear(l.queue[:count])
	l.queue = l.queue[count:]
	return notices
}

// takeBatch returns the notices that follow cursor, and a channel that is closed when there may be more.
func (l *lease) takeBatch(cursor int64) (noticeBatch, <-chan struct{}, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.sent.followsCursor(cursor) {
		return noticeBatch{}, nil, codec.NewError("GAP the lease does not have the notices that follow cursor %d; its latest cursor is %d", cursor, l.sent.cursor)
	}
	if cursor == l.sent.cursor {
		l.sent.notices = nil
	}
	if l.sent.notices == nil && len(l.queue) > 0 {
		l.sent = noticeBatch{l.sent.cursor + 1, l.dequeueNotices(min(len(l.queue), maxNoticesPerReply))}
	}
	if l.added == nil {
		l.added = make(chan struct{})
	}
	return l.sent, l.added, nil
}

// waitForBatch returns an empty batch if ctx ends first.
func (l *lease) waitForBatch(ctx context.Context, cursor int64) (noticeBatch, error) {
	for l.ctx.Err() == nil {
		batch, added, err := l.takeBatch(cursor)
		if err != nil || batch.notices != nil || ctx.Err() != nil {
			return batch, err
		}
		select {
		case <-added:
		case <-ctx.Done():
		case <-l.ctx.Done():
		}
	}
	return noticeBatch{}, errNoLease
}

// runRenewLease runs: ROAM.NOTICES lease cursor timeout-ms
func (c *client) runRenewLease(arguments []string, _ requestOptions) error {
	cursor, timeout, err := parseCursorAndTimeout(arguments[1:])
	if err != nil {
		return err
	}
	renewed, err := c.service.leases.findLease(arguments[0], c.GetUser())
	if err != nil {
		return err
	}
	renewed.tickCount.Store(0)
	c.waitInBackground(min(timeout, renewed.duration/renewalsPerLease), func(ctx context.Context) (func(*codec.Writer), int, error) {
		batch, err := renewed.waitForBatch(ctx, cursor)
		return batch.writeReply, len(batch.notices), err
	})
	return nil
}

func (b noticeBatch) writeReply(w *codec.Writer) {
	w.WriteArrayHeader(2)
	w.WriteInteger(b.cursor)
	writeNotices(w, b.notices)
}
