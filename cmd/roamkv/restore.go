package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/backup"
)

// restoreCommand has the flags of 'roamkv restore'.
type restoreCommand struct {
	*cobra.Command
	isCheck, isOverwrite bool
	until                untilFlag
	options              backup.RepairOptions
}

func newRestoreCommand() *cobra.Command {
	c := restoreCommand{Command: &cobra.Command{
		Use:   "restore FILE | DIRECTORY",
		Short: "Write the records of a backup to a new cluster, or repair a running one",
		Long: `Write the records of a backup to a new cluster. Create that cluster with
'roamkv init --restore ID', where ID is what 'roamkv restore --check FILE' prints. It then
accepts only this backup, keeps fencing tokens rising, and serves no client until the restore
has finished. If a restore is interrupted, repeat it.

With --key or --prefix, write only those records, to any cluster that serves clients. That restores
no locks. It keeps a record that exists, and exits with code 3 if its contents differ from the backup's.

--overwrite repairs such a cluster instead. It replaces each record that differs in one step, and
its device stays connected. Records that the backup lacks are kept, unless you pass --delete.

FILE may be a named pipe, or - for standard input. That needs space for an encrypted copy in TMPDIR.
DIRECTORY is that of a 'roamkv backup --follow', which may be running.`,
		Example: "  roamkv restore sessions.backup\n  roamkv restore /backups/sessions --until 2027-01-10T09:30:00Z --prefix device: --overwrite --dry-run",
	}}
	flags := c.Flags()
	flags.BoolVar(&c.isCheck, "check", false, "verify the backup and print its summary, without contacting a cluster")
	flags.Var(&c.until, "until", "restore each record's last saved state before this `time`: RFC 3339 with a zone, a Unix time, or an age such as 15m")
	flags.StringArrayVar(&c.options.Selection.Keys, "key", nil, "restore only this `key`, to a running cluster (repeatable)")
	flags.StringArrayVar(&c.options.Selection.Prefixes, "prefix", nil, "restore only the keys that start with this `text`, to a running cluster (repeatable)")
	flags.BoolVar(&c.isOverwrite, "overwrite", false, "replace the records of a running cluster that differ from the backup")
	flags.BoolVar(&c.options.DeletesExtra, "delete", false, "with --overwrite, delete the selected records that the backup lacks")
	flags.BoolVar(&c.options.KeepsQueues, "keep-queues", false, "with --overwrite, leave the queue of each hash as it is")
	flags.BoolVar(&c.options.IsDryRun, "dry-run", false, "print what the command would do, and write nothing")
	addTransferFlags(c.Command, c.runRestore)
	c.ValidArgsFunction = nil // complete file names
	return c.Command
}

func (c *restoreCommand) checkFlags() error {
	if slices.Contains(c.options.Selection.Prefixes, "") {
		return errors.New("--prefix is empty, which would bring back every deleted key")
	}
	if (c.options.DeletesExtra || c.options.KeepsQueues) && !c.isOverwrite {
		return errors.New("--delete and --keep-queues require --overwrite")
	}
	return nil
}

func (c *restoreCommand) runRestore(target backup.Connection, display *progressDisplay, path string) error {
	if err := c.checkFlags(); err != nil {
		return withExitCode(exitUsage, err)
	}
	if c.isCheck {
		summary, err := verifyBackup(c.Command, path, c.until.Time, display.showProgress)
		display.endLine()
		if err := c.checkTime(summary, err); err != nil {
			return err
		}
		return printSummary(c.Command, summary)
	}
	file, err := openBackup(c.Command, path, backup.OpenOptions{Until: c.until.Time, Selection: c.options.Selection}, display.showProgress)
	if display.endLine(); err != nil {
		return c.checkTime(backup.Summary{}, err)
	}
	defer file.Close()
	if err := c.checkTime(file.Summary, nil); err != nil {
		return err
	}
	if history := file.Summary.History; history != nil {
		c.PrintErrf("The backup has the records' states at %s.\n", backup.FormatTime(history.CompleteAt))
		if history.MaxLagSeconds > 0 {
			c.PrintErrf("A record that changed both before and after that time may have a state from up to %.1f s earlier.\n", history.MaxLagSeconds)
		}
	}
	return c.writeRecords(file, target, display)
}

// checkTime returns openErr, or why the backup with summary does not suit --until.
func (c *restoreCommand) checkTime(summary backup.Summary, openErr error) error {
	if openErr == nil {
		openErr = summary.CheckStart(c.until.Time)
	}
	if errors.Is(openErr, backup.ErrTooEarly) {
		return withExitCode(exitNegative, openErr)
	}
	if openErr != nil || c.until.IsZero() {
		return openErr
	}
	if ahead := time.Until(c.until.Time); ahead > time.Minute {
		c.PrintErrf("Warning: --until is %v in the future, so it selects the latest states; check its time zone\n", ahead.Round(time.Minute))
	}
	// Nothing can be missing from the future.
	err := summary.CheckRecent(slices.MinFunc([]time.Time{c.until.Time, time.Now()}, time.Time.Compare))
	if err != nil && c.isOverwrite {
		return withExitCode(exitNegative, fmt.Errorf("%w\nan overwrite would undo those writes too; to accept that, pass the earlier time as --until", err))
	} else if err != nil {
		c.PrintErrln("Warning:", err)
	}
	return nil
}

func (c *restoreCommand) writeRecords(file *backup.File, target backup.Connection, display *progressDisplay) (err error) {
	var report backup.Report
	switch isSelective := !c.options.Selection.HasAllKeys(); {
	case c.isOverwrite, isSelective && c.options.IsDryRun:
		return c.repairCluster(file, target, display)
	case isSelective:
		report, err = file.RestoreKeys(c.Context(), target, c.options.Selection, display.showProgress)
	case c.options.IsDryRun:
		if err := file.CheckTarget(c.Context(), target); err != nil {
			return err
		}
		return printMessage(c.Command, file.Summary, "The cluster awaits this backup. Would write up to %d records.", file.Summary.RecordCount)
	default:
		report, err = file.Restore(c.Context(), target, display.showProgress)
	}
	if report.IsEndUnconfirmed {
		return withExitCode(exitOutcomeUnknown, fmt.Errorf("%w\nevery record is written, but the end of the restore was not confirmed; "+
			"repeat the command only if 'roamkv status' still asks for the restore, which has otherwise finished", err))
	}
	if err != nil {
		return explainInterruption(err, report.WrittenCount, report.HasUnknownOutcome)
	}
	display.endLine()
	if err := printMessage(c.Command, report, "%s", describeCounts(report.WrittenCount, report.ExistingCount, report.ExpiredCount)); err != nil {
		return err
	}
	return checkNoneSkipped(report)
}

// getActions returns what the command does with each backup.Difference.
func (c *restoreCommand) getActions() map[backup.Difference]string {
	actions := map[backup.Difference]string{backup.Missing: "create", backup.Changed: "keep", backup.Extra: "keep"}
	if c.isOverwrite {
		actions[backup.Changed] = "overwrite"
	}
	if c.options.DeletesExtra {
		actions[backup.Extra] = "delete"
	}
	return actions
}

func (c *restoreCommand) repairCluster(file *backup.File, target backup.Connection, display *progressDisplay) error {
	actions, lines, progress := c.getActions(), bufio.NewWriter(c.OutOrStdout()), display.showProgress
	if asJSON, _ := c.Flags().GetBool("json"); c.options.IsDryRun && !asJSON {
		progress = func(string, int64, int64) {}
		c.options.OnDifference = func(key string, difference backup.Difference) {
			fmt.Fprintln(lines, actions[difference], cmp.Or(escapeText(key), `""`)) // Flush returns an error.
		}
	}
	report, err := file.Repair(c.Context(), target, c.options, progress)
	display.endLine()
	if flushErr := lines.Flush(); c.options.IsDryRun && (err != nil || flushErr != nil) {
		return errors.Join(err, flushErr)
	} else if err != nil {
		return explainInterruption(err, report.WrittenCount, report.HasUnknownOutcome)
	}
	if err := printMessage(c.Command, report, "%s", c.describeRepair(report)); err != nil {
		return err
	}
	return checkNoneSkipped(report.Report)
}

func (c *restoreCommand) describeRepair(report backup.RepairReport) string {
	actions := c.getActions()
	unchanged := fmt.Sprintf("%d keys were already equal, and %d had expired in the backup.", report.ExistingCount, report.ExpiredCount)
	switch {
	case c.options.IsDryRun:
		return fmt.Sprintf("Would create %d missing records, %s %d that differ, and %s %d that the backup lacks. %s Nothing was written.",
			report.Missing.Count, actions[backup.Changed], report.Changed.Count, actions[backup.Extra], report.Extra.Count, unchanged)
	case c.options.DeletesExtra:
		return fmt.Sprintf("Wrote %d records: %d were missing, %d differed, and %d were deleted. %s",
			report.WrittenCount, report.Missing.Count, report.Changed.Count, report.Extra.Count, unchanged)
	}
	text := fmt.Sprintf("Wrote %d records: %d were missing, and %d differed. %s", report.WrittenCount, report.Missing.Count, report.Changed.Count, unchanged)
	if report.Extra.Count > 0 {
		text += fmt.Sprintf("\nKept %d records that the backup lacks, such as %q; --delete removes them.", report.Extra.Count, report.Extra.ExampleKeys)
	}
	return text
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
	if skipped := report.Superseded; skipped.Count > 0 {
		problems = append(problems, fmt.Errorf("%d records were not restored, because a restore that began later has written them, such as %q", skipped.Count, skipped.ExampleKeys))
	}
	if flags := report.Unmatched.FormatFlags(); flags != "" {
		problems = append(problems, fmt.Errorf("the backup has no record for %s", flags))
	}
	return withExitCode(exitNegative, errors.Join(problems...))
}
