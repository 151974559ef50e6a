package worker

import (
	"math/bits"
	"math/rand/v2"

	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/support/prefetch"
)

// population is the set of devices connected to one node. It draws a device in
// proportion to its popularity, and adds or removes one, in constant time.
//
// Devices whose ranks have the same bit length share a group, and get arrivals
// at the rate of its most popular rank. Each device then accepts only its own
// share of those, which leaves an exact Poisson process (thinning).
type population struct {
	zipf     workload.Zipf
	sessions map[uint32]*session
	groups   []group
}

type group struct {
	maxProbability float64
	members        []*session
	// acceptances has the share of the arrivals that each of members accepts. A rejected arrival thus reads no session.
	acceptances []float32
}

func getGroupIndex(rank uint32) int { return bits.Len32(rank+1) - 1 }

func newPopulation(load *workload.Workload) *population {
	p := &population{
		zipf:     workload.NewZipf(load.Records, load.ZipfExponent),
		sessions: make(map[uint32]*session),
		groups:   make([]group, getGroupIndex(uint32(load.Records-1))+1),
	}
	for index := range p.groups {
		p.groups[index].maxProbability = p.zipf.GetProbability(1<<index - 1)
	}
	return p
}

func (p *population) add(added *session, rank uint32) {
	groupIndex := getGroupIndex(rank)
	group := &p.groups[groupIndex]
	added.groupIndex, added.memberIndex = uint8(groupIndex), int32(len(group.members))
	group.acceptances = append(group.acceptances, float32(p.zipf.GetProbability(rank)/group.maxProbability))
	group.members = append(group.members, added)
	p.sessions[added.key] = added
}

// remove returns the session of key, or nil if it belonged to an earlier process.
func (p *population) remove(key uint32) *session {
	removed := p.sessions[key]
	delete(p.sessions, key)
	if removed == nil || removed.memberIndex < 0 {
		return removed
	}
	group := &p.groups[removed.groupIndex]
	lastIndex := len(group.members) - 1
	last := group.members[lastIndex]
	last.memberIndex, group.members[removed.memberIndex] = removed.memberIndex, last
	group.members[lastIndex] = nil
	group.acceptances[removed.memberIndex] = group.acceptances[lastIndex]
	group.members, group.acceptances = group.members[:lastIndex], group.acceptances[:lastIndex]
	return removed
}

// deactivateAll excludes the present devices from draws. They can still be removed.
func (p *population) deactivateAll() {
	for index := range p.groups {
		for _, member := range p.groups[index].members {
			member.memberIndex = -1
		}
		p.groups[index].members, p.groups[index].acceptances = nil, nil
	}
}

// getWeight returns the share of the cluster's arrivals that drawSession needs.
func (p *population) getWeight() (weight float64) {
	for index := range p.groups {
		weight += p.groups[index].getWeight()
	}
	return weight
}

func (g *group) getWeight() float64 { return g.maxProbability * float64(len(g.members)) }

// drawSession returns the device that an arrival belongs to, or nil if the
// arrival is thinned out. point is uniform between 0 and getWeight().
func (p *population) drawSession(random *rand.Rand, point float64) *session {
	// The last groups are the heaviest unless the exponent exceeds 1.
	for index := len(p.groups) - 1; index >= 0; index-- {
		group := &p.groups[index]
		if point -= group.getWeight(); point >= 0 {
			continue
		}
		if drawn := random.IntN(len(group.members)); random.Float32() < group.acceptances[drawn] {
			prefetch.Object(group.members[drawn])
			return group.members[drawn]
		}
		break
	}
	return nil
}
