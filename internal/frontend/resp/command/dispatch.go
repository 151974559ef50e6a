package command

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// The prefixes, which modify the command that follows them and their argument.
var (
	fencedPrefix    = &command{name: "roam.fenced", arity: -3}
	oncePrefix      = &command{name: "roam.once", arity: -3, flags: isWrite}
	confirmedPrefix = &command{name: "roam.confirmed", arity: -2}
)

// requestOptions are the arguments of the prefixes.
type requestOptions struct {
	token       uint64
	requestID   string
	confirmRead bool
	// errorCount is that of the call of an EXEC.
	errorCount int
}

// RunCommand runs one command. The elements of line alias the input buffer.
func (c *client) RunCommand(line []string) {
	found, arguments, options, err := c.resolveCommand(line)
	if err == nil {
		c.Running = conn.CommandSummary{Name: found.name, ArgumentCount: len(arguments)}
	}
	switch {
	case err != nil:
		found = findPrefixedCommand(line)
	case c.transaction.isOpen && !found.hasFlag(allowedInMulti):
		err = c.queueInTransaction(found, arguments, options)
	case found.run == nil && !found.hasFlag(isWrite) && c.CheckOutput() != nil:
		err = c.CheckOutput()
	case found.parse != nil:
		err = c.runRecordCommand(found, arguments, options)
	case found.answer != nil:
		found.answer(c, c.GetWriter(), arguments)
	default:
		if found == execCommand && c.Library.IsTxPipeline(line) {
			options.errorCount = len(c.transaction.invocations)
		}
		err = found.run(c, arguments, options)
	}
	if err != nil {
		c.handleRefusal(found, line, err)
		c.GetWriter().WriteErrors(err, options.errorCount)
	}
}

// RefuseCommand implements conn.Handler.
func (c *client) RefuseCommand(name string, err error) {
	c.transaction.handleError(findCommand(name))
	c.GetWriter().WriteError(err)
}

// findPrefixedCommand returns the command that follows the prefixes in line, even if those are invalid, or nil.
func findPrefixedCommand(line []string) *command {
	for {
		switch found := findCommand(line[0]); {
		case len(line) == 1:
			return found
		case found == confirmedPrefix:
			line = line[1:]
		case found == fencedPrefix, found == oncePrefix:
			line = line[min(2, len(line)-1):]
		default:
			return found
		}
	}
}

// resolveCommand removes the prefixes and the name from arguments, and checks
// that the client may run the command.
func (c *client) resolveCommand(arguments []string) (*command, []string, requestOptions, error) {
	var options requestOptions
	for {
		found := findCommand(arguments[0])
		err := c.checkCommand(found, arguments, options)
		switch {
		case err != nil:
		case found == fencedPrefix:
			options.token, err = parseToken(arguments[1])
		case found == oncePrefix:
			options.requestID, err = parseRequestID(arguments[1])
		case found == confirmedPrefix:
			options.confirmRead, arguments = true, arguments[1:]
			continue
		default:
			return found, arguments[1:], options, nil
		}
		if err != nil {
			return found, nil, options, err
		}
		arguments = arguments[2:]
	}
}

func (c *client) checkCommand(found *command, arguments []string, options requestOptions) error {
	switch {
	case found == nil:
		return c.rejectUnknownCommand(arguments)
	case c.CheckLogin() != nil:
		return c.CheckLogin()
	case !found.acceptsCount(len(arguments)):
		return newArityError(found.name)
	case c.GetRole() == access.RoleNone && !found.hasFlag(allowedWithoutAuth):
		return errNoAuth
	case c.GetRole() == access.RoleReadOnly && found.hasFlag(isWrite):
		return c.newPermissionError(found.name)
	case found.isKeyed() && !c.GetUser().GetScope().ContainsKey(arguments[1]):
		return codec.NewError("NOPERM %s has no permissions to access the '%s' key", c.GetUser().Describe(), truncateArgument(arguments[1]))
	case found == fencedPrefix && options.token != 0, found == oncePrefix && options.requestID != "",
		found == confirmedPrefix && options.confirmRead:
		return codec.NewError("ERR '%s' cannot be nested", found.name)
	case options != requestOptions{} && (found.run != nil || found.answer != nil) && !c.allowsPrefixes(found):
		return codec.NewError("ERR '%s' cannot follow ROAM.FENCED, ROAM.ONCE or ROAM.CONFIRMED", found.name)
	}
	return nil
}

func (c *client) newPermissionError(commandName string) error {
	return codec.NewError("NOPERM %s has no permissions to run the '%s' command", c.GetUser().Describe(), commandName)
}

// allowsPrefixes is for a command that is no operation on a record. One that MULTI queues passes them to its transaction.
func (c *client) allowsPrefixes(found *command) bool {
	return found.hasFlag(acceptsOptions) || c.transaction.isOpen && !found.hasFlag(allowedInMulti)
}

func (c *client) rejectUnknownCommand(arguments []string) error {
	// A web page can make a browser post commands to a port without a password.
	if strings.EqualFold(arguments[0], "POST") || strings.EqualFold(arguments[0], "Host:") {
		c.CloseAfterReply()
		return codec.ProtocolError("this port does not serve HTTP")
	}
	if strings.EqualFold(arguments[0], "ROAM.LOST") {
		return errRemovedNotices
	}
	var quoted string
	for _, argument := range arguments[1:] {
		if len(quoted) >= maxQuotedBytes {
			break
		}
		quoted += "'" + argument[:min(len(argument), maxQuotedBytes-len(quoted))] + "' "
	}
	return codec.NewError("ERR unknown command '%s', with args beginning with: %s", truncateArgument(arguments[0]), quoted)
}

func parseToken(argument string) (uint64, error) {
	token, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return 0, codec.NewError("ERR token '%s' is not an unsigned integer", truncateArgument(argument))
	}
	if token == 0 { // which the node would take for no token at all
		return 0, fmt.Errorf("%w: token 0 is never current", clientapi.ErrFenced)
	}
	return token, nil
}

func parseRequestID(argument string) (string, error) {
	if _, err := clientapi.ParseRequestIDTime(argument); err != nil {
		return "", err
	}
	return strings.Clone(argument), nil
}

func (c *client) runRecordCommand(found *command, arguments []string, options requestOptions) error {
	key := arguments[0]
	c.transaction.noteAccess(key)
	if !found.hasFlag(isWrite) && options.requestID == "" && !c.HasCall(key) {
		if current, isLocal := c.readLocal(key, options); isLocal {
			c.reportIfReadWasSlow(key)
			if err := c.WaitForReplyCapacity(len(current) * len(arguments)); err != nil { // each argument can repeat the contents
				return err
			}
			return c.answerLocally(found, arguments, current)
		}
	}
	if err := c.CheckPipelineTime(); err != nil && !found.hasFlag(isWrite) {
		return err
	}
	pending := c.newCall(respondToCommand)
	parsed := parseInvocation(found, key, pending.arguments.CopyArguments(arguments[1:]))
	if parsed.err != nil {
		return parsed.err
	}
	pending.invocations = append(pending.invocations, parsed)
	pending.Execute.Operations = append(pending.Execute.Operations, parsed.operation)
	pending.Size = codec.MeasureArguments(arguments)
	c.submitOperations(pending, strings.Clone(key), options)
	return nil
}

func (c *client) submitOperations(pending *call, key string, options requestOptions) {
	pending.Request.Key, pending.Execute.Token = key, options.token
	if step := pending.Request.GetStep(); step != nil {
		step.RequestID = options.requestID
	}
	pending.Request.ConfirmRead, pending.errorCount = options.confirmRead, options.errorCount
	c.SubmitCall(&pending.Call)
}

// answerLocally runs a read on a record in local memory, without allocating.
func (c *client) answerLocally(found *command, arguments []string, current record.Record) error {
	local := &c.localInvocation
	if *local = parseInvocation(found, arguments[0], arguments[1:]); local.err != nil {
		return local.err
	}
	var context record.Context
	if kind := local.operation.Kind; kind == record.KindGetExpiry || kind == record.KindGetLock {
		now, err := c.WaitForClusterTime()
		if err != nil {
			return err
		}
		context.Now = now.UnixMilli()
	}
	record.Apply(current, []record.Operation{local.operation}, context, c.localResults[:])
	local.writeResult(c.GetWriter(), &c.localResults[0])
	return nil
}

func parseInvocation(found *command, key string, arguments []string) invocation {
	if err := found.checkFurtherKeys(key, arguments); err != nil {
		return invocation{command: found, err: err}
	}
	operation, err := found.parse(arguments)
	if errors.Is(err, errExpiryOutOfRange) {
		err = newExpiryError(found.name)
	}
	return invocation{command: found, arguments: arguments, operation: found.labelRead(operation, arguments), err: err}
}

func respondToCommand(c *client, done *call) {
	done.invocations[0].writeResult(&c.Output, &done.Request.GetResults()[0])
}
