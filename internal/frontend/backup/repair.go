package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file makes a cluster's records equal to those of a backup: it scans the cluster, and then writes only what differs.

// Difference is how a record in a cluster differs from the backup.
type Difference uint8

// The differences.
const (
	// Missing is a record that only the backup has.
	Missing Difference = iota
	// Changed is a record with other contents or another expiry.
	Changed
	// Extra is a record that only the cluster has, or whose state in the backup has expired.
	Extra
)

// RepairOptions configure File.Repair.
type RepairOptions struct {
	Selection Selection
	// DeletesExtra deletes the Extra records, which are otherwise kept.
	DeletesExtra bool
	// KeepsQueues leaves the queue of each hash as it is.
	KeepsQueues bool
	// IsDryRun writes nothing, and needs only the right to read.
	IsDryRun bool
	// OnDifference, if not nil, is called for each record that differs. Calls do not overlap.
	OnDifference func(key string, difference Difference)
}

// RepairReport is the Report of the writes, in which ExistingCount counts the records that were equal.
type RepairReport struct {
	Report
	Missing Skipped `json:"missing"`
	Changed Skipped `json:"changed"`
	Extra   Skipped `json:"extra"`
}

// Repair overwrites the selected records of a cluster that serves clients, each in one step (Q6).
func (f *File) Repair(ctx context.Context, target Connection, options RepairOptions, progress Progress) (RepairReport, error) {
	terms, err := target.checkNode(ctx)
	if err != nil {
		return RepairReport{}, err
	}
	r := repairer{file: f, target: target, terms: terms, options: options, progress: progress, mode: bulk.Repair}
	if options.KeepsQueues {
		r.mode = bulk.RepairExceptQueue
	}
	r.report.Unmatched = options.Selection.clone()
	// A backup says nothing about the keys outside its prefixes, so none of those is Extra.
	var hasKeys bool
	if r.options.Selection, hasKeys = options.Selection.intersectPrefixes(f.Summary.Prefixes); !hasKeys {
		return r.report, nil
	}
	if !r.options.Selection.isWithin(terms.Prefixes) {
		return RepairReport{}, &admin.Error{Code: admin.CodeForbidden, Message: fmt.Sprintf("the user has only the prefixes %q; select keys within those by --prefix or --key", terms.Prefixes)}
	}
	if err := terms.CheckBackupID(""); err != nil {
		return RepairReport{}, err
	}
	return r.repairCluster(ctx)
}

type repairer struct {
	file     *File
	target   Connection
	terms    admin.Terms
	options  RepairOptions
	mode     bulk.OverwriteMode
	progress Progress

	// unvisited has the cluster's selected records for which the backup has not yet had a state.
	unvisited map[string]fingerprint
	report    RepairReport
}

func (r *repairer) getDestination() admin.Destination {
	return admin.Destination{BackupID: r.terms.AwaitedBackup, CreationID: r.terms.CreationID, LossEpoch: r.terms.LossEpoch, RestoreID: r.terms.RestoreID}
}

// fenceEarlierRuns precedes the scan, which would miss a write that an interrupted run has sent (Q5).
func (r *repairer) fenceEarlierRuns(ctx context.Context) error {
	if r.terms.FormatVersion < wire.Format7 {
		return nil
	}
	return r.target.retryCall(ctx, func(ctx context.Context) (err error) {
		r.terms.RestoreID, err = r.target.Client.BeginRestore(ctx, r.getDestination())
		return err
	})
}

// checkDestination sends an empty batch, which is refused for the user's role or after a loss of data.
func (r *repairer) checkDestination(ctx context.Context, epoch int64) error {
	return r.target.retryCall(ctx, func(ctx context.Context) error {
		_, err := r.target.Client.WriteChanges(ctx, r.getDestination(), bulk.Overwrite{Mode: r.mode, Epoch: epoch, CreatedAt: epoch}, new(bulk.ChangeBatch))
		return err
	})
}

func (r *repairer) repairCluster(ctx context.Context) (RepairReport, error) {
	if r.options.IsDryRun {
		err := r.findDifferences(ctx, func([]bulk.Change) error { return context.Cause(ctx) })
		return r.report, err
	}
	epoch := r.terms.ClusterTime.UnixMilli()
	err := r.fenceEarlierRuns(ctx)
	if err == nil {
		err = r.checkDestination(ctx, epoch)
	}
	if err != nil {
		return RepairReport{}, err
	}
	overwriter := NewOverwriter(r.target, r.getDestination(), r.target.Client.WriteChanges, r.mode, epoch)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(1 + writeConcurrency)
	group.Go(func() error {
		return r.findDifferences(groupContext, func(changes []bulk.Change) error {
			group.Go(func() error { return overwriter.WriteChanges(groupContext, changes, time.Now()) })
			return context.Cause(groupContext)
		})
	})
	if err = group.Wait(); err == nil {
		err = r.checkDestination(ctx, epoch)
	}
	written := overwriter.GetReport()
	written.ExistingCount, written.ExpiredCount, written.Unmatched = r.report.ExistingCount, r.report.ExpiredCount, r.report.Unmatched
	r.report.Report = written
	return r.report, err
}

// findDifferences passes the changes that repair the cluster to write, about one batch at a time.
func (r *repairer) findDifferences(ctx context.Context, write func([]bulk.Change) error) error {
	if err := r.scanTarget(ctx); err != nil {
		return err
	}
	clock, err := r.target.ReadClock(ctx)
	if err != nil {
		return err
	}
	queue := changeQueue{write: write}
	err = r.file.visitBatches("Restoring", r.progress, func(batch *bulk.Batch) error {
		now := clock.Now().UnixMilli()
		for _, entry := range batch.Entries {
			if r.options.Selection.ContainsKey(entry.Key) && r.compareEntry(entry, now) {
				if err := queue.addEntry(entry); err != nil {
					return err
				}
			}
		}
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(r.unvisited)) {
		if r.addDifference(&r.report.Extra, key, Extra); r.options.DeletesExtra {
			r.report.Unmatched.removeMatches(key)
			if err := queue.addEntry(bulk.Entry{Key: key}); err != nil {
				return err
			}
		}
	}
	return queue.flush()
}

func (r *repairer) scanTarget(ctx context.Context) error {
	var mutex sync.Mutex
	r.unvisited = map[string]fingerprint{}
	return r.target.visitSelection(ctx, r.terms, r.options.Selection, r.mode == bulk.Exact, r.progress, func(_ context.Context, changes []bulk.Change, _ time.Time) error {
		fingerprints := make([]fingerprint, len(changes))
		for index, change := range changes {
			fingerprints[index] = computeFingerprint(change.Record, r.mode)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for index, change := range changes {
			if !change.IsDeleted() || r.mode == bulk.Exact {
				r.unvisited[change.Key] = fingerprints[index]
			}
		}
		return nil
	})
}

// compareEntry reports whether the cluster lacks the state in entry.
func (r *repairer) compareEntry(entry bulk.Entry, now int64) (isDifferent bool) {
	if !entry.Record.Exists() && r.mode != bulk.Exact {
		return false
	}
	r.report.Unmatched.removeMatches(entry.Key)
	if !bulk.HasContents(entry.Record, now) && (r.mode != bulk.Exact || entry.Record.RetainUntil() <= now) {
		r.report.ExpiredCount++
		return false
	}
	live, exists := r.unvisited[entry.Key]
	delete(r.unvisited, entry.Key)
	switch {
	case !exists && r.mode == bulk.RepairExceptQueue && entry.Record.Type() == record.TypeHash && entry.Record.FieldCount() == 0:
		r.report.ExistingCount++ // Nothing remains of it without its queue.
		return false
	case !exists:
		r.addDifference(&r.report.Missing, entry.Key, Missing)
	case !live.matches(computeFingerprint(entry.Record, r.mode)):
		r.addDifference(&r.report.Changed, entry.Key, Changed)
	default:
		r.report.ExistingCount++
		return false
	}
	return true
}

func (r *repairer) addDifference(keys *Skipped, key string, difference Difference) {
	if keys.AddKey(key); r.options.OnDifference != nil {
		r.options.OnDifference(key, difference)
	}
}

// changeQueue collects entries into batches.
type changeQueue struct {
	batch bulk.Batch
	write func([]bulk.Change) error
}

func (q *changeQueue) addEntry(entry bulk.Entry) error {
	if q.batch.Add(entry); !q.batch.IsFull() {
		return nil
	}
	return q.flush()
}

func (q *changeQueue) flush() error {
	changes := make([]bulk.Change, len(q.batch.Entries))
	for index, entry := range q.batch.Entries {
		changes[index].Entry = entry // One repair writes a key once, so its epoch alone orders the writes.
	}
	q.batch = bulk.Batch{}
	return q.write(changes)
}
