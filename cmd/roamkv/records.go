package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// buildRecordQuery passes the named flags, if they are set, as parameters.
func buildRecordQuery(command *cobra.Command, key string, flagNames ...string) url.Values {
	query := url.Values{"key": {key}}
	for _, name := range flagNames {
		if flag := command.Flag(name); flag.Changed {
			query.Set(strings.ReplaceAll(name, "-", "_"), flag.Value.String())
		}
	}
	return query
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get KEY", Short: "Print a record", Args: cobra.ExactArgs(1)}
	command.Flags().String("field", "", "print only the field with this `name`")
	isRaw := command.Flags().Bool("raw", false, "print the exact bytes of the value, without escapes or a newline")
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		record, err := client.GetRecord(ctx, buildRecordQuery(command, arguments[0], "field"))
		if err != nil {
			return err
		}
		return printResult(command, record, func(output io.Writer) error { return printRecord(output, record, *isRaw) })
	})
	command.MarkFlagsMutuallyExclusive("raw", "json")
	return command
}

func printRecord(output io.Writer, record admin.Record, isRaw bool) error {
	rows := newTable(output)
	switch {
	case isRaw && record.Value == nil:
		return withExitCode(exitUsage, errors.New("the record is a hash, so --raw needs --field"))
	case isRaw:
		_, err := io.WriteString(output, string(*record.Value))
		return err
	case record.Value != nil:
		rows.addRow(*record.Value)
	default:
		rows.addRow("FIELD", "VALUE")
		for _, field := range record.Fields {
			rows.addRow(field.Name, field.Value)
		}
		if queue := record.Queue; queue != nil {
			rows.addRow("(queue length)", queue.Length)
			rows.addRow("(last sequence)", queue.LastSequence)
		}
	}
	return rows.flush()
}

func newSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set KEY VALUE",
		Short: "Write a record or one of its fields",
		Long:  "Write a record or one of its fields. The VALUE - reads standard input, which keeps a secret out of the process list.",
		Args:  cobra.ExactArgs(2),
	}
	command.Flags().String("field", "", "write only the field with this `name`")
	command.Flags().Duration("ttl", 0, "time after which the record expires")
	command.Flags().String("request-id", "", "`id` under which a repeat of this write has no effect: once@UNIX_MILLISECONDS:TEXT, with the time of the first attempt")
	command.MarkFlagsMutuallyExclusive("field", "ttl")
	// The input is read first, so that the time to type it does not count as timeout.
	var value string
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if value = arguments[1]; value != "-" {
			return nil
		}
		// The node refuses an oversized value, so one extra byte is enough.
		input, err := io.ReadAll(io.LimitReader(command.InOrStdin(), admin.MaxValueBytes+1))
		value = string(input)
		return cmp.Or(err, command.Context().Err())
	}
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		record, err := client.SetRecord(ctx, buildRecordQuery(command, arguments[0], "field", "ttl", "request-id"), value)
		if err != nil {
			return err
		}
		return printMessage(command, record, "OK")
	})
	return command
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "del KEY", Aliases: []string{"delete"}, Short: "Delete a record or one of its fields", Args: cobra.ExactArgs(1)}
	command.Flags().String("field", "", "delete only the field with this `name`")
	command.Flags().String("request-id", "", "`id` under which a repeat of this deletion has no effect, as for set")
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		record, err := client.DeleteRecord(ctx, buildRecordQuery(command, arguments[0], "field", "request-id"))
		if err != nil {
			return err
		}
		return printMessage(command, record, "OK")
	})
	return command
}

func newLocateCommand() *cobra.Command {
	command := &cobra.Command{Use: "locate KEY", Short: "Show a record's home, owner, handle, size and replicas, without moving it", Args: cobra.ExactArgs(1)}
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		location, err := client.LocateRecord(ctx, arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, location, func(output io.Writer) error {
			rows := newTable(output)
			rows.addRow("Partition:", location.Partition)
			rows.addRow("Home:", location.Home)
			rows.addRow("Owner:", cmp.Or(location.Owner, "none"))
			rows.addRow("Holder:", cmp.Or(location.Holder, "none"))
			if location.Token != 0 {
				rows.addRow("Token:", location.Token)
				rows.addRow("Acquired:", formatTime(location.AcquiredAt))
			}
			if location.RecordBytes != 0 {
				rows.addRow("Size:", fmt.Sprint(location.RecordBytes, " bytes"))
			}
			rows.addRow("Sequence:", location.Sequence)
			rows.addRow("Replicas:", strings.Join(location.Replicas, ", "))
			return rows.flush()
		})
	})
	return command
}

func newReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release KEY",
		Short: "End the handle of a record",
		Long:  "End the record's handle, on whichever node it is, even if it is detached or waits to resume. Its holder is told, and its token never works again. The record stays.",
		Args:  cobra.ExactArgs(1),
	}
	command.Flags().Uint64("token", 0, "end only this `token`")
	command.Flags().Bool("abandon", false, "also cause the handle's holder-loss event")
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		released, err := client.ReleaseHandle(ctx, buildRecordQuery(command, arguments[0], "token", "abandon"))
		if err != nil {
			return err
		}
		return printMessage(command, released, "Ended token %d.", released.Token)
	})
	return command
}

func newHotKeysCommand() *cobra.Command {
	command := &cobra.Command{Use: "hot-keys", Short: "List the busiest records that a node owns", Args: cobra.NoArgs}
	limit := command.Flags().Int("limit", admin.DefaultHotKeyCount, "most keys to list")
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		hotKeys, err := client.ListHotKeys(ctx, *limit)
		if err != nil {
			return err
		}
		return printResult(command, hotKeys, func(output io.Writer) error {
			rows := newTable(output)
			rows.addRow("OPERATIONS/S", "CONTENDED", "KEY")
			for _, hotKey := range hotKeys {
				rows.addRow(fmt.Sprintf("%.1f", hotKey.OperationsPerSecond), hotKey.IsContended, hotKey.Key)
			}
			return rows.flush()
		})
	})
	return command
}
