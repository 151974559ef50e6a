package worker

import (
	"context"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/target"
)

// findCombiner returns the client if it should acquire, read and write for op in
// one call, and otherwise nil. A lock always takes calls of its own.
func (w *worker) findCombiner(op *operation) target.Combiner {
	isFirstWrite := op.class == history.ClassTakeover || op.class == history.ClassCreate || op.class == history.ClassLoad
	if !isFirstWrite || w.load.SeparateTakeoverCalls || op.kind != history.KindUpdate && op.kind != history.KindIncrement {
		return nil
	}
	combiner, _ := w.client.(target.Combiner)
	return combiner
}

// acquireAndWrite makes one combined call, and records it as an acquire, a read
// and a write over the same interval. If the call fails, there is no read, and
// the write has no token.
func (w *worker) acquireAndWrite(ctx context.Context, op *operation, combiner target.Combiner) (target.Handle, error) {
	call, payload := w.prepareCall(op, op.kind, 0)
	write := w.beginCall(op, call)
	acquire := w.appendEntry(op, history.Entry{
		Kind: history.KindAcquire, Count: op.session.generation, WriteID: history.CombinedWithWrite,
		Invoked: write.Invoked, Returned: history.Never, Outcome: history.OutcomeUnknown,
	})
	result, err := combiner.AcquireAndWrite(ctx, w.load.FormatKey(op.key), uint64(op.session.generation), payload)
	if err != nil {
		_, _ = w.endCall(acquire, err), w.endCall(write, err)
		return nil, err
	}
	acquire.Token = result.Handle.Token()
	_ = w.endCall(acquire, nil)
	w.recordCarriedRead(op, acquire, result.Previous)

	write.Token, write.RetryCount = acquire.Token, op.lastCall.RetryCount
	if op.kind == history.KindIncrement {
		write.Count = uint32(result.Previous.Count + 1)
	}
	op.lastCall, op.isWritten = write, true
	return result.Handle, w.endCall(write, nil)
}

// acquireRecord makes one acquire without a write, and records it.
func (w *worker) acquireRecord(ctx context.Context, op *operation) (target.Handle, error) {
	entry := w.beginCall(op, history.Entry{Kind: history.KindAcquire, Count: op.session.generation})
	handle, err := w.client.Acquire(ctx, w.load.FormatKey(op.key), uint64(op.session.generation))
	if err != nil {
		_ = w.endCall(entry, err)
		return nil, err
	}
	entry.Token = handle.Token()
	_ = w.endCall(entry, nil)
	if carrier, isCarrier := handle.(target.ContentsCarrier); isCarrier {
		if contents, ok := carrier.TakeAcquiredContents(); ok {
			w.recordCarriedRead(op, entry, contents)
		}
	}
	return handle, nil
}

// recordCarriedRead records the contents that an acquire returned as a read at the same time.
func (w *worker) recordCarriedRead(op *operation, acquire *history.Entry, contents target.Contents) {
	op.lastCall = w.appendEntry(op, history.Entry{
		Kind: history.KindRead, Token: acquire.Token, Invoked: acquire.Invoked, Returned: history.Never, Outcome: history.OutcomeUnknown,
	})
	_ = w.endCall(op.lastCall, w.storeContents(op.lastCall, contents)) // a corrupt read needs no retry
}
