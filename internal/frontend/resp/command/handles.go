package command

import (
	"strconv"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

const acquireName = "roam.acquire"

// maxSentAge limits the age that SENTAT states. It exceeds the retransmissions of TCP.
const maxSentAge = time.Hour

var handleCommands = []*command{
	fencedPrefix,
	oncePrefix,
	{name: acquireName, arity: -2, flags: isWrite | hasKey, run: (*client).runAcquire},
	{name: "roam.release", arity: -3, flags: isWrite | hasKey, run: (*client).runRelease},
	{name: "roam.locate", arity: 2, flags: hasKey, run: (*client).runLocate},
	{name: "roam.changes", arity: -3, run: (*client).runReadChanges},
	{name: "roam.departures", arity: 3, run: (*client).runWaitForDepartures},
	{name: "roam.events", arity: -2, flags: isWrite, run: (*client).runWaitForEvents},
	{name: "roam.lease", arity: 2, flags: isWrite, run: (*client).runCreateLease},
	{name: "roam.notices", arity: 4, flags: isWrite, run: (*client).runRenewLease},
	{name: "roam.nodes", arity: 1, run: (*client).runListNodes},
	{name: "roam.ack", arity: 4, flags: isWrite | hasKey, run: (*client).runAcknowledge},
}

// acquisition tracks a handle whose end the client must hear of, or must cause.
type acquisition struct {
	notice
	isAutoReleased bool
	lease          *lease
	// The connection's mutex guards isLost. A handle can end before the reply
	// that carries its token has been written.
	isLost bool
}

// runAcquire runs: ROAM.ACQUIRE key [GENERATION n] [SENTAT unix-ms] [IFTOKEN token [ATTEMPT client-id n]]
// [LEASE id [CHANGES] | AUTORELEASE] [GRACE ms] [ONLOSS data] [ONEXPIRY]
func (c *client) runAcquire(arguments []string, _ requestOptions) error {
	if err := c.CheckPipelineTime(); err != nil {
		return err
	}
	pending, err := c.newAcquireCall(arguments)
	if err == nil {
		c.SubmitCall(&pending.Call)
	}
	return err
}

func (c *client) newAcquireCall(arguments []string) (*call, error) {
	options, err := parseAcquireOptions(arguments[1:])
	if err != nil {
		return nil, err
	}
	if err := c.CheckConnected(); err != nil {
		return nil, err
	}
	tracked := options.tracked
	if options.hasLease {
		if tracked.lease, err = c.service.leases.findLease(options.leaseID, c.GetUser()); err != nil {
			return nil, err
		}
		// A client that fails over may acquire for longer than its lease lasts (N7).
		tracked.lease.tickCount.Store(0)
	}
	pending := c.newCall(respondToAcquire)
	request, acquire := &pending.Request, new(node.Acquire)
	request.Payload, request.Key = acquire, strings.Clone(arguments[0])
	acquire.Generation, acquire.Condition, acquire.Options = options.generation, options.condition, options.stored
	acquire.AwaitsDelivery = true
	if options.sentAt != 0 {
		// The client's own time also covers a delay in the network, which the socket does not show (H24).
		if now, isSynchronized := c.service.node.GetClusterTime(); isSynchronized {
			acquire.MaxInputAge = min(now.Sub(time.UnixMilli(int64(min(options.sentAt, uint64(now.UnixMilli()))))), maxSentAge)
		}
	}
	pending.Size = len(request.Key) + len(acquire.Options.LossData)
	if options.reportsChanges {
		acquire.OnChange = tracked.lease.addNotice
	}
	if tracked != (acquisition{}) {
		pending.acquisition = new(tracked)
		pending.acquisition.key = request.Key
		acquire.OnLost = pending.acquisition.bindOnLost(c.inbox)
	}
	return pending, nil
}

type acquireOptions struct {
	generation, sentAt       uint64
	condition                clientapi.Condition
	stored                   clientapi.TokenOptions
	tracked                  acquisition
	leaseID                  string
	hasLease, reportsChanges bool
}

func (o *acquireOptions) checkCombination() error {
	switch {
	case o.condition.ClientID != "" && o.condition.Token == 0:
		return codec.Error("ERR the ATTEMPT option requires IFTOKEN")
	case o.reportsChanges && !o.hasLease:
		return codec.Error("ERR the CHANGES option requires LEASE")
	case o.hasLease && o.tracked != (acquisition{}):
		return codec.Error("ERR the LEASE option replaces AUTORELEASE")
	}
	return nil
}

func parseAcquireOptions(arguments []string) (options acquireOptions, err error) {
	for rest := arguments; len(rest) > 0 && err == nil; rest = rest[1:] {
		switch option := strings.ToUpper(rest[0]); {
		case option == "GENERATION" && len(rest) > 1:
			rest = rest[1:]
			// The node would take 0 for no generation, and skip the check.
			options.generation, err = parsePositiveInteger("generation", rest[0])
		case option == "SENTAT" && len(rest) > 1:
			rest = rest[1:]
			options.sentAt, err = parsePositiveInteger("time of sending", rest[0])
		case option == "IFTOKEN" && len(rest) > 1:
			rest = rest[1:]
			options.condition.Token, err = parseToken(rest[0])
		case option == "ATTEMPT" && len(rest) > 2 && rest[1] != "":
			options.condition.ClientID, rest = strings.Clone(rest[1]), rest[2:]
			options.condition.Attempt, err = parsePositiveInteger("attempt number", rest[0])
		case option == "AUTORELEASE":
			options.tracked.isAutoReleased = true
		case option == "LEASE" && len(rest) > 1:
			options.hasLease, options.leaseID, rest = true, rest[1], rest[1:]
		case option == "CHANGES":
			options.reportsChanges = true
		case option == "GRACE" && len(rest) > 1:
			rest = rest[1:]
			options.stored.GracePeriod, err = parseGracePeriod(rest[0])
		case option == "ONLOSS" && len(rest) > 1:
			options.stored.ReportsLoss, options.stored.LossData, rest = true, strings.Clone(rest[1]), rest[1:]
		case option == "ONEXPIRY":
			options.stored.ReportsExpiry = true
		case option == "PUSH", option == "QUEUE":
			err = errRemovedNotices
		default:
			err = errSyntax
		}
	}
	if err != nil {
		return options, err
	}
	return options, options.checkCombination()
}

func parseGracePeriod(argument string) (time.Duration, error) {
	milliseconds, err := parsePositiveInteger("grace period", argument)
	return time.Duration(min(milliseconds, uint64(clientapi.MaxDuration.Milliseconds()))) * time.Millisecond, err
}

func parsePositiveInteger(name, argument string) (uint64, error) {
	value, err := strconv.ParseUint(argument, 10, 64)
	if err != nil || value == 0 {
		return 0, codec.NewError("ERR %s '%s' is not a positive integer", name, truncateArgument(argument))
	}
	return value, nil
}

// bindOnLost returns the callback for the end of the handle. It runs under the
// node's lock, and does not retain the connection.
func (a *acquisition) bindOnLost(inbox *inbox) func(*node.Handle) {
	return func(lost *node.Handle) {
		if a.lease != nil {
			a.lease.addNotice(lost)
		}
		if a.isAutoReleased {
			inbox.addLost(a)
		}
	}
}

func respondToAcquire(c *client, done *call) {
	c.Output.WriteBulk(formatToken(done.Request.GetHandle().Token()))
	c.trackHandle(done)
}

// trackHandle follows the reply that carries the token.
func (c *client) trackHandle(done *call) {
	tracked := done.acquisition
	if tracked == nil {
		return
	}
	switch tracked.token = done.Request.GetHandle().Token(); {
	case tracked.lease != nil && !tracked.lease.addHandle(done.Request.GetHandle()):
		c.DetachHandle(tracked.key, tracked.token)
	case tracked.isLost:
	case tracked.isAutoReleased && c.autoReleased == nil:
		c.autoReleased = map[*acquisition]struct{}{tracked: {}}
	case tracked.isAutoReleased:
		c.autoReleased[tracked] = struct{}{}
	}
}

func formatToken(token uint64) string { return strconv.FormatUint(token, 10) }

// HandleWakeup forgets the handles that have ended.
func (c *client) HandleWakeup() {
	for _, tracked := range c.inbox.takeLost() {
		tracked.isLost = true
		delete(c.autoReleased, tracked)
	}
}

// ReleaseHandles ends the handles that end with the connection. Their tokens are
// only detached, so that the client can reconnect and continue with IFTOKEN (H9).
func (c *client) ReleaseHandles() {
	c.inbox.stopNotices()
	for tracked := range c.autoReleased {
		c.DetachHandle(tracked.key, tracked.token)
	}
	clear(c.autoReleased)
}

// runRelease runs: ROAM.RELEASE key token [ABANDON | DETACH]
func (c *client) runRelease(arguments []string, _ requestOptions) error {
	token, err := parseToken(arguments[1])
	if err != nil {
		return err
	}
	hasOption := func(name string) bool { return len(arguments) == 3 && strings.EqualFold(arguments[2], name) }
	if len(arguments) > 2 && !hasOption("ABANDON") && !hasOption("DETACH") {
		return errSyntax
	}
	pending := c.newCall(func(c *client, _ *call) { c.Output.WriteOK() })
	pending.Request.Payload, pending.Size = &node.Release{Token: token, IsAbandoned: hasOption("ABANDON")}, len(arguments[0])
	if hasOption("DETACH") {
		pending.Request.Payload = &node.Detach{Token: token}
	}
	c.submitOperations(pending, strings.Clone(arguments[0]), requestOptions{})
	return nil
}

func (c *client) runLocate(arguments []string, _ requestOptions) error {
	if c.HasCall(arguments[0]) { // The node does not order a lookup after the requests for its key.
		if c.IsUnordered() {
			request := &node.Request{Key: strings.Clone(arguments[0]), Payload: new(node.Locate)}
			c.RunAfterCallsOfKey(request, func(w *codec.Writer) { c.writeLocation(w, request) })
			return nil
		}
		c.WaitUntilIdle()
	}
	pending := c.newCall(respondToLocate)
	pending.Request.Payload, pending.Size = new(node.Locate), len(arguments[0])
	c.submitOperations(pending, strings.Clone(arguments[0]), requestOptions{})
	return nil
}

func respondToLocate(c *client, done *call) { c.writeLocation(&c.Output, &done.Request) }

func (c *client) writeLocation(w *codec.Writer, request *node.Request) {
	location := c.service.node.ResolveLocation(request.AsLocate().Location)
	w.WriteMapHeader(9)
	w.WriteIntegerPair("partition", int64(location.Partition))
	w.WriteBulk("home")
	w.WriteOptionalBulk(location.Home, location.Home != "")
	w.WriteBulk("owner")
	w.WriteOptionalBulk(location.Owner, location.Owner != "")
	w.WriteIntegerPair("sequence", int64(location.Sequence))
	w.WriteBulk("replicas")
	w.WriteBulkArray(location.Replicas...)
	w.WriteBulk("holder")
	w.WriteOptionalBulk(location.Holder, location.Holder != "")
	w.WriteBulk("token")
	w.WriteOptionalBulk(formatToken(location.Token), location.Token != 0)
	w.WriteIntegerPair("acquired_at", max(0, location.AcquiredAt.UnixMilli()))
	w.WriteIntegerPair("record_bytes", int64(location.RecordBytes))
}
