package backup

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

// File is an open backup that has been verified, or the states of a directory at one time.
type File struct {
	Summary Summary
	file    *os.File
	// cipher is nil unless file is an encrypted copy.
	cipher cipher.Block
	// replay is nil unless file is a full backup of a directory.
	replay *replay
}

// Open reads the whole file at path, and returns an error unless it is a
// complete and valid backup. It is Spool for anything but a regular file.
func Open(ctx context.Context, path string, progress Progress) (_ *File, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	if info, statErr := file.Stat(); statErr == nil && info.Mode().IsRegular() {
		if f.Summary, err = f.visitFile("Verifying", progress, func(*bulk.Batch) error { return context.Cause(ctx) }); err != nil {
			file.Close()
		}
	} else {
		defer file.Close()
		f, err = Spool(ctx, file)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// Verify reads input to its end, and returns an error unless it is a complete and valid backup.
func Verify(ctx context.Context, input io.Reader) (Summary, error) {
	return readFile(input, func(*bulk.Batch) error { return context.Cause(ctx) })
}

// Spool is Open for an input that can be read only once. A restore must verify all of it before the first
// write, so it keeps a copy in a temporary file without a name. The input may come from a decryption,
// so the copy is encrypted, with a key that exists only in memory.
func Spool(ctx context.Context, input io.Reader) (_ *File, err error) {
	f, key := new(File), make([]byte, 32)
	rand.Read(key)
	if f.cipher, err = aes.NewCipher(key); err != nil {
		return nil, err
	}
	if f.file, err = os.CreateTemp("", "roamkv-restore-"); err != nil {
		return nil, fmt.Errorf("create a temporary copy in TMPDIR: %w", err)
	}
	if err = os.Remove(f.file.Name()); err == nil {
		f.Summary, err = Verify(ctx, io.TeeReader(input, cipher.StreamWriter{S: f.newKeyStream(), W: f.file}))
	}
	if err != nil {
		f.file.Close()
		return nil, err
	}
	return f, nil
}

// newKeyStream needs no random counter, because the key encrypts only one file.
func (f *File) newKeyStream() cipher.Stream {
	return cipher.NewCTR(f.cipher, make([]byte, aes.BlockSize))
}

// Restore writes the backup's records to a cluster that awaits them, and then lets
// its clients in, unless a record was too large. It continues an earlier Restore
// that did not get that far.
func (f *File) Restore(ctx context.Context, target Connection, progress Progress) (Report, error) {
	if f.replay != nil {
		return f.restoreStates(ctx, target, progress)
	}
	return Load(ctx, target, f.Summary.FormatID(), func(_ context.Context, send func(*bulk.Batch) error) error {
		return f.visitBatches("Restoring", progress, send)
	})
}

// restoreStates is Restore for a directory. All its times share their id, so an interrupted
// restore may have written other states, which this one replaces or deletes.
func (f *File) restoreStates(ctx context.Context, target Connection, progress Progress) (Report, error) {
	terms, err := target.checkNode(ctx)
	if err == nil {
		err = f.Summary.checkTarget(terms)
	}
	if err != nil {
		return Report{}, err
	}
	r := repairer{file: f, target: target, terms: terms, options: RepairOptions{DeletesExtra: true}, mode: bulk.Exact, progress: progress}
	repaired, err := r.repairCluster(ctx)
	if err != nil || repaired.Superseded.Count > 0 {
		return repaired.Report, err
	}
	l := loader{target: target, destination: r.getDestination(), report: repaired.Report}
	err = l.endRestore(ctx)
	return l.report, err
}

// CheckTarget returns the error with which Restore would refuse target, and writes nothing.
func (f *File) CheckTarget(ctx context.Context, target Connection) error {
	terms, err := target.checkNode(ctx)
	if err != nil {
		return err
	}
	return f.Summary.checkTarget(terms)
}

// Close closes the backup's files.
func (f *File) Close() error {
	if f.replay != nil {
		return errors.Join(f.file.Close(), f.replay.close())
	}
	return f.file.Close()
}

// visitBatches passes each record once.
func (f *File) visitBatches(phase string, progress Progress, visit func(*bulk.Batch) error) error {
	if f.replay == nil {
		_, err := f.visitFile(phase, progress, visit)
		return err
	}
	if _, err := f.visitFile(phase, progress, func(batch *bulk.Batch) error { return visit(f.replay.omitChanged(batch)) }); err != nil {
		return err
	}
	return f.replay.visitChanged(phase, progress, visit)
}

// visitFile reads the file from its start, and reports progress in bytes.
func (f *File) visitFile(phase string, progress Progress, visit func(*bulk.Batch) error) (Summary, error) {
	info, err := f.file.Stat()
	if err != nil {
		return Summary{}, err
	}
	input := &io.LimitedReader{R: io.NewSectionReader(f.file, 0, info.Size()), N: info.Size()}
	if f.cipher != nil {
		input.R = cipher.StreamReader{S: f.newKeyStream(), R: input.R}
	}
	reportProgress := func() { progress(phase, info.Size()-input.N, info.Size()) }
	defer reportProgress()
	return readFile(input, func(batch *bulk.Batch) error {
		defer reportProgress()
		return visit(batch)
	})
}
