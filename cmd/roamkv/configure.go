package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/command/daemon"
	"github.com/roamkv/roamkv/internal/frontend/admin"
)

const leaseDurationUsage = "how long a node may be silent before it is expelled"

func newConfigureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "configure",
		Short:   "Change the settings of a running cluster",
		Long:    "Change the given settings for every node of the cluster. 'roamkv status' shows the current ones.",
		Example: "  roamkv configure --max-record-bytes 4MiB --lease-duration 1s",
		Args:    cobra.NoArgs,
	}
	var changes roamkv.ClusterSettings
	daemon.DefineSize(command.Flags(), &changes.MaxKeyBytes, "max-key-bytes", 0, "limit on a key; it cannot be lowered")
	daemon.DefineSize(command.Flags(), &changes.MaxRecordBytes, "max-record-bytes", 0, "limit on a record")
	command.Flags().DurationVar(&changes.LeaseDuration, "lease-duration", 0, leaseDurationUsage)
	command.MarkFlagsOneRequired("max-key-bytes", "max-record-bytes", "lease-duration")
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		settings, err := client.UpdateSettings(ctx, changes)
		if err != nil {
			return err
		}
		return printMessage(command, settings, "The cluster now has %s.", formatSettings(settings))
	})
	return command
}

func formatSettings(settings admin.Settings) string {
	return fmt.Sprintf("keys up to %s, records up to %s, a lease of %gs",
		humanize.IBytes(uint64(settings.MaxKeyBytes)), humanize.IBytes(uint64(settings.MaxRecordBytes)), settings.LeaseDurationSeconds)
}
