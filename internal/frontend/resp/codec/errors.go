package codec

import (
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Error is the complete text of an error reply, prefix included. Where
// Redis has the same error, it has Redis's text, which clients match on.
type Error string

func (e Error) Error() string { return string(e) }

// RetryPrefix starts the reply to a command that was not applied and may be retried.
const RetryPrefix = "TRYAGAIN"

// NewError formats an Error.
func NewError(format string, arguments ...any) error {
	return Error(fmt.Sprintf(format, arguments...))
}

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

// FormatError returns the text of the error reply for err.
func FormatError(err error) string {
	if _, hasPrefix := errors.AsType[Error](err); hasPrefix {
		return err.Error()
	}
	for _, mapping := range errorPrefixes {
		if errors.Is(err, mapping.class) {
			return mapping.prefix + err.Error()
		}
	}
	return "ERR " + err.Error()
}
