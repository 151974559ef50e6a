package monitor

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// maxSeparateWaits is the most awaited nodes that get a Problem each.
const maxSeparateWaits = 3

// unknownRisk follows the advice of a declaration while there is no leader (M22).
const unknownRisk = "If that command can lose acknowledged writes, it says of how many partitions, and is refused without --accept-data-loss"

// ListClusterProblems returns what the node knows about the cluster without asking another.
func (r *Reporter) ListClusterProblems(view *ClusterView) (problems []Problem) {
	status := r.source.Core.Status()
	if !view.LeaseLostAt.IsZero() {
		problems = append(problems, r.describeLostLeader(view, status.Coordinators))
	}
	for _, name := range status.EmptyCoordinators {
		problems = append(problems, Problem{IsCritical: true, Cause: placement.DescribeEmptyDisk(name), Nodes: []string{name}})
	}
	if names := status.AwaitedCoordinators; status.HasOutdatedLogs && !r.source.Core.HasLease() {
		problems = append(problems, Problem{
			IsCritical: true, Nodes: names, Cause: "the logs of the coordinators that answer " + r.source.Name + " are older than what another node has stored",
			Repair: "start " + FormatNames(names) + " on their current disks. If those are lost, restore a backup into a new cluster",
		})
	} else if missing := status.MissingWitnessNames; len(missing) > 0 {
		problems = append(problems, Problem{
			IsCritical: !r.source.Core.HasLease(), Nodes: missing,
			Cause:  "a coordinator's disk is empty, so " + r.source.Name + " waits for all members, because their disks show whether the other logs are outdated",
			Repair: "start " + FormatNames(missing) + " with 'roamkv serve'. If their disks are lost, start them on empty data directories",
		})
	} else if count := status.MissingWitnessCount; count > 0 {
		problems = append(problems, Problem{
			IsCritical: !r.source.Core.HasLease(),
			Cause:      fmt.Sprintf("the restarted coordinator %s waits until most members run, because their disks show whether its log is outdated", r.source.Name),
			Repair:     fmt.Sprintf("start %d more nodes with 'roamkv serve'. If their disks are lost, start them on empty data directories", count),
		})
	} else if len(names) > 0 {
		problems = append(problems, Problem{
			IsCritical: !r.source.Core.HasLease(), Nodes: names,
			Cause: fmt.Sprintf("the restarted coordinator %s waits for the logs of %s", r.source.Name, FormatNames(names)),
			Repair: "start those nodes with 'roamkv serve'. If a disk is lost, run 'roamkv remove NODE --disk-lost', " +
				"or, if most coordinators' disks are, start empty nodes under their names. " + unknownRisk,
		})
	}
	if view.Map == nil {
		return problems
	}
	if r.source.Core.HasLease() && r.source.Core.GetLinkMonitor().GetStatus().IsClusterOverloaded {
		problems = append(problems, Problem{
			Cause:  "the cluster is overloaded: most nodes answer their peers late, so requests queue and only extreme slowness demotes",
			Repair: "if this lasts, check the hosts' CPU and network, and add capacity",
		})
	}
	if loss := status.Format5Loss; !loss.IsZero() {
		// Only a roll ends this problem, and a critical one would stop that.
		problems = append(problems, Problem{
			Cause:  fmt.Sprint("disks were declared lost during the upgrade, so the cluster may have lost ", loss),
			Repair: "check the records, or restore a backup into a new cluster; then finish the upgrade, and run 'roamkv acknowledge-loss'",
		})
	}
	if loss := view.Map.Settings.DataLoss; !loss.IsZero() {
		problems = append(problems, Problem{
			IsCritical: true, Cause: fmt.Sprint("too few disks remained after others were emptied or declared lost, so the cluster may have lost ", loss),
			Repair: "check the records, or restore a backup into a new cluster; then run 'roamkv acknowledge-loss'",
		})
	}
	if backupID := view.Map.Settings.AwaitedBackup; view.Map.Settings.IsStandby() {
		problems = append(problems, listStandbyProblems(&view.Map.Settings.Standby, r.source.Core.Now())...)
	} else if backupID != "" {
		problems = append(problems, Problem{Cause: "the cluster serves no client until all of backup " + backupID + " is restored", Repair: "run 'roamkv restore FILE'"})
	}
	return slices.Concat(problems, listPartitionProblems(view), listDemotions(view.Map), r.listDiskSpaceProblems(view.Map), r.listTimeProblems())
}

func (r *Reporter) describeLostLeader(view *ClusterView, coordinators []clustermap.Coordinator) Problem {
	running, absent := view.SplitCoordinators(coordinators)
	others := slices.DeleteFunc(view.ListSilentNames(), func(name string) bool { return slices.Contains(absent, name) || view.IsRejoining(name) })
	stopped := slices.DeleteFunc(slices.Clone(absent), view.IsRejoining)
	problem := Problem{
		IsCritical: true, Nodes: slices.Concat(stopped, others),
		Cause: fmt.Sprintf("%s cannot reach a majority of the coordinators: no answer from %s", r.source.Name, FormatNames(stopped)),
		Repair: "start these nodes with 'roamkv serve'. If a disk is lost, start its node on an empty data directory, or, if most coordinators run, " +
			"run 'roamkv remove NODE --disk-lost'. " + unknownRisk + ". " +
			"If they are running, repair the network between them and " + r.source.Name,
	}
	if len(running) > len(absent) {
		problem.Nodes = slices.Concat(running, others)
		problem.Cause = fmt.Sprintf("the coordinators %s answer %s, but grant it no lease", FormatNames(running), r.source.Name)
		problem.Repair = "run 'roamkv status' at each of them, and check their disks and the network between them"
	}
	if len(stopped) == 0 && len(running) <= len(absent) {
		problem.Nodes = slices.Concat(absent, others)
		problem.Cause = fmt.Sprintf("the coordinators %s run, but have not rejoined", FormatNames(absent))
		problem.Repair = "see what each of them waits for, in the other problems"
	}
	if len(others) > 0 {
		problem.Cause += ". Other members that do not answer: " + FormatNames(others)
	}
	silentHomeCount := 0
	for _, partition := range view.Map.Partitions {
		if view.IsSilent(partition.Home) {
			silentHomeCount++
		}
	}
	problem.Cause += fmt.Sprintf(". Without a leader no failed node is replaced: of %d partitions, %d have no write quorum, and %d no home to find or move their records",
		len(view.Map.Partitions), view.Health.UnavailablePartitions, silentHomeCount)
	return problem
}

func listPartitionProblems(view *ClusterView) []Problem {
	health := &view.Health
	problems := describeWaits(slices.DeleteFunc(slices.Clone(health.Waiting), func(waiting placement.Waiting) bool { return view.IsRejoining(waiting.Node) }))
	if len(problems) == 0 && health.IsPlaced && health.UnavailablePartitions > 0 && view.LeaseLostAt.IsZero() {
		repair := "they recover once the leader has given them working voters, so stop no node"
		if len(view.SilentSince) > 0 {
			repair = "start the nodes that are not running, or repair the network to them"
		}
		problems = append(problems, Problem{IsCritical: true, Cause: fmt.Sprintf("%d partitions have no write quorum", health.UnavailablePartitions), Repair: repair})
	}
	if count := health.DegradedPartitions - health.UnavailablePartitions; count > 0 && view.LeaseLostAt.IsZero() {
		problems = append(problems, Problem{Cause: fmt.Sprintf("%d partitions lack a copy, and still serve", count), Repair: "stop no node until the cluster has restored the copies"})
	}
	for _, warning := range health.Warnings {
		problems = append(problems, Problem{IsCritical: !health.IsPlaced, Cause: warning})
	}
	return problems
}

func describeWaits(waits []placement.Waiting) (problems []Problem) {
	groups := map[string][]placement.Waiting{}
	for _, waiting := range waits {
		key := waiting.Node
		if len(waits) > maxSeparateWaits {
			key = strings.ReplaceAll(waiting.Advice, waiting.Node, "")
		}
		groups[key] = append(groups[key], waiting)
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		problem, partitions := Problem{IsCritical: true, Repair: groups[key][0].Advice}, map[clustermap.PartitionID]bool{}
		for _, waiting := range groups[key] {
			problem.Nodes = append(problem.Nodes, waiting.Node)
			for _, id := range waiting.Partitions {
				partitions[id] = true
			}
		}
		var subjects []string
		if len(partitions) > 0 {
			subjects = append(subjects, fmt.Sprintf("%d partitions", len(partitions)))
		}
		if slices.ContainsFunc(groups[key], func(waiting placement.Waiting) bool { return waiting.Logs > 0 }) {
			subjects = append(subjects, "the records in the owner logs of failed nodes")
		}
		problem.Cause = strings.Join(subjects, " and ") + " wait for " + FormatNames(problem.Nodes)
		if len(problem.Nodes) > 1 {
			problem.Repair += ". Do the same for the other nodes"
		}
		problems = append(problems, problem)
	}
	return problems
}

var demotionRepairs = []struct {
	reason clustermap.Demotion
	repair string
}{
	{clustermap.Slow, "check the host for CPU limits, swapping and packet loss"},
	{clustermap.SlowDisk, "check the disk's latency with 'iostat -x', or take the node out with 'roamkv drain'"},
	{clustermap.FailedDisk, failedDiskRepair},
	{clustermap.BrokenLink, brokenLinkRepair},
	{clustermap.Flapping, "check the host for crashes, pauses and packet loss, or take the node out with 'roamkv drain'"},
}

func listDemotions(current *clustermap.Map) []Problem {
	var problems ProblemSet
	for _, member := range current.Members {
		for _, entry := range demotionRepairs {
			if member.Demotion.Has(entry.reason) {
				problems.Add(member.Name, Problem{
					Cause:  fmt.Sprintf("demoted (%s), so it serves its own records while other nodes take over its roles", entry.reason),
					Repair: entry.repair,
				})
			}
		}
	}
	return problems.List()
}
