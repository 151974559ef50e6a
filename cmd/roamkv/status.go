package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/admin"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the cluster's nodes and health, and what it waits for", Args: cobra.NoArgs}
	isCheck := command.Flags().Bool("check", false, "exit with code 3 unless the cluster is healthy")
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		err = printResult(command, status, func(output io.Writer) error { return printStatus(output, status) })
		if err == nil && *isCheck && status.State != admin.StateHealthy {
			return withExitCode(exitNegative, fmt.Errorf("the cluster's state is %s", status.State))
		}
		return err
	})
	return command
}

func printStatus(output io.Writer, status admin.Status) error {
	rows := newTable(output)
	self, health := status.Self, status.Health
	rows.addRow("State:", status.State)
	if status.ClusterID != "" {
		rows.addRow("Cluster:", fmt.Sprintf("%s, epoch %d, format %d, %s durability", status.ClusterID, status.Epoch, status.FormatVersion, status.Durability))
		rows.addRow("Settings:", formatSettings(status.Settings))
		rows.addRow("Partitions:", fmt.Sprintf("%d (%d unavailable, %d degraded, %d moving)",
			status.Partitions, health.UnavailablePartitions, health.DegradedPartitions, health.ReconfiguringPartitions))
		if status.NodesPerVoter > 1 {
			rows.addRow("Voters:", fmt.Sprintf("one node in %d", status.NodesPerVoter))
		}
		rows.addRow("Leader:", cmp.Or(status.Leader, "none known"))
	}
	rows.addRow("Seen from:", fmt.Sprintf("%s (owned records %d, handles %d, replicas %d, disk %s)",
		self.Name, self.OwnedRecords, self.Handles, self.ReplicaRecords, humanize.IBytes(uint64(self.DiskBytes))))

	if len(status.Nodes) > 0 {
		rows.addRow()
		rows.addRow("NODE", "ZONE", "ADDRESS", "ROLE", "HOMES", "REPLICAS", "CLOCK")
	}
	for _, member := range status.Nodes {
		rows.addRow(member.Name, member.Zone, member.Address, describeRole(member, status.Leader), member.Homes, member.Replicas, formatOffset(member.ClockOffsetSeconds))
	}

	const maxDepartureCount = 5
	if len(status.Departures) > 0 {
		rows.addRow()
		rows.addRow("DEPARTED", "REASON", "TIME")
	}
	for _, departure := range status.Departures[max(0, len(status.Departures)-maxDepartureCount):] {
		rows.addRow(departure.Name, departure.Reason, departure.Time.Format(time.RFC3339))
	}

	if len(health.Waiting)+len(health.Warnings) > 0 {
		rows.addRow()
	}
	for _, waiting := range health.Waiting {
		rows.addRow(fmt.Sprintf("Waiting: %d partitions, such as %d, wait for %s: %s", len(waiting.Partitions), waiting.Partitions[0], waiting.Node, waiting.Advice))
	}
	for _, warning := range health.Warnings {
		rows.addRow("Warning: " + warning)
	}
	return rows.flush()
}

func describeRole(member admin.Member, leader string) string {
	role := "member"
	if member.Name == leader {
		role = "leader"
	} else if member.IsCoordinator {
		role = "coordinator"
	}
	if len(member.Demotion) > 0 {
		role += ", demoted"
	}
	if member.IsDraining {
		role += ", draining"
	}
	return role
}
