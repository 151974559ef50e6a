package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/command/roll"
	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// batchTimeout exceeds the drain_timeout of the deployment files.
const batchTimeout = 15 * time.Minute

func newRollCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "roll [flags] -- COMMAND [ARGUMENT...]",
		Short: "Restart every stable node, one zone at a time",
		Long: `Run COMMAND for all nodes of a zone at once, with {node}, {zone} and {host} replaced by the node's
name, zone and advertised host. It must stop the node with SIGTERM, and start it again.

A zone restarts only while the cluster is healthy and safe-to-stop allows it. The next follows
once every node is ready in a new process. The roll stops if COMMAND fails.
It includes the nodes that join meanwhile, and fails at its end if a node has stayed absent.
It omits ephemeral nodes, which can be replaced in any number at any time.`,
		Example: "  roamkv roll -- ssh {host} sudo systemctl restart roamkv",
		Args:    cobra.MinimumNArgs(1),
	}
	var plan roll.Roll
	flags := command.Flags()
	flags.StringArrayVar(&plan.Zones, "zone", nil, "restart only this `zone`; may be repeated")
	flags.IntVar(&plan.MaxNodeCount, "max-nodes", 0, "most nodes to restart at once (default: a whole zone)")
	isDryRun := flags.Bool("dry-run", false, "list the batches, and restart nothing")
	addClientFlags(command, batchTimeout, func(ctx context.Context, client *admin.Client, template []string) error {
		if plan.MaxNodeCount < 0 {
			return withExitCode(exitUsage, fmt.Errorf("--max-nodes is %d, but must not be negative", plan.MaxNodeCount))
		}
		if joined := strings.Join(template, " "); !strings.Contains(joined, "{node}") && !strings.Contains(joined, "{host}") {
			return withExitCode(exitUsage, errors.New("COMMAND runs once for each node, so it must contain {node} or {host}"))
		}
		plan.Cluster = client
		plan.BatchTimeout, _ = flags.GetDuration("timeout") // addClientFlags has defined it
		plan.RestartNode = func(ctx context.Context, member admin.Member) error { return runRestartCommand(ctx, template, member) }
		plan.ShowProgress = func(line string) {
			fmt.Fprintln(command.ErrOrStderr(), time.Now().Format(time.TimeOnly), escapeLines(line))
		}
		batches, err := plan.PlanBatches(ctx)
		if err == nil && !*isDryRun {
			err = plan.RunBatches(command.Context(), batches)
			batches = plan.CompletedBatches
		}
		if err != nil {
			return err
		}
		return printResult(command, batches, func(output io.Writer) error { return printBatches(output, batches) })
	})
	flags.Lookup("timeout").Usage = "how long each batch may take"
	return command
}

func runRestartCommand(ctx context.Context, template []string, member admin.Member) error {
	host, _, _ := net.SplitHostPort(member.Address) // Members dial it, so it is valid.
	placeholders := strings.NewReplacer("{node}", member.Name, "{zone}", member.Zone, "{host}", host)
	arguments := make([]string, len(template))
	for index, argument := range template {
		arguments[index] = placeholders.Replace(argument)
	}
	restart := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	// A pipe would stay open in a node that the command starts in the background.
	restart.Stdout, restart.Stderr = os.Stderr, os.Stderr
	if err := restart.Run(); err != nil {
		return fmt.Errorf("restart %s with %q: %w", member.Name, arguments, cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

func printBatches(output io.Writer, batches []roll.Batch) error {
	rows := newTable(output)
	rows.addRow("ZONE", "NODES")
	for _, batch := range batches {
		rows.addRow(batch.Zone, strings.Join(batch.Nodes, ", "))
	}
	return rows.flush()
}
