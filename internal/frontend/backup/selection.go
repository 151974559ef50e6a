package backup

import (
	"context"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

// RestoreKeys writes the selected records to a cluster that serves clients. It keeps existing
// contents unless isOverwrite is set. It omits locks, which may have been released since.
func (f *File) RestoreKeys(ctx context.Context, target Connection, isSelected func(key string) bool, isOverwrite bool, progress Progress) (Report, error) {
	return loadInto(ctx, target, admin.Destination{HasAbsoluteTimes: true, IsOverwrite: isOverwrite}, func(ctx context.Context, send func(*bulk.Batch) error) error {
		_, err := f.visitBatches("Restoring", progress, func(batch *bulk.Batch) error {
			selected := new(bulk.Batch)
			for _, entry := range batch.Entries {
				if entry.Record.Exists() && isSelected(entry.Key) {
					selected.Add(bulk.Entry{Key: entry.Key, Record: entry.Record.WithoutLocks()})
				}
			}
			if len(selected.Entries) == 0 {
				return context.Cause(ctx)
			}
			return send(selected)
		})
		return err
	})
}
