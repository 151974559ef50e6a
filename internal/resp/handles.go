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
	{name: "roam.departures", arity: 3, run: (*connection).runWaitForDepartures},
	{name: "roam.lost", arity: -3, flags: isWrite, run: (*connection).runWaitForNotices},
	{name: "roam.events", arity: 2, flags: isWrite, run: (*connection).runWaitForEvents},
	{name: "roam.ack", arity: 3, flags: isWrite | hasKey, run: (*connection).runAcknowledge},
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

// runAcquire runs: ROAM.ACQUIRE key [GENERATION n] [IFTOKEN token [ATTEMPT client-id n]] [AUTORELEASE] [PUSH] [QUEUE name] [EVENT]
func (c *connection) runAcquire(arguments []string, _ requestOptions) error {
	options, err := parseAcquireOptions(arguments[1:])
	if err != nil {
		return err
	}
	tracked := options.tracked
	if tracked.isPushed && !c.output.isRESP3 {
		return replyError("ERR the PUSH option requires RESP3: send HELLO 3, or use the QUEUE option")
	}
	pending := c.newCall(respondToAcquire)
	request := &pending.request
	request.Action, request.Key = ownership.Acquire, strings.Clone(arguments[0])
	request.Generation, request.Condition, request.ReportsLoss = options.generation, options.condition, options.reportsLoss
	pending.size = len(request.Key)
	if tracked != (acquisition{}) {
		pending.acquisition = new(tracked)
		pending.acquisition.key = request.Key
		request.OnLost = pending.acquisition.bindOnLost(c.inbox, &c.server.notices)
	}
	c.submitCall(pending)
	return nil
}

type acquireOptions struct {
	reportsLoss bool
	generation  uint64
	condition   ownership.Condition
	tracked     acquisition
}

func parseAcquireOptions(arguments []string) (options acquireOptions, err error) {
	for rest := arguments; len(rest) > 0 && err == nil; rest = rest[1:] {
		switch option := strings.ToUpper(rest[0]); {
		case option == "GENERATION" && len(rest) > 1:
			rest = rest[1:]
			// The node would take 0 for no generation, and skip the check.
			options.generation, err = parsePositiveInteger("generation", rest[0])
		case option == "IFTOKEN" && len(rest) > 1:
			rest = rest[1:]
			options.condition.Token, err = parseToken(rest[0])
		case option == "ATTEMPT" && len(rest) > 2 && rest[1] != "":
			options.condition.ClientID, rest = strings.Clone(rest[1]), rest[2:]
			options.condition.Attempt, err = parsePositiveInteger("attempt number", rest[0])
		case option == "QUEUE" && len(rest) > 1:
			rest = rest[1:]
			options.tracked.queueName, err = parseQueueName(rest[0])
		case option == "AUTORELEASE":
			options.tracked.isAutoReleased = true
		case option == "EVENT":
			options.reportsLoss = true
		case option == "PUSH":
			options.tracked.isPushed = true
		default:
			err = errSyntax
		}
	}
	if err == nil && options.condition.ClientID != "" && options.condition.Token == 0 {
		err = replyError("ERR the ATTEMPT option requires IFTOKEN")
	}
	return options, err
}

func parsePositiveInteger(name, argument string) (uint64, error) {
	value, err := strconv.ParseUint(argument, 10, 64)
	if err != nil || value == 0 {
		return 0, newError("ERR %s '%s' is not a positive integer", name, truncateArgument(argument))
	}
	return value, nil
}

// bindOnLost returns the callback for the end of the handle. It runs under the
// node's lock, and does not retain the connection.
func (a *acquisition) bindOnLost(inbox *inbox, queues *noticeQueues) func(*ownership.Handle) {
	return func(lost *ownership.Handle) {
		if a.queueName != "" {
			queues.addNotice(a.queueName, notice{key: lost.Key(), token: lost.Token(), reason: lost.LossReason()})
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

// releaseHandles ends the handles that end with the connection. Their tokens are
// only detached, so that the client can reconnect and continue with IFTOKEN (H9).
func (c *connection) releaseHandles() {
	c.inbox.stopNotices()
	for tracked := range c.autoReleased {
		c.server.node.Detach(tracked.key, tracked.token)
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
