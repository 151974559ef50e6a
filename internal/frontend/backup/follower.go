package backup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

const (
	changesPerPage = 10_000
	// maxPageDuration keeps the pages on a slow link far below the two minutes after which they are outdated (Q5).
	maxPageDuration = 30 * time.Second
	// maxPageWait is how long a node waits for a change, and so how much an idle cluster adds to the lag.
	maxPageWait = 500 * time.Millisecond
	// defaultSaveInterval is the default of Follower.SaveInterval.
	defaultSaveInterval = 250 * time.Millisecond
)

// Position is how far a Follower has come. With the zero value, it begins with a full copy.
type Position struct {
	// CreationID identifies the source, and Prefixes are those of its user.
	CreationID string   `json:"creation_id"`
	Prefixes   []string `json:"prefixes,omitempty"`
	// LossEpoch is the source's, or nil if that has not reported one.
	LossEpoch *uint64 `json:"loss_epoch,omitempty"`
	// Cursors has one element for each reader.
	Cursors []string `json:"cursors"`
	// CompleteAt is the source's cluster time before which the sink has every acknowledged write, or a later state of its record.
	CompleteAt time.Time `json:"complete_at"`
	// SavedAt is the source's cluster time just after the sink had received that.
	SavedAt time.Time `json:"saved_at"`
}

// getTerms returns the part of the source's terms on which p depends.
func (p Position) getTerms() admin.Terms {
	return admin.Terms{CreationID: p.CreationID, Prefixes: p.Prefixes, LossEpoch: p.LossEpoch}
}

// Sink is where a Follower puts the records of its source. It must order the states of a key by their versions.
type Sink interface {
	// BeginCopy precedes a full copy, while no other call is in progress. The last position is then no longer valid.
	BeginCopy(ctx context.Context, terms admin.Terms) error
	// CopyRecords scans the source under the terms of BeginCopy. It runs beside WriteChanges, since it may take longer than a cursor lasts.
	CopyRecords(ctx context.Context, terms admin.Terms) error
	// WriteChanges is a ChangeVisitor, and is called concurrently. It may leave the changes unsynced.
	WriteChanges(ctx context.Context, changes []bulk.Change, readAt time.Time) error
	// SavePosition makes the earlier changes durable, and then position. The calls follow CopyRecords, and do not overlap.
	SavePosition(ctx context.Context, position Position) error
}

// Follower keeps a Sink current: it takes a full copy, follows the change feed, and starts again after a gap.
type Follower struct {
	// Source is retried for ever. Its Timeout is the interval of the warnings about that.
	Source Connection
	Sink   Sink
	// ReaderCount is the number of parts into which a new feed is split. The default is 1.
	ReaderCount int
	// SaveInterval is the least time between two calls of SavePosition. The default is 250 ms.
	SaveInterval time.Duration
	Logger       *slog.Logger
}

// WithRetriesForEver returns c with an OnTimeout that warns.
func (c Connection) WithRetriesForEver(logger *slog.Logger) Connection {
	c.OnTimeout = func(err error) { logger.Warn("the cluster is unavailable; retrying", "error", err) }
	return c
}

// Run continues from saved until ctx ends, the sink fails, or the source refuses. Without
// a saved position, it also fails if no node answers its first request.
func (f Follower) Run(ctx context.Context, saved Position) error {
	if saved.CreationID == "" {
		terms, err := f.Source.checkNode(ctx)
		if err != nil {
			return err
		}
		saved = Position{CreationID: terms.CreationID}
	}
	f.Source = f.Source.WithRetriesForEver(f.Logger)
	for {
		err := f.followFeed(ctx, saved)
		if !hasCode(err, admin.CodeGap) {
			return err
		}
		f.Logger.Warn("the change feed cannot continue (GAP), so a new full copy is needed", "cause", err)
		saved = Position{CreationID: saved.CreationID}
		if err := sleep(ctx, maxRetryDelay); err != nil {
			return err
		}
	}
}

// readTermsOf refuses another cluster than the one with creationID, whose records would replace those that the sink has.
func (c Connection) readTermsOf(ctx context.Context, creationID string) (admin.Terms, error) {
	terms, err := c.readTerms(ctx)
	if err == nil && terms.CreationID != creationID {
		err = &admin.Error{Code: admin.CodeRefused, Message: fmt.Sprintf(
			"the source is another cluster, or was created again: its creation id is %s, and the saved records come from %s", terms.CreationID, creationID)}
	}
	return terms, err
}

// readUnchangedTerms is readTermsOf, and fails with a gap if a transfer that began with initial cannot continue.
func (c Connection) readUnchangedTerms(ctx context.Context, initial admin.Terms) (admin.Terms, error) {
	terms, err := c.readTermsOf(ctx, initial.CreationID)
	if err == nil {
		err = initial.CheckUnchanged(terms)
	}
	return terms, err
}

// followFeed runs until the first error.
func (f Follower) followFeed(ctx context.Context, saved Position) error {
	terms, err := f.Source.readTermsOf(ctx, saved.CreationID)
	if err != nil {
		return err
	}
	needsCopy := len(saved.Cursors) == 0
	if needsCopy {
		saved.Prefixes = terms.Prefixes
	}
	saved.LossEpoch = cmp.Or(saved.LossEpoch, terms.LossEpoch) // Without one, a cursor that is still valid has seen no loss.
	f.Source.Client = f.Source.Client.WithSource(saved.getTerms())
	if needsCopy {
		start, _, err := f.readPage(ctx, bulk.ChangeRequest{})
		if err == nil {
			err = f.Sink.BeginCopy(ctx, terms)
		}
		if err != nil {
			return err
		}
		readerCount := min(max(f.ReaderCount, 1), int(terms.PartitionCount))
		saved.Cursors, saved.CompleteAt = slices.Repeat([]string{start.Next}, readerCount), start.Watermark
	}
	progress := &feedProgress{cursors: slices.Clone(saved.Cursors), watermarks: slices.Repeat([]time.Time{saved.CompleteAt}, len(saved.Cursors))}
	group, ctx := errgroup.WithContext(ctx)
	for part, cursor := range saved.Cursors {
		request := bulk.ChangeRequest{Cursor: cursor, Part: part, PartCount: len(saved.Cursors), Count: changesPerPage, Wait: min(maxPageWait, f.Source.Timeout/(2*attemptsPerTimeout))}
		group.Go(func() error { return f.readChanges(ctx, request, progress) })
	}
	group.Go(func() error {
		if needsCopy {
			if err := f.Sink.CopyRecords(ctx, terms); err != nil {
				return err
			}
			saved.CompleteAt = time.Time{} // The first position is saved at once.
		}
		return f.savePositions(ctx, saved, progress)
	})
	return group.Wait()
}

func (f Follower) readPage(ctx context.Context, request bulk.ChangeRequest) (page bulk.ChangePage, readAt time.Time, err error) {
	err = f.Source.retryCall(ctx, func(ctx context.Context) (err error) {
		readAt = time.Now()
		page, err = f.Source.Client.ReadChanges(ctx, request)
		return err
	})
	return page, readAt, err
}

func (f Follower) readChanges(ctx context.Context, request bulk.ChangeRequest, progress *feedProgress) error {
	for {
		page, readAt, err := f.readPage(ctx, request)
		if err == nil && len(page.Changes) > 0 {
			err = f.Sink.WriteChanges(ctx, page.Changes, readAt)
		}
		request.Count = adaptChangeCount(request.Count, len(page.Changes), time.Since(readAt))
		if err == nil {
			request.Cursor = page.Next
			progress.recordPage(request.Part, page)
		} else if err = f.Source.waitIfOutdated(ctx, err); err != nil {
			return err
		}
	}
}

// adaptChangeCount returns the limit of the next page, after one with changeCount changes has taken duration under the limit count.
func adaptChangeCount(count, changeCount int, duration time.Duration) int {
	switch {
	case duration > maxPageDuration && changeCount > 0:
		return max(changeCount/2, 1)
	case duration < maxPageDuration/4:
		return min(2*count, changesPerPage)
	}
	return count
}

func (f Follower) savePositions(ctx context.Context, saved Position, progress *feedProgress) error {
	for {
		next := saved
		if next.Cursors, next.CompleteAt = progress.getPosition(); next.CompleteAt.After(saved.CompleteAt) || !slices.Equal(next.Cursors, saved.Cursors) {
			terms, err := f.Source.readUnchangedTerms(ctx, saved.getTerms())
			if err != nil {
				return err
			}
			next.SavedAt = terms.ClusterTime.UTC()
			if err := f.Sink.SavePosition(ctx, next); err != nil {
				return err
			}
			saved = next
		}
		if err := sleep(ctx, cmp.Or(f.SaveInterval, defaultSaveInterval)); err != nil {
			return err
		}
	}
}

// feedProgress has, for each reader, the end of the last page that the sink has taken.
type feedProgress struct {
	mutex      sync.Mutex
	cursors    []string
	watermarks []time.Time
}

func (p *feedProgress) recordPage(part int, page bulk.ChangePage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cursors[part], p.watermarks[part] = page.Next, page.Watermark
}

func (p *feedProgress) getPosition() (cursors []string, completeAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.cursors), slices.MinFunc(p.watermarks, time.Time.Compare).UTC()
}
