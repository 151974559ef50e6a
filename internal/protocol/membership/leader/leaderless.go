package leader

// This file is the leader's side of R25.

// recordLeaderlessEpoch takes that field of a join or a renewal. A later epoch than the map's is from a log that was lost (M6).
func (l *Leader) recordLeaderlessEpoch(epoch uint64) {
	if epoch <= l.getMap().Epoch {
		l.leaderlessEpoch = max(l.leaderlessEpoch, epoch)
	}
}

// awaitsFirstRenewals reports whether a member that ran without a leader may have yet to say so. A restarted
// voter must not join before that, or readers would trust its disk.
func (l *Leader) awaitsFirstRenewals() bool {
	if l.getTableTime() >= l.getLeaseDuration() {
		return false
	}
	silentCount, memberCount := 0, 0
	for member := range l.getMap().ListStableMembers() {
		if entry := l.leases.members[member.Incarnation]; !entry.hasRenewed && !entry.awaitsFirstRenewal {
			silentCount++
		}
		memberCount++
	}
	return 2*silentCount >= max(memberCount, 1)
}
