package clustermap

import "slices"

// LossRisk says whether a declaration of lost disks can lose acknowledged writes (R8). A higher one is worse.
type LossRisk uint8

const (
	// NoLoss means that enough other disks remain.
	NoLoss LossRisk = iota
	// LossIfDiskIsOld means that one restarted disk remains, which has every write unless it is undetectably old.
	LossIfDiskIsOld
	// LossPossible means that the remaining disks may lack writes even if none is old.
	LossPossible
)

// IsLostAfterDeclaration returns the DiskLost of replica, a member of set, once the disks of the named nodes are declared lost.
// That revokes the declaration of a disk that has returned, because AssessSetLoss has counted on it.
func (m *Map) IsLostAfterDeclaration(replica Replica, set []Replica, names []string) bool {
	isNamed := func(other Replica) bool { return slices.Contains(names, other.Name) && !m.IsMember(other.Incarnation) }
	isRevoked := replica.DiskLost && slices.ContainsFunc(set, isNamed) && m.predictState(&replica, nil) >= SourceCurrent
	return isNamed(replica) || replica.DiskLost && !isRevoked
}

// AssessLoss is AssessSetLoss for the worst set of p.
func (m *Map) AssessLoss(p *Partition, names []string) (risk LossRisk) {
	for _, set := range p.ListSets() {
		if set.IsMajority && len(p.BlockingSources) > 0 {
			set = m.markBlockingSources(set, p.BlockingSources)
		}
		risk = max(risk, m.AssessSetLoss(set, names))
	}
	return risk
}

// AssessSetLoss returns the risk of declaring the disks of the named nodes lost, beside those that are
// already declared or known to be empty. It counts on the disks of all other absent nodes.
func (m *Map) AssessSetLoss(set ReplicaSet, names []string) LossRisk {
	isDeclared := map[string]bool{}
	remaining := make([]Replica, 0, ReplicaCount)
	for _, replica := range set.Members {
		switch state := m.predictState(&replica, nil); {
		case slices.Contains(names, replica.Name):
			isDeclared[replica.Name] = true
		case state >= SourceCurrent || state == SourceAbsent && !replica.DiskLost:
			remaining = append(remaining, replica)
		}
	}
	switch {
	case len(isDeclared) == 0 || m.hasContinuousSources(set, isDeclared):
		return NoLoss
	case set.IsMajority && len(remaining) < ReadQuorumSize(len(set.Members)):
		return LossPossible
	case m.hasIndependentDisks(remaining):
		return NoLoss
	case len(remaining) == 0 || m.Settings.MemoryDurability && len(set.Members) >= ReplicaCount:
		return LossPossible
	default:
		return LossIfDiskIsOld
	}
}
