package goredis

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
)

// trackedCommand sends other arguments, and counts how often it is sent. The embedded command receives the reply.
type trackedCommand struct {
	redis.Cmder
	arguments     []any
	name          countingArgument
	forbidsResend bool
}

func newTrackedCommand(command redis.Cmder, prefix ...any) *trackedCommand {
	tracked := &trackedCommand{Cmder: command, arguments: slices.Concat(prefix, command.Args())}
	tracked.name.text, _ = formatArgument(tracked.arguments[0])
	tracked.arguments[0] = &tracked.name
	return tracked
}

func (c *trackedCommand) Args() []any { return c.arguments }

// NoRetry keeps go-redis from resending the command, and its whole pipeline.
func (c *trackedCommand) NoRetry() bool { return c.forbidsResend || c.Cmder.NoRetry() }

// countingArgument is an argument that go-redis marshals once for each attempt.
type countingArgument struct {
	text      string
	sendCount atomic.Int32
}

func (a *countingArgument) MarshalBinary() ([]byte, error) {
	a.sendCount.Add(1)
	return []byte(a.text), nil
}

func (a *countingArgument) String() string { return a.text }

// findUnknownOutcome returns the error that replaces err, the result of the last attempt, if an attempt may have been applied regardless.
func (c *trackedCommand) findUnknownOutcome(err error) error {
	sendCount := c.name.sendCount.Load()
	if err == nil || sendCount == 0 || sendCount == 1 && isCommandReply(err) || isReplyOfRecord(err) {
		return nil
	}
	unknown := &unknownOutcomeError{message: fmt.Sprint("UNKNOWN the write may have been applied, because an attempt had no reply; the last one failed with: ", err)}
	if _, isReply := errors.AsType[redis.Error](err); !isReply {
		unknown.cause = err
	}
	return unknown
}

// isCommandReply reports whether err is a reply that cannot be that of a new connection's handshake.
func isCommandReply(err error) bool {
	_, isReply := errors.AsType[redis.Error](err)
	return isReply && !hasAnyPrefix(err, "WRONGPASS", "NOAUTH", "max number of clients")
}

// isReplyOfRecord reports whether err can only follow a search for the request id, and so holds for all attempts.
func isReplyOfRecord(err error) bool {
	return errors.Is(err, redis.Nil) || errors.Is(err, redis.TxFailedErr) ||
		hasAnyPrefix(err, "UNKNOWN", "APPLIED", "WRONGTYPE", "QUEUEFULL", "QUEUERESET", "FENCED") && !hasAnyPrefix(err, "FENCED drained:")
}

func hasAnyPrefix(err error, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return redis.HasErrorPrefix(err, prefix) })
}

// unknownOutcomeError is like the node's reply UNKNOWN. It wraps no reply, which would say that nothing was applied.
type unknownOutcomeError struct {
	message string
	cause   error
}

func (e *unknownOutcomeError) Error() string { return e.message }
func (e *unknownOutcomeError) Unwrap() error { return e.cause }

// RedisError implements [redis.Error].
func (*unknownOutcomeError) RedisError() {}

// errUnprotected is for a write that has bypassed the hook on a connection that is older than the hook.
var errUnprotected = &unknownOutcomeError{message: "UNKNOWN the write was sent without a request id, so it may have been applied more than once: " + fullDuplexAdvice}

// keySet has the keys of the earlier commits of a pipeline.
type keySet struct {
	keys map[string]bool
	// hasOpaqueKey is set after a key that is neither a string nor bytes, which may equal any other.
	hasOpaqueKey bool
}

// addCommit reports whether an earlier commit may have had a key of commands.
func (s *keySet) addCommit(commands []redis.Cmder) (isRepeated bool) {
	for _, command := range commands {
		_, arguments, _ := parseCommand(command)
		if len(arguments) == 0 {
			continue
		}
		key, isText := formatArgument(arguments[0])
		isRepeated = isRepeated || s.keys[key] || s.hasOpaqueKey || !isText && len(s.keys) > 0
	}
	for _, command := range commands {
		if _, arguments, _ := parseCommand(command); len(arguments) > 0 {
			key, isText := formatArgument(arguments[0])
			s.keys[key], s.hasOpaqueKey = true, s.hasOpaqueKey || !isText
		}
	}
	return isRepeated
}
