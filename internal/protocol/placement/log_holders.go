package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Members form groups, in different zones, that hold each other's logs. Each then has few
// busy links and few syncs, and few combinations of failures include all holders of a log.
// The members that are left over, and the ephemeral ones, add their logs to the least loaded nodes (L1).

// logImbalanceDivisor lets one holder have this fraction more logs than another, so that few departures move a log.
const logImbalanceDivisor = 8

// holderChoices maps each owner to the holders that its open log should have.
type holderChoices map[clustermap.Incarnation][]*clustermap.Member

func (c holderChoices) matches(log *clustermap.Log) bool {
	return slices.EqualFunc(c[log.ID.Owner], log.Holders, func(member *clustermap.Member, holder clustermap.Replica) bool {
		return member.Incarnation == holder.Incarnation
	})
}

func (c holderChoices) makeLog(id clustermap.LogID) clustermap.Log {
	log := clustermap.Log{ID: id}
	for _, member := range c[id.Owner] {
		log.Holders = append(log.Holders, clustermap.Replica{Incarnation: member.Incarnation, Name: member.Name, Zone: member.Zone, Process: member.GetProcess()})
	}
	return log
}

// isGrouped reports whether owner is one of replicaCount members that all have those holders.
func (c holderChoices) isGrouped(owner *clustermap.Member) bool {
	group := c[owner.Incarnation]
	return countMemberZones(group) == replicaCount && slices.Contains(group, owner) &&
		!slices.ContainsFunc(group, func(partner *clustermap.Member) bool { return !slices.Equal(c[partner.Incarnation], group) })
}

// chooseHolders changes as few of the open logs of draft as it can. It omits the owners
// for which candidates do not suffice, and without hasStableOwners all stable ones.
func chooseHolders(draft *clustermap.Map, candidates []*clustermap.Member, hasStableOwners bool) holderChoices {
	isCandidate := map[*clustermap.Member]bool{}
	for _, candidate := range candidates {
		isCandidate[candidate] = true
	}
	chosen := holderChoices{}
	for _, log := range draft.Logs {
		for _, holder := range log.Holders {
			if member := draft.FindMember(holder.Incarnation); isCandidate[member] && !log.IsClosed && !draft.IsSealed(&log) {
				chosen[log.ID.Owner] = append(chosen[log.ID.Owner], member)
			}
		}
	}
	if hasStableOwners {
		chosen.addGroups(candidates)
	} else {
		maps.DeleteFunc(chosen, func(owner clustermap.Incarnation, _ []*clustermap.Member) bool { return draft.IsStableMember(owner) })
	}

	logCounts := map[*clustermap.Member]int{}
	for _, holders := range chosen {
		for _, holder := range holders {
			logCounts[holder]++
		}
	}
	zoneRule := draft.GetZoneRule()
	for index := range draft.Members {
		owner := &draft.Members[index]
		if owner.IsStable() && !hasStableOwners {
			continue
		}
		if !owner.IsStable() && owner.Draining {
			delete(chosen, owner.Incarnation) // It empties its log, so that its departure seals none (L16).
			continue
		}
		holders := chosen[owner.Incarnation]
		if isCandidate[owner] && !slices.Contains(holders, owner) {
			holders = append([]*clustermap.Member{owner}, holders[:min(len(holders), replicaCount-1)]...)
		}
		for len(holders) < min(replicaCount, len(candidates)) {
			partner := choosePartner(holders, candidates, logCounts)
			holders = append(holders, partner)
			logCounts[partner]++
		}
		for range replicaCount - 1 {
			holders = replaceSharedZone(owner, holders, candidates, logCounts)
		}
		needsTwoZones := owner.IsStable() || zoneRule > 1
		if chosen[owner.Incarnation] = sortMembers(holders); len(holders) < replicaCount || needsTwoZones && countMemberZones(holders) < 2 {
			delete(chosen, owner.Incarnation)
		}
	}
	chosen.levelEphemeralLogs(draft, candidates, logCounts)
	return chosen
}

// levelEphemeralLogs moves logs of ephemeral owners from the holders that have most, as after the restart of
// another (L16). It leaves alone an owner that drains, or that has yet to empty a closed log.
func (c holderChoices) levelEphemeralLogs(draft *clustermap.Map, candidates []*clustermap.Member, logCounts map[*clustermap.Member]int) {
	for index := range draft.Members {
		owner := &draft.Members[index]
		if owner.IsStable() || owner.Draining || len(draft.ListLogs(owner.Incarnation)) > 1 {
			continue
		}
		holders := c[owner.Incarnation]
		for slot, holder := range holders {
			others := slices.Delete(slices.Clone(holders), slot, slot+1)
			partner := choosePartner(others, candidates, logCounts)
			if logCounts[holder] > logCounts[partner]+1+logCounts[partner]/logImbalanceDivisor {
				holders[slot] = partner
				logCounts[holder]--
				logCounts[partner]++
			}
		}
		sortMembers(holders)
	}
}

// replaceSharedZone replaces a holder that shares its zone, if choosePartner now prefers a node of a
// further zone, as after that zone's return. Only the logs of members without a group have such a holder.
func replaceSharedZone(owner *clustermap.Member, holders, candidates []*clustermap.Member, logCounts map[*clustermap.Member]int) []*clustermap.Member {
	zoneCount := countMemberZones(holders)
	if len(holders) < replicaCount || zoneCount == replicaCount {
		return holders
	}
	for index, holder := range holders {
		others := slices.Delete(slices.Clone(holders), index, index+1)
		if holder == owner || countMemberZones(others) < zoneCount {
			continue
		}
		logCounts[holder]--
		if partner := choosePartner(others, candidates, logCounts); !hasZone(others, partner.Zone) {
			logCounts[partner]++
			return append(others, partner)
		}
		logCounts[holder]++
	}
	return holders
}

// addGroups groups the candidates that are not yet. Those left over may be in too few zones, as
// when a zone returns. It then dissolves other groups, as soon as that yields one more.
func (c holderChoices) addGroups(candidates []*clustermap.Member) {
	pool := slices.DeleteFunc(slices.Clone(candidates), func(member *clustermap.Member) bool { return c.isGrouped(member) })
	if len(pool) < replicaCount {
		return
	}
	groups, largestZone, dissolvedCount := formGroups(pool), splitByZone(pool)[0][0].Zone, 0
	for _, candidate := range candidates {
		if len(groups) > dissolvedCount || dissolvedCount == replicaCount-1 {
			break
		}
		if group := c[candidate.Incarnation]; !slices.Contains(pool, candidate) && !hasZone(group, largestZone) {
			pool, dissolvedCount = append(pool, group...), dissolvedCount+1
			groups = formGroups(pool)
		}
	}
	if len(groups) <= dissolvedCount {
		return
	}
	for _, group := range groups {
		for _, member := range group {
			c[member.Incarnation] = group
		}
	}
}

// formGroups takes members from the zones that have most, which leaves the fewest over.
func formGroups(members []*clustermap.Member) (groups [][]*clustermap.Member) {
	for zones := splitByZone(members); len(zones) >= replicaCount; sortZones(zones) {
		group := make([]*clustermap.Member, replicaCount)
		for index := range group {
			group[index], zones[index] = zones[index][0], zones[index][1:]
		}
		groups = append(groups, sortMembers(group))
		zones = slices.DeleteFunc(zones, func(zone []*clustermap.Member) bool { return len(zone) == 0 })
	}
	return groups
}

// splitByZone returns the members of each zone, the largest zone first.
func splitByZone(members []*clustermap.Member) (zones [][]*clustermap.Member) {
	for _, member := range members {
		index := slices.IndexFunc(zones, func(zone []*clustermap.Member) bool { return zone[0].Zone == member.Zone })
		if index < 0 {
			index, zones = len(zones), append(zones, nil)
		}
		zones[index] = append(zones[index], member)
	}
	sortZones(zones)
	return zones
}

func sortZones(zones [][]*clustermap.Member) {
	slices.SortStableFunc(zones, func(a, b []*clustermap.Member) int { return len(b) - len(a) })
}

// choosePartner returns a further holder. It is of a further zone if there is one, however many logs that
// zone's nodes hold, since the loss of a zone and a node could otherwise take every holder.
func choosePartner(holders, candidates []*clustermap.Member, logCounts map[*clustermap.Member]int) (best *clustermap.Member) {
	const sharedZoneCost = 1 << 30 // above any count of logs
	bestCost := 0
	for _, candidate := range candidates {
		cost := logCounts[candidate]
		if hasZone(holders, candidate.Zone) {
			cost += sharedZoneCost
		}
		if !slices.Contains(holders, candidate) && (best == nil || cost < bestCost) {
			best, bestCost = candidate, cost
		}
	}
	return best
}

func sortMembers(members []*clustermap.Member) []*clustermap.Member {
	slices.SortFunc(members, func(a, b *clustermap.Member) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	return members
}

func hasZone(members []*clustermap.Member, zone string) bool {
	return slices.ContainsFunc(members, func(member *clustermap.Member) bool { return member.Zone == zone })
}

func countMemberZones(members []*clustermap.Member) (count int) {
	for index, member := range members {
		if !hasZone(members[:index], member.Zone) {
			count++
		}
	}
	return count
}
