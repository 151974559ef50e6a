package simulator

import (
	"math/rand/v2"
	"time"
)

// event is an action at a point of simulated time.
type event struct {
	at time.Duration
	// serial orders events that have the same time.
	serial uint64
	run    func()
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

// scheduler is the simulated time and the only source of randomness of a run.
// It has its own binary heap because container/heap allocates for each event.
type scheduler struct {
	now        time.Duration
	random     *rand.Rand
	events     []event
	lastSerial uint64
}

// schedule runs action after delay.
func (s *scheduler) schedule(delay time.Duration, action func()) {
	s.lastSerial++
	s.events = append(s.events, event{s.now + delay, s.lastSerial, action})
	for child := len(s.events) - 1; child > 0; {
		parent := (child - 1) / 2
		if !s.events[child].precedes(&s.events[parent]) {
			break
		}
		s.events[child], s.events[parent] = s.events[parent], s.events[child]
		child = parent
	}
}

func (s *scheduler) hasEventBy(deadline time.Duration) bool {
	return len(s.events) > 0 && s.events[0].at <= deadline
}

// runNext advances the time to the earliest event, and runs it.
func (s *scheduler) runNext() {
	next, last := s.events[0], len(s.events)-1
	s.events[0], s.events[last] = s.events[last], event{}
	s.events = s.events[:last]
	for parent, child := 0, 1; child < last; parent, child = child, 2*child+1 {
		if child+1 < last && s.events[child+1].precedes(&s.events[child]) {
			child++
		}
		if !s.events[child].precedes(&s.events[parent]) {
			break
		}
		s.events[child], s.events[parent] = s.events[parent], s.events[child]
	}
	s.now = next.at
	next.run()
}

// drawChance returns true with the given probability.
func (s *scheduler) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration returns a uniform duration from low to high.
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawSkewedDuration returns a duration up to limit, of which each of six
// binary orders of magnitude is equally likely.
func (s *scheduler) drawSkewedDuration(limit time.Duration) time.Duration {
	high := limit >> s.random.IntN(6)
	return s.drawDuration(high/2, high)
}

// drawOne returns a uniform element of choices, which must not be empty.
func drawOne[T any](random *rand.Rand, choices ...T) T {
	return choices[random.IntN(len(choices))]
}

// drawWeighted returns an index of weights, whose sum must be positive, with a
// probability proportional to its weight.
func drawWeighted(random *rand.Rand, weights []int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	index := 0
	for remainder := random.IntN(total); remainder >= weights[index]; index++ {
		remainder -= weights[index]
	}
	return index
}

// runOnce clears *hook, and calls it unless it was nil.
func runOnce(hook *func()) {
	if action := *hook; action != nil {
		*hook = nil
		action()
	}
}
