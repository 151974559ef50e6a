package roamkv

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/ownership"
	"github.com/roamkv/roamkv/internal/record"
)

// Update changes the record atomically. It calls modify with a draft of the
// current record, and commits all of the draft's changes or none. If modify
// returns an error, Update commits nothing and returns that error. The record
// keeps its locks and its expiry.
//
// If another write comes between the read and the commit, Update takes its turn
// at the record's owner and calls modify again. So modify should be quick and
// have no side effects. It runs on the caller's goroutine and may use the node,
// except to Update the same key: on one node, those calls run one at a time.
//
// A repeat under [WithRequestID] calls modify too, but discards its changes.
func (t target) Update(ctx context.Context, modify func(*Draft) error, options ...Option) error {
	ctx, cancel := t.node.internal.WithDefaultTimeout(ctx)
	defer cancel()
	if err := t.node.updates.enter(ctx, t.key); err != nil {
		return err
	}
	defer t.node.updates.leave(t.key)

	option := mergeOptions(options)
	for attempt := 0; ; attempt++ {
		// The loop ends with ctx, because every attempt checks it.
		if isConflict, err := t.attemptUpdate(ctx, modify, option, attempt); !isConflict {
			return err
		}
	}
}

// attemptUpdate reads, modifies and commits once. The first attempt is
// optimistic, and the later ones hold a turn from the read to the commit.
func (t target) attemptUpdate(ctx context.Context, modify func(*Draft) error, option Option, attempt int) (isConflict bool, err error) {
	readTurn, commitTurn := ownership.NoTurn, ownership.NoTurn
	if attempt > 0 {
		readTurn, commitTurn = ownership.BeginTurn, ownership.EndTurn
	}
	option.requestID = deriveAttemptID(option.requestID, attempt)
	current, err := t.read(ctx, option, readTurn)
	if errors.Is(err, ErrFenced) && option.requestID != "" {
		// Nothing can be applied now, but an earlier call's result is returned.
		return t.commitUpdate(ctx, option, ownership.NoTurn, "", "")
	}
	if err != nil {
		return false, err
	}
	hasTurn := readTurn == ownership.BeginTurn
	defer func() {
		if hasTurn {
			t.abandonTurn()
		}
	}()

	draft := Draft{Record: Record{current}}
	err = modify(&draft)
	if err = cmp.Or(err, draft.err); err != nil {
		return false, err
	}
	if draft.encoded == current && option.requestID == "" {
		return false, nil
	}
	hasTurn = false
	return t.commitUpdate(ctx, option, commitTurn, current, draft.encoded)
}

func (t target) commitUpdate(ctx context.Context, option Option, turn ownership.Turn, current, next record.Record) (isConflict bool, err error) {
	_, err = t.runStep(ctx, option, turn, record.RequireRevision(current.Revision()), record.Replace(next))
	return errors.Is(err, record.ErrRevisionMismatch), err
}

// abandonTurn lets competitors continue before the turn's timeout.
func (t target) abandonTurn() {
	t.node.internal.Submit(&ownership.Request{Key: t.key, Turn: ownership.EndTurn, Done: func(*ownership.Request) {}})
	t.node.internal.Flush()
}

// deriveAttemptID returns the request id of one attempt of an Update. A conflict
// is stored under its id like any result (O13), so each attempt needs its own.
// A repeated Update replays the same ids, up to the one that succeeded.
func deriveAttemptID(requestID string, attempt int) string {
	if requestID == "" {
		return ""
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "update %d %s", attempt, requestID))
	return string(digest[:])
}

// Draft is the record that an Update closure reads and changes. Reads see the
// draft's own changes. If a change fails, for example with [ErrWrongType], later
// changes do nothing and Update returns the error.
type Draft struct {
	Record
	err error
}

// Set replaces the record with a byte string.
func (d *Draft) Set(value string) { d.apply(record.Set(value, 0).With(record.KeepExpiry)) }

// SetField sets one field.
func (d *Draft) SetField(field, value string) { d.apply(record.SetField(field, value)) }

// DeleteField removes one field.
func (d *Draft) DeleteField(field string) { d.apply(record.DeleteFields(field)) }

// Increment adds delta to the decimal integer in a field, and returns the sum.
func (d *Draft) Increment(field string, delta int64) int64 {
	return d.apply(record.IncrementField(field, delta)).Number
}

// Delete removes the value or all fields.
func (d *Draft) Delete() { d.apply(record.Delete()) }

func (d *Draft) apply(operation record.Operation) record.Result {
	if d.err != nil {
		return record.Result{}
	}
	// The owner checks the configured size limit, and assigns the revision.
	var results [1]record.Result
	limits := record.Context{Version: d.encoded.Revision(), MaxBytes: maxRecordBytesLimit}
	d.encoded, _ = record.Apply(d.encoded, []record.Operation{operation}, limits, results[:])
	d.err = getResultError(&results[0])
	return results[0]
}
