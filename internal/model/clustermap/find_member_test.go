package clustermap

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// newMapWithGaps returns the members up to lastIncarnation, of which a random share has been expelled.
func newMapWithGaps(lastIncarnation Incarnation, expelledShare float64) *Map {
	created, random := new(Map), rand.New(rand.NewPCG(1, 2))
	for incarnation := range lastIncarnation {
		if random.Float64() >= expelledShare {
			created.Members = append(created.Members, Member{Incarnation: incarnation + 1})
		}
	}
	return created
}

func TestFindMemberFindsExactlyTheMembers(t *testing.T) {
	for _, expelledShare := range []float64{0, 0.02, 0.5, 0.98, 1} {
		searched, expected := newMapWithGaps(200, expelledShare), map[Incarnation]*Member{}
		for index := range searched.Members {
			expected[searched.Members[index].Incarnation] = &searched.Members[index]
		}
		for incarnation := range Incarnation(203) {
			require.Same(t, expected[incarnation], searched.FindMember(incarnation))
		}
	}
}

// BenchmarkFindMember has the lookups of a map's installation among 1,000 members, after a few crashes.
func BenchmarkFindMember(b *testing.B) {
	searched, random := newMapWithGaps(1000, 0.003), rand.New(rand.NewPCG(3, 4))
	for b.Loop() {
		searched.FindMember(Incarnation(random.IntN(1000)))
	}
}
