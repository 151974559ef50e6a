package faulttest

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

const (
	sharedKeyCount = 12
	clientsPerNode = 2
	// largeKeyInterval makes every fourth shared or idle record large.
	largeKeyInterval = 4
	// maxThinkTime and idleRecordInterval pace the clients of shared keys and
	// the writer of idle records.
	maxThinkTime       = 20 * time.Millisecond
	idleRecordInterval = 50 * time.Millisecond
	maxIdleRecords     = 200
)

// actionMix repeats each action in proportion to its frequency.
var actionMix = []call.Action{
	call.Get, call.Get, call.Get, call.Get, call.Get, call.Increment, call.Increment, call.Increment, call.Increment,
	call.Update, call.Set, call.Set, call.CompareAndSwap, call.Delete, call.Expire, call.Lock, call.Unlock,
	call.Acquire, call.Acquire, call.Acquire, call.Release,
}

// load is the background traffic. Clients on every node contend for a few shared
// keys. One more writes records that nobody touches again until verifyRecords,
// so that no later write hides a loss or a resurrection.
type load struct {
	cluster        *cluster
	sharedKeys     []string
	lastGeneration atomic.Uint64
	isStopped      atomic.Bool
	clients        sync.WaitGroup
}

func newKey(prefix string) string { return fmt.Sprintf("%s-%08d", prefix, newID()) }

func newRequestID() string { return fmt.Sprintf("once@%d:%d", time.Now().UnixMilli(), newID()) }

func newLoadKey(prefix string, index int) string {
	if index%largeKeyInterval == 0 {
		return newKey(call.LargeKeyPrefix + prefix)
	}
	return newKey(prefix)
}

func (c *cluster) startLoad() {
	l := &load{cluster: c}
	c.load = l
	// The check of a key's history grows exponentially with its concurrent calls.
	for index := range max(sharedKeyCount, len(c.nodes)*len(c.nodes)/sharedKeyCount) {
		l.sharedKeys = append(l.sharedKeys, newLoadKey("shared", index))
	}
	for _, n := range c.nodes {
		for range clientsPerNode {
			l.clients.Go(func() { l.runClient(n) })
		}
	}
	l.clients.Go(l.writeIdleRecords)
}

func (l *load) stop() {
	l.isStopped.Store(true)
	l.clients.Wait()
}

// clientView is what one client last learned about one key. It may be stale.
type clientView struct {
	token     uint64
	value     int64
	lockToken string
}

func (l *load) runClient(n *node) {
	views := make([]clientView, len(l.sharedKeys))
	for ; !l.isStopped.Load(); time.Sleep(rand.N(maxThinkTime)) {
		if !n.isRunning() {
			continue
		}
		index := rand.IntN(len(views))
		// A burst on one key lets a client use its handle before another takes it.
		for range 1 + rand.IntN(3) {
			request, execute := l.drawRequest(n, l.sharedKeys[index], views[index]), n.execute
			if request.RequestID != "" {
				execute = n.executeOnce
			}
			reply := execute(request)
			views[index].learnReply(request, reply)
			if reply.IsRetryable() {
				time.Sleep(10 * maxThinkTime)
				break
			}
		}
	}
}

func (l *load) drawRequest(n *node, key string, view clientView) call.Request {
	request := call.Request{Action: pickOne(actionMix), Key: key}
	switch request.Action {
	case call.Acquire:
		if rand.IntN(2) == 0 {
			// A delayed reconnect carries a generation from the past.
			request.Generation = max(1, l.lastGeneration.Add(1)>>rand.IntN(2))
		}
		if rand.IntN(4) == 0 {
			request.IfToken = view.token
		}
		return n.varyAcquire(request)
	case call.Release:
		if request.Token = view.token; view.token == 0 {
			request.Action = call.Acquire
		}
		return request
	case call.Set:
		if request.Value = newValue(); call.IsLargeKey(key) && rand.IntN(4) > 0 {
			request.PaddingID = newID()
		}
	case call.CompareAndSwap:
		request.Value, request.Expected = newValue(), view.value
	case call.Expire:
		request.TimeToLive = pickOne([]time.Duration{10 * time.Millisecond, 200 * time.Millisecond})
	case call.Lock:
		request.Value, request.TimeToLive = newValue(), pickOne([]time.Duration{100 * time.Millisecond, time.Second})
	case call.Unlock:
		if request.LockToken = view.lockToken; view.lockToken == "" {
			request.Action = call.Get
		}
	}
	if view.token != 0 && rand.IntN(3) > 0 {
		request.Token = view.token
	} else if request.Action != call.Get && rand.IntN(3) == 0 {
		request.RequestID = newRequestID()
	}
	return request
}

// varyAcquire adds changes to two in three of an embedded node's acquires.
func (n *node) varyAcquire(request call.Request) call.Request {
	if request.Action == call.Acquire && n.isEmbedded && rand.IntN(3) > 0 {
		request.Action, request.Value = call.AcquireAndApply, newValue()
	}
	return request
}

func (v *clientView) learnReply(request call.Request, reply call.Reply) {
	switch {
	case reply.Token != 0:
		v.token = reply.Token
	case reply.LockToken != "":
		v.lockToken = reply.LockToken
	case reply.Value != 0:
		v.value = reply.Value
	case reply.Outcome == call.Fenced && request.Token != 0 && rand.IntN(2) == 0:
		// The other half of the time, the client keeps trying its stale handle.
		v.token = 0
	}
}

func (l *load) writeIdleRecords() {
	for index := 0; index < maxIdleRecords && !l.isStopped.Load(); index++ {
		// Later records come more slowly, so that they span a long scenario too.
		time.Sleep(idleRecordInterval * time.Duration(1+index/40))
		key := newLoadKey("idle", index)
		last := pickOne([]call.Request{
			{Action: call.Increment},
			{Action: call.Delete},
			{Action: call.Expire, TimeToLive: 500 * time.Millisecond},
			{Action: call.Lock, Value: newValue(), TimeToLive: 5 * time.Minute},
			{Action: call.Acquire, Generation: 2},
		})
		last.Key = key
		l.clients.Go(func() {
			pickOne(l.cluster.nodes).createIdleRecord(key)
			n := pickOne(l.cluster.nodes)
			n.execute(n.varyAcquire(last))
		})
	}
}

// createIdleRecord follows the write of a large record with small changes.
func (n *node) createIdleRecord(key string) {
	if !call.IsLargeKey(key) {
		n.execute(call.Request{Action: call.Set, Key: key, Value: newValue()})
		return
	}
	n.execute(call.Request{Action: call.Set, Key: key, Value: newValue(), PaddingID: newID()})
	for range 1 + rand.IntN(3) {
		n.execute(call.Request{Action: call.Increment, Key: key})
	}
}

// waitForProgress waits until every shared key has had a write that began after this call.
func (c *cluster) waitForProgress() {
	c.t.Helper()
	since := time.Now()
	for _, key := range c.load.sharedKeys {
		c.waitUntil(key+" is written", func() bool {
			return nil != c.history.findOperation(key, func(o *operation) bool {
				isWrite := o.Request.Action == call.Set || o.Request.Action == call.Increment
				return isWrite && o.Reply.Outcome == call.Succeeded && o.CalledAt.After(since)
			})
		})
	}
}

// verifyRecords has every node find and move every record (P5), which also
// shows the model each record's final state. It then deletes the records.
func (c *cluster) verifyRecords() {
	var group errgroup.Group
	group.SetLimit(32)
	for _, key := range c.history.listKeys() {
		group.Go(func() error { return c.verifyRecord(key) })
	}
	require.NoError(c.t, group.Wait())
}

func (c *cluster) verifyRecord(key string) error {
	nodes := c.listRunning()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes[0].executeUntilAnswered(call.Request{Action: call.Lock, Key: key, Value: newValue(), TimeToLive: time.Second})
	nodes[0].executeUntilAnswered(call.Request{Action: call.Acquire, Key: key, Generation: 1})
	var current session
	for _, n := range nodes {
		previous, reply := current, n.executeUntilAnswered(call.Request{Action: call.Get, Key: key})
		if reply.Outcome == call.Succeeded {
			current, reply = n.tryOpenSession(key)
		}
		if reply.Outcome != call.Succeeded {
			return fmt.Errorf("%s cannot read, acquire and write %q: %+v", n, key, reply)
		}
		if previous.node != nil {
			previous.execute(call.Increment)
		}
	}
	current.executeUntilAnswered(call.Release)
	current.node.executeUntilAnswered(call.Request{Action: call.Delete, Key: key})
	return nil
}
