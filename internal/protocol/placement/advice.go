package placement

import (
	"fmt"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file names the nodes that partitions and logs wait for, and tells an operator what to do about each.

// Waiting describes the partitions that are unavailable for lack of one node.
type Waiting struct {
	Node       string                   `json:"node"`
	Partitions []clustermap.PartitionID `json:"partitions"`
	// Logs counts the sealed owner logs that have no tail without the node (L8).
	Logs   int    `json:"logs,omitempty"`
	Advice string `json:"advice"`
}

// AdvisesDeclaration reports whether Advice names 'roamkv remove --disk-lost', so that a plain removal would not end the wait.
func (w Waiting) AdvisesDeclaration() bool {
	return strings.Contains(w.Advice, formatDeclarations(w.Node))
}

// waitCause says why a node is awaited. Its advice is for the highest of its causes.
type waitCause int

const (
	lacksSuccessor waitCause = iota + 1
	lacksSecondZone
	hasOnlyLostDisks
	isAbsentSource
	hasOutdatedDisk
)

// waitTable collects the awaited nodes by name.
type waitTable struct {
	waits  map[string]Waiting
	causes map[string]waitCause
}

func (t *waitTable) addPartition(name string, cause waitCause, id int) {
	waiting := t.waits[name]
	if count := len(waiting.Partitions); count == 0 || waiting.Partitions[count-1] != clustermap.PartitionID(id) {
		waiting.Partitions = append(waiting.Partitions, clustermap.PartitionID(id))
	}
	t.waits[name], t.causes[name] = waiting, max(t.causes[name], cause)
}

func (t *waitTable) addLog(name string, cause waitCause) {
	waiting := t.waits[name]
	waiting.Logs++
	t.waits[name], t.causes[name] = waiting, max(t.causes[name], cause)
}

// iterateAwaitedSources yields each partition's id with the members of its sets without which it cannot be read (R8).
func iterateAwaitedSources(m *clustermap.Map) iter.Seq2[int, []clustermap.Replica] {
	hasOneSet := func(partition *clustermap.Partition) bool {
		return partition.HasSets && partition.IsPlaced() && len(partition.ClosedSets) == 0
	}
	return func(yield func(int, []clustermap.Replica) bool) {
		var awaited []clustermap.Replica
		for id, partition := range m.Partitions {
			switch previous := m.Partitions[max(id-1, 0)]; {
			case !partition.HasSets:
				awaited = listAwaitedVoters(m, partition)
			case !partition.IsPlaced():
				awaited = nil
			// After an outage, the partitions of a group wait for the same nodes.
			case id == 0 || !hasOneSet(partition) || !hasOneSet(previous) || !slices.Equal(partition.Voters, previous.Voters):
				awaited = m.ListAwaitedReplicas(partition, nil)
			}
			if !yield(id, awaited) {
				return
			}
		}
	}
}

// explainSource returns the cause for which a set awaits replica.
func explainSource(m *clustermap.Map, replica *clustermap.Replica) waitCause {
	switch member := m.FindNode(replica); {
	case replica.DiskLost:
		return hasOnlyLostDisks
	case member != nil && member.Incarnation == replica.EmptyIncarnation:
		return hasOutdatedDisk
	default:
		return isAbsentSource
	}
}

// collectAwaitedSources returns the nodes whose disks partitions and sealed logs wait for.
func collectAwaitedSources(m *clustermap.Map) waitTable {
	table := waitTable{map[string]Waiting{}, map[string]waitCause{}}
	for id, awaited := range iterateAwaitedSources(m) {
		for index := range awaited {
			table.addPartition(awaited[index].Name, explainSource(m, &awaited[index]), id)
		}
	}
	for _, log := range m.ListSealedLogs() {
		for _, holder := range m.ListAwaitedHolders(log, nil) {
			table.addLog(holder.Name, explainSource(m, &holder))
		}
	}
	return table
}

// BlocksRecovery reports whether a partition or a log has too few current disks, and the named member's is one of the others (R8).
func BlocksRecovery(m *clustermap.Map, name string) bool {
	return m.FindMemberByName(name) != nil && collectAwaitedSources(m).causes[name] >= hasOnlyLostDisks
}

// addMissingVoters adds the nodes that readable partitions wait for because the members can form no set.
func (t *waitTable) addMissingVoters(m *clustermap.Map) {
	if successors := listSuccessors(m); len(successors) >= minVoterCount && m.GetZoneRule().SurvivesZoneLoss(successors) {
		return
	}
	zoneRule, zoneDeclarations := m.GetZoneRule(), listZoneDeclarations(m)
	isMember := func(replica clustermap.Replica) bool { return m.IsMember(replica.Incarnation) }
	for id, awaited := range iterateAwaitedSources(m) {
		partition := m.Partitions[id]
		if len(awaited)+len(partition.Next) > 0 || m.CanCommit(zoneRule, partition, isMember) {
			continue
		}
		for _, name := range zoneDeclarations {
			t.addPartition(name, lacksSecondZone, id)
		}
		for index := range partition.Voters {
			if voter := &partition.Voters[index]; len(zoneDeclarations) == 0 && m.FindNode(voter) == nil {
				t.addPartition(voter.Name, lacksSuccessor, id)
			}
		}
	}
}

// listZoneDeclarations returns the nodes whose removal with lost disks would let the members, which
// are all in one zone, commit writes by themselves (R19). It returns nil if that would not suffice.
func listZoneDeclarations(m *clustermap.Map) []string {
	if len(listSuccessors(m)) < minVoterCount || len(collectZones(m, func(*clustermap.Member) bool { return true })) > 1 {
		return nil
	}
	return slices.Concat(slices.Collect(maps.Values(m.ListAbsentZoneNodes()))...)
}

func listWaiting(m, reachable *clustermap.Map) (list []Waiting) {
	table := collectAwaitedSources(m)
	table.addMissingVoters(m)
	names := slices.Sorted(maps.Keys(table.waits))
	if len(names) == 0 {
		return nil
	}
	risk := describeDeclarationRisk(reachable, names)
	for _, name := range names {
		waiting := table.waits[name]
		waiting.Node, waiting.Advice = name, formatAdvice(name, table.causes[name], risk)
		if waiting.Partitions == nil {
			waiting.Partitions = []clustermap.PartitionID{}
		}
		list = append(list, waiting)
	}
	return list
}

func formatAdvice(name string, cause waitCause, risk string) string {
	declaration := formatDeclarations(name) + risk
	switch cause {
	case lacksSuccessor:
		return fmt.Sprintf("start %s or add another node: a write needs two copies, in two zones if the cluster has several", name)
	case lacksSecondZone:
		return fmt.Sprintf("start %s or add a node in another zone, because a write needs two zones; if its zone is permanently gone, run %s", name, declaration)
	case hasOnlyLostDisks:
		return fmt.Sprintf("every disk of these partitions was declared lost; start %s with its latest data directory, or restore a backup into a new cluster", name)
	case isAbsentSource:
		return fmt.Sprintf("start %s with its data directory; if that is permanently gone, declare its disk lost with %s", name, declaration)
	default:
		return describeEmptyDisk(name, declaration)
	}
}

// DescribeEmptyDisk tells an operator what to do about a running coordinator whose disk blocks the recovery of their log.
func DescribeEmptyDisk(name string) string {
	return describeEmptyDisk(name, formatDeclarations(name)+
		", which can lose the latest changes of the map and acknowledged writes of any partition, and needs --accept-data-loss")
}

func describeEmptyDisk(name, declaration string) string {
	return fmt.Sprintf("%s runs on an empty or old disk, and too few other disks are current; restart it with its latest data directory. "+
		"If that is permanently gone, run %s", name, declaration)
}

// describeDeclarationRisk returns the clause that follows a declaration in an advice. It assesses all
// of names together, because an operator who follows the advice for one follows it for the others too.
func describeDeclarationRisk(m *clustermap.Map, names []string) string {
	subject := ", which"
	if len(names) > 1 {
		subject = ". Doing that for all of these nodes"
	}
	if loss := m.AssessDeclaration(names, clustermap.LossPossible); !loss.IsZero() {
		return fmt.Sprintf("%s can lose %v, and needs --accept-data-loss", subject, loss)
	}
	if loss := m.AssessDeclaration(names, clustermap.LossIfDiskIsOld); !loss.IsZero() {
		return fmt.Sprintf("%s leaves one disk with %v, and loses none unless that disk is an old copy or ignored fsync%s", subject, loss, m.DescribeAssumedDisks(names))
	}
	return subject + " loses no acknowledged write" + m.DescribeAssumedDisks(names)
}

// formatDeclarations returns the commands that declare the disks of the named nodes lost.
func formatDeclarations(names ...string) string {
	commands := make([]string, len(names))
	for index, name := range names {
		commands[index] = fmt.Sprintf("'roamkv remove %s --disk-lost'", escapeArgument(name))
	}
	return strings.Join(commands, " and ")
}

var shellSyntax = regexp.MustCompile(`[^\w.:/@-]`)

// escapeArgument keeps a name one word when an operator pastes it into a shell.
func escapeArgument(name string) string { return shellSyntax.ReplaceAllString(name, `\$0`) }
