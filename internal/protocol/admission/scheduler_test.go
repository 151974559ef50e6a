package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

type testWork struct {
	slot        Slot
	name        string
	isAbandoned bool
}

func (w *testWork) GetSlot() *Slot  { return &w.slot }
func (w *testWork) IsAwaited() bool { return !w.isAbandoned }

// testScheduler records the work that it starts after a wait.
type testScheduler struct {
	*Scheduler
	started []string
}

func newTestScheduler(limit int) *testScheduler {
	config := Config{MinSlotTimeout: 30 * time.Millisecond, MaxSlotTimeout: 2 * time.Second}
	for class := range classCount {
		config.Limits[class] = limit
	}
	s := new(testScheduler)
	s.Scheduler = NewScheduler(config, s.startWork)
	return s
}

func (s *testScheduler) startWork(work Work, _ Class) {
	if !work.IsAwaited() {
		work.GetSlot().Release()
		return
	}
	s.started = append(s.started, work.(*testWork).name)
}

// submit admits one piece of work for each name, whose first byte is its peer.
func (s *testScheduler) submit(class Class, names ...string) (submitted []*testWork) {
	for _, name := range names {
		work := &testWork{name: name}
		s.Admit(work, class, Peers{clustermap.Incarnation(name[0])}, 0)
		submitted = append(submitted, work)
	}
	return submitted
}

// submitMany admits the work "0" to count-1.
func (s *testScheduler) submitMany(class Class, count int) (submitted []*testWork) {
	for index := range count {
		submitted = append(submitted, s.submit(class, strconv.Itoa(index))...)
	}
	return submitted
}

// completeHeld completes the work that holds a slot, and starts other work.
func (s *testScheduler) completeHeld(works []*testWork) {
	for _, work := range works {
		if work.slot.IsHeld() {
			work.slot.Complete(0)
		}
	}
	s.StartWaiting(0)
}

func TestWaitingWorkForOnePeerStartsTogether(t *testing.T) {
	s := newTestScheduler(2 * groupsPerWindow)
	earlier := s.submitMany(Writes, 2*groupsPerWindow)
	s.submit(Writes, "a1", "b1", "a2", "a3", "b2")

	s.completeHeld(earlier)

	require.Equal(t, []string{"a1", "a2", "b1", "b2", "a3"}, s.started)
	require.False(t, s.IsBacklogged())
	require.Empty(t, s.classes[Writes].openGroups)
}

func TestLoadsWaitInLargerGroups(t *testing.T) {
	s := newTestScheduler(groupsPerWindow)
	earlier := s.submitMany(Loads, groupsPerWindow)
	s.submit(Loads, "a1", "b1", "a2", "a3", "a4", "a5", "b2")

	s.completeHeld(earlier)

	require.Equal(t, []string{"a1", "a2", "a3", "a4", "b1", "b2", "a5"}, s.started)
}

func TestEachClassStartsWhileAllOthersAreBacklogged(t *testing.T) {
	for class := range classCount {
		s := newTestScheduler(8)
		for other := range classCount {
			if other != class {
				s.submitMany(other, 100)
			}
		}

		work := s.submit(class, "work")[0]
		if class == Acquires {
			// Their own next stage is full, and its progress admits them.
			require.False(t, work.slot.IsHeld())
			for now := time.Second; s.CountWaiting(Loads) >= 8*successorQueueFactor; now += 2 * time.Second {
				s.ExpireSlots(now)
				s.StartWaiting(now)
			}
		}
		require.True(t, work.slot.IsHeld(), "class %d", class)
	}
}

func TestLongRoundTripLetsOneWindowOfLoadsWait(t *testing.T) {
	const limit, growth = 8, 16
	s := newTestScheduler(limit)
	s.distance.maxGrowth, s.distance.roundTrip = growth, growth*baseRoundTrip
	s.submitMany(Loads, 2*limit*growth-1)
	require.Equal(t, limit*growth, s.CountFreeSlots(Acquires))

	s.submit(Loads, "last")
	require.Zero(t, s.CountFreeSlots(Acquires))
}

func TestWindowOfAcquiresWidensOnlyDuringBacklogOfWrites(t *testing.T) {
	s := newTestScheduler(1024)
	acquires := &s.classes[Acquires]
	acquires.limit, acquires.promptLatency = 256, 8*targetLatency
	s.classes[Writes].promptLatency = 4 * targetLatency
	s.submitMany(Writes, 256)
	require.Equal(t, 128, s.CountFreeSlots(Acquires))

	s.submit(Writes, "waiting")
	require.Equal(t, 512, s.CountFreeSlots(Acquires))

	acquires.medianTimeout = 2 * targetLatency * timeoutMargin
	require.Equal(t, 128, s.CountFreeSlots(Acquires))
}

func TestReleasedWorkLeavesItsQueue(t *testing.T) {
	s := newTestScheduler(1)
	works := s.submit(Writes, "first", "released", "last")

	works[1].slot.Release()
	s.completeHeld(works)

	require.Equal(t, []string{"last"}, s.started)
}

func TestMovedSlotKeepsItsStartTime(t *testing.T) {
	s := newTestScheduler(2)
	var lookup, commit, later Slot
	s.Hold(&lookup, Acquires, 0)
	s.Hold(&later, Acquires, time.Millisecond)
	lookup.MoveTo(&commit)
	require.Zero(t, s.CountFreeSlots(Acquires))

	s.ExpireSlots(s.config.MinSlotTimeout)

	require.False(t, lookup.IsHeld() || commit.IsHeld())
	require.Equal(t, 1, s.CountFreeSlots(Acquires))
}

func TestUnblockedWorkStartsFirst(t *testing.T) {
	s := newTestScheduler(1)
	works := s.submit(Writes, "held", "queued")
	for index, name := range []string{"congested", "unblocked"} {
		s.Block(&testWork{name: name}, Writes, Peers{clustermap.Incarnation(index)})
	}

	s.Unblock(func(_ Work, _ Class, peers Peers) bool { return peers[0] == 0 })
	s.completeHeld(works)

	require.Equal(t, []string{"unblocked"}, s.started)
}

func TestWindowNarrowsWhileWorkIsSlow(t *testing.T) {
	var w window
	w.initialize(Writes, 512, new(distance))
	for _, phase := range []struct {
		latency       time.Duration
		expectedLimit int
	}{{4 * targetLatency, 128}, {time.Minute, 64}, {time.Millisecond, 512}} {
		for range 300 {
			w.recordLatency(phase.latency)
			w.recordLatency(phase.latency)
			w.recordLatency(time.Hour)
		}
		require.InEpsilon(t, phase.expectedLimit, w.getLimit(), 0.15)
	}
}

// B23: the latency of a saturated node does not depend on its windows.
func TestBusyShardNarrowsOnlyForShortTimeouts(t *testing.T) {
	const limit = 512
	s := newTestScheduler(limit)
	s.classes[Commits].promptLatency = 8 * targetLatency
	require.Equal(t, limit/8, s.CountFreeSlots(Commits))

	s.SetBusy(true)
	require.Equal(t, limit, s.CountFreeSlots(Commits))

	s.classes[Commits].recordTimeout(4 * targetLatency * timeoutMargin)
	require.InEpsilon(t, limit/2, s.CountFreeSlots(Commits), 0.1)
}

func TestWindowNarrowsForShortTimeouts(t *testing.T) {
	var w window
	w.initialize(Acquires, 512, new(distance))
	for range 300 {
		w.recordLatency(200 * time.Millisecond)
	}
	require.Equal(t, 512, w.getLimit())

	w.recordTimeout(250 * time.Millisecond)

	require.InEpsilon(t, 128, w.getLimit(), 0.15)
}
