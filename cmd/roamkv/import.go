package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/importer"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import redis[s]://[USER@]HOST[:PORT][/DATABASE]",
		Short: "Copy strings and hashes from a running Redis or Valkey",
		Long: `Copy strings and hashes, with their expiry, from a running Redis or Valkey. For a
cluster, name any one of its nodes. An import only reads from the source, and never
overwrites a key, so repeat it if it was interrupted. It lists the keys that it cannot
import, or that exist with other contents, and then exits with code 3.`,
	}
	var config importer.SourceConfig
	flags := command.Flags()
	pattern := flags.String("match", "*", "import only the keys that match this glob `pattern`")
	passwordFile := flags.String("source-password-file", "", "`file` with the password of the source")
	flags.StringVar(&config.AuthorityFile, "source-ca-file", "", "PEM `file` of the authority of the source's TLS certificate")
	flags.StringVar(&config.CertificateFile, "source-cert-file", "", "PEM `file` of a client certificate for the source")
	flags.StringVar(&config.KeyFile, "source-key-file", "", "PEM `file` of the key of that certificate")
	flags.StringVar(&config.ServerName, "source-server-name", "", "`name` to expect in the source's certificates, instead of each server's host")
	command.MarkFlagsRequiredTogether("source-cert-file", "source-key-file")
	addTransferFlags(command, func(target backup.Connection, display *progressDisplay, url string) (err error) {
		if *pattern == "" {
			return withExitCode(exitUsage, errors.New("--match is empty; omit it to import every key"))
		}
		config.URL, config.Timeout = url, target.Timeout
		if config.Password, err = access.ReadPassword(*passwordFile); err != nil {
			return withExitCode(exitUsage, err)
		}
		source, err := importer.NewSource(config)
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		report, err := importer.Import(command.Context(), source, *pattern, target, display.showProgress)
		if err != nil {
			return explainInterruption(err, report.WrittenCount, report.HasUnknownOutcome)
		}
		display.endLine()
		if err := printResult(command, report, func(output io.Writer) error { return printImportReport(output, report) }); err != nil {
			return err
		}
		if len(report.Skipped) > 0 {
			return withExitCode(exitNegative, errors.New("some keys were skipped; all others were imported"))
		}
		return nil
	})
	return command
}

func printImportReport(output io.Writer, report importer.Report) error {
	const maxPrintedKeys = 3
	if _, err := fmt.Fprintln(output, describeCounts(report.WrittenCount, report.ExistingCount, report.ExpiredCount)); err != nil || len(report.Skipped) == 0 {
		return err
	}
	rows := newTable(output)
	rows.addRow()
	rows.addRow("SKIPPED", "KEYS", "EXAMPLES")
	for _, reason := range slices.Sorted(maps.Keys(report.Skipped)) {
		skipped := report.Skipped[reason]
		rows.addRow(reason, skipped.Count, fmt.Sprintf("%q", skipped.ExampleKeys[:min(len(skipped.ExampleKeys), maxPrintedKeys)]))
	}
	return rows.flush()
}
