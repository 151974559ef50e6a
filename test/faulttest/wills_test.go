package faulttest

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// willGracePeriod outlasts a pause and a rejoin on a loaded machine.
const willGracePeriod = 15 * time.Second

// willState is what the holder of a session with a will has done.
type willState int

const (
	willHeld willState = iota
	willAbandoned
	willReleased
	// willUncertain follows a release that failed.
	willUncertain
)

type willSession struct {
	call.Will
	holder messenger
	state  willState
}

// willChecker requires an event for each session that was abandoned or whose process has
// ended, and for no other. Subscribers log events in a file, so that their crash loses none.
type willChecker struct {
	cluster  *cluster
	eventLog *os.File

	mutex    sync.Mutex
	sessions []willSession
}

func newWillChecker(c *cluster) *willChecker {
	file, err := os.OpenFile(filepath.Join(c.directory, "events.json"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	c.closers = append(c.closers, file)
	return &willChecker{cluster: c, eventLog: file}
}

func (k *willChecker) logEvents(client messenger) { client.logEvents(k.eventLog) }

func (k *willChecker) openSession(client messenger) {
	s := willSession{Will: call.Will{Key: newKey("will"), Data: newKey("data"), GracePeriod: willGracePeriod}, holder: client}
	reply := client.acquireWithWill(s.Will).Reply
	if s.Token = reply.Token; !isAnswered(k.cluster.t, reply) {
		return
	}
	switch rand.IntN(3) {
	case 0:
		s.state, reply = willAbandoned, client.abandonHandle(s.Will).Reply
	case 1:
		s.state, reply = willReleased, client.execute(call.Request{Action: call.Release, Key: s.Key, Token: s.Token})
		if reply.Outcome != call.Succeeded {
			s.state = willUncertain
		}
	}
	assert.NotEqual(k.cluster.t, call.Invalid, reply.Outcome, reply.Error)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.sessions = append(k.sessions, s)
}

func (k *willChecker) listSessions() []willSession {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Clone(k.sessions)
}

// readEvents returns the logged events by key.
func (k *willChecker) readEvents() map[string]call.Will {
	contents, err := os.ReadFile(k.eventLog.Name())
	require.NoError(k.cluster.t, err)
	events := map[string]call.Will{}
	for line := range bytes.Lines(contents[:bytes.LastIndexByte(contents, '\n')+1]) {
		var event call.Will
		require.NoError(k.cluster.t, json.Unmarshal(line, &event))
		events[event.Key] = event
	}
	return events
}

// requireHeldSessions requires every handle that the process of n has kept to work.
func (k *willChecker) requireHeldSessions(n *node) {
	c, events := k.cluster, k.readEvents()
	for _, s := range k.listSessions() {
		if s.state != willHeld || s.holder != n.getMessenger() {
			continue
		}
		var reply call.Reply
		c.waitUntil("the handle of "+s.Key+" answers", func() bool {
			reply = n.attemptCall(call.Request{Action: call.Increment, Key: s.Key, Token: s.Token})
			return !reply.IsRetryable()
		})
		require.Equal(c.t, call.Succeeded, reply.Outcome, "the handle of %s on %s: %s", s.Key, n, reply.Error)
		require.Zero(c.t, events[s.Key], "the event of a session that %s holds", n)
	}
}

// requireEvents assumes that the processes of all sessions have ended.
func (k *willChecker) requireEvents() {
	c, events := k.cluster, k.readEvents()
	for _, s := range k.listSessions() {
		if s.state != willHeld && s.state != willAbandoned {
			continue
		}
		c.waitUntil("the will of "+s.Key+" arrives", func() bool {
			if events[s.Key].Key == "" {
				events = k.readEvents()
			}
			return events[s.Key].Key != ""
		})
		require.Equal(c.t, call.Will{Key: s.Key, Data: s.Data, Token: s.Token}, events[s.Key])
	}
	events = k.readEvents()
	for _, s := range k.listSessions() {
		if s.state == willReleased {
			require.Zero(c.t, events[s.Key], "the event of a released session")
		}
	}
	require.NotEmpty(c.t, events)
	c.logEvent("%d of %d sessions caused an event", len(events), len(k.listSessions()))
}
