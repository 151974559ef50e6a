package resp

import (
	"strconv"
	"strings"

	"github.com/roamkv/roamkv/internal/ownership"
)

var handleCommands = []*command{
	fencedPrefix,
	oncePrefix,
	{name: "roam.acquire", arity: -2, flags: isWrite | hasKey, run: (*connection).runAcquire},
	{name: "roam.release", arity: 3, flags: isWrite | hasKey, run: (*connection).runRelease},
	{name: "roam.locate", arity: 2, flags: hasKey, run: (*connection).runLocate},
	{name: "roam.lost", arity: 3, flags: isWrite, run: (*connection).runWaitForNotices},
}

// acquisition tracks a handle whose end the client must hear of, or must cause.
type acquisition struct {
	notice
	isAutoReleased, isPushed bool
	queueName                string
	// The connection's mutex guards these two. A handle can end before the reply
	// that carries its token has been written.
	isReplied, isLost bool
}

// runAcquire runs: ROAM.ACQUIRE key [GENERATION n] [AUTORELEASE] [PUSH] [QUEUE name]
func (c *connection) runAcquire(arguments []string, _ requestOptions) error {
	generation, tracked, err := parseAcquireOptions(arguments[1:])
	if err != nil {
		return err
	}
	if tracked.isPushed && !c.output.isRESP3 {
		return replyError("ERR the PUSH option requires RESP3: send HELLO 3, or use the QUEUE option")
	}
	pending := c.newCall(respondToAcquire)
	request := &pending.request
	request.Action, request.Key, request.Generation = ownership.Acquire, strings.Clone(arguments[0]), generation
	pending.size = len(request.Key)
	if tracked != (acquisition{}) {
		pending.acquisition = new(tracked)
		pending.acquisition.key = request.Key
		request.OnLost = pending.acquisition.bindOnLost(c.inbox, &c.server.notices)
	}
	c.submitCall(pending)
	return nil
}

func parseAcquireOptions(arguments []string) (generation uint64, tracked acquisition, err error) {
	for rest := arguments; len(rest) > 0; rest = rest[1:] {
		switch option := strings.ToUpper(rest[0]); {
		case option == "GENERATION" && len(rest) > 1:
			rest = rest[1:]
			// The node would take 0 for no generation, and skip the check.
			if generation, err = strconv.ParseUint(rest[0], 10, 64); err != nil || generation == 0 {
				return 0, tracked, newError("ERR generation '%s' is not a positive integer", truncateArgument(rest[0]))
			}
		case option == "QUEUE" && len(rest) > 1:
			rest = rest[1:]
			if tracked.queueName, err = parseQueueName(rest[0]); err != nil {
				return 0, tracked, err
			}
		case option == "AUTORELEASE":
			tracked.isAutoReleased = true
		case option == "PUSH":
			tracked.isPushed = true
		default:
			return 0, tracked, errSyntax
		}
	}
	return generation, tracked, nil
}

// bindOnLost returns the callback for the end of the handle. It runs under the
// node's lock, and does not retain the connection.
func (a *acquisition) bindOnLost(inbox *inbox, queues *noticeQueues) func() {
	return func() {
		if a.queueName != "" {
			queues.addNotice(a.queueName, a.notice)
		}
		if a.isPushed || a.isAutoReleased {
			inbox.addLost(a)
		}
	}
}

func respondToAcquire(c *connection, done *call) {
	c.output.writeBulk(formatToken(done.request.Handle.Token()))
	tracked := done.acquisition
	if tracked == nil {
		return
	}
	tracked.isReplied = true
	switch {
	case tracked.isLost:
		c.pushNotice(tracked)
	case tracked.isAutoReleased && c.autoReleased == nil:
		c.autoReleased = map[*acquisition]struct{}{tracked: {}}
	case tracked.isAutoReleased:
		c.autoReleased[tracked] = struct{}{}
	}
}

func formatToken(token uint64) string { return strconv.FormatUint(token, 10) }

func (c *connection) handleLostHandles() {
	for _, tracked := range c.inbox.takeLost() {
		tracked.isLost = true
		if tracked.isReplied {
			delete(c.autoReleased, tracked)
			c.pushNotice(tracked)
		}
	}
}

// releaseHandles releases the handles that end with the connection. A release
// that fails finds its handle already ended, or the node leaving.
func (c *connection) releaseHandles() {
	c.inbox.stopNotices()
	for tracked := range c.autoReleased {
		c.server.node.Submit(&ownership.Request{
			Action: ownership.Release, Key: tracked.key, Token: tracked.token, Done: func(*ownership.Request) {},
		})
		c.needsNodeFlush = true
	}
}

func (c *connection) runRelease(arguments []string, _ requestOptions) error {
	token, err := parseToken(arguments[1])
	if err != nil {
		return err
	}
	pending := c.newCall(func(c *connection, _ *call) { c.output.writeOK() })
	pending.request.Action, pending.size = ownership.Release, len(arguments[0])
	c.submitOperations(pending, strings.Clone(arguments[0]), requestOptions{token: token})
	return nil
}

func (c *connection) runLocate(arguments []string, _ requestOptions) error {
	// The node does not order a lookup after the other requests for its key.
	if c.pipeline.hasKey(arguments[0]) {
		c.waitUntilIdle()
	}
	pending := c.newCall(respondToLocate)
	pending.request.Action, pending.size = ownership.Locate, len(arguments[0])
	c.submitOperations(pending, strings.Clone(arguments[0]), requestOptions{})
	return nil
}

func respondToLocate(c *connection, done *call) {
	w, location := &c.output, c.server.node.ResolveLocation(done.request.Location)
	w.writeMapHeader(5)
	w.writeIntegerPair("partition", int64(location.Partition))
	w.writeBulk("home")
	w.writeOptionalBulk(location.Home, location.Home != "")
	w.writeBulk("owner")
	w.writeOptionalBulk(location.Owner, location.Owner != "")
	w.writeIntegerPair("sequence", int64(location.Sequence))
	w.writeBulk("replicas")
	w.writeBulkArray(location.Replicas...)
}
