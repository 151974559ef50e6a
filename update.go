package roamkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// Update changes the record atomically. It calls modify with a draft of the
// current record, and commits all of the draft's changes or none. If modify
// returns an error, Update commits nothing and returns that error. The record
// keeps its locks and its expiry, unless [Draft.Apply] changes them.
//
// If another write comes between the read and the commit, Update takes its turn
// at the record's owner and calls modify again. So modify should be quick and
// have no side effects. It runs on the caller's goroutine and may use the node,
// except to Update the same key: on one node, those calls run one at a time.
//
// A repeat under [WithRequestID] of a committed Update returns nil. It may call modify,
// but discards its changes and its error. In the last such call, [Draft.Increment]
// returns the sums that were committed. To learn anything else about the first
// commit, use [Handle.UpdateWithResult].
func (r recordRef) Update(ctx context.Context, modify func(*Draft) error, options ...Option) error {
	_, err := r.UpdateWithResult(ctx, func(draft *Draft) (string, error) { return "", modify(draft) }, options...)
	return err
}

// UpdateWithResult is [Handle.Update], and returns the result of the call of modify
// whose draft was committed. A repeat under [WithRequestID] returns the same result.
func (r recordRef) UpdateWithResult(ctx context.Context, modify func(*Draft) (result string, err error), options ...Option) (string, error) {
	ctx, cancel := r.node.internal.WithDefaultTimeout(ctx)
	defer cancel()
	if err := r.node.updates.enter(ctx, r.key); err != nil {
		return "", err
	}
	defer r.node.updates.leave(r.key)

	u := update{recordRef: r, modify: modify, option: mergeOptions(options)}
	if u.option.hasZeroRequestID {
		return "", errZeroRequestID
	}
	// The loop ends with ctx, because every attempt checks it.
	for readTurn := clientapi.NoTurn; ; readTurn = clientapi.BeginTurn {
		if isConflict, err := u.runAttempt(ctx, readTurn); !isConflict {
			return u.result, err
		}
	}
}

// update is one call of UpdateWithResult.
type update struct {
	recordRef
	modify func(*Draft) (string, error)
	option Option
	// commitTurn is EndTurn while the update holds a turn.
	commitTurn clientapi.Turn
	result     string
}

// runAttempt reads, modifies and commits once. The first attempt is
// optimistic, and the later ones hold a turn from the read to the commit.
func (u *update) runAttempt(ctx context.Context, readTurn clientapi.Turn) (isConflict bool, err error) {
	current, err := u.read(ctx, u.option, readTurn)
	if readTurn == clientapi.BeginTurn && (err == nil || errors.Is(err, ErrLockNotHeld)) {
		u.commitTurn = clientapi.EndTurn
		defer u.abandonTurn()
	}
	if errors.Is(err, ErrFenced) || errors.Is(err, ErrLockNotHeld) || errors.Is(err, ErrTooLarge) {
		return false, u.failUnlessCommitted(ctx, "", err)
	} else if err != nil {
		return false, err
	}

	draft := u.newDraft(current)
	draft.output.Result, err = u.modify(draft)
	if err = cmp.Or(err, draft.err); err != nil {
		return false, u.failUnlessCommitted(ctx, current, err)
	}
	var output string
	if u.option.requestID != "" {
		output = string(wire.Append(nil, &draft.output))
	}
	if draft.encoded != current || output != "" || draft.pending.HasDeferredOperations() {
		committed, err := u.commitDraft(ctx, record.RequireRevision(current.Revision()), draft, output)
		if err != nil {
			return errors.Is(err, record.ErrRevisionMismatch), err
		}
		if committed != output {
			return false, u.replayOutput(current, committed)
		}
	}
	u.result = draft.output.Result
	return false, nil
}

// commitDraft returns the encoded output of the draft that the request id has committed.
func (u *update) commitDraft(ctx context.Context, guard record.Operation, draft *Draft, output string) (committedOutput string, err error) {
	turn := u.commitTurn
	u.commitTurn = clientapi.NoTurn
	c := u.prepareStep(u.option, turn, guard, draft.pending.BuildCommit(draft.encoded, output))
	c.executeStep(ctx)
	result, err := c.finishStep()
	return result.Value, err
}

// failUnlessCommitted returns cause, unless an earlier call with the request id has
// committed, which only the record's owner can tell.
func (u *update) failUnlessCommitted(ctx context.Context, current record.Record, cause error) error {
	if u.option.requestID == "" {
		return cause
	}
	committed, err := u.commitDraft(ctx, record.RejectAnyRevision(), new(Draft), "")
	switch {
	case err == nil:
		return u.replayOutput(current, committed)
	case errors.Is(err, record.ErrRevisionMismatch):
		return cause
	}
	return err
}

// replayOutput gives a repeat the output of the first commit.
func (u *update) replayOutput(current record.Record, encoded string) error {
	var first draftOutput
	if err := wire.Decode([]byte(encoded), &first); err != nil {
		return fmt.Errorf("%w: decode the result of the first Update: %w", ErrOutcomeUnknown, err)
	}
	if u.result = first.Result; len(first.Sums) > 0 {
		draft := u.newDraft(current)
		draft.committedSums = first.Sums
		_, _ = u.modify(draft)
	}
	return nil
}

// abandonTurn lets competitors continue before the turn's timeout.
func (u *update) abandonTurn() {
	if u.commitTurn != clientapi.EndTurn {
		return
	}
	u.node.internal.Submit(&owner.Request{Key: u.key, Payload: &owner.Execute{Turn: clientapi.EndTurn}, Done: func(*owner.Request) {}})
	u.node.internal.Flush()
}
