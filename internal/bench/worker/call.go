package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/target"
)

// makeCall makes one call and records it. token is 0 unless record is a handle.
func (w *worker) makeCall(ctx context.Context, op *operation, kind history.Kind, record target.Record, token uint64) error {
	call, payload := w.prepareCall(op, kind, token)
	if kind == history.KindIncrement && op.isProbed {
		if _, hasRequestIDs := record.(target.Deduplicator); hasRequestIDs {
			call.WriteID = w.assignRequestID(op)
		}
	}
	entry := w.beginCall(op, call)
	ctx, cancel := w.withCallDeadline(ctx, op)
	defer cancel()
	var count int64
	var err error
	switch {
	case kind == history.KindRead:
		var contents target.Contents
		if contents, err = record.Read(ctx); err == nil {
			err = w.storeContents(entry, contents)
		}
	case kind == history.KindUpdate:
		err = record.Update(ctx, payload)
	case call.HasRequestID():
		count, err = record.(target.Deduplicator).IncrementOnce(ctx, op.request.text)
		entry.Count = uint32(count)
	case kind == history.KindIncrement:
		count, err = record.Increment(ctx)
		entry.Count = uint32(count)
	case kind == history.KindLock:
		if op.lockToken, err = record.Lock(ctx, formatID(op.holder), history.LockTimeToLive); op.lockToken != "" {
			entry.Count = 1
		}
	case kind == history.KindUnlock:
		// A holder without a token presents its name, which must release nothing.
		var wasHeld bool
		if wasHeld, err = record.Unlock(ctx, cmp.Or(op.lockToken, formatID(op.holder))); wasHeld {
			entry.Count = 1
		}
	case kind == history.KindDelete:
		err = record.(target.Handle).Delete(ctx)
	}
	return w.endCall(entry, err)
}

func formatID(writeID uint64) string { return strconv.FormatUint(writeID, 36) }

// withCallDeadline applies call_deadline_s to a call of the traffic.
func (w *worker) withCallDeadline(ctx context.Context, op *operation) (context.Context, context.CancelFunc) {
	if w.load.CallDeadline == 0 || int(op.class) >= history.TimedClassCount || ctx.Err() != nil {
		return ctx, func() {}
	}
	// As children of ctx, all calls would contend for its mutex.
	return context.WithTimeout(context.WithoutCancel(ctx), w.load.CallDeadline.Duration())
}

// prepareCall returns the entry of a call and, for an update, its payload.
func (w *worker) prepareCall(op *operation, kind history.Kind, token uint64) (call history.Entry, payload string) {
	call = history.Entry{Kind: kind, Token: token}
	switch kind {
	case history.KindUpdate:
		call.WriteID = w.nextWriteID.Add(1)
		payload = w.payloads.generate(op.key, call.WriteID)
	case history.KindLock:
		op.holder = w.nextWriteID.Add(1)
		call.WriteID = op.holder
	case history.KindUnlock:
		call.WriteID = op.holder
	}
	return call, payload
}

// tryLocalRead completes a read on the caller's goroutine if that cannot block.
func (w *worker) tryLocalRead(op *operation) bool {
	handle := op.session.handle.Load()
	if handle == nil {
		return false
	}
	startedAt := w.clock.Now()
	contents, ok := (*handle).TryRead()
	if !ok {
		return false
	}
	op.startedAt = startedAt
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
	entry.RetryCount = uint16(min(op.countRetries(), math.MaxUint16))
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
