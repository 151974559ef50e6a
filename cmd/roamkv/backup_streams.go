package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/command/terminal"
	"github.com/roamkv/roamkv/internal/frontend/backup"
)

// This file connects backups to standard output, standard input and named pipes.

const standardStreamPath = "-"

// isStandardStream reports whether path is "-", or another name of stream, such as /dev/stdout.
func isStandardStream(path string, stream any) bool {
	file, isFile := stream.(*os.File)
	if !isFile || path == standardStreamPath {
		return path == standardStreamPath
	}
	streamInfo, streamErr := file.Stat()
	info, err := os.Stat(path)
	return streamErr == nil && err == nil && os.SameFile(info, streamInfo)
}

// isPipe reports whether path names a pipe or a device such as a tape, which has no contents to overwrite.
func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeCharDevice) != 0
}

// runInterruptibly returns once ctx has ended, even while run is blocked on a pipe.
func runInterruptibly[T any](ctx context.Context, run func() (T, error)) (zero T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = run()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

func streamBackup(ctx context.Context, source backup.Connection, output io.Writer, progress backup.Progress) (backup.Summary, error) {
	if terminal.IsTerminal(output) {
		return backup.Summary{}, withExitCode(exitUsage, errors.New("a backup is binary, and the output is a terminal; redirect it, or name a file"))
	}
	summary, err := backup.Stream(ctx, source, output, progress)
	if file, isFile := output.(*os.File); isFile && err == nil {
		if info, statErr := file.Stat(); statErr == nil && info.Mode().IsRegular() {
			err = file.Sync()
		}
	}
	return summary, err
}

func streamBackupToPipe(ctx context.Context, source backup.Connection, path string, progress backup.Progress) (backup.Summary, error) {
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return backup.Summary{}, err
	}
	summary, err := streamBackup(ctx, source, pipe, progress)
	return summary, errors.Join(err, pipe.Close())
}

// readStandardInput passes the command's input to read, unless it is a terminal.
func readStandardInput[T any](command *cobra.Command, read func(context.Context, io.Reader) (T, error)) (result T, err error) {
	input := command.InOrStdin()
	if file, isFile := input.(*os.File); isFile && terminal.IsTerminal(file) {
		return result, withExitCode(exitUsage, errors.New("a backup is binary, and standard input is a terminal; redirect it, or name a file"))
	}
	if result, err = read(command.Context(), input); err != nil {
		return result, fmt.Errorf("standard input: %w", err)
	}
	return result, nil
}

// openBackup ignores options unless path is a directory.
func openBackup(command *cobra.Command, path string, options backup.OpenOptions, progress backup.Progress) (*backup.File, error) {
	return runInterruptibly(command.Context(), func() (*backup.File, error) {
		if isStandardStream(path, command.InOrStdin()) {
			return readStandardInput(command, backup.Spool)
		}
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return backup.OpenDirectory(command.Context(), path, options, progress)
		}
		return backup.Open(command.Context(), path, progress)
	})
}

// verifyBackup needs no temporary copy of standard input.
func verifyBackup(command *cobra.Command, path string, until time.Time, progress backup.Progress) (backup.Summary, error) {
	if isStandardStream(path, command.InOrStdin()) {
		return runInterruptibly(command.Context(), func() (backup.Summary, error) { return readStandardInput(command, backup.Verify) })
	}
	// With a time, the check is that of its restore, which may still work although other files are damaged.
	file, err := openBackup(command, path, backup.OpenOptions{Until: until, ChecksAllFiles: until.IsZero()}, progress)
	if err != nil {
		return backup.Summary{}, err
	}
	return file.Summary, file.Close()
}
