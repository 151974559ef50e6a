package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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
	addClientFlags(command, defaultTransferTimeout, func(_ context.Context, client *admin.Client, arguments []string) error {
		timeout, err := command.Flags().GetDuration("timeout")
		if err != nil {
			return err
		}
		display := newProgressDisplay(command.ErrOrStderr())
		defer display.endLine()
		return run(backup.Connection{Client: client, Timeout: timeout}, display, arguments[0])
	})
	command.Flag("timeout").Usage = "how long to retry without progress"
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write every record of a running cluster to a file",
		Long: `Write every record of a running cluster to a file. The file has every write that was
acknowledged before the backup started. Each record is whole, but different records
are from different moments. The file is not encrypted, and only its owner can read it.

FILE may be a named pipe, or - for standard output. The summary then goes to standard error.`,
		Example: "  roamkv backup sessions.backup\n  roamkv backup - | age --recipient \"$KEY\" > sessions.backup.age",
	}
	isOverwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists, once the new backup is complete")
	addTransferFlags(command, func(source backup.Connection, display *progressDisplay, path string) error {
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
		return backup.Summary{}, withExitCode(exitUsage, fmt.Errorf("%s exists and is not a regular file or a pipe", path))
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
		rows.addRow("Started", summary.StartedAt.Format(time.RFC3339))
		rows.addRow("Finished", summary.FinishedAt.Format(time.RFC3339))
		rows.addRow("Records", summary.RecordCount)
		if summary.Prefixes != nil {
			rows.addRow("Only prefixes", fmt.Sprintf("%q", summary.Prefixes))
		}
		return rows.flush()
	})
	return errors.Join(err, withExitCode(exitNegative, summary.CheckTokenFloor()))
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Write the records of a backup to a new cluster, or some to a running one",
		Long: `Write the records of a backup to a new cluster. Create that cluster with
'roamkv init --restore ID', where ID is what 'roamkv restore --check FILE' prints. It then
accepts only this backup, keeps fencing tokens rising, and serves no client until the restore
has finished. If a restore is interrupted, repeat it.

With --key or --prefix, write only those records, to any cluster that serves clients. That restores
no locks. It keeps a record that exists, and exits with code 3 if its contents differ from the
backup's. --overwrite replaces each in one step instead.

FILE may be a named pipe, or - for standard input. That needs space for an encrypted copy in TMPDIR.`,
	}
	isCheck := command.Flags().Bool("check", false, "verify FILE and print its summary, without contacting a cluster")
	isOverwrite := command.Flags().Bool("overwrite", false, "with --key or --prefix, replace the records that exist")
	selection := newKeySelection()
	command.Flags().StringArrayVar(&selection.keys, "key", nil, "restore only this `key`, to a running cluster (repeatable)")
	command.Flags().StringArrayVar(&selection.prefixes, "prefix", nil, "restore only the keys that start with this `text`, to a running cluster (repeatable)")
	addTransferFlags(command, func(target backup.Connection, display *progressDisplay, path string) error {
		if slices.Contains(selection.prefixes, "") {
			return withExitCode(exitUsage, errors.New("--prefix is empty, which would bring back every deleted key"))
		}
		isSelective := len(selection.keys)+len(selection.prefixes) > 0
		if *isOverwrite && !isSelective {
			return withExitCode(exitUsage, errors.New("--overwrite requires --key or --prefix"))
		}
		if *isCheck {
			summary, err := verifyBackup(command, path, display.showProgress)
			if display.endLine(); err != nil {
				return err
			}
			return printSummary(command, summary)
		}
		file, err := openBackup(command, path, display.showProgress)
		if err != nil {
			return err
		}
		defer file.Close()
		display.endLine()
		var report backup.Report
		if isSelective {
			report, err = file.RestoreKeys(command.Context(), target, selection.matchKey, *isOverwrite, display.showProgress)
		} else {
			report, err = file.Restore(command.Context(), target, display.showProgress)
		}
		if report.IsEndUnconfirmed {
			return withExitCode(exitOutcomeUnknown, fmt.Errorf("%w\nevery record is written, but the end of the restore was not confirmed; "+
				"repeat the command only if 'roamkv status' still asks for the restore, which has otherwise finished", err))
		}
		if err != nil {
			return explainInterruption(err, report.WrittenCount, report.HasUnknownOutcome)
		}
		display.endLine()
		if err := printMessage(command, report, "%s", describeCounts(report.WrittenCount, report.ExistingCount, report.ExpiredCount)); err != nil {
			return err
		}
		return withExitCode(exitNegative, errors.Join(checkNoneSkipped(report), selection.checkAllMatched()))
	})
	command.ValidArgsFunction = nil // complete file names
	return command
}

func checkNoneSkipped(report backup.Report) error {
	var problems []error
	if skipped := report.TooLarge; skipped.Count > 0 {
		problems = append(problems, fmt.Errorf("%d records exceed the cluster's size limits, such as %q, so the restore is unfinished; "+
			"raise --max-key-bytes or --max-record-bytes with 'roamkv configure', and repeat the restore", skipped.Count, skipped.ExampleKeys))
	}
	if skipped := report.Different; skipped.Count > 0 {
		problems = append(problems, fmt.Errorf("%d records were not restored, because they exist with other contents, such as %q; "+
			"pass --overwrite to replace them", skipped.Count, skipped.ExampleKeys))
	}
	return errors.Join(problems...)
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
