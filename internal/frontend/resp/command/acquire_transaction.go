package command

import (
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/record"
)

// A transaction that starts with ROAM.ACQUIRE commits its changes with the token, all or none.

func (t *transaction) parseAcquire(found *command, arguments []string) (invocation, error) {
	if len(t.invocations) > 0 || t.isWatching || t.isWatchBroken {
		return invocation{}, codec.Error("ERR 'roam.acquire' must be the first command of a transaction without WATCH")
	}
	return invocation{command: found, arguments: codec.CloneArguments(arguments)}, t.setKey(arguments[0])
}

func (t *transaction) hasAcquire() bool {
	return len(t.invocations) > 0 && t.invocations[0].command.name == acquireName
}

func (c *client) submitAcquireTransaction(t *transaction) error {
	if t.options.token != 0 {
		return codec.Error("ERR a transaction cannot have both ROAM.ACQUIRE and ROAM.FENCED")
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
	pending.respond, pending.invocations, pending.Size = respondToAcquireTransaction, t.invocations[1:], t.size
	operations := t.appendOperations(nil)
	for index := range operations {
		operations[index].Flags |= record.MustSucceed
	}
	if pending.Request.GetStep().Operations = operations; len(operations) == 0 {
		t.options.requestID = ""
	}
	c.submitOperations(pending, t.key, t.options)
	return nil
}

// findLateError returns the error that the reply of the command could have although its
// operation succeeds. That would come too late to abort an acquire.
func (i *invocation) findLateError(c *client) error {
	switch {
	case i.err != nil:
		return i.err
	case i.command.name == "hscan":
		return checkHashScan(i.arguments)
	case i.command.answer != nil:
		var w codec.Writer
		if i.command.answer(c, &w, i.arguments); w.Buffer[0] == '-' {
			return codec.Error(w.Buffer[1 : len(w.Buffer)-len(codec.LineEnd)])
		}
	}
	return nil
}

func respondToAcquireTransaction(c *client, done *call) {
	results := done.Request.GetResults()
	if done.Request.GetHandle() == nil {
		// The last result has the failure of whichever operation aborted the step.
		c.Output.WriteErrors(convertFailure(done.Request.GetOperations()[len(results)-1].Kind, &results[len(results)-1]), done.errorCount)
		return
	}
	c.Output.WriteArrayHeader(1 + len(done.invocations))
	c.Output.WriteBulk(formatToken(done.Request.GetHandle().Token()))
	done.writeElements(c, &c.Output, results)
	c.trackHandle(done)
}
