package command

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

const maxTransactionCommands = 1024

var errFailedWatch = fmt.Errorf("%w: WATCH has failed; repeat the transaction with the same request id", clientapi.ErrUnavailable)

var (
	multiCommand = &command{name: "multi", arity: 1, flags: allowedInMulti, run: (*client).runMulti}
	watchCommand = &command{name: "watch", arity: -2, flags: hasKey | allowedInMulti, run: (*client).runWatch}
	execCommand  = &command{name: "exec", arity: 1, flags: allowedInMulti | acceptsOptions, run: (*client).runExec}

	transactionCommands = []*command{
		multiCommand, watchCommand, execCommand,
		{name: "discard", arity: 1, flags: allowedInMulti, run: (*client).runDiscard},
		{name: "unwatch", arity: 1, run: (*client).runUnwatch},
	}

	// queuedUnwatch is UNWATCH inside a transaction, where it has no effect.
	queuedUnwatch = &command{name: "unwatch", answer: func(_ *client, w *codec.Writer, _ []string) { w.WriteOK() }}
)

// transaction is the state of WATCH and MULTI, which share one key. EXEC runs
// the queued commands as one atomic step, guarded by the watched revision.
type transaction struct {
	key    string
	hasKey bool

	isWatching bool
	revision   versioned.Version
	// isWatchBroken is set if a WATCH failed. EXEC then reports a conflict, so
	// that a pipelined transaction never runs without its guard.
	isWatchBroken bool
	// isKeyReplaceable is set while only a failed WATCH has named key. failedAtBatch is
	// the connection's batchCount at that failure, or the maximum if the WATCH was invalid.
	isKeyReplaceable bool
	failedAtBatch    uint64
	// hasReadKey is set if a command on key has followed the WATCH, so that the client
	// may have computed the queued arguments from the record (O16).
	hasReadKey bool

	isOpen bool
	// isAborted is set if a command could not be queued.
	isAborted   bool
	options     requestOptions
	invocations []invocation
	size        int
}

// handleRefusal treats a WATCH of one forbidden key as a failed one, whose conflict a client that has read the error does not inherit.
func (c *client) handleRefusal(refused *command, line []string, err error) {
	if refused == watchCommand && !c.transaction.isOpen && len(line) == 2 && strings.HasPrefix(err.Error(), "NOPERM ") {
		c.WaitUntilIdle()
		c.transaction.markWatchFailed(c.GetBatchCount())
	} else {
		c.transaction.handleError(refused)
	}
}

// handleError records that a command, which is nil if unknown, was refused.
func (t *transaction) handleError(refused *command) {
	switch {
	case t.isOpen && refused == execCommand:
		*t = transaction{}
	case t.isOpen:
		t.isAborted, t.invocations, t.size = true, nil, 0
	case refused == watchCommand:
		t.markWatchFailed(math.MaxUint64)
	}
}

func (t *transaction) markWatchFailed(batchCount uint64) {
	t.isWatchBroken, t.isKeyReplaceable, t.failedAtBatch = true, !t.isWatching, batchCount
}

// replaceFailedKey precedes a WATCH or a queued command of key. Client libraries send no UNWATCH after
// a failed WATCH, so a pooled connection's next user must not inherit its key. That user inherits
// the conflict only if it has the same key, or may not have seen the failure.
func (t *transaction) replaceFailedKey(key string, batchCount uint64) {
	if t.isKeyReplaceable && t.key != key {
		t.hasKey, t.hasReadKey, t.isWatchBroken = false, false, batchCount <= t.failedAtBatch
	}
	t.isKeyReplaceable = false
}

// noteAccess precedes each command on key outside MULTI.
func (t *transaction) noteAccess(key string) {
	t.hasReadKey = t.hasReadKey || t.hasKey && t.key == key
}

func (t *transaction) setKey(key string) error {
	if !t.hasKey {
		t.key, t.hasKey = strings.Clone(key), true
	}
	if t.key != key {
		return errAcrossKeys
	}
	return nil
}

// mergeOptions applies the prefixes of one command to the whole transaction.
func (t *transaction) mergeOptions(added requestOptions) error {
	t.options.token, t.options.requestID = cmp.Or(t.options.token, added.token), cmp.Or(t.options.requestID, added.requestID)
	t.options.confirmRead = t.options.confirmRead || added.confirmRead
	if (added.token != 0 && added.token != t.options.token) || (added.requestID != "" && added.requestID != t.options.requestID) {
		return codec.Error("ERR a transaction can have only one token and one request id")
	}
	return nil
}

func (c *client) runMulti([]string, requestOptions) error {
	if c.transaction.isOpen {
		return newTransactionError("multi")
	}
	c.transaction.isOpen = true
	c.GetWriter().WriteOK()
	return nil
}

func newTransactionError(name string) error {
	return codec.NewError("ERR Command '%s' not allowed inside a transaction", name)
}

func (c *client) runDiscard([]string, requestOptions) error {
	if !c.transaction.isOpen {
		return codec.Error("ERR DISCARD without MULTI")
	}
	return c.runUnwatch(nil, requestOptions{})
}

func (c *client) runUnwatch([]string, requestOptions) error {
	c.transaction = transaction{}
	c.GetWriter().WriteOK()
	return nil
}

func (c *client) runWatch(keys []string, _ requestOptions) error {
	t := &c.transaction
	if t.isOpen {
		return newTransactionError("watch")
	}
	t.replaceFailedKey(keys[0], c.GetBatchCount())
	for _, key := range keys {
		if err := t.setKey(key); err != nil {
			return err
		}
	}
	if t.isWatching {
		c.GetWriter().WriteOK()
		return nil
	}
	if err := c.checkWatchRate(); err != nil {
		c.WaitUntilIdle()
		t.markWatchFailed(c.GetBatchCount())
		c.GetWriter().WriteError(err)
		return nil
	}
	pending := c.newCall(func(c *client, done *call) {
		t.isWatching, t.revision = true, done.Request.GetResults()[0].Revision()
		if !done.Request.GetResults()[0].Found {
			c.chargeAbsentWatch()
		}
		c.Output.WriteOK()
	})
	pending.Execute.Operations = append(pending.Execute.Operations, record.GetRevision())
	c.submitOperations(pending, t.key, requestOptions{})
	if c.WaitUntilIdle(); !t.isWatching {
		t.markWatchFailed(c.GetBatchCount())
	}
	return nil
}

func (c *client) queueInTransaction(found *command, arguments []string, options requestOptions) error {
	t := &c.transaction
	if found.name == queuedUnwatch.name {
		found = queuedUnwatch
	}
	if !t.isAborted { // An aborted transaction keeps no command.
		t.size += codec.MeasureArguments(arguments)
	}
	switch {
	case found.run != nil && found.name != acquireName:
		return newTransactionError(found.name)
	case len(t.invocations) == maxTransactionCommands || t.size > c.service.config.MaxRequestBytes:
		return codec.NewError("ERR the transaction exceeds the limit of %d commands or %d bytes",
			maxTransactionCommands, c.service.config.MaxRequestBytes)
	}
	if found.parse != nil || found.name == acquireName {
		t.replaceFailedKey(arguments[0], c.GetBatchCount())
	}
	queued, err := t.parseCommand(found, arguments)
	if err = cmp.Or(err, t.mergeOptions(options)); err != nil {
		return err
	}
	if !t.isAborted {
		t.invocations = append(t.invocations, queued)
	}
	c.GetWriter().WriteStatus("QUEUED")
	return nil
}

// ParseCommand returns an error only for a second key or a misplaced acquire. As
// in Redis, invalid arguments fail that one command, in the reply of EXEC.
func (t *transaction) parseCommand(found *command, arguments []string) (invocation, error) {
	if found.name == acquireName {
		return t.parseAcquire(found, arguments)
	}
	if found.parse == nil {
		return invocation{command: found, arguments: codec.CloneArguments(arguments)}, nil
	}
	parsed := parseInvocation(found, arguments[0], codec.CloneArguments(arguments[1:]))
	if errors.Is(parsed.err, errAcrossKeys) {
		return parsed, parsed.err
	}
	return parsed, t.setKey(arguments[0])
}

func (c *client) runExec(_ []string, options requestOptions) error {
	t := c.transaction
	if !t.isOpen {
		return codec.Error("ERR EXEC without MULTI")
	}
	c.transaction = transaction{}
	if t.isAborted {
		return codec.Error("EXECABORT Transaction discarded because of previous errors.")
	}
	if err := t.mergeOptions(options); err != nil {
		return err
	}
	t.options.errorCount = options.errorCount
	switch {
	case t.isWatchBroken && (!t.hasKey || t.options.requestID == ""):
		c.GetWriter().WriteNull('*')
	case t.hasAcquire():
		return c.submitAcquireTransaction(&t)
	case t.hasKey:
		return c.submitTransaction(&t)
	default:
		// Only the output applies back-pressure within a reply, so this one is built in its turn.
		pending := c.newCall(func(c *client, done *call) { done.writeResults(c, &c.Output, nil) })
		pending.invocations, pending.Size = t.invocations, t.size
		c.QueueReply(&pending.Call)
	}
	return nil
}

func (c *client) submitTransaction(t *transaction) error {
	// The other commands of a client that still passes sequence numbers must not commit without its trim.
	for index := range t.invocations {
		if err := t.invocations[index].err; errors.Is(err, record.ErrCursorRequired) {
			return err
		}
	}
	pending := c.newCall(respondToTransaction)
	pending.invocations, pending.Size = t.invocations, t.size
	// The first operation is always the guard, so that a repeat under ROAM.ONCE
	// has the same shape with or without its WATCH.
	guard := record.AcceptAnyRevision()
	if t.isWatchBroken {
		// Only the owner can tell that an earlier EXEC with the id was not applied.
		guard, pending.respond = record.RejectAnyRevision(), respondAfterFailedWatch
	} else if t.isWatching {
		guard = record.RequireRevision(t.revision)
	}
	if guard.ChecksRevision() && !t.hasReadKey {
		guard = guard.With(record.IndependentArguments)
	}
	pending.Execute.Operations = t.appendOperations(append(make([]record.Operation, 0, 1+len(t.invocations)), guard))
	c.submitOperations(pending, t.key, t.options)
	return nil
}

func (t *transaction) appendOperations(operations []record.Operation) []record.Operation {
	for index := range t.invocations {
		if queued := &t.invocations[index]; queued.command.parse != nil && queued.err == nil {
			operations = append(operations, queued.operation)
		}
	}
	return operations
}

func respondToTransaction(c *client, done *call) {
	if results := done.Request.GetResults(); results[0].Failure == record.FailureRevisionMismatch {
		c.Output.WriteNull('*')
	} else {
		done.writeResults(c, &c.Output, results[1:])
	}
}

// respondAfterFailedWatch reports no conflict, because the revision may be unchanged,
// so that a delayed earlier attempt with the request id could still apply (O15).
func respondAfterFailedWatch(c *client, done *call) {
	if done.Request.GetResults()[0].Failure == record.FailureRevisionMismatch {
		c.Output.WriteErrors(errFailedWatch, done.errorCount)
	} else {
		respondToTransaction(c, done)
	}
}

// writeResults writes the reply of EXEC. results has one element for each
// invocation that became an operation.
func (pending *call) writeResults(c *client, w *codec.Writer, results []record.Result) {
	w.WriteArrayHeader(len(pending.invocations))
	pending.writeElements(c, w, results)
}

func (pending *call) writeElements(c *client, w *codec.Writer, results []record.Result) {
	for index := range pending.invocations {
		switch queued := &pending.invocations[index]; {
		case queued.err != nil:
			w.WriteError(queued.err)
		case queued.command.answer != nil:
			queued.command.answer(c, w, queued.arguments)
		default:
			queued.writeResult(w, &results[0])
			results = results[1:]
		}
	}
}
