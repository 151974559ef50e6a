package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

// This file chooses the files of a directory that restore one time.

// TimeFormat is how times appear in messages. 'roamkv restore --until' accepts it.
const TimeFormat = "2006-01-02T15:04:05.000Z07:00"

// ErrTooEarly means that a backup has only states from after the requested time.
var ErrTooEarly = errors.New("the backup has no state from that time")

// endOfTime stands for the zero OpenOptions.Until.
var endOfTime = time.UnixMilli(math.MaxInt64 / 2)

// OpenOptions select the states that OpenDirectory yields.
type OpenOptions struct {
	// Until omits the states that were written at that cluster time or later. The zero value omits none.
	Until time.Time
	// Selection saves the memory for the changes of other keys, whose states are then arbitrary.
	Selection Selection
	// ChecksAllFiles also verifies the files that this time does not need.
	ChecksAllFiles bool
}

// History describes what a directory can restore.
type History struct {
	// Periods are the ranges of time in which the changes were saved as they happened.
	Periods []Period `json:"periods"`
	// CompleteAt is the requested time if that is in a period, and otherwise the end of the last period before it.
	CompleteAt time.Time `json:"complete_at"`
	// MaxLagSeconds is the follower's highest lag in the hour or so around the requested time, or 0 if that is unknown.
	// The feed may have merged a change with one that followed within that lag.
	MaxLagSeconds float64 `json:"max_lag_s,omitempty"`
}

// CheckRecent returns an error if the restored states may be over a minute older than those at until.
func (s Summary) CheckRecent(until time.Time) error {
	completeAt := s.FinishedAt
	if s.History != nil {
		completeAt = s.History.CompleteAt
	}
	if until.Sub(completeAt) <= time.Minute {
		return nil
	}
	return fmt.Errorf("the backup may lack writes from between %s and %s, because it was not following the cluster then",
		FormatTime(completeAt), FormatTime(until))
}

// CheckStart returns ErrTooEarly if the backup of one file may have states from after until.
func (s Summary) CheckStart(until time.Time) error {
	if s.History == nil && !until.IsZero() && until.Before(s.FinishedAt) {
		return newTooEarlyError(until, s.FinishedAt)
	}
	return nil
}

// FormatTime returns instant in UTC, rounded up to a millisecond.
func FormatTime(instant time.Time) string {
	return instant.Add(time.Millisecond - 1).UTC().Format(TimeFormat)
}

func newTooEarlyError(until, earliest time.Time) error {
	return fmt.Errorf("%w: %s precedes the end of its first full backup, %s", ErrTooEarly, FormatTime(until), FormatTime(earliest))
}

// OpenDirectory is Open for the directory of a continuous backup, which may be running.
func OpenDirectory(ctx context.Context, path string, options OpenOptions, progress Progress) (*File, error) {
	m, err := readManifest(path)
	for err == nil {
		f, openErr := m.openStates(ctx, path, options, progress)
		if !errors.Is(openErr, ErrMissing) && !errors.Is(openErr, ErrDamaged) {
			return f, openErr
		}
		// The follower may have pruned a file of the manifest that was read.
		previous := m
		if m, err = readManifest(path); err == nil && (len(m.Chains) == 0 || m.Chains[0].Fulls[0].Number == previous.Chains[0].Fulls[0].Number) {
			return nil, openErr
		}
	}
	return nil, err
}

func (m *manifest) openStates(ctx context.Context, directory string, options OpenOptions, progress Progress) (*File, error) {
	if len(m.Chains) == 0 {
		return nil, fmt.Errorf("%s has no full backup yet; 'roamkv backup --follow' is still taking the first, or stopped before its end", directory)
	}
	if options.Until.IsZero() {
		options.Until = endOfTime
	}
	chainIndex, fullIndex, found := m.findFull(options.Until)
	if !found {
		return nil, newTooEarlyError(options.Until, m.Chains[0].Fulls[0].Summary.FinishedAt)
	}
	c := m.Chains[chainIndex]
	full, segments := c.Fulls[fullIndex], c.listSegmentsAfter(c.Fulls[fullIndex])
	if last := slices.IndexFunc(segments, func(s segment) bool { return !s.CompleteAt.Before(options.Until) }); last >= 0 {
		segments = segments[:last+1]
	}
	f, err := m.openFiles(ctx, directory, full, segments, options, progress)
	if err != nil {
		return nil, err
	}
	f.Summary = m.summarizeStates(f.Summary, c, options.Until)
	if options.ChecksAllFiles {
		if err := m.verifyOtherFiles(ctx, directory, full, segments, progress); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	return f, nil
}

// openFiles opens all files before it reads any, so that pruning cannot remove them meanwhile.
func (m *manifest) openFiles(ctx context.Context, directory string, full fullBackup, segments []segment, options OpenOptions, progress Progress) (_ *File, err error) {
	f := &File{replay: &replay{until: options.Until, selection: options.Selection}}
	if f.file, err = m.openListedFile(directory, full.getName(), full.Bytes); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			f.Close()
		}
	}()
	for _, s := range segments {
		file, err := m.openListedFile(directory, s.getName(), s.Bytes)
		if err != nil {
			return nil, err
		}
		f.replay.segments = append(f.replay.segments, openSegment{s, file})
	}
	if err := f.replay.indexChanges(ctx, progress); err != nil {
		return nil, err
	}
	var unchangedCount int64
	f.Summary, err = f.visitFile("Verifying", progress, func(batch *bulk.Batch) error {
		unchangedCount += f.replay.countUnchanged(batch)
		return context.Cause(ctx)
	})
	if err == nil && f.Summary.FormatID() != full.Summary.FormatID() {
		err = fmt.Errorf("%w: it is not the file that %s lists under this name", ErrDamaged, manifestName)
	}
	if err != nil {
		return nil, describeFileError(f.file.Name(), err)
	}
	f.Summary.RecordCount = unchangedCount + f.replay.countChanged()
	return f, nil
}

// verifyOtherFiles reads the files besides verifiedFull and verifiedSegments.
func (m *manifest) verifyOtherFiles(ctx context.Context, directory string, verifiedFull fullBackup, verifiedSegments []segment, progress Progress) error {
	for _, c := range m.Chains {
		for index, full := range c.Fulls {
			segments := slices.DeleteFunc(slices.Clone(c.listSegmentsAfter(full)), func(s segment) bool {
				return slices.Contains(verifiedSegments, s) || index+1 < len(c.Fulls) && s.Number > c.Fulls[index+1].Number
			})
			if full.Number == verifiedFull.Number && len(segments) == 0 {
				continue
			}
			// No change is older than the zero Until, so this needs no memory.
			f, err := m.openFiles(ctx, directory, full, segments, OpenOptions{}, progress)
			if err != nil {
				return err
			}
			f.Close()
		}
	}
	return nil
}

// summarizeStates extends the summary of a full backup of c to the states at until.
func (m *manifest) summarizeStates(summary Summary, c *chain, until time.Time) Summary {
	history := &History{CompleteAt: summary.StartedAt}
	for _, other := range m.Chains {
		history.Periods = append(history.Periods, other.listPeriods()...)
	}
	for _, period := range c.listPeriods() {
		if !period.From.After(until) && period.To.After(summary.StartedAt) {
			history.CompleteAt = slices.MinFunc([]time.Time{period.To, until.UTC()}, time.Time.Compare)
		}
	}
	if index := slices.IndexFunc(c.Segments, func(s segment) bool { return !s.CompleteAt.Before(until) }); index >= 0 {
		history.MaxLagSeconds = c.Segments[index].MaxLag.Seconds()
	}
	// The tokens of a new cluster must exceed all that the source has issued, and not only those before until.
	newest := m.Chains[len(m.Chains)-1].Fulls[len(m.Chains[len(m.Chains)-1].Fulls)-1].Summary
	summary.Ceiling = newest.Ceiling
	summary.TokenFloor = max(newest.TokenFloor, computeTokenFloor(admin.Terms{Ceiling: newest.Ceiling}, m.HighestSequence, m.Position.SavedAt))
	summary.History, summary.directoryID, summary.highestSequence = history, m.DirectoryID, m.HighestSequence
	return summary
}

// listPeriods returns the time from the end of the first full backup to the last position, without the interruptions.
func (c *chain) listPeriods() (periods []Period) {
	from := c.Fulls[0].Summary.FinishedAt
	for _, late := range slices.Concat(c.Interruptions, []Period{{From: c.CompleteAt}}) {
		if !late.From.Before(from) {
			periods = append(periods, Period{from, late.From})
		}
		from = slices.MaxFunc([]time.Time{from, late.To}, time.Time.Compare)
	}
	return periods
}
