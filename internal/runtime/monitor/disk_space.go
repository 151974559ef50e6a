package monitor

import "github.com/roamkv/roamkv/internal/model/clustermap"

const diskSpaceRepair = "delete keys or other files, enlarge the disk, or add nodes"

var diskSpaceProblems = map[clustermap.DiskSpace]Problem{
	clustermap.SpaceLow: {Cause: "its disk space is low, so it takes no further partition, even in place of a failed node", Repair: diskSpaceRepair},
	clustermap.SpaceFull: {
		IsCritical: true, Cause: "its disk is full up to the reserve, so the records that it stores cannot grow or be created", Repair: diskSpaceRepair,
	},
	clustermap.SpaceExhausted: {
		IsCritical: true, Cause: "its disk is full and the reserve is exhausted, so the records that it stores can only be read, shortened or deleted", Repair: diskSpaceRepair,
	},
}

// listDiskSpaceProblems takes this node's level from its disk, because the map lacks it during an upgrade (R27).
func (r *Reporter) listDiskSpaceProblems(current *clustermap.Map) []Problem {
	var problems ProblemSet
	sharesDiskSpace := current.SharesDiskSpace()
	for member := range current.ListStableMembers() {
		space := member.DiskSpace
		if member.Name == r.source.Name {
			space = r.source.Core.GetDiskSpace()
		} else if !sharesDiskSpace {
			continue
		}
		if problem, found := diskSpaceProblems[space]; found {
			problems.Add(member.Name, problem)
		}
	}
	return problems.List()
}
