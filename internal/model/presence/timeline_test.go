package presence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The members 1 to 3 are the voters of partition 0, and 3 to 5 those of partition 1.
const (
	holder clustermap.Incarnation = 6
	maxGap int64                  = 2000
)

// observer is a process that follows the maps and grants of a cluster.
type observer struct {
	*Timeline
	t      *testing.T
	newest *clustermap.Map
	now    int64
}

func newObserver(t *testing.T) *observer {
	o := &observer{NewTimeline(time.Duration(maxGap) * time.Millisecond), t, clustermap.New(clustermap.Settings{PartitionCount: 2}), 1_000_000}
	for range holder {
		o.join(0)
	}
	o.setVoters(0, 1, 2, 3)
	o.setVoters(1, 3, 4, 5)
	o.renew()
	return o
}

func (o *observer) commit(delta clustermap.Delta) {
	var err error
	delta.BaseEpoch = o.newest.Epoch
	o.newest, err = o.newest.Apply(&delta)
	require.NoError(o.t, err)
}

func (o *observer) join(process clustermap.Incarnation) clustermap.Incarnation {
	o.commit(clustermap.Delta{Members: []clustermap.Member{{Incarnation: o.newest.LastIncarnation + 1, Process: process}}})
	return o.newest.LastIncarnation
}

func (o *observer) expel(members ...clustermap.Incarnation) {
	o.commit(clustermap.Delta{Removed: members})
}

func (o *observer) changeMembers(count int, change func(*clustermap.Member)) {
	for _, member := range o.newest.Members[:count] {
		change(&member)
		o.commit(clustermap.Delta{Members: []clustermap.Member{member}})
	}
}

func (o *observer) setVoters(id clustermap.PartitionID, voters ...clustermap.Incarnation) {
	partition := clustermap.Partition{Home: 3}
	for _, voter := range voters {
		partition.Voters = append(partition.Voters, clustermap.Replica{Incarnation: voter})
	}
	o.commit(clustermap.Delta{Partitions: []clustermap.PartitionChange{{ID: id, Partition: partition}}})
}

func (o *observer) installMap() { o.Timeline = o.WithMap(o.newest) }

func (o *observer) receiveGrant(availableSince int64) int64 {
	o.now += 100
	o.Timeline = o.WithGrant(Grant{o.newest.Epoch, o.now, availableSince})
	return o.now
}

// renew installs the newest map, and returns the time of a grant that confirms it.
func (o *observer) renew() int64 {
	o.installMap()
	return o.receiveGrant(Never)
}

func TestAbsenceLastsFromConfirmedRemovalToRejoin(t *testing.T) {
	o := newObserver(t)
	require.Equal(t, Never, o.GetAbsentSince(holder+1, 0), "a process of a newer map is not absent")
	o.expel(holder)
	o.installMap()
	require.Equal(t, Never, o.GetAbsentSince(holder, 0))

	unconfirmed := o.Timeline
	removedAt := o.renew()
	o.join(0)
	o.renew()
	require.Equal(t, removedAt, o.GetAbsentSince(holder, 0))
	require.Equal(t, unconfirmed.GetRevision()+1, o.GetRevision())
	require.Equal(t, Never, unconfirmed.GetAbsentSince(holder, 0), "a timeline is immutable")

	rejoined := o.join(holder)
	o.installMap()
	require.Equal(t, Never, o.GetAbsentSince(holder, 0))
	o.expel(rejoined)
	require.Equal(t, o.renew(), o.GetAbsentSince(holder, 0))
}

func TestRaceRejoinIsNotInstalledWhenLimitPasses(t *testing.T) {
	o := newObserver(t)
	o.expel(holder)
	removedAt := o.renew()
	o.join(holder)
	o.receiveGrant(Never)

	require.Equal(t, removedAt, o.GetConfirmedTime())
}

func TestRaceMapBetweenTwoAbsencesIsSkipped(t *testing.T) {
	o := newObserver(t)
	o.expel(holder)
	o.renew()
	o.expel(o.join(holder))

	require.Equal(t, o.renew(), o.GetAbsentSince(holder, 0))
}

func TestRaceObserverRestartsDuringAbsence(t *testing.T) {
	o := newObserver(t)
	o.expel(holder)
	availableSince := o.GetClusterAvailableSince(o.renew())
	o.Timeline = NewTimeline(time.Duration(maxGap) * time.Millisecond)
	o.installMap()

	require.Equal(t, o.receiveGrant(availableSince), o.GetAbsentSince(holder, 0))
	require.Equal(t, availableSince, o.GetAvailableSince(0), "the restart of one node is no outage")
}

func TestForgottenAbsenceStartsNoEarlier(t *testing.T) {
	o := newObserver(t)
	removedAt := map[clustermap.Incarnation]int64{}
	for range maxAbsences + 10 {
		process := o.join(0)
		o.installMap()
		o.expel(process)
		removedAt[process] = o.renew()
	}

	require.Len(t, o.absences.byID, maxAbsences)
	for process, expected := range removedAt {
		require.Equal(t, max(expected, removedAt[holder+10]), o.GetAbsentSince(process, 0))
	}
}

// K1182.
func TestForgottenAbsenceKeepsItsStartThroughLaterDepartures(t *testing.T) {
	const maxCount = 4
	starts := startTimes[clustermap.Incarnation]{byID: map[clustermap.Incarnation]int64{}, others: 1}
	for process := clustermap.Incarnation(1); process < 3*maxCount*rangeLength; process++ {
		starts.byID[process] = int64(process)
		starts.forgetOldest(maxCount)
		var listed startTimes[clustermap.Incarnation]
		require.NoError(t, wire.Decode(wire.Append(nil, &starts), &listed))
		merged := startTimes[clustermap.Incarnation]{others: int64(process)}.merge(listed)

		require.LessOrEqual(t, max(len(merged.byID), len(merged.byRange)), maxCount)
		for absent := clustermap.Incarnation(1); absent <= process; absent++ {
			start := clustermap.Incarnation(merged.getStart(absent))
			if isKept := process-absent < (maxCount-1)*rangeLength; start < absent || isKept && start >= absent+rangeLength {
				require.FailNow(t, "wrong start", "process %d has the start %d after %d departures", absent, start, process)
			}
		}
	}
}

func TestGapIsOutageUnlessLeaderKnowsBetter(t *testing.T) {
	o := newObserver(t)
	startedAt := o.now
	o.expel(holder)
	removedAt := o.renew()
	o.now += maxGap
	o.receiveGrant(startedAt)
	require.Equal(t, removedAt, o.GetAbsentSince(holder, 0))

	o.now += maxGap + 1
	require.Equal(t, Never, o.GetClusterAvailableSince(o.now))
	require.Equal(t, o.renew(), o.GetAbsentSince(holder, 0))
}

func TestOutageOfPartitionAffectsNoOther(t *testing.T) {
	for name, startOutage := range map[string]func(*observer){
		"two voters are expelled": func(o *observer) { o.expel(1, 2) },
		"two disks fail": func(o *observer) {
			o.changeMembers(2, func(member *clustermap.Member) { member.Demotion = clustermap.FailedDisk })
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newObserver(t)
			startedAt := o.now
			startOutage(o)
			o.renew()
			require.Equal(t, Never, o.GetAvailableSince(0))
			require.Equal(t, Never, o.GetClusterAvailableSince(o.now))

			o.setVoters(0, 3, 4)
			recoveredAt := o.renew()
			require.Equal(t, recoveredAt, o.GetClusterAvailableSince(o.renew()))
			require.Equal(t, recoveredAt, o.GetAvailableSince(0))
			require.Equal(t, startedAt, o.GetAvailableSince(1))
		})
	}
}

func TestDrainOfAllMembersIsOutage(t *testing.T) {
	o := newObserver(t)
	startedAt, drain := o.now, func(member *clustermap.Member) { member.Draining = true }
	o.changeMembers(len(o.newest.Members)-1, drain)
	o.renew()
	require.Equal(t, startedAt, o.GetAvailableSince(0))

	o.changeMembers(len(o.newest.Members), drain)
	o.renew()
	require.Equal(t, Never, o.GetAvailableSince(0))
}

func TestBackwardStepOfClusterTimeRestartsAbsences(t *testing.T) {
	o := newObserver(t)
	o.expel(holder)
	o.renew()
	o.now /= 2

	require.Equal(t, o.renew(), o.GetAbsentSince(holder, 0))
}
