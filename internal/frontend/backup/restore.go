package backup

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

// File is an open backup that has been verified.
type File struct {
	Summary Summary
	file    *os.File
}

// Open reads the whole file at path, and returns an error unless it is a
// complete and valid backup.
func Open(ctx context.Context, path string, progress Progress) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	f.Summary, err = f.visitBatches("Verifying", progress, func(*bulk.Batch) error { return context.Cause(ctx) })
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// Restore writes the backup's records to a cluster that awaits them, and then lets
// its clients in, unless a record was too large. It continues an earlier Restore
// that did not get that far.
func (f *File) Restore(ctx context.Context, target Connection, progress Progress) (Report, error) {
	return Load(ctx, target, f.Summary.FormatID(), func(_ context.Context, send func(*bulk.Batch) error) error {
		_, err := f.visitBatches("Restoring", progress, send)
		return err
	})
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// visitBatches reads the file from its start, and reports progress in bytes.
func (f *File) visitBatches(phase string, progress Progress, visit func(*bulk.Batch) error) (Summary, error) {
	info, err := f.file.Stat()
	if err != nil {
		return Summary{}, err
	}
	if !info.Mode().IsRegular() {
		return Summary{}, fmt.Errorf("%w: a backup must be a regular file, because it is read twice", ErrNotBackup)
	}
	input := &io.LimitedReader{R: io.NewSectionReader(f.file, 0, info.Size()), N: info.Size()}
	reportProgress := func() { progress(phase, info.Size()-input.N, info.Size()) }
	defer reportProgress()
	return readFile(input, func(batch *bulk.Batch) error {
		defer reportProgress()
		return visit(batch)
	})
}
