package admin

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// firstPreemptionDelay is how long a read may keep its reservation while other requests wait for memory.
// It doubles with each repeat, so that a read which is only slow still finishes.
const firstPreemptionDelay = 200 * time.Millisecond

var errPreempted = errors.New("the read gave its memory to other requests")

// getRecordWithPreemption starts a read again, without memory, if its owner has failed since the
// reservation. The node discards a late reply of the cancelled read.
func (s *Server) getRecordWithPreemption(request *http.Request) (any, error) {
	for delay := firstPreemptionDelay; ; delay *= 2 {
		response, err := s.withInputMemory(s.reserveRecordInput, s.getMaxRecordBytes, func(request *http.Request) (*largeReply, error) {
			ctx, cancel := context.WithCancelCause(request.Context())
			defer cancel(nil)
			go s.inputMemory.preemptIfAwaited(ctx, cancel, delay)
			reply, err := s.getRecord(request.WithContext(ctx))
			if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), errPreempted) {
				err = errPreempted
			}
			return reply, err
		})(request)
		if !errors.Is(err, errPreempted) {
			return response, err
		}
	}
}

func (p *memoryPool) preemptIfAwaited(ctx context.Context, cancel context.CancelCauseFunc, delay time.Duration) {
	for ; ; delay = firstPreemptionDelay {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if p.waiterCount.Load() > 0 {
			cancel(errPreempted)
		}
	}
}
