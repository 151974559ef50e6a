package command

import (
	"strings"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/record"
)

const (
	errSyntax        = codec.Error("ERR syntax error")
	errNotInteger    = codec.Error("ERR value is not an integer or out of range")
	errNotFloat      = codec.Error("ERR value is not a valid float")
	errWrongType     = codec.Error("WRONGTYPE Operation against a key holding the wrong kind of value")
	errInvalidCursor = codec.Error("ERR invalid cursor")
	errAcrossKeys    = codec.Error("CROSSSLOT roamkv has no atomicity across keys: use one key per command and per transaction")
	errNoAuth        = codec.Error("NOAUTH Authentication required.")
	errWrongPassword = codec.Error("WRONGPASS invalid username-password pair or user is disabled.")
)

// maxQuotedBytes limits how much of an argument an error repeats.
const maxQuotedBytes = 128

func newArityError(name string) error {
	return codec.NewError("ERR wrong number of arguments for '%s' command", strings.ToLower(name))
}

func truncateArgument(argument string) string { return argument[:min(len(argument), maxQuotedBytes)] }

// convertFailure returns Redis's error for a failed operation.
func convertFailure(kind record.Kind, result *record.Result) error {
	switch {
	case result.Failure == record.FailureWrongType:
		return errWrongType
	case result.Failure == record.FailureReplyTooLarge:
		return codec.Error("ERR " + result.Value)
	case result.Failure == record.FailureNotInteger && kind == record.KindIncrementField:
		return codec.Error("ERR hash value is not an integer")
	case result.Failure == record.FailureNotInteger:
		return errNotInteger
	case result.Failure == record.FailureNotFloat && kind == record.KindIncrementFieldFloat:
		return codec.Error("ERR hash value is not a float")
	case result.Failure == record.FailureNotFloat:
		return errNotFloat
	case result.Failure == record.FailureOverflow && kind != record.KindIncrementFloat && kind != record.KindIncrementFieldFloat:
		return codec.Error("ERR increment or decrement would overflow")
	case result.Failure == record.FailureOverflow:
		return codec.Error("ERR increment would produce NaN or Infinity")
	}
	return result.Err()
}
