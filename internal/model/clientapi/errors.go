package clientapi

import (
	"errors"
	"fmt"
)

// The error classes of a request. Test for them with errors.Is.
var (
	// ErrUnavailable means that the request was not applied and may be retried.
	ErrUnavailable = errors.New("unavailable")
	// ErrDiskFull is an ErrUnavailable that lasts until a disk has free space again (R27).
	ErrDiskFull = fmt.Errorf("%w: disk full", ErrUnavailable)
	// ErrOutcomeUnknown means that the request may have been applied.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrRequestIDExpired is an ErrOutcomeUnknown that no retry can resolve (O22).
	ErrRequestIDExpired = fmt.Errorf("%w: request id expired", ErrOutcomeUnknown)
	// ErrFenced means that the token is not current. The request was not applied.
	ErrFenced = errors.New("fenced")
	// ErrDrained marks an ErrFenced, or the refusal of a stopped node, whose handle a drain has ended, so that the token can continue on another node.
	ErrDrained = errors.New("drained")
	// ErrStaleGeneration means that the record was acquired with a higher generation.
	ErrStaleGeneration = errors.New("stale generation")
	// ErrTooLarge means that the request or its result exceeds a size limit.
	// The request was not applied.
	ErrTooLarge = errors.New("too large")
	// ErrRequestIDReused means that the request id belongs to other operations (O16).
	// The request was not applied.
	ErrRequestIDReused = errors.New("request id reused")
	// ErrInvalidRequestID means that a request id lacks its time (O22) or is malformed. The request was not applied.
	ErrInvalidRequestID = errors.New("invalid request id")
)

// The errors of a request to remove a node.
var (
	ErrNodeRunning    = errors.New("node is still running")
	ErrNodeMayRun     = errors.New("node may still be running")
	ErrDataLoss       = errors.New("acknowledged writes can be lost")
	ErrRemovalTimeout = errors.New("removal timed out")
)
