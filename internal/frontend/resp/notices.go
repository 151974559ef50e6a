package resp

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	maxQueueNameBytes = 128
	// Beyond these limits the queue that was read longest ago is dropped, since
	// it is the likeliest to be abandoned. Fencing does not depend on notices.
	maxNoticeQueues  = 1024
	maxQueuedNotices = 1 << 18
	// maxNoticesPerReply bounds one reply of ROAM.LOST.
	maxNoticesPerReply = 1024
	// maxDroppedQueues bounds the dropped queues whose next reader gets errDroppedNotices.
	maxDroppedQueues = 64 * maxNoticeQueues

	errDroppedNotices = replyError("GAP notices of this queue were dropped, because nobody read them")
)

// notice says why the handle with this key and token has ended, or with NotLost that its record has changed.
type notice struct {
	key    string
	token  uint64
	reason clientapi.LossReason
}

func (n notice) formatReason() string {
	if n.reason == clientapi.NotLost {
		return "change"
	}
	return n.reason.String()
}

// inbox is how callbacks under the node's lock reach a connection's responder.
type inbox struct {
	wake wakeup.Signal

	mutex    sync.Mutex
	lost     []*acquisition
	isClosed bool
}

func (i *inbox) addLost(tracked *acquisition) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.isClosed {
		i.lost = append(i.lost, tracked)
		i.wake.Raise()
	}
}

func (i *inbox) takeLost() []*acquisition {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	lost := i.lost
	i.lost = nil
	return lost
}

func (i *inbox) stopNotices() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.lost, i.isClosed = nil, true
}

// pushNotice sends the RESP3 push message: roam.lost key token
func (c *connection) pushNotice(tracked *acquisition) {
	if tracked.isPushed && c.output.isRESP3 {
		c.output.writeHeader('>', 3)
		c.output.writeBulk("roam.lost")
		c.output.writeBulkPair(tracked.key, formatToken(tracked.token))
	}
}

// noticeQueues holds notices by queue name until ROAM.LOST takes them. Queues
// belong to the server, so that clients with connection pools can use them.
type noticeQueues struct {
	mutex sync.Mutex
	// queues has no empty queue.
	queues      map[string]*noticeQueue
	noticeCount int
	// isDropped has the names of the dropped queues that nobody has read since.
	isDropped map[string]bool
	// deliveries has the unconfirmed replies of all queues, oldest first.
	deliveries []*delivery
	// added is closed once there may be more to take. It is nil if nobody waits.
	added chan struct{}
}

type noticeQueue struct {
	notices []notice
	// readAt is the time of the last read, or else of the first notice.
	readAt time.Time
}

func (n *noticeQueues) addNotice(name string, lost notice) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.noticeCount == maxQueuedNotices || (n.queues[name] == nil && len(n.queues) == maxNoticeQueues) {
		n.dropStalestQueue()
	}
	if n.queues == nil {
		n.queues, n.isDropped = map[string]*noticeQueue{}, map[string]bool{}
	}
	if n.queues[name] == nil {
		n.queues[name] = &noticeQueue{readAt: time.Now()}
	}
	n.queues[name].notices = append(n.queues[name].notices, lost)
	n.noticeCount++
	n.wakeReaders()
}

func (n *noticeQueues) wakeReaders() {
	if n.added != nil {
		close(n.added)
		n.added = nil
	}
}

func (n *noticeQueues) dropStalestQueue() {
	var stalest string
	for name, queue := range n.queues {
		if stalest == "" || queue.readAt.Before(n.queues[stalest].readAt) {
			stalest = name
		}
	}
	n.noticeCount -= len(n.queues[stalest].notices)
	delete(n.queues, stalest)
	n.recordGap(stalest)
}

func (n *noticeQueues) recordGap(queueName string) {
	for name := range n.isDropped {
		if len(n.isDropped) < maxDroppedQueues {
			break
		}
		delete(n.isDropped, name)
	}
	n.isDropped[queueName] = true
}

// takeGap reports once that a queue has been dropped (N10).
func (n *noticeQueues) takeGap(name string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	defer delete(n.isDropped, name)
	return n.isDropped[name]
}

// takeNotices removes the oldest notices of a queue. If there are none, it returns a
// channel that is closed when there may be.
func (n *noticeQueues) takeNotices(name string) (*delivery, <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if repeat := n.takeRepeat(name); repeat != nil {
		return repeat, nil
	}
	queue := n.queues[name]
	if queue == nil {
		if n.added == nil {
			n.added = make(chan struct{})
		}
		return nil, n.added
	}
	count := min(len(queue.notices), maxNoticesPerReply)
	taken := slices.Clone(queue.notices[:count])
	queue.notices, queue.readAt = queue.notices[count:], time.Now()
	n.noticeCount -= count
	if len(queue.notices) == 0 {
		delete(n.queues, name)
	}
	return n.addDelivery(&delivery{queueName: name, notices: taken}), nil
}

// waitForNotices takes notices from a queue, and returns nil if ctx ends first.
func (n *noticeQueues) waitForNotices(ctx context.Context, name string) (*delivery, error) {
	for !n.takeGap(name) {
		taken, added := n.takeNotices(name)
		if taken != nil {
			return taken, nil
		}
		select {
		case <-added:
		case <-ctx.Done():
			return nil, nil
		}
	}
	return nil, errDroppedNotices
}

func parseQueueName(argument string) (string, error) {
	if argument == "" || len(argument) > maxQueueNameBytes {
		return "", newError("ERR the queue name has %d bytes, and must have 1 to %d", len(argument), maxQueueNameBytes)
	}
	return strings.Clone(argument), nil
}

// runWaitForNotices runs: ROAM.LOST queue timeout-ms [WITHREASONS]
func (c *connection) runWaitForNotices(arguments []string, _ requestOptions) error {
	name, err := parseQueueName(arguments[0])
	if err != nil {
		return err
	}
	timeout, err := parseWaitTimeout(arguments[1])
	if err != nil {
		return err
	}
	withReasons := len(arguments) == 3 && strings.EqualFold(arguments[2], "WITHREASONS")
	if len(arguments) > 2 && !withReasons {
		return errSyntax
	}
	// The reader goes on, so that a client that disconnects takes no notices.
	c.waitInBackground(timeout, func(ctx context.Context) (func(*replyWriter), int, error) {
		taken, err := c.server.notices.waitForNotices(ctx, name)
		if taken == nil {
			return func(w *replyWriter) { writeNotices(w, nil, withReasons) }, 0, err
		}
		return func(w *replyWriter) {
			writeNotices(w, taken.notices, withReasons)
			c.trackDelivery(taken)
		}, len(taken.notices), nil
	})
	return nil
}

func writeNotices(w *replyWriter, notices []notice, withReasons bool) {
	w.writeArrayHeader(len(notices))
	for _, lost := range notices {
		fields := []string{lost.key, formatToken(lost.token)}
		if withReasons {
			fields = append(fields, lost.formatReason())
		}
		w.writeBulkArray(fields...)
	}
}
