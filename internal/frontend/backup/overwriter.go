package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

// maxClockAge limits how far an Overwriter's clock can drift from cluster time.
const maxClockAge = time.Minute

// ErrOutdated means that changes must be read again from their source before a cluster accepts them (Q5).
var ErrOutdated = errors.New("the cluster refused an overwrite that was prepared over two minutes ago, or before a step of cluster time")

// ChangeSender makes one attempt to write a batch, as [admin.Client.WriteChanges] does.
type ChangeSender func(context.Context, admin.Destination, bulk.Overwrite, *bulk.ChangeBatch) (bulk.Outcome, error)

// Overwriter writes changes to a cluster under one epoch. In whichever order they
// arrive there, each record ends with its highest version. It is safe for concurrent use.
type Overwriter struct {
	loader    loader
	send      ChangeSender
	overwrite bulk.Overwrite

	clockMutex sync.Mutex
	clock      Clock
}

// NewOverwriter returns an Overwriter that reads cluster time and its timeout from target.
func NewOverwriter(target Connection, destination admin.Destination, send ChangeSender, mode bulk.OverwriteMode, epoch int64) *Overwriter {
	return &Overwriter{loader: loader{target: target, destination: destination}, send: send, overwrite: bulk.Overwrite{Mode: mode, Epoch: epoch}}
}

// WriteChanges returns once each change is written, superseded or too large. readAt is a
// result of time.Now from before the changes were read.
func (o *Overwriter) WriteChanges(ctx context.Context, changes []bulk.Change, readAt time.Time) error {
	clock, err := o.getClock(ctx)
	if err != nil {
		return err
	}
	overwrite := o.overwrite
	overwrite.CreatedAt = clock.At(readAt).UnixMilli()
	getKey := func(change bulk.Change) string { return change.Key }
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writeConcurrency)
	for _, batch := range bulk.SplitChanges(changes) {
		group.Go(func() error {
			return writeEntries(ctx, &o.loader, batch.Changes, getKey, func(ctx context.Context, remaining []bulk.Change) (bulk.Outcome, error) {
				destination, _ := o.loader.getTargetState()
				return o.send(ctx, destination, overwrite, &bulk.ChangeBatch{Changes: remaining})
			})
		})
	}
	if err = group.Wait(); errors.Is(err, ErrOutdated) {
		o.clockMutex.Lock()
		defer o.clockMutex.Unlock()
		o.clock = Clock{}
	}
	return err
}

func (o *Overwriter) getClock(ctx context.Context) (Clock, error) {
	o.clockMutex.Lock()
	defer o.clockMutex.Unlock()
	if time.Since(o.clock.readAt) > maxClockAge {
		clock, err := o.loader.target.ReadClock(ctx)
		if err != nil {
			return Clock{}, err
		}
		o.clock = clock
	}
	return o.clock, nil
}

// GetReport returns the sums of all calls so far.
func (o *Overwriter) GetReport() Report {
	o.loader.mutex.Lock()
	defer o.loader.mutex.Unlock()
	return o.loader.report
}
