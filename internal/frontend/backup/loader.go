package backup

import (
	"context"
	"sync"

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
	ExpiredCount  int64 `json:"expired"`
	// TooLarge has the keys that exceed the cluster's key or record limit.
	TooLarge Skipped `json:"too_large"`
}

// Load writes the batches that produce passes to send, several at once, and
// never overwrites a key. It writes nothing unless the cluster awaits the backup
// with backupID, or none if that is empty.
// send is safe for concurrent use, and blocks while the cluster is busy.
func Load(ctx context.Context, target Connection, backupID string, produce func(ctx context.Context, send func(*bulk.Batch) error) error) (Report, error) {
	l := loader{target: target, backupID: backupID}
	if _, err := target.checkNode(ctx); err != nil {
		return Report{}, err
	}
	// An empty batch checks the role and backupID, even if there are no records.
	if err := l.writeBatch(ctx, new(bulk.Batch)); err != nil {
		return Report{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + writeConcurrency)
	group.Go(func() error {
		return produce(ctx, func(batch *bulk.Batch) error {
			group.Go(func() error { return l.writeBatch(ctx, batch) })
			return context.Cause(ctx)
		})
	})
	err := group.Wait()
	return l.report, err
}

type loader struct {
	target   Connection
	backupID string

	mutex  sync.Mutex
	report Report
}

// writeBatch sends the entries that fail again, as when the node is at its
// memory limit. The timeout restarts whenever one of them succeeds.
func (l *loader) writeBatch(ctx context.Context, batch *bulk.Batch) error {
	for {
		var outcome bulk.Outcome
		err := l.target.retryCall(ctx, func(ctx context.Context) (err error) {
			outcome, err = l.target.Client.WriteBatch(ctx, l.backupID, batch)
			if err == nil && len(outcome.Failed) > 0 && len(outcome.Failed) == len(batch.Entries) {
				return &admin.Error{Code: admin.CodeUnavailable, Message: outcome.Failure}
			}
			return err
		})
		if err != nil {
			return err
		}
		l.addOutcome(batch, outcome)
		if len(outcome.Failed) == 0 {
			return nil
		}
		failed := new(bulk.Batch)
		for _, index := range outcome.Failed {
			failed.Add(batch.Entries[index])
		}
		batch = failed
	}
}

func (l *loader) addOutcome(batch *bulk.Batch, outcome bulk.Outcome) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.report.WrittenCount += int64(outcome.WrittenCount)
	l.report.ExistingCount += int64(outcome.ExistingCount)
	l.report.ExpiredCount += int64(outcome.ExpiredCount)
	for _, index := range outcome.TooLarge {
		l.report.TooLarge.AddKey(batch.Entries[index].Key)
	}
}
