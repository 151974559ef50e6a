package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

func newStepTimeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "step-time",
		Short: "Set cluster time to the median of the nodes' wall clocks",
		Long: `Show the step from cluster time to the median of the nodes' wall clocks, and make it with --apply.

Expiry, locks and request ids run on cluster time, which by itself approaches the wall clocks by only
3 s a minute. Check that the wall clocks are right first: a step forward shortens every deadline by as
much, and deletes the records that it passes. A step back extends them, and records can then
refuse request ids as expired for as long as the step was. Writes pause briefly.

After a restart of all nodes, cluster time waits until most coordinators' clocks are synchronized.
--apply ends that wait, and accepts the clocks as they are.`,
		Args: cobra.NoArgs,
	}
	shouldApply := command.Flags().Bool("apply", false, "make the step instead of showing it")
	addClientFlags(command, actionTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		switch step, err := client.StepTime(ctx, *shouldApply); {
		case err != nil:
			return err
		case !step.StartTime.IsZero() && step.IsApplied:
			return printMessage(command, step, "Started cluster time at %s.", step.StartTime.Format(time.RFC3339))
		case !step.StartTime.IsZero():
			return printMessage(command, step, "Cluster time would start at %s, %s from its last value. Pass --apply if that is right.",
				step.StartTime.Format(time.RFC3339), formatOffset(step.Seconds))
		case step.Seconds == 0:
			return printMessage(command, step, "Cluster time agrees with the wall clocks.")
		case step.IsApplied:
			return printMessage(command, step, "Stepped cluster time by %s.", formatOffset(step.Seconds))
		default:
			return printMessage(command, step, "Cluster time would step by %s. Pass --apply if the wall clocks are right.", formatOffset(step.Seconds))
		}
	})
	return command
}

// formatOffset returns a signed duration, or "-" for 0.
func formatOffset(seconds float64) string {
	switch offset := time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond); {
	case offset == 0:
		return "-"
	case offset > 0:
		return "+" + offset.String()
	default:
		return offset.String()
	}
}
