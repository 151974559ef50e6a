package worker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/history"
)

const lockTimeToLive = 5 * time.Second

// makeCall makes one call and records it.
func (w *worker) makeCall(ctx context.Context, op *operation, kind history.Kind, record target.Record, token uint64) error {
	call, payload := w.prepareCall(op, kind, token)
	entry := w.beginCall(op, call)
	var err error
	switch kind {
	case history.KindRead:
		var contents target.Contents
		if contents, err = record.Read(ctx); err == nil {
			err = w.storeContents(entry, contents)
		}
	case history.KindUpdate:
		err = record.Update(ctx, payload)
	case history.KindIncrement:
		var count int64
		count, err = record.Increment(ctx)
		entry.Count = uint32(count)
	case history.KindLock:
		err = w.lockAndUnlock(ctx, record, entry)
	case history.KindDelete:
		err = record.(target.Handle).Delete(ctx)
	}
	return w.endCall(entry, err)
}

// prepareCall returns the entry of a call and, for an update, its payload.
func (w *worker) prepareCall(op *operation, kind history.Kind, token uint64) (call history.Entry, payload string) {
	call = history.Entry{Kind: kind, Token: token}
	if kind == history.KindUpdate {
		call.WriteID = w.nextWriteID.Add(1)
		payload = w.payloads.generate(op.key, call.WriteID)
	}
	return call, payload
}

// tryLocalRead completes a read on the caller's goroutine if that cannot block.
func (w *worker) tryLocalRead(op *operation) bool {
	handle := op.session.handle.Load()
	if handle == nil {
		return false
	}
	op.startedAt = w.clock.Now()
	contents, ok := (*handle).TryRead()
	if !ok {
		return false
	}
	entry := history.Entry{
		Kind: history.KindRead, Token: (*handle).Token(), Invoked: op.startedAt, Returned: w.clock.Now(),
		Outcome: history.OutcomeOK, Completion: history.Succeeded,
	}
	entry.Key = op.key
	if w.storeContents(&entry, contents) != nil {
		entry.Outcome = history.OutcomeCorrupt
	}
	w.appendEntry(op, entry)
	return true
}

func (w *worker) storeContents(entry *history.Entry, contents target.Contents) error {
	writeID, isIntact := w.payloads.verify(entry.Key, contents.Payload)
	entry.WriteID, entry.Count = writeID, uint32(contents.Count)
	if !isIntact || int64(entry.Count) != contents.Count {
		return target.ErrCorrupt
	}
	return nil
}

func (w *worker) lockAndUnlock(ctx context.Context, record target.Record, entry *history.Entry) error {
	// A lock expires by the wall clock, which also counts a suspension of the machine.
	lockedAt := time.Now().Round(0)
	lockToken, err := record.Lock(ctx, strconv.FormatUint(w.nextWriteID.Add(1), 36), lockTimeToLive)
	if err != nil || lockToken == "" {
		return err
	}
	entry.Count = 1
	wasHeld, err := record.Unlock(ctx, lockToken)
	if err == nil && !wasHeld && time.Since(lockedAt) < lockTimeToLive/2 {
		// The lock vanished long before its expiry.
		return target.ErrCorrupt
	}
	return err
}

// beginCall records a call as unknown before it is made, in case the process is killed.
func (w *worker) beginCall(op *operation, entry history.Entry) *history.Entry {
	entry.Invoked, entry.Returned, entry.Outcome = w.clock.Now(), history.Never, history.OutcomeUnknown
	op.lastCall = w.appendEntry(op, entry)
	return op.lastCall
}

func (w *worker) appendEntry(op *operation, entry history.Entry) *history.Entry {
	entry.Key, entry.Class, entry.Node = op.key, op.class, uint16(w.config.Node)
	entry.ScheduledLag = uint32((entry.Invoked - op.scheduledAt).Microseconds())
	entry.StartedLag = uint32((entry.Invoked - op.startedAt).Microseconds())
	entry.RetryCount = uint16(min(op.retryCount, math.MaxUint16))
	stored, err := w.history.Append(entry)
	if err != nil {
		w.abort(err)
		return new(history.Entry)
	}
	return stored
}

// endCall records the outcome of a call. It returns an error if a retry is needed.
func (w *worker) endCall(entry *history.Entry, err error) error {
	entry.Returned = w.clock.Now()
	switch {
	case err == nil:
		entry.Outcome = history.OutcomeOK
	case errors.Is(err, target.ErrOutcomeUnknown):
	case errors.Is(err, target.ErrFenced), errors.Is(err, target.ErrStaleGeneration):
		entry.Outcome = history.OutcomeFenced
	case errors.Is(err, target.ErrUnavailable):
		entry.Outcome = history.OutcomeRefused
	case errors.Is(err, target.ErrCorrupt):
		entry.Outcome = history.OutcomeCorrupt
		return nil
	default:
		w.abort(fmt.Errorf("%s of %s: %w", entry.Kind, w.load.FormatKey(entry.Key), err))
	}
	return err
}
