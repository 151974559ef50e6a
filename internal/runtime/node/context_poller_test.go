package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollerWakesCallerWhoseContextHasEnded(t *testing.T) {
	for name, test := range map[string]struct{ isCancelled, hasExpired, isDelaying, expectsSignal bool }{
		"running":                 {},
		"cancelled":               {isCancelled: true, expectsSignal: true},
		"expired":                 {hasExpired: true, expectsSignal: true},
		"cancelled among delayed": {isCancelled: true, isDelaying: true, expectsSignal: true},
		"expired among delayed":   {hasExpired: true, isDelaying: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			poller, waiter := new(contextPoller), newCompletion()
			waiter.callState = callState{pacer: newExhaustedPacer(false), ctx: ctx}
			waiter.stepCount.Store(1)
			waiter.pacer.isDelaying.Store(test.isDelaying)
			poller.addCall(waiter)

			if test.hasExpired {
				<-ctx.Done()
			} else if test.isCancelled {
				cancel()
			}
			time.Sleep(2 * minPollPause)

			require.Equal(t, test.expectsSignal, len(waiter.done) == 1, name)
			waiter.pacer.isDelaying.Store(false)
			time.Sleep(2 * minPollPause)
			require.Equal(t, ctx.Err() != nil, len(waiter.done) == 1, name)
			poller.removeCall(waiter)
			time.Sleep(3 * minPollPause) // The test fails unless pollCalls returns.
		})
	}
}

func TestReusedCompletionIsListedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		poller, waiter := new(contextPoller), newCompletion()
		waiter.ctx = t.Context()

		require.Zero(t, testing.AllocsPerRun(100, func() {
			poller.addCall(waiter)
			poller.removeCall(waiter)
		}))

		require.Len(t, poller.takeAdded(nil), 1)
		time.Sleep(2 * minPollPause)
	})
}
