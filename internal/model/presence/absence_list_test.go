package presence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restart returns the timeline of a process that starts now.
func (o *observer) restart() *Timeline {
	return NewTimeline(time.Duration(maxGap) * time.Millisecond).WithMap(o.newest).WithGrant(Grant{o.newest.Epoch, o.now, 1})
}

func TestMergedAbsenceStartsNoEarlierThanEitherKnows(t *testing.T) {
	o := newObserver(t)
	later := o.join(0)
	o.renew()
	o.expel(holder)
	firstRemovedAt := o.renew()
	o.expel(later)
	secondRemovedAt := o.renew()
	o.renew()
	restarted := o.restart()
	require.False(t, restarted.HasAllAbsences())

	for _, merged := range []*Timeline{restarted.WithAbsences(o.ListAbsences()), o.WithAbsences(restarted.ListAbsences())} {
		require.True(t, merged.HasAllAbsences())
		require.Equal(t, firstRemovedAt, merged.GetAbsentSince(holder, 0))
		require.Equal(t, secondRemovedAt, merged.GetAbsentSince(later, 0))
	}
	require.Equal(t, o.now, restarted.GetAbsentSince(holder, 0), "a timeline is immutable")
}

func TestAbsencesOfAnotherEpochAreIgnored(t *testing.T) {
	o := newObserver(t)
	o.expel(holder)
	o.renew()
	outdated := o.ListAbsences()
	o.expel(o.join(holder))
	removedAt := o.renew()

	require.Equal(t, removedAt, o.restart().WithAbsences(outdated).GetAbsentSince(holder, 0))
}

func TestAbsencesAfterStepOfTimeAreIgnored(t *testing.T) {
	o := newObserver(t)
	o.expel(holder)
	removedAt := o.renew()
	restarted := o.restart()
	o.now -= 100 * maxGap
	o.renew()

	require.Equal(t, removedAt, restarted.WithAbsences(o.ListAbsences()).GetAbsentSince(holder, 0))
}

func TestRestartedProcessLearnsWhichPartitionHadOutage(t *testing.T) {
	o := newObserver(t)
	o.expel(holder)
	removedAt := o.renew()
	o.expel(4, 5)
	o.renew()
	o.setVoters(1, 1, 2, 3)
	recoveredAt := o.renew()
	o.renew()
	restarted := NewTimeline(time.Duration(maxGap) * time.Millisecond).WithMap(o.newest).WithGrant(Grant{o.newest.Epoch, o.now, recoveredAt})

	merged := restarted.WithAbsences(o.ListAbsences())

	require.Equal(t, removedAt, merged.GetAbsentSince(holder, 0))
	require.Equal(t, recoveredAt, merged.GetAbsentSince(holder, 1))
}
