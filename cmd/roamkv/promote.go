package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

func newPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Make a standby serve clients",
		Long: `Make the standby at --address serve clients, with fencing tokens above all of its source's. No mirror can write to it afterwards.

Stop every node of the old cluster first, or keep all clients from it. Nothing else prevents both clusters
from serving the same device. The writes that the mirror had not yet copied are lost.

A promotion cannot be undone. If the command fails, it may still take effect, so repeat it.`,
		Args: cobra.NoArgs,
	}
	acceptsIncomplete := command.Flags().Bool("accept-incomplete", false, "promote even if no mirror has finished a full copy")
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		promoted, err := client.Promote(ctx, *acceptsIncomplete)
		if err != nil {
			return err
		}
		if promoted.LagSeconds == nil {
			return printMessage(command, promoted, "Promoted. The cluster may lack any record of its source. Keep the old cluster stopped.")
		}
		return printMessage(command, promoted, "Promoted. The source's writes after %s, %.1f s before the promotion, may be lost. Keep the old cluster stopped.",
			promoted.CompleteAt.Format(time.RFC3339Nano), *promoted.LagSeconds)
	})
	return command
}

func describeStandby(standby *admin.Standby) string {
	switch {
	case standby.Source == "":
		return "no mirror has run"
	case standby.LagSeconds == nil:
		return fmt.Sprintf("of %q, without a complete copy", standby.Source)
	}
	return fmt.Sprintf("of %q, %.1f s behind", standby.Source, *standby.LagSeconds)
}
