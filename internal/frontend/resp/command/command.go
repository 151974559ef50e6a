// Package command implements the commands of the Redis protocol. They are listed in one
// table, to which each family adds those of its file. docs/redis.md describes them.
package command

import (
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/record"
)

// command describes one command. It is one of three kinds:
//
//   - a record command has parse and reply, and is one operation on one key;
//   - a stateless command has answer, and depends only on its arguments;
//   - any other has run, which writes or queues a reply, or returns an error.
//
// The first two can be part of a transaction. Functions get the arguments
// without the name, and a record command's also without the key.
type command struct {
	name string
	// arity counts the name. If negative, it is the minimum, as in Redis.
	arity int
	flags commandFlags
	// keyStep is the distance between the keys of a record command that takes
	// several, which must all be the same. It is 0 for any other command.
	keyStep int

	parse  func(arguments []string) (record.Operation, error)
	reply  func(*codec.Writer, *invocation, *record.Result)
	answer func(c *client, w *codec.Writer, arguments []string)
	run    func(c *client, arguments []string, options requestOptions) error
}

type commandFlags uint8

const (
	// isWrite denies the command to read-only clients.
	isWrite commandFlags = 1 << iota
	// hasKey marks a command with run whose first argument is a key.
	hasKey
	allowedWithoutAuth
	// allowedInMulti commands run at once instead of being queued.
	allowedInMulti
	// acceptsOptions allows ROAM.FENCED and ROAM.ONCE before a command with run.
	acceptsOptions
)

// invocation is a record or stateless command with its arguments.
type invocation struct {
	command   *command
	arguments []string
	operation record.Operation
	// err is the reply of a command that did not parse.
	err error
}

// commandList is sorted by name. It is filled by init because COMMAND refers to it.
var (
	commandList    []*command
	commandsByName = make(map[string]*command)
)

func init() {
	commandList = slices.Concat(stringCommands, hashCommands, queueCommands, keyCommands, sessionCommands, handleCommands,
		transactionCommands, scanCommands, connectionCommands, serverCommands, []*command{confirmedPrefix}, listCrossKeyCommands())
	slices.SortFunc(commandList, func(first, second *command) int { return strings.Compare(first.name, second.name) })
	for _, listed := range commandList {
		commandsByName[listed.name] = listed
	}
}

// findCommand looks up name in any case, without allocating.
func findCommand(name string) *command {
	var lower [24]byte
	if len(name) > len(lower) {
		return nil
	}
	for index := range len(name) {
		lower[index] = name[index]
		if 'A' <= name[index] && name[index] <= 'Z' {
			lower[index] += 'a' - 'A'
		}
	}
	return commandsByName[string(lower[:len(name)])]
}

func (c *command) hasFlag(flag commandFlags) bool { return c.flags&flag != 0 }

// isKeyed reports whether the first argument is a key. Any further key must equal it.
func (c *command) isKeyed() bool { return c.parse != nil || c.hasFlag(hasKey) }

func (c *command) acceptsCount(argumentCount int) bool {
	return argumentCount == c.arity || (c.arity < 0 && argumentCount >= -c.arity)
}

// checkFurtherKeys checks the arguments that follow the first key.
func (c *command) checkFurtherKeys(key string, arguments []string) error {
	if c.keyStep == 0 {
		return nil
	}
	if (len(arguments)+1)%c.keyStep != 0 {
		return newArityError(c.name)
	}
	for index := c.keyStep - 1; index < len(arguments); index += c.keyStep {
		if arguments[index] != key {
			return errAcrossKeys
		}
	}
	return nil
}

// listCrossKeyCommands returns the Redis commands that can never be supported.
func listCrossKeyCommands() (commands []*command) {
	refuse := func(*client, []string, requestOptions) error { return errAcrossKeys }
	for _, name := range []string{"copy", "flushall", "flushdb", "lcs", "move", "rename", "renamenx", "swapdb"} {
		commands = append(commands, &command{name: name, arity: -1, flags: allowedInMulti, run: refuse})
	}
	return commands
}

// labelRead returns operation with the parts of its command that shape the reply, if it is a read.
func (c *command) labelRead(operation record.Operation, arguments []string) record.Operation {
	switch {
	case !operation.IsReadOnly() || operation.IsGuard():
		return operation
	case operation.Kind == record.KindReadQueue:
		arguments = listReplyOptions(arguments)
	case operation.Kind != record.KindRead && operation.Kind != record.KindGetType:
		arguments = nil // The owner interprets them.
	}
	return operation.WithLabel(c.name, arguments)
}

// writeResult writes the reply of a record command.
func (i *invocation) writeResult(w *codec.Writer, result *record.Result) {
	switch i.operation.ApplyView(result); {
	case result.Failure == record.FailureInvalidExpiry:
		w.WriteError(newExpiryError(i.command.name))
	case result.Failure != record.NoFailure:
		w.WriteError(convertFailure(i.operation.Kind, result))
	default:
		i.command.reply(w, i, result)
	}
}

func replyOK(w *codec.Writer, _ *invocation, _ *record.Result) { w.WriteOK() }

func replyNumber(w *codec.Writer, _ *invocation, result *record.Result) {
	w.WriteInteger(result.Number)
}

func replyApplied(w *codec.Writer, _ *invocation, result *record.Result) { w.WriteFlag(result.Applied) }

func replyFound(w *codec.Writer, _ *invocation, result *record.Result) { w.WriteFlag(result.Found) }

func replyValue(w *codec.Writer, _ *invocation, result *record.Result) { w.WriteBulk(result.Value) }

func replyOptionalValue(w *codec.Writer, _ *invocation, result *record.Result) {
	w.WriteOptionalBulk(result.Value, result.Found)
}

// parseConstant returns the parser of a command whose only arguments are keys.
func parseConstant(operation record.Operation) func([]string) (record.Operation, error) {
	return func([]string) (record.Operation, error) { return operation, nil }
}

func parseInteger(argument string) (int64, error) {
	value, isValid := record.ParseInteger(argument)
	if !isValid {
		return 0, errNotInteger
	}
	return value, nil
}
