package workload

import (
	"math"
	"math/rand/v2"

	"github.com/roamkv/roamkv/internal/bench/history"
)

// Zipf is the popularity of devices by rank, from 0. It integrates the density
// x^-exponent over [rank+0.5, rank+1.5), so it needs no table, and unlike
// rand.Zipf it allows exponents of 1 and below.
type Zipf struct {
	rankCount     int
	power         float64
	offset, total float64
}

// NewZipf returns the distribution over rankCount ranks.
func NewZipf(rankCount int, exponent float64) Zipf {
	zipf := Zipf{rankCount: rankCount, power: 1 - exponent}
	zipf.offset = zipf.integrate(0.5)
	zipf.total = zipf.integrate(float64(rankCount)+0.5) - zipf.offset
	return zipf
}

func (z Zipf) integrate(x float64) float64 {
	if z.power == 0 {
		return math.Log(x)
	}
	return math.Expm1(z.power*math.Log(x)) / z.power
}

// GetProbability returns the probability of rank.
func (z Zipf) GetProbability(rank uint32) float64 {
	return (z.integrate(float64(rank)+1.5) - z.integrate(float64(rank)+0.5)) / z.total
}

// DrawRank returns a random rank.
func (z Zipf) DrawRank(random *rand.Rand) uint32 {
	logarithm := z.offset + random.Float64()*z.total
	if z.power != 0 {
		logarithm = math.Log1p(logarithm*z.power) / z.power
	}
	return uint32(min(max(math.Exp(logarithm)-0.5, 0), float64(z.rankCount-1)))
}

// DrawKind returns a random read or write, according to write_fraction and write_mix.
func (w *Workload) DrawKind(random *rand.Rand) history.Kind {
	if random.Float64() >= w.WriteFraction {
		return history.KindRead
	}
	return w.DrawWriteKind(random)
}

// DrawWriteKind returns a random kind of write, according to write_mix.
func (w *Workload) DrawWriteKind(random *rand.Rand) history.Kind {
	mix := w.WriteMix
	switch point := random.Float64() * (mix.Update + mix.Increment + mix.Lock); {
	case point < mix.Update:
		return history.KindUpdate
	case point < mix.Update+mix.Increment:
		return history.KindIncrement
	default:
		return history.KindLock
	}
}
