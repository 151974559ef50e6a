package clustermap

import "slices"

// Format 5 commits a write on a majority of a partition's voters. Such a configuration keeps
// those rules, in either format, until the leader converts it to replica sets (R7).

// MajorityConfiguration has the fields that a Partition uses only without HasSets.
type MajorityConfiguration struct {
	// Next is empty unless a reconfiguration is in progress.
	Next []Replica
	// RecoverySources is set, with Next, if no read quorum of Voters is alive.
	// It lists the current incarnations of the voters' nodes.
	RecoverySources []Incarnation
	// BlockingSources lists those of RecoverySources whose disks are empty or old,
	// once they have found that the other disks do not suffice.
	BlockingSources []Incarnation
}

// HasReadBarrier reports whether every member answers as a witness. In format 5, each key confirms its own reads (O7).
func (m *Map) HasReadBarrier() bool { return m.GetFormatVersion() >= replicaSetsFormatVersion }

// ConvertToSets makes the voters of p a closed majority set, and also the open set, which copies at once.
// It drops the next voters, since each write has needed a majority of the voters too.
func (m *Map) ConvertToSets(p *Partition) *Partition {
	if p.HasSets {
		return p
	}
	next := *p
	next.MajorityConfiguration, next.HasSets, next.IsNew, next.IsCopying = MajorityConfiguration{}, true, !p.IsPlaced(), true
	next.ConfigNumber, next.PurgedConfigNumber = p.ConfigNumber+1, p.CopiedConfigNumber
	if p.IsPlaced() {
		next.Voters = m.addProcesses(p.Voters)
		next.ClosedSets = []ReplicaSet{{Members: next.Voters, IsMajority: true}}
	}
	return &next
}

// canReadMajority is CanReadSet for a majority set. It needs a read quorum of continuous members, or else every
// disk that is not declared lost. Fewer current ones than a read quorum suffice only if all others are declared lost.
func canReadMajority(members []Replica, getState func(*Replica) SourceState) bool {
	continuousCount, sourceCount, awaitsMember, hasOutdatedDisk := 0, 0, false, false
	for index := range members {
		switch replica := &members[index]; getState(replica) {
		case SourceContinuous:
			continuousCount, sourceCount = continuousCount+1, sourceCount+1
		case SourceCurrent:
			sourceCount++
		case SourceOutdated:
			hasOutdatedDisk = hasOutdatedDisk || !replica.DiskLost
		case SourcePending:
			awaitsMember = true
		case SourceAbsent:
			awaitsMember = awaitsMember || !replica.DiskLost
		}
	}
	quorumSize := ReadQuorumSize(len(members))
	return continuousCount >= quorumSize || !awaitsMember && (sourceCount >= quorumSize || sourceCount > 0 && !hasOutdatedDisk)
}

// markBlockingSources returns set with an EmptyIncarnation for each of blocking.
func (m *Map) markBlockingSources(set ReplicaSet, blocking []Incarnation) ReplicaSet {
	set.Members = slices.Clone(set.Members)
	for index := range set.Members {
		if member := m.FindNode(&set.Members[index]); member != nil && slices.Contains(blocking, member.Incarnation) {
			set.Members[index].EmptyIncarnation = member.Incarnation
		}
	}
	return set
}

// ReadQuorumSize returns the fewest of voterCount replicas that intersect every majority.
func ReadQuorumSize(voterCount int) int { return voterCount - WriteQuorumSize(voterCount) + 1 }

// areMajorities reports whether the replicas that match isAvailable are a majority of the voters and of
// any next voters. Next voters provide the second zone only while all voters are in one.
func (r ZoneRule) areMajorities(p *Partition, isAvailable func(Replica) bool) bool {
	appendAvailable := func(available, replicas []Replica) []Replica {
		for _, replica := range replicas {
			if isAvailable(replica) {
				available = append(available, replica)
			}
		}
		return available
	}
	var voterBuffer, nextBuffer [ReplicaCount]Replica
	voters, next := appendAvailable(voterBuffer[:0], p.Voters), appendAvailable(nextBuffer[:0], p.Next)
	return isMajorityAcrossZones(voters, p.Voters) && (len(p.Next) == 0 || isMajorityAcrossZones(next, p.Next)) &&
		(r.SurvivesZoneLoss(voters) || r.SurvivesZoneLoss(next))
}

// isMajorityAcrossZones reports whether subset is a majority of replicas, and spans two zones if they do.
func isMajorityAcrossZones(subset, replicas []Replica) bool {
	return len(subset) >= WriteQuorumSize(len(replicas)) && (CountZones(subset) >= 2 || CountZones(replicas) < 2)
}

// HasLogContinuations reports whether a holder's file may take a form that the previous release cannot read (L17).
func (m *Map) HasLogContinuations() bool { return m.GetFormatVersion() >= replicaSetsFormatVersion }

// HasScopedEvents reports whether a credit for events can name key prefixes (N13).
func (m *Map) HasScopedEvents() bool { return m.GetFormatVersion() >= replicaSetsFormatVersion }

// HasScanFilters reports whether every voter applies the filter of a scan (R16).
func (m *Map) HasScanFilters() bool { return m.GetFormatVersion() >= replicaSetsFormatVersion }
