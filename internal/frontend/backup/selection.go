package backup

import (
	"context"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

// RestoreKeys writes the selected records to a cluster that serves clients. It keeps existing
// contents. It omits locks, which may have been released since.
func (f *File) RestoreKeys(ctx context.Context, target Connection, selection Selection, progress Progress) (Report, error) {
	unmatched := selection.clone()
	report, err := loadInto(ctx, target, admin.Destination{HasAbsoluteTimes: true}, func(ctx context.Context, send func(*bulk.Batch) error) error {
		return f.visitBatches("Restoring", progress, func(batch *bulk.Batch) error {
			selected := new(bulk.Batch)
			for _, entry := range batch.Entries {
				if entry.Record.Exists() && selection.ContainsKey(entry.Key) {
					unmatched.removeMatches(entry.Key)
					selected.Add(bulk.Entry{Key: entry.Key, Record: entry.Record.WithoutLocks()})
				}
			}
			if len(selected.Entries) == 0 {
				return context.Cause(ctx)
			}
			return send(selected)
		})
	})
	report.Unmatched = unmatched
	return report, err
}
