package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
)

const defaultTransferTimeout = time.Minute

// addTransferFlags is addClientFlags for a command that runs for as long as it
// makes progress.
func addTransferFlags(command *cobra.Command, run func(connection backup.Connection, display *progressDisplay, argument string) error) {
	command.Args = cobra.ExactArgs(1)
	flags := addClientFlags(command, defaultTransferTimeout, func(_ context.Context, client *admin.Client, arguments []string) error {
		timeout, err := command.Flags().GetDuration("timeout")
		if err != nil {
			return err
		}
		display := newProgressDisplay(command.ErrOrStderr())
		defer display.endLine()
		return run(backup.Connection{Client: client, Timeout: timeout}, display, arguments[0])
	})
	flags.addFallbackFlag(command)
	command.Flag("timeout").Usage = "how long to retry without progress"
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE | --follow DIRECTORY",
		Short: "Write every record of a running cluster to a file, or keep a directory current",
		Long: `Write every record of a running cluster to a file. The file has every write that was
acknowledged before the backup started. Each record is whole, but different records
are from different moments. The file is not encrypted, and only its owner can read it.

FILE may be a named pipe, or - for standard output. The summary then goes to standard error.

With --follow, write a full backup to DIRECTORY, and then each change until the command is stopped.
'roamkv restore DIRECTORY --until TIME' restores any time since. The same command resumes after a crash.`,
		Example: "  roamkv backup sessions.backup\n  roamkv backup - | age --recipient \"$KEY\" > sessions.backup.age\n  roamkv backup --follow /backups/sessions --keep 72h",
	}
	isOverwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists, once the new backup is complete")
	isFollow := command.Flags().Bool("follow", false, "keep DIRECTORY current until the command is stopped")
	retention := command.Flags().Duration("keep", backup.DefaultRetention, "with --follow, delete the files that only times older than this need")
	command.MarkFlagsMutuallyExclusive("follow", "overwrite")
	addTransferFlags(command, func(source backup.Connection, display *progressDisplay, path string) error {
		if *isFollow {
			return followCluster(command, source, path, *retention)
		}
		if command.Flags().Changed("keep") {
			return withExitCode(exitUsage, errors.New("--keep requires --follow"))
		}
		summary, err := writeBackup(command, source, path, *isOverwrite, display.showProgress)
		if err != nil {
			return err
		}
		display.endLine()
		return printSummary(command, summary)
	})
	command.ValidArgsFunction = nil // complete file names
	return command
}

func followCluster(command *cobra.Command, source backup.Connection, path string, retention time.Duration) error {
	if retention <= 0 {
		return withExitCode(exitUsage, fmt.Errorf("--keep is %v, but must be positive", retention))
	}
	if info, err := os.Stat(path); path == standardStreamPath || err == nil && !info.IsDir() {
		return withExitCode(exitUsage, fmt.Errorf("--follow writes to a directory, which %s is not", path))
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	completeAt, err := backup.Follow(command.Context(), source, path, backup.FollowOptions{Retention: retention, Logger: logger})
	if err != nil {
		return err
	}
	if completeAt.IsZero() {
		return fmt.Errorf("stopped before the end of the first full backup, so %s can restore nothing yet", path)
	}
	return printMessage(command, map[string]any{"complete_at": completeAt}, "Stopped. %s has every write that was acknowledged before %s.", path, backup.FormatTime(completeAt))
}

func writeBackup(command *cobra.Command, source backup.Connection, path string, isOverwrite bool, progress backup.Progress) (backup.Summary, error) {
	ctx, output := command.Context(), command.OutOrStdout()
	if isStandardStream(path, output) {
		command.SetOut(command.ErrOrStderr())
		return runInterruptibly(ctx, func() (backup.Summary, error) { return streamBackup(ctx, source, output, progress) })
	}
	if isPipe(path) {
		return runInterruptibly(ctx, func() (backup.Summary, error) { return streamBackupToPipe(ctx, source, path, progress) })
	}
	errExists := withExitCode(exitUsage, fmt.Errorf("%s exists; choose another name, or pass --overwrite", path))
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return backup.Summary{}, withExitCode(exitUsage, fmt.Errorf("%s exists and is not a regular file or a pipe; only --follow writes to a directory", path))
	} else if err == nil && !isOverwrite {
		return backup.Summary{}, errExists
	}
	create := backup.Create
	if isOverwrite {
		create = backup.CreateOrReplace
	}
	summary, err := create(ctx, source, path, progress)
	if errors.Is(err, os.ErrExist) {
		err = errExists
	}
	return summary, err
}

// printSummary then fails if no new cluster can accept the backup.
func printSummary(command *cobra.Command, summary backup.Summary) error {
	result := struct {
		ID string `json:"id"`
		backup.Summary
	}{summary.FormatID(), summary}
	err := printResult(command, result, func(output io.Writer) error {
		rows := newTable(output)
		rows.addRow("Id", result.ID)
		rows.addRow("Cluster", summary.ClusterID)
		if summary.History == nil {
			rows.addRow("Started", summary.StartedAt.Format(time.RFC3339))
			rows.addRow("Finished", summary.FinishedAt.Format(time.RFC3339))
		} else {
			for _, period := range summary.History.Periods {
				rows.addRow("Followed", backup.FormatTime(period.From)+" to "+backup.FormatTime(period.To))
			}
			rows.addRow("State at", backup.FormatTime(summary.History.CompleteAt))
		}
		rows.addRow("Records", summary.RecordCount)
		if summary.Prefixes != nil {
			rows.addRow("Only prefixes", fmt.Sprintf("%q", summary.Prefixes))
		}
		return rows.flush()
	})
	return errors.Join(err, withExitCode(exitNegative, summary.CheckTokenFloor()))
}

func describeCounts(writtenCount, existingCount, expiredCount int64) string {
	return fmt.Sprintf("Wrote %d records. %d keys were already written, and %d had expired.", writtenCount, existingCount, expiredCount)
}

// explainInterruption keeps the exit code from claiming that nothing was applied.
func explainInterruption(err error, writtenCount int64, hasUnknownOutcome bool) error {
	if writtenCount == 0 && !hasUnknownOutcome && !errors.Is(err, context.Canceled) {
		return err
	}
	return withExitCode(exitOutcomeUnknown, fmt.Errorf("%w\nstopped after writing at least %d records; repeat the command to finish", err, writtenCount))
}
