package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

func newSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop [NODE...]",
		Short: "Check that nodes can stop together without stalling the cluster",
		Long: `Check that the nodes can stop together, without a drain, and leave two copies of every write
and a quorum of the coordinators. New writes must not need a slow or flapping node.
The default is the node at --address. The exit code is 3 if not.`,
	}
	zones := command.Flags().StringArray("zone", nil, "check every stable member of this `zone`, as well as each NODE; may be repeated")
	flags := addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, names []string) error {
		safety, err := checkSafeToStop(ctx, client, names, *zones)
		if err != nil {
			return err
		}
		if safety.IsSafe {
			return printMessage(command, safety, "It is safe to stop %s.", strings.Join(safety.Nodes, ", "))
		}
		err = printMessage(command, safety, "It is not safe to stop %s.", strings.Join(safety.Nodes, ", "))
		return errors.Join(err, withExitCode(exitNegative, errors.New(safety.Reason)))
	})
	command.ValidArgsFunction = flags.completeNodeNames
	return command
}

// checkSafeToStop repeats its check if a node has joined one of zones meanwhile, since the verdict may count on that node.
func checkSafeToStop(ctx context.Context, client *admin.Client, names, zones []string) (safety admin.Safety, err error) {
	zoneMembers, err := listMembersOfZones(ctx, client, zones)
	for err == nil {
		checked := zoneMembers
		if safety, err = client.CheckSafeToStop(ctx, slices.Concat(names, checked)); err != nil || !safety.IsSafe {
			break
		}
		if zoneMembers, err = listMembersOfZones(ctx, client, zones); slices.Equal(zoneMembers, checked) {
			break
		}
	}
	return safety, err
}

func listMembersOfZones(ctx context.Context, client *admin.Client, zones []string) (names []string, err error) {
	if len(zones) == 0 {
		return nil, nil
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, zone := range zones {
		members, err := status.ListZoneMembers(zone)
		if err != nil {
			return nil, err
		}
		names = append(names, members...)
	}
	return names, nil
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain [NODE]",
		Short: "Hand a node's records and roles to the others, and stop it",
		Long: `Drain the node at --address, and wait until it has left the cluster and every record has three
copies on other nodes. Its process then exits. With NODE, refuse unless that is the node's name.
Interrupting this command does not stop the drain. For a restart, SIGTERM copies less.
An ephemeral node stores no copy, so its drain is never refused, and equals SIGTERM.`,
		Args: cobra.MaximumNArgs(1),
	}
	isForced := command.Flags().Bool("force", false, "drain even if only two copies remain")
	flags := addClientFlags(command, actionTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		if slices.Contains(arguments, "") {
			return withExitCode(exitUsage, errors.New("NODE is empty; omit it to drain whichever node is at --address"))
		}
		action, err := client.DrainNode(ctx, strings.Join(arguments, ""), *isForced)
		if err != nil {
			return err
		}
		if action.IsEphemeral {
			return printMessage(command, action, "Drained %s, which stored no copy. Its process is exiting.", action.Node)
		}
		return printMessage(command, action, "Drained %s. Every record has at least %d copies on other nodes. Its process is exiting.", action.Node, action.Copies)
	})
	command.ValidArgsFunction = flags.completeNodeNames
	return command
}

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NODE",
		Short: "Permanently remove a stopped node",
		Long: `Permanently remove a stopped node, through any other node. A running node is refused.

--disk-lost also declares that the node's disk will never return, so that the partitions,
owner logs and coordinators that wait for it recover from their other disks. It is also accepted
for a node that runs on an empty or old disk and holds up a recovery; that node stays. Use it only
when 'roamkv status' names this command. It takes 5 seconds, in which a node that is only cut off
stops serving, and is refused while most members are absent.

It first prints whether acknowledged writes can be lost, and of how many partitions. If they can,
it is refused without --accept-data-loss. The status then reports the loss, and is not healthy,
until 'roamkv acknowledge-loss'.`,
		Args: cobra.ExactArgs(1),
	}
	isDiskLost := command.Flags().Bool("disk-lost", false, "declare that the node's disk will never return")
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "with --disk-lost, go ahead even if acknowledged writes can be lost")
	isDryRun := command.Flags().Bool("dry-run", false, "with --disk-lost, only print whether acknowledged writes can be lost")
	flags := addClientFlags(command, actionTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		switch name := arguments[0]; {
		case *isDiskLost:
			return declareDiskLost(ctx, command, client, name, *acceptsDataLoss, *isDryRun)
		case *acceptsDataLoss || *isDryRun:
			return withExitCode(exitUsage, errors.New("--accept-data-loss and --dry-run need --disk-lost"))
		default:
			action, err := client.RemoveNode(ctx, name, clientapi.RemoveOnly)
			if err != nil {
				return err
			}
			return printMessage(command, action, "Removed %s.%s", action.Node, describeRemainingWait(ctx, client, action.Node))
		}
	})
	command.ValidArgsFunction = flags.completeNodeNames
	return command
}

func declareDiskLost(ctx context.Context, command *cobra.Command, client *admin.Client, name string, acceptsDataLoss, isDryRun bool) error {
	risk, err := client.GetRemovalRisk(ctx, name)
	switch {
	case err != nil:
		return fmt.Errorf("ask whether writes can be lost: %w", err)
	case isDryRun:
		return printMessage(command, risk, "%s", risk.Description)
	}
	command.PrintErrln(escapeLines(risk.Description))
	kind := clientapi.DeclareDiskLost
	if acceptsDataLoss {
		kind = clientapi.AcceptDataLoss
	}
	action, err := client.RemoveNode(ctx, name, kind)
	if err != nil {
		return err
	}
	return printMessage(command, action, "Declared the disk of %s lost.", action.Node)
}

func newAcknowledgeLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge-loss",
		Short: "Clear the status's report of lost data",
		Long: `After a recovery from too few disks, the status reports what may have been lost,
and is not healthy. This command removes that report. It recovers nothing.`,
		Args: cobra.NoArgs,
	}
	addClientFlags(command, actionTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		loss, err := client.AcknowledgeDataLoss(ctx)
		switch {
		case err != nil:
			return err
		case loss == admin.DataLoss{}:
			return printMessage(command, loss, "The cluster reports no loss of data.")
		default:
			return printMessage(command, loss, "Acknowledged the loss. The status no longer reports it.")
		}
	})
	return command
}

// describeRemainingWait returns a sentence if records still wait for the disk of a removed node, and otherwise "".
func describeRemainingWait(ctx context.Context, client *admin.Client, name string) string {
	status, _ := client.GetStatus(ctx) // The removal has succeeded in any case.
	for _, waiting := range status.Health.Waiting {
		if waiting.Node == name {
			return " Records still wait for it: " + waiting.Advice + "."
		}
	}
	return ""
}
