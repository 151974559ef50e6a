package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// Code classifies an Error.
type Code string

// The codes. Only after CodeOutcomeUnknown and CodeInternal may a failed request have had an effect.
const (
	CodeInvalid        Code = "invalid"
	CodeUnauthorized   Code = "unauthorized"
	CodeForbidden      Code = "forbidden"
	CodeNotFound       Code = "not_found"
	CodeRefused        Code = "refused"
	CodeGap            Code = "gap"
	CodeUnavailable    Code = "unavailable"
	CodeOutcomeUnknown Code = "outcome_unknown"
	CodeInternal       Code = "internal"
)

var statusCodes = map[Code]int{
	CodeInvalid:        http.StatusBadRequest,
	CodeUnauthorized:   http.StatusUnauthorized,
	CodeForbidden:      http.StatusForbidden,
	CodeNotFound:       http.StatusNotFound,
	CodeRefused:        http.StatusConflict,
	CodeGap:            http.StatusGone,
	CodeUnavailable:    http.StatusServiceUnavailable,
	CodeOutcomeUnknown: http.StatusGatewayTimeout,
	CodeInternal:       http.StatusInternalServerError,
}

// Error is the body of a failed request.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"error"`
	// IsUnanswered is set by a Client whose deadline passed while it was connected to the node.
	IsUnanswered bool `json:"-"`
}

func (e *Error) Error() string { return e.Message }

// IsRetryable reports whether a request that is safe to repeat may succeed later, or at another node.
func (e *Error) IsRetryable() bool { return e.Code == CodeUnavailable || e.Code == CodeOutcomeUnknown }

func newError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func writeError(writer http.ResponseWriter, err error) {
	code := classifyError(err)
	writeJSON(writer, statusCodes[code], Error{Code: code, Message: err.Error()})
}

func classifyError(err error) Code {
	if classified, found := errors.AsType[*Error](err); found {
		return classified.Code
	}
	switch {
	case errors.Is(err, roamkv.ErrUnavailable):
		return CodeUnavailable
	case errors.Is(err, roamkv.ErrOutcomeUnknown), errors.Is(err, clientapi.ErrRemovalTimeout), errors.Is(err, context.DeadlineExceeded):
		return CodeOutcomeUnknown
	case errors.Is(err, roamkv.ErrTooLarge), errors.Is(err, roamkv.ErrInvalidExpiry), errors.Is(err, roamkv.ErrInvalidRequestID):
		return CodeInvalid
	case errors.Is(err, roamkv.ErrWrongType), errors.Is(err, roamkv.ErrRequestIDReused), errors.Is(err, clientapi.ErrNodeRunning), errors.Is(err, clientapi.ErrNodeMayRun),
		errors.Is(err, clientapi.ErrDataLoss):
		return CodeRefused
	}
	return CodeInternal
}
