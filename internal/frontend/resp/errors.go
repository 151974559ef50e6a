package resp

import (
	"errors"
	"fmt"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// replyError is the complete text of an error reply, prefix included. Where
// Redis has the same error, it has Redis's text, which clients match on.
type replyError string

func (e replyError) Error() string { return string(e) }

const (
	errSyntax         = replyError("ERR syntax error")
	errNotInteger     = replyError("ERR value is not an integer or out of range")
	errNotFloat       = replyError("ERR value is not a valid float")
	errWrongType      = replyError("WRONGTYPE Operation against a key holding the wrong kind of value")
	errInvalidCursor  = replyError("ERR invalid cursor")
	errAcrossKeys     = replyError("CROSSSLOT roamkv has no atomicity across keys: use one key per command and per transaction")
	errNoAuth         = replyError("NOAUTH Authentication required.")
	errWrongPassword  = replyError("WRONGPASS invalid username-password pair or user is disabled.")
	errTooManyClients = replyError("ERR max number of clients reached")
)

const retryPrefix = "TRYAGAIN"

// maxQuotedBytes limits how much of an argument an error repeats.
const maxQuotedBytes = 128

func newError(format string, arguments ...any) error {
	return replyError(fmt.Sprintf(format, arguments...))
}

func newArityError(name string) error {
	return newError("ERR wrong number of arguments for '%s' command", strings.ToLower(name))
}

func truncateArgument(argument string) string { return argument[:min(len(argument), maxQuotedBytes)] }

var errorPrefixes = []struct {
	class  error
	prefix string
}{
	{clientapi.ErrOutcomeUnknown, "UNKNOWN "},
	{clientapi.ErrUnavailable, "TRYAGAIN "},
	{node.ErrAlreadyApplied, "APPLIED "},
	{clientapi.ErrFenced, "FENCED "},
	{clientapi.ErrStaleGeneration, "FENCED "},
	{record.ErrLockNotHeld, "FENCED "},
	{record.ErrQueueFull, "QUEUEFULL "},
	{record.ErrQueueReset, "QUEUERESET "},
}

// formatError returns the text of the error reply for err.
func formatError(err error) string {
	if _, hasPrefix := errors.AsType[replyError](err); hasPrefix {
		return err.Error()
	}
	for _, mapping := range errorPrefixes {
		if errors.Is(err, mapping.class) {
			return mapping.prefix + err.Error()
		}
	}
	return "ERR " + err.Error()
}

// convertFailure returns Redis's error for a failed operation.
func convertFailure(kind record.Kind, result *record.Result) error {
	switch {
	case result.Failure == record.FailureWrongType:
		return errWrongType
	case result.Failure == record.FailureReplyTooLarge:
		return replyError("ERR " + result.Value)
	case result.Failure == record.FailureNotInteger && kind == record.KindIncrementField:
		return replyError("ERR hash value is not an integer")
	case result.Failure == record.FailureNotInteger:
		return errNotInteger
	case result.Failure == record.FailureNotFloat && kind == record.KindIncrementFieldFloat:
		return replyError("ERR hash value is not a float")
	case result.Failure == record.FailureNotFloat:
		return errNotFloat
	case result.Failure == record.FailureOverflow && kind != record.KindIncrementFloat && kind != record.KindIncrementFieldFloat:
		return replyError("ERR increment or decrement would overflow")
	case result.Failure == record.FailureOverflow:
		return replyError("ERR increment would produce NaN or Infinity")
	}
	return result.Err()
}
