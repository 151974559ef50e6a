package simulator

import "github.com/roamkv/roamkv/internal/model/clustermap"

// checkTermCeiling asserts that the home terms have not outrun the time since the cluster's creation or promotion (M23, M31).
func (v *invariants) checkTermCeiling(p *process, current *clustermap.Map) {
	ceiling := max(current.Settings.FirstHomeTerm-1, current.Settings.GetOpeningTerm()) + uint64(v.cluster.now/clustermap.TermInterval)
	if term := current.FindHighestHomeTerm(); current.Settings.HasTermCeiling() && term > ceiling {
		p.failRule("M23", "has a map with the home term %d, above the ceiling %d", term, ceiling)
	}
}
