package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// mirrorReaderCount pages are in flight at once, which hides the round trip between regions.
	mirrorReaderCount = 8
	// mirrorSaveInterval limits the changes of the standby's map. The reported lag exceeds the true one by up to this much.
	mirrorSaveInterval = 250 * time.Millisecond
	// clockReadInterval is how long a mirror uses one reading of the source's time and terms.
	clockReadInterval = 10 * time.Second
	// pruneConcurrency is the number of the standby's partitions that are searched for extra keys at once.
	pruneConcurrency = 64
)

// Mirror keeps a standby current with its source (M30).
type Mirror struct {
	Source Connection
	// Standby has at least one connection. The writes are spread over all of them.
	Standby []Connection
	// AcceptedLossEpoch, unless it is nil, names the source's loss of data that a full copy may repeat in the standby.
	AcceptedLossEpoch *uint64
	Logger            *slog.Logger
}

// Run returns when ctx ends, or a cluster refuses. It retries for ever, except its first request to the standby,
// and that to a source which the standby has never followed.
func (m Mirror) Run(ctx context.Context) error {
	sink := &standbySink{source: m.Source.WithRetriesForEver(m.Logger.With("cluster", "source")), acceptedLossEpoch: m.AcceptedLossEpoch, logger: m.Logger}
	for _, connection := range m.Standby {
		sink.standby = append(sink.standby, connection.WithRetriesForEver(m.Logger.With("cluster", "standby")))
	}
	var err error
	if sink.standbyTerms, err = sink.standby[0].checkNode(ctx); err != nil {
		return fmt.Errorf("standby: %w", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return sink.watchStandby(ctx) })
	group.Go(func() error {
		follower := Follower{Source: m.Source, Sink: sink, ReaderCount: mirrorReaderCount, SaveInterval: mirrorSaveInterval, Logger: m.Logger.With("cluster", "source")}
		for {
			saved, err := sink.loadState(ctx)
			if err == nil {
				err = follower.Run(ctx, saved)
			}
			if !errors.Is(err, errSourceUpgraded) {
				return err
			}
		}
	})
	return group.Wait()
}

// standbySink implements Sink. WriteChanges, which runs concurrently, uses only fields that BeginCopy sets.
type standbySink struct {
	source            Connection
	standby           []Connection
	writeCount        atomic.Uint64
	logger            *slog.Logger
	acceptedLossEpoch *uint64

	standbyTerms, sourceTerms admin.Terms
	sourceClock               Clock
	report                    clustermap.MirrorReport
	overwriter                *Overwriter
	// copyFormat is mirrorPosition.CopyFormat.
	copyFormat uint32
}

// loadState checks both clusters, and returns the position from which to continue.
func (s *standbySink) loadState(ctx context.Context) (saved Position, err error) {
	if s.report.MirrorState, err = s.readMirrorState(ctx); err != nil {
		return saved, err
	}
	// Only the first mirror of a standby takes an unreachable source for a wrong address.
	readSourceTerms := s.source.readTerms
	if s.report.SourceID == "" {
		readSourceTerms = s.source.checkNode
	}
	if s.sourceTerms, err = readSourceTerms(ctx); err != nil {
		return saved, fmt.Errorf("source: %w", err)
	}
	if s.sourceTerms.AwaitedBackup != "" {
		return saved, &admin.Error{Code: admin.CodeRefused, Message: "the source serves no client: it is a standby itself, or awaits a restore"}
	}
	if s.report.MirrorState, err = s.waitForOtherCopy(ctx); err != nil {
		return saved, err
	}
	if s.report.Position == "" {
		return Position{CreationID: s.sourceTerms.CreationID}, nil
	}
	var stored mirrorPosition
	if err := json.Unmarshal([]byte(s.report.Position), &stored); err != nil {
		return saved, fmt.Errorf("standby: invalid position: %w", err)
	}
	saved, s.copyFormat = stored.Position, stored.CopyFormat
	s.recordSourceLoss(saved.LossEpoch)
	// The standby must accept this source before the first write.
	s.report.SourceID = formatSourceID(s.sourceTerms)
	if err := s.sendReport(ctx); err != nil {
		return saved, err
	}
	s.overwriter = s.newOverwriter()
	s.logger.Info("continuing from the standby's position", "complete_at", saved.CompleteAt)
	return saved, nil
}

// formatSourceID includes the user's prefixes, since a copy with fewer would delete the other keys.
func formatSourceID(terms admin.Terms) string {
	if len(terms.Prefixes) == 0 {
		return terms.CreationID
	}
	return fmt.Sprintf("%s with prefixes %x", terms.CreationID, xxh3.HashString(fmt.Sprintf("%q", terms.Prefixes)))
}

// computeSourceTerm returns a home term that the source has not exceeded by now (M31).
func computeSourceTerm(terms admin.Terms, now time.Time) uint64 {
	if terms.Ceiling != nil {
		// A margin would put the promoted standby above the ceiling, at which a later restore begins (M23).
		return terms.Ceiling.GetTerm(now)
	}
	// HighestTerm is rounded down, so the margin is one of its units at least.
	return computeTokenFloor(terms, (terms.HighestTerm+2)<<clustermap.WideCounterBits, now) >> clustermap.CounterBits
}

// readSourceClock errs towards a higher lag: the clock is ahead by up to a round trip.
func (s *standbySink) readSourceClock(ctx context.Context) error {
	return s.source.retryCall(ctx, func(ctx context.Context) error {
		requestedAt := time.Now()
		terms, err := s.source.Client.GetTerms(ctx)
		if err == nil {
			s.sourceTerms, s.sourceClock = terms, Clock{terms.ClusterTime, requestedAt}
		}
		return err
	})
}

// sendReport adds the source's terms to the report, and stores it in the standby.
func (s *standbySink) sendReport(ctx context.Context) error {
	if time.Since(s.sourceClock.readAt) > clockReadInterval {
		if err := s.readSourceClock(ctx); err != nil {
			return err
		}
	}
	s.report.SourceTerm = max(s.report.SourceTerm, computeSourceTerm(s.sourceTerms, s.sourceClock.Now()))
	s.report.SourceCeiling = *cmp.Or(s.sourceTerms.Ceiling, new(clustermap.Ceiling))
	err := s.standby[0].retryCall(ctx, func(ctx context.Context) error {
		return s.standby[0].Client.ReportMirror(ctx, s.standbyTerms.CreationID, s.report)
	})
	if err != nil {
		return fmt.Errorf("standby: %w", err)
	}
	return nil
}

func (s *standbySink) selectConnection() Connection {
	return s.standby[s.writeCount.Add(1)%uint64(len(s.standby))]
}

func (s *standbySink) newOverwriter() *Overwriter {
	destination := admin.Destination{BackupID: clustermap.StandbyBackupID, CreationID: s.standbyTerms.CreationID}
	return NewOverwriter(s.standby[0], destination, func(ctx context.Context, destination admin.Destination, overwrite bulk.Overwrite, batch *bulk.ChangeBatch) (bulk.Outcome, error) {
		return s.selectConnection().Client.WriteChanges(ctx, destination, overwrite, batch)
	}, bulk.Exact, s.report.CopyEpoch)
}

func (s *standbySink) recordSourceLoss(lossEpoch *uint64) {
	if lossEpoch != nil {
		s.report.SourceLossEpoch = max(s.report.SourceLossEpoch, *lossEpoch)
	}
}

// checkSourceLoss refuses a full copy that could delete or replace the last copies of records (M30).
func (s *standbySink) checkSourceLoss(terms admin.Terms) error {
	lossEpoch, cause := uint64(0), "the source runs an earlier release, which does not report whether it has lost data"
	if terms.LossEpoch != nil {
		lossEpoch, cause = *terms.LossEpoch, "the source may have lost data since the standby's last copy"
	}
	isCopied := terms.LossEpoch != nil && lossEpoch <= s.report.SourceLossEpoch
	if s.report.CopyEpoch == 0 || isCopied || s.acceptedLossEpoch != nil && *s.acceptedLossEpoch == lossEpoch {
		return nil
	}
	return &admin.Error{Code: admin.CodeRefused, Message: fmt.Sprintf("%s, so the standby may have the only copy of some records, which a new full copy would delete; "+
		"either stop the source and run 'roamkv promote', or start the mirror with --accept-source-loss %d", cause, lossEpoch)}
}

// BeginCopy implements Sink.
func (s *standbySink) BeginCopy(ctx context.Context, terms admin.Terms) error {
	if err := s.checkSourceLoss(terms); err != nil {
		return err
	}
	standbyTerms, err := s.standby[0].readTerms(ctx)
	if err != nil {
		return fmt.Errorf("standby: %w", err)
	}
	s.copyFormat = standbyTerms.FormatVersion
	s.recordSourceLoss(terms.LossEpoch)
	s.report.SourceID = formatSourceID(terms)
	s.report.CopyEpoch, s.report.CopyID, s.report.Position = s.report.CopyEpoch+1, rand.Uint64()|1, ""
	s.overwriter, s.sourceClock = s.newOverwriter(), Clock{} // A step of its time causes a gap.
	if err := s.sendReport(ctx); err != nil {
		return err
	}
	s.logger.Info("copying every record", "copy", s.report.CopyEpoch)
	return nil
}

// CopyRecords implements Sink.
func (s *standbySink) CopyRecords(ctx context.Context, terms admin.Terms) error {
	group, ctx := errgroup.WithContext(ctx)
	done := make(chan struct{})
	group.Go(func() error { return s.reportCopy(ctx, done) })
	group.Go(func() error {
		defer close(done)
		return s.copySource(ctx, terms)
	})
	return group.Wait()
}

func (s *standbySink) copySource(ctx context.Context, terms admin.Terms) error {
	startedAt := time.Now()
	err := s.source.visitSelection(ctx, terms, Selection{}, false, ignoreProgress, s.WriteChanges)
	if err == nil {
		_, err = s.source.readUnchangedTerms(ctx, terms)
	}
	if err == nil && s.report.CopyEpoch > 1 {
		err = s.deleteExtraKeys(ctx)
	}
	if err == nil {
		s.logger.Info("the copy is complete; following the changes", "duration", time.Since(startedAt).Round(time.Millisecond))
	}
	return err
}

// deleteExtraKeys sends a deletion with the lowest version for every key. It removes only those that this copy has not written (Q5).
func (s *standbySink) deleteExtraKeys(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pruneConcurrency)
	for partition := range s.standbyTerms.PartitionCount {
		group.Go(func() error { return s.prunePartition(ctx, partition) })
	}
	return group.Wait()
}

func (s *standbySink) prunePartition(ctx context.Context, partition clustermap.PartitionID) error {
	for cursor := ""; ; {
		var page admin.KeyPage
		connection, readAt := s.selectConnection(), time.Now()
		err := connection.retryCall(ctx, func(ctx context.Context) (err error) {
			page, err = connection.Client.ListStandbyKeys(ctx, s.standbyTerms.CreationID, partition, cursor)
			return err
		})
		deletions := make([]bulk.Change, len(page.Keys))
		for index, key := range page.Keys {
			deletions[index].Key = string(key)
		}
		if err == nil {
			err = s.WriteChanges(ctx, deletions, readAt)
		}
		if errors.Is(err, ErrOutdated) {
			if err = connection.waitIfOutdated(ctx, err); err == nil {
				continue
			}
		}
		if cursor = page.Cursor; err != nil || cursor == "" {
			return err
		}
	}
}

// WriteChanges implements Sink. It fails for a record that is too large, so that no position passes it.
func (s *standbySink) WriteChanges(ctx context.Context, changes []bulk.Change, readAt time.Time) error {
	if err := s.overwriter.WriteChanges(ctx, changes, readAt); err != nil {
		return fmt.Errorf("standby: %w", err)
	}
	if tooLarge := s.overwriter.GetReport().TooLarge; tooLarge.Count > 0 {
		return &admin.Error{Code: admin.CodeRefused, Message: fmt.Sprintf(
			"the records %q exceed the standby's size limits; raise them with 'roamkv configure', and start the mirror again", tooLarge.ExampleKeys)}
	}
	return nil
}

// SavePosition implements Sink.
func (s *standbySink) SavePosition(ctx context.Context, position Position) error {
	encoded, err := json.Marshal(mirrorPosition{position, s.copyFormat})
	if err != nil {
		return err
	}
	// An earlier reading of either clock may precede a step of that cluster's time.
	standbyTerms, err := s.standby[0].readTerms(ctx)
	if err != nil {
		return fmt.Errorf("standby: %w", err)
	}
	s.recordSourceLoss(position.LossEpoch)
	lag := max(selectLater(s.sourceClock.Now(), position.SavedAt).Sub(position.CompleteAt), 0)
	s.report.Position, s.report.CompleteAt = string(encoded), standbyTerms.ClusterTime.Add(-lag).UnixMilli()
	if err := s.sendReport(ctx); err != nil {
		return err
	}
	return s.checkCopyFormat(position, standbyTerms.FormatVersion)
}
