package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

const (
	// maxRecentRows limits the tables of hot keys, recoveries and departures.
	maxRecentRows = 5
	// maxNodesOnScreen is the node count beyond which the summary is repeated at the end.
	maxNodesOnScreen = 30
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's nodes, load and problems, and how to repair them",
		Long:  "Show the cluster's nodes, load and problems, and how to repair them. Every node measures its load for one second.",
		Args:  cobra.NoArgs,
	}
	isCheck := command.Flags().Bool("check", false, "exit with code 3 unless the cluster is healthy, or waits only for a restore")
	addClientFlags(command, defaultClientTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		overview, err := client.GetOverview(ctx)
		if err != nil {
			return err
		}
		result := struct {
			admin.Status
			admin.Activity
		}{overview.Status, overview.Activity}
		err = printResult(command, result, func(output io.Writer) error { return printStatus(output, &overview) })
		if err == nil && *isCheck && !result.State.IsSettled() {
			return withExitCode(exitNegative, fmt.Errorf("the cluster's state is %s", result.State))
		}
		return err
	})
	return command
}

// printStatus puts what needs attention last, where a terminal still shows it.
func printStatus(output io.Writer, overview *admin.Overview) error {
	rows, status := newTable(output), &overview.Status
	addSummary(rows, overview)
	addSection(rows, status.Nodes, "NODE ZONE ADDRESS ROLE HOMES REPLICAS OWNED OPS/S P99 SYNC RTT PAUSE LAG VERSION CERTIFICATE CA CLOCK", func(member admin.Member) []any {
		return append([]any{member.Name, member.Zone, member.Address, describeRole(member, status.Leader), member.Homes, member.Replicas}, describeReport(member.Report)...)
	})
	addSection(rows, overview.HotKeys[:min(len(overview.HotKeys), maxRecentRows)], "OPS/S OWNER HOT-KEY", func(hotKey admin.HotKey) []any {
		return []any{formatRate(hotKey.OperationsPerSecond), hotKey.Node, hotKey.Key}
	})
	addSection(rows, overview.FlappingKeys, "ACQUIRES FLAPPING-KEY", func(key admin.FrequentKey) []any { return []any{key.Count, key.Key} })
	addSection(rows, overview.FailingKeys, "FAILURES FAILING-KEY ERROR", func(key admin.FrequentKey) []any { return []any{key.Count, key.Key, key.Error} })
	addSection(rows, selectRecent(overview.Recoveries), "FAILURE OUTAGE RECOVERY NODES", func(recovery admin.Recovery) []any {
		duration := formatSeconds(recovery.DurationSeconds, 100*time.Millisecond)
		if recovery.EndedAt.IsZero() {
			duration += " so far"
		}
		return []any{formatTime(recovery.StartedAt), formatSeconds(recovery.OutageSeconds, 100*time.Millisecond), duration, monitor.FormatNames(recovery.Nodes)}
	})
	addSection(rows, selectRecent(status.Departures), "DEPARTED REASON TIME", func(departure admin.Departure) []any {
		return []any{departure.Name, departure.Reason, formatTime(departure.Time)}
	})
	addSection(rows, status.Absent, "DOWN ZONE SINCE CONTACT", func(absence admin.Absence) []any {
		return []any{absence.Name, absence.Zone, formatTime(absence.Time), absence.Contact}
	})
	addSection(rows, status.Stopped, "STOPPED ZONE SINCE", func(stop admin.Departure) []any { return []any{stop.Name, stop.Zone, formatTime(stop.Time)} })
	if len(status.Nodes) > maxNodesOnScreen {
		rows.addRow()
		addSummary(rows, overview)
	}
	addProblems(rows, status.Problems)
	return rows.flush()
}

func addSummary(rows table, overview *admin.Overview) {
	status, health, totals := &overview.Status, &overview.Status.Health, &overview.Totals
	rows.addRow("State:", status.State)
	if status.ClusterID != "" {
		rows.addRow("Cluster:", fmt.Sprintf("%s, epoch %d, format %d, %s durability", status.ClusterID, status.Epoch, status.FormatVersion, status.Durability))
		if status.Standby != nil {
			rows.addRow("Standby:", describeStandby(status.Standby))
		}
		rows.addRow("Settings:", formatSettings(status.Settings))
		rows.addRow("Nodes:", fmt.Sprintf("%d answer, %d down", totals.ReportingNodes, len(status.Absent)))
		if ephemeralCount := status.CountEphemeralMembers(); ephemeralCount > 0 {
			rows.addRow("Members:", fmt.Sprintf("%d stable, %d ephemeral", len(status.Nodes)-ephemeralCount, ephemeralCount))
		}
		rows.addRow("Partitions:", fmt.Sprintf("%d (%d unavailable, %d degraded, %d moving)",
			status.Partitions, max(status.FailingPartitions, health.UnavailablePartitions), health.DegradedPartitions, health.ReconfiguringPartitions))
		rows.addRow("Redundancy:", describeRedundancy(health.ToleratedFailures))
		if voters := slices.DeleteFunc(slices.Clone(status.Nodes), func(member admin.Member) bool { return member.Replicas == 0 }); len(voters) < len(status.Nodes) {
			rows.addRow("Voters:", fmt.Sprintf("%d of the nodes store copies", len(voters)))
		}
		if health.Logs > 0 {
			rows.addRow("Owner logs:", fmt.Sprintf("%d (%d of failed nodes, %d blocked)", health.Logs, health.SealedLogs, health.BlockedLogs))
		}
		rows.addRow("Records:", fmt.Sprintf("about %d (%s on all disks), %d in memory (%s), %d with handles",
			totals.Records, humanize.IBytes(uint64(totals.DiskBytes)), totals.OwnedRecords, humanize.IBytes(uint64(totals.OwnedBytes)), totals.Handles))
		rows.addRow("Per second:", fmt.Sprintf("%.0f operations, %.0f commits, %.0f moves, %.0f failures",
			totals.OperationsPerSecond, totals.CommitsPerSecond, totals.MovesPerSecond, totals.FailuresPerSecond))
		rows.addRow("Leader:", cmp.Or(status.Leader, "none known"))
	}
	rows.addRow("Seen from:", status.Self.Name)
}

func describeRedundancy(toleratedFailures int) string {
	switch toleratedFailures {
	case admin.UnreportedFailures:
		return "not reported by this node's release"
	case 0:
		return "the loss of one more node can lose acknowledged writes"
	case 1:
		return "the data survives the loss of any 1 node"
	default:
		return fmt.Sprintf("the data survives the loss of any %d nodes at once", toleratedFailures)
	}
}

// addSection adds a table with the headings, which spaces separate, unless it has no elements.
func addSection[T any](rows table, elements []T, headings string, listCells func(T) []any) {
	if len(elements) == 0 {
		return
	}
	var cells []any
	for heading := range strings.FieldsSeq(headings) {
		cells = append(cells, heading)
	}
	rows.addRow()
	rows.addRow(cells...)
	for _, element := range elements {
		rows.addRow(listCells(element)...)
	}
}

func addProblems(rows table, problems []monitor.Problem) {
	if len(problems) > 0 {
		rows.addRow()
	}
	for _, problem := range problems {
		label := "Warning: "
		if problem.IsCritical {
			label = "Problem: "
		}
		if rows.addRow(label + problem.Cause); problem.Repair != "" {
			rows.addRow("  What to do: " + problem.Repair)
		}
	}
}

func selectRecent[T any](elements []T) []T { return elements[max(0, len(elements)-maxRecentRows):] }

func describeRole(member admin.Member, leader string) string {
	role := "member"
	switch {
	case member.Name == leader:
		role = "leader"
	case member.IsCoordinator:
		role = "coordinator"
	case member.IsEphemeral:
		role = "ephemeral"
	}
	if len(member.Demotion) > 0 {
		role += ", demoted"
	}
	if member.IsDraining {
		role += ", draining"
	}
	if member.Report == nil {
		role += ", no answer"
	}
	return role
}

func describeReport(report *admin.MemberReport) []any {
	if report == nil {
		return []any{"?", "?", "?", "?", "?", "?", "?", "?", "?", "?", "?"}
	}
	offset := "?"
	if report.ClockOffsetSeconds != nil {
		offset = formatOffset(*report.ClockOffsetSeconds)
	}
	authority := report.Certificate.Authority
	if otherCount := len(report.Certificate.TrustedAuthorities) - 1; otherCount > 0 {
		authority += fmt.Sprintf("+%d", otherCount)
	}
	return []any{
		report.OwnedRecords, formatRate(report.OperationsPerSecond), formatSeconds(report.Latency.P99Seconds, 100*time.Microsecond),
		formatSeconds(report.SyncTime.P50Seconds, 100*time.Microsecond), formatSeconds(report.RoundTripTime.P50Seconds, 100*time.Microsecond),
		formatSeconds(report.PauseSeconds, time.Millisecond), describeLag(report),
		cmp.Or(report.Version, "?"), report.Certificate.ExpiresAt.Format(time.DateOnly), authority, offset,
	}
}

// describeLag returns the most serious kind of lag.
func describeLag(report *admin.MemberReport) string {
	const minUnsyncedBytes = 1 << 20
	switch {
	case report.EpochLag > 0:
		return fmt.Sprintf("%d epochs", report.EpochLag)
	case report.CopyingPartitions > 0:
		return fmt.Sprintf("%d partitions", report.CopyingPartitions)
	case report.UnsyncedBytes >= minUnsyncedBytes:
		return humanize.IBytes(uint64(report.UnsyncedBytes))
	default:
		return "-"
	}
}

func formatRate(perSecond float64) string { return fmt.Sprintf("%.0f", perSecond) }

func formatSeconds(seconds float64, resolution time.Duration) string {
	if seconds == 0 {
		return "-"
	}
	return max(resolution, time.Duration(seconds*float64(time.Second)).Round(resolution)).String()
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "?"
	}
	return instant.Format(time.RFC3339)
}
