package resp

import (
	"github.com/roamkv/roamkv/internal/model/record"
)

// A transaction that starts with ROAM.ACQUIRE commits its changes with the token, all or none.

func (t *transaction) parseAcquire(found *command, arguments []string) (invocation, error) {
	if len(t.invocations) > 0 || t.isWatching || t.isWatchBroken {
		return invocation{}, replyError("ERR 'roam.acquire' must be the first command of a transaction without WATCH")
	}
	return invocation{command: found, arguments: cloneArguments(arguments)}, t.setKey(arguments[0])
}

func (t *transaction) hasAcquire() bool {
	return len(t.invocations) > 0 && t.invocations[0].command.name == acquireName
}

func (c *connection) submitAcquireTransaction(t *transaction) error {
	if t.options.token != 0 {
		return replyError("ERR a transaction cannot have both ROAM.ACQUIRE and ROAM.FENCED")
	}
	for index := range t.invocations {
		if err := t.invocations[index].findLateError(c); err != nil {
			return err
		}
	}
	pending, err := c.newAcquireCall(t.invocations[0].arguments)
	if err != nil {
		return err
	}
	pending.respond, pending.invocations, pending.size = respondToAcquireTransaction, t.invocations[1:], t.size
	operations := t.appendOperations(nil)
	for index := range operations {
		operations[index].Flags |= record.MustSucceed
	}
	if pending.request.Operations = operations; len(operations) == 0 {
		t.options.requestID = ""
	}
	c.submitOperations(pending, t.key, t.options)
	return nil
}

// findLateError returns the error that the reply of the command could have although its
// operation succeeds. That would come too late to abort an acquire.
func (i *invocation) findLateError(c *connection) error {
	switch {
	case i.err != nil:
		return i.err
	case i.command.name == "hscan":
		return checkHashScan(i.arguments)
	case i.command.answer != nil:
		var w replyWriter
		if i.command.answer(c, &w, i.arguments); w.buffer[0] == '-' {
			return replyError(w.buffer[1 : len(w.buffer)-len(lineEnd)])
		}
	}
	return nil
}

func respondToAcquireTransaction(c *connection, done *call) {
	results := done.request.Results
	if done.request.Handle == nil {
		// The last result has the failure of whichever operation aborted the step.
		c.output.writeErrors(convertFailure(done.request.Operations[len(results)-1].Kind, &results[len(results)-1]), done.errorCount)
		return
	}
	c.output.writeArrayHeader(1 + len(done.invocations))
	c.output.writeBulk(formatToken(done.request.Handle.Token()))
	done.writeElements(c, &c.output, results)
	c.trackHandle(done)
}
