package ownership

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// status says whether the operations of a call ran.
type status uint8

const (
	statusApplied status = iota
	statusFenced
	statusRequestIDReused
	statusRequestLogFull
	statusAnswerFull
	statusMemoryFull
	statusTimeAhead
	statusRequestIDExpired
	statusRequestIDAhead
)

// outcome is the result of a call, in the form that is sent and remembered.
type outcome struct {
	Status  status
	Results []record.Result
}

func (o *outcome) Code(c *wire.Codec) {
	wire.Uint(c, &o.Status)
	wire.Slice(c, &o.Results, wire.Struct)
}

// discardedOutcome has statusApplied and no results, which every format takes for an unknown outcome.
var discardedOutcome = string(wire.Append(nil, new(outcome)))

// decodeOutcome fills request.Results, and returns the request's error.
func (l *Layer) decodeOutcome(encoded string, request *Request) error {
	var decoded outcome
	if err := wire.Decode([]byte(encoded), &decoded); err != nil {
		return fmt.Errorf("%w: decode the outcome: %w", clientapi.ErrOutcomeUnknown, err)
	}
	if encoded == discardedOutcome && len(request.Operations) > 0 {
		return fmt.Errorf("%w: the request has run, but the record no longer has its results", clientapi.ErrOutcomeUnknown)
	}
	if decoded.Status == statusApplied && len(decoded.Results) != len(request.Operations) {
		return fmt.Errorf("%w: the request has %d operations, but its outcome has %d results",
			clientapi.ErrOutcomeUnknown, len(request.Operations), len(decoded.Results))
	}
	copy(request.Results, decoded.Results)
	return l.convertStatus(decoded.Status, request)
}

func (l *Layer) convertStatus(result status, request *Request) error {
	switch result {
	case statusApplied:
		return nil
	case statusFenced:
		return newFencedError(request)
	case statusRequestIDReused:
		return fmt.Errorf("%w: an earlier request with this id has run on this key with other commands or arguments, and its changes remain; only this request was refused",
			clientapi.ErrRequestIDReused)
	case statusRequestIDExpired:
		return fmt.Errorf("%w: the record cannot tell whether an earlier call with this id was applied; this call applied nothing, so do not retry it",
			clientapi.ErrRequestIDExpired)
	case statusRequestIDAhead:
		return fmt.Errorf("%w: the time of the request id is over %v ahead of cluster time; check the client's clock",
			clientapi.ErrUnavailable, l.config.RetryWindow-l.config.getRepeatPeriod())
	case statusRequestLogFull:
		return fmt.Errorf("%w: the record remembers %d bytes of request ids and results, which is the limit",
			clientapi.ErrUnavailable, l.config.MaxRequestLogBytes)
	case statusAnswerFull:
		return fmt.Errorf("%w: the batch exceeds its limit of work, or of %d bytes of results", clientapi.ErrUnavailable, l.config.MaxBatchBytes)
	case statusTimeAhead:
		return errTimeAhead
	default:
		return l.newMemoryError()
	}
}
