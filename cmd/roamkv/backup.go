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
are from different moments. The file is not encrypted, and only its owner can read it.`,
	}
	isOverwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists, once the new backup is complete")
	addTransferFlags(command, func(source backup.Connection, display *progressDisplay, path string) error {
		errExists := withExitCode(exitUsage, fmt.Errorf("%s exists; choose another name, or pass --overwrite", path))
		if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
			return withExitCode(exitUsage, fmt.Errorf("%s exists and is not a regular file", path))
		} else if err == nil && !*isOverwrite {
			return errExists
		}
		create := backup.Create
		if *isOverwrite {
			create = backup.CreateOrReplace
		}
		summary, err := create(command.Context(), source, path, display.showProgress)
		if errors.Is(err, os.ErrExist) {
			return errExists
		} else if err != nil {
			return err
		}
		display.endLine()
		return printSummary(command, summary)
	})
	command.ValidArgsFunction = nil // complete file names
	return command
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

With --key or --prefix, write only those records, to any cluster that serves clients. That
overwrites no record, so delete a damaged one first, and it restores no locks.`,
	}
	isCheck := command.Flags().Bool("check", false, "verify FILE and print its summary, without contacting a cluster")
	selection := newKeySelection()
	command.Flags().StringArrayVar(&selection.keys, "key", nil, "restore only this `key`, to a running cluster (repeatable)")
	command.Flags().StringArrayVar(&selection.prefixes, "prefix", nil, "restore only the keys that start with this `text`, to a running cluster (repeatable)")
	addTransferFlags(command, func(target backup.Connection, display *progressDisplay, path string) error {
		if slices.Contains(selection.prefixes, "") {
			return withExitCode(exitUsage, errors.New("--prefix is empty, which would bring back every deleted key"))
		}
		file, err := backup.Open(command.Context(), path, display.showProgress)
		if err != nil {
			return err
		}
		defer file.Close()
		display.endLine()
		if *isCheck {
			return printSummary(command, file.Summary)
		}
		var report backup.Report
		if len(selection.keys)+len(selection.prefixes) > 0 {
			report, err = file.RestoreKeys(command.Context(), target, selection.matchKey, display.showProgress)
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
		if report.TooLarge.Count > 0 {
			return withExitCode(exitNegative, fmt.Errorf("%d records exceed the cluster's size limits, such as %q, so the restore is unfinished; "+
				"raise --max-key-bytes or --max-record-bytes with 'roamkv configure', and repeat the restore", report.TooLarge.Count, report.TooLarge.ExampleKeys))
		}
		return withExitCode(exitNegative, selection.checkAllMatched())
	})
	command.ValidArgsFunction = nil // complete file names
	return command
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
