package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// ErrAlreadyApplied reports a refused acquire whose request id has applied its changes.
var ErrAlreadyApplied = errors.New("changes were already applied")

// MayHaveAppliedChanges reports whether cause refuses an acquire that has a request id.
func MayHaveAppliedChanges(failed *owner.Request, cause error) bool {
	return failed.GetAction() == clientapi.Acquire && failed.GetRequestID() != "" &&
		(errors.Is(cause, clientapi.ErrFenced) || errors.Is(cause, clientapi.ErrStaleGeneration))
}

// FindAppliedChanges returns cause, the error of failed. If that refuses an acquire whose
// request id has applied its changes, it returns their results and ErrAlreadyApplied.
func (n *Node) FindAppliedChanges(ctx context.Context, failed *owner.Request, cause error) ([]record.Result, error) {
	if !MayHaveAppliedChanges(failed, cause) {
		return nil, cause
	}
	query := owner.Request{
		Key:     failed.Key,
		Payload: &owner.Execute{Step: owner.Step{RequestID: failed.GetRequestID(), Operations: slices.Clone(failed.GetOperations())}},
	}
	query.AsExecute().Token = clientapi.InvalidToken
	switch err := n.Execute(ctx, &query); {
	case errors.Is(err, clientapi.ErrFenced), err == nil && query.GetResults()[len(query.GetResults())-1].Err() != nil:
		return nil, cause
	case err != nil:
		return nil, err
	}
	// cause is not wrapped, because its class means "not applied".
	return query.GetResults(), fmt.Errorf("%w, and the acquire was refused: %s", ErrAlreadyApplied, cause.Error())
}
