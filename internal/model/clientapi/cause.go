package clientapi

import "errors"

var (
	// ErrClosed is the retryable error of a call on a node that has been closed.
	ErrClosed = WrapUnavailable(errors.New("the node is closed"))
	// ErrNotJoined is the retryable error of a call that needs the node's first map.
	ErrNotJoined = WrapUnavailable(errors.New("the node has not joined its cluster"))
)

// causedError formats its message on demand, because most are only retried.
type causedError [2]error

func (e *causedError) Error() string { return e[0].Error() + ": " + e[1].Error() }

func (e *causedError) Unwrap() []error { return e[:] }

// JoinCause returns an error that matches both the error of a request and its cause, such as that of a context.
func JoinCause(err, cause error) error { return &causedError{err, cause} }

// WrapUnavailable returns the error of an operation that cause kept from starting.
func WrapUnavailable(cause error) error { return JoinCause(ErrUnavailable, cause) }
