package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

const (
	writeConcurrency = 8
	maxExampleKeys   = 10
)

// Skipped counts the keys that were left out for one reason, and names the first few.
type Skipped struct {
	Count       int64        `json:"count"`
	ExampleKeys []admin.Text `json:"example_keys,omitempty"`
}

// AddKey counts a key.
func (s *Skipped) AddKey(key string) {
	const maxExampleKeyBytes = 128
	if s.Count++; len(s.ExampleKeys) < maxExampleKeys {
		s.ExampleKeys = append(s.ExampleKeys, admin.Text(key[:min(len(key), maxExampleKeyBytes)]))
	}
}

// Report says what became of the records that were sent to a cluster.
type Report struct {
	WrittenCount int64 `json:"written"`
	// ExistingCount counts the keys that the cluster had already written, and kept.
	ExistingCount int64 `json:"existing"`
	// Different has those of them whose contents are not the ones that were sent.
	Different    Skipped `json:"different"`
	ExpiredCount int64   `json:"expired"`
	// TooLarge has the keys that exceed the cluster's key or record limit.
	TooLarge Skipped `json:"too_large"`
	// Superseded has the keys that a later overwrite had already written.
	Superseded Skipped `json:"superseded,omitzero"`
	// Unmatched is the part of the selection for which the backup has no record.
	Unmatched Selection `json:"-"`
	// HasUnknownOutcome is set if a request may have had effects that the counts omit.
	HasUnknownOutcome bool `json:"-"`
	// IsEndUnconfirmed is set if the cluster has every record of a backup, but did not confirm the end of the restore.
	IsEndUnconfirmed bool `json:"-"`
}

// Load writes the batches that produce passes to send, several at once, and
// never overwrites a key. It writes nothing unless the cluster awaits the backup
// with backupID, or none if that is empty. It then ends that restore, unless a record was too large.
// send is safe for concurrent use, and blocks while the cluster is busy.
func Load(ctx context.Context, target Connection, backupID string, produce func(ctx context.Context, send func(*bulk.Batch) error) error) (Report, error) {
	return loadInto(ctx, target, admin.Destination{BackupID: backupID}, produce)
}

// loadInto is Load, and fills in the CreationID of destination.
func loadInto(ctx context.Context, target Connection, destination admin.Destination, produce func(ctx context.Context, send func(*bulk.Batch) error) error) (Report, error) {
	terms, err := target.checkNode(ctx)
	if err != nil {
		return Report{}, err
	}
	destination.CreationID, destination.LossEpoch, destination.RestoreID = terms.CreationID, terms.LossEpoch, terms.RestoreID
	l := loader{
		target: target, destination: destination, epoch: terms.ClusterTime.UnixMilli(),
		clock: Clock{terms.ClusterTime, time.Now()}, differentKeyHashes: map[uint64]bool{},
	}
	// An empty batch checks the role and backupID, even if there are no records.
	if err := l.writeBatch(ctx, new(bulk.Batch)); err != nil {
		return Report{}, err
	}
	l.report.HasUnknownOutcome = false
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(1 + writeConcurrency)
	group.Go(func() error {
		return produce(groupContext, func(batch *bulk.Batch) error {
			group.Go(func() error { return l.writeBatch(groupContext, batch) })
			return context.Cause(groupContext)
		})
	})
	if err = group.Wait(); err == nil && destination.BackupID != "" {
		err = l.endRestore(ctx)
	} else if err == nil {
		err = l.writeBatch(ctx, new(bulk.Batch)) // It is refused if the cluster has lost an earlier one.
	}
	return l.report, err
}

// endRestore lets the cluster's clients in, unless a record was too large.
func (l *loader) endRestore(ctx context.Context) error {
	if l.report.TooLarge.Count > 0 {
		return nil
	}
	err := l.retryWrite(ctx, func(ctx context.Context) error { return l.target.Client.EndRestore(ctx, l.destination) })
	l.report.IsEndUnconfirmed = err != nil && !hasCode(err, admin.CodeRefused)
	return err
}

// retryWrite is retryCall, and remembers any attempt that was not refused, whatever the last one returns.
func (l *loader) retryWrite(ctx context.Context, call func(context.Context) error) error {
	return l.target.retryCall(ctx, func(ctx context.Context) error {
		err := call(ctx)
		if reply, isReply := errors.AsType[*admin.Error](err); err != nil && (!isReply || reply.Code == admin.CodeOutcomeUnknown) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.report.HasUnknownOutcome = true
		}
		return err
	})
}

type loader struct {
	target Connection
	// epoch is that of the stamps of writeBatch (Q5).
	epoch int64

	mutex sync.Mutex
	// The RestoreID of destination, and clock, follow the node's replies.
	destination admin.Destination
	clock       Clock
	report      Report
	// differentKeyHashes lets a key that is sent repeatedly count once.
	differentKeyHashes map[uint64]bool
}

func (l *loader) writeBatch(ctx context.Context, batch *bulk.Batch) error {
	getKey := func(entry bulk.Entry) string { return entry.Key }
	return writeEntries(ctx, l, batch.Entries, getKey, func(ctx context.Context, entries []bulk.Entry) (bulk.Outcome, error) {
		remaining := new(bulk.Batch)
		for _, entry := range entries {
			remaining.Add(entry)
		}
		destination, clock := l.getTargetState()
		return l.target.Client.WriteBatchOnce(ctx, destination, l.epoch, clock.Now().UnixMilli(), remaining)
	})
}

func (l *loader) getTargetState() (admin.Destination, Clock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.destination, l.clock
}

// updateTargetState lets a transfer into a cluster that serves clients continue after the start of another repair (Q5).
func (l *loader) updateTargetState(outcome bulk.Outcome) {
	if outcome.ClusterTime.IsZero() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.clock = (Clock{outcome.ClusterTime, time.Now()}); l.destination.BackupID == "" {
		l.destination.RestoreID = outcome.RestoreID
	}
}

// writeEntries sends the entries that fail again, as when the node is at its
// memory limit. The timeout restarts whenever one of them succeeds.
func writeEntries[E any](ctx context.Context, l *loader, entries []E, getKey func(E) string, send func(context.Context, []E) (bulk.Outcome, error)) error {
	for {
		var outcome bulk.Outcome
		err := l.retryWrite(ctx, func(ctx context.Context) (err error) {
			outcome, err = send(ctx, entries)
			if l.updateTargetState(outcome); err == nil && len(outcome.Failed) > 0 && len(outcome.Failed) == len(entries) {
				return &admin.Error{Code: admin.CodeOutcomeUnknown, Message: outcome.Failure}
			}
			return err
		})
		if err != nil {
			return err
		}
		l.addOutcome(outcome, func(index int) string { return getKey(entries[index]) })
		if outcome.IsOutdated {
			return ErrOutdated
		}
		if len(outcome.Failed) == 0 {
			return nil
		}
		var failed []E
		for _, index := range outcome.Failed {
			failed = append(failed, entries[index])
		}
		entries = failed
	}
}

func (l *loader) addOutcome(outcome bulk.Outcome, getKey func(index int) string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.report.WrittenCount += int64(outcome.WrittenCount)
	l.report.ExistingCount += int64(outcome.ExistingCount)
	l.report.HasUnknownOutcome = l.report.HasUnknownOutcome || len(outcome.Failed) > 0
	l.report.ExpiredCount += int64(outcome.ExpiredCount)
	for _, index := range outcome.Different {
		key := getKey(index)
		if hash := xxh3.HashString(key); !l.differentKeyHashes[hash] {
			l.differentKeyHashes[hash] = true
			l.report.Different.AddKey(key)
		}
	}
	for _, index := range outcome.TooLarge {
		l.report.TooLarge.AddKey(getKey(index))
	}
	for _, index := range outcome.Superseded {
		l.report.Superseded.AddKey(getKey(index))
	}
}
