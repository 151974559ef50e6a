package owner

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// discardedOutcome has lookup.StatusApplied and no results, which every format takes for an unknown outcome.
var discardedOutcome = string(wire.Append(nil, new(lookup.Outcome)))

// decodeOutcome fills request.Results, and returns the request's error.
func decodeOutcome(encoded string, request *Request, config *Config) error {
	if describe, isDescribe := request.Payload.(*Describe); isDescribe {
		return describe.decodeResult(encoded)
	}
	var decoded lookup.Outcome
	if err := wire.DecodeShared(encoded, &decoded); err != nil {
		return fmt.Errorf("%w: decode the outcome: %w", clientapi.ErrOutcomeUnknown, err)
	}
	if encoded == discardedOutcome && len(request.GetOperations()) > 0 {
		return fmt.Errorf("%w: the request has run, but the record no longer has its results", clientapi.ErrOutcomeUnknown)
	}
	if decoded.Status == lookup.StatusApplied && len(decoded.Results) != len(request.GetOperations()) {
		return fmt.Errorf("%w: the request has %d operations, but its outcome has %d results",
			clientapi.ErrOutcomeUnknown, len(request.GetOperations()), len(decoded.Results))
	}
	copy(request.GetResults(), decoded.Results)
	return convertStatus(decoded.Status, request, config)
}

func convertStatus(result lookup.Status, request *Request, config *Config) error {
	switch result {
	case lookup.StatusApplied:
		return nil
	case lookup.StatusFenced:
		return newFencedError(request)
	case lookup.StatusRequestIDReused:
		return fmt.Errorf("%w: an earlier request with this id has run on this key with other commands or arguments, and its changes remain; only this request was refused",
			clientapi.ErrRequestIDReused)
	case lookup.StatusRequestIDExpired:
		return fmt.Errorf("%w: the record cannot tell whether an earlier call with this id was applied; this call applied nothing, so do not retry it",
			clientapi.ErrRequestIDExpired)
	case lookup.StatusRequestIDAhead:
		return fmt.Errorf("%w: the time of the request id is over %v ahead of cluster time; check the client's clock",
			clientapi.ErrUnavailable, config.RetryWindow-config.getLogConfig().GetRepeatPeriod())
	case lookup.StatusRequestLogFull:
		return fmt.Errorf("%w: the record remembers %d bytes of request ids and results, which is the limit",
			clientapi.ErrUnavailable, config.MaxRequestLogBytes)
	case lookup.StatusAnswerFull:
		return fmt.Errorf("%w: the batch exceeds its limit of work, or of %d bytes of results", clientapi.ErrUnavailable, config.MaxBatchBytes)
	case lookup.StatusResultTooLarge:
		return &ResultSizeError{int(request.GetResults()[0].Number)}
	case lookup.StatusTimeAhead:
		return errTimeAhead
	case lookup.StatusDiscardTooEarly:
		return errDiscardTooEarly
	case lookup.StatusDiskFull:
		return errDiskFull
	default:
		return errMemoryFull
	}
}
