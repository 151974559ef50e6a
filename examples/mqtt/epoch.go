package main

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv"
)

const (
	// The field epochKey of the record epochKey has the generation of a recent moment.
	epochKey      = "epoch"
	epochInterval = time.Second
	// epochShift puts the epoch above the milliseconds of a generation, which last until the year 2527.
	epochShift = 44
)

// epochTracker counts the backward steps of cluster time, so that generations still rise after one. It also detects forward steps.
type epochTracker struct {
	node *roamkv.Node
	// current is nil until the broker has read the epoch.
	current atomic.Pointer[epoch]

	// mutex guards the latest sample of cluster time, and the local time at which a sample last showed a forward step.
	mutex                               sync.Mutex
	sample, sampledAt, steppedForwardAt time.Time
}

type epoch struct {
	number, previousNumber uint64
	adoptedAt              time.Time
}

func joinGeneration(epochNumber uint64, clusterTime time.Time) uint64 {
	return epochNumber<<epochShift | uint64(clusterTime.UnixMilli())
}

// getEpoch returns the epoch of a connection of the given age. One that
// waited across a step must not outrank the later connections before that step.
func (e *epochTracker) getEpoch(age time.Duration) uint64 {
	switch current := e.current.Load(); {
	case current == nil:
		return 0
	case age > time.Since(current.adoptedAt):
		return current.previousNumber
	default:
		return current.number
	}
}

// readClusterTime is ClusterTime, and records a forward step since the previous call.
func (e *epochTracker) readClusterTime(ctx context.Context) (time.Time, error) {
	clusterTime, err := e.node.ClusterTime(ctx)
	if err != nil {
		return clusterTime, err
	}
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.sampledAt.IsZero() && clusterTime.Sub(e.sample)-now.Sub(e.sampledAt) >= epochInterval {
		e.steppedForwardAt = time.Now()
	}
	e.sample, e.sampledAt = clusterTime.Round(0), now
	return clusterTime, nil
}

// mayPrecedeForwardStep reports whether cluster time may have stepped forward within age.
func (e *epochTracker) mayPrecedeForwardStep(age time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return age > time.Since(e.steppedForwardAt)
}

// startTracking refreshes the epoch once for the connections that wait in the listener's queue, and then until ctx ends.
func (e *epochTracker) startTracking(ctx context.Context) {
	tryRefresh := func() {
		if err := e.refreshEpoch(ctx); err != nil {
			slog.Debug("refreshing the epoch", "key", epochKey, "error", err)
		}
	}
	tryRefresh()
	go func() {
		for {
			select {
			case <-time.After(epochInterval):
				tryRefresh()
			case <-ctx.Done():
				return
			}
		}
	}()
}

// refreshEpoch adopts the stored epoch, and first raises it if the stored time is in the future.
func (e *epochTracker) refreshEpoch(ctx context.Context) error {
	record, err := e.node.Get(ctx, epochKey)
	if err != nil {
		return err
	}
	stored, isStored := record.Field(epochKey)
	if !isStored {
		if _, err := e.node.Increment(ctx, epochKey, epochKey, 0); err != nil {
			return err
		}
		stored = "0"
	}
	generation, err := strconv.ParseUint(stored, 10, 64)
	if err != nil {
		return err
	}
	number := generation >> epochShift
	e.adoptEpoch(number)
	// The time is read after the record, so that a pause cannot look like a step.
	now, err := e.readClusterTime(ctx)
	if err != nil {
		return err
	}
	storedAge := now.Sub(time.UnixMilli(int64(generation % (1 << epochShift))))
	if storedAge.Abs() < epochInterval {
		return nil
	}
	if storedAge < 0 {
		number++
	}
	isSwapped, err := e.node.CompareAndSwapField(ctx, epochKey, epochKey, stored, strconv.FormatUint(joinGeneration(number, now), 10))
	if isSwapped {
		e.adoptEpoch(number)
	}
	return err
}

// adoptEpoch takes the first number for no step, so that it also applies to the connections that have waited for it.
func (e *epochTracker) adoptEpoch(number uint64) {
	if current := e.current.Load(); current == nil {
		e.current.Store(&epoch{number: number, previousNumber: number})
	} else if number > current.number {
		e.current.Store(&epoch{number: number, previousNumber: current.number, adoptedAt: time.Now()})
	}
}
