package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// closeScenario is one call of CloseTime in a cluster of two members.
type closeScenario struct {
	poller   *Poller
	now      clock.Instant
	timeline *presence.Timeline
	asked    []clustermap.Incarnation
	closures []Closure
	err      error
}

func (s *closeScenario) Now() clock.Instant              { return s.now }
func (s *closeScenario) GetTimeline() *presence.Timeline { return s.timeline }

func (s *closeScenario) Send(to clustermap.Incarnation, _ wire.Lane, _ wire.Message) {
	s.asked = append(s.asked, to)
}

func makeMap(memberCount int) *clustermap.Map {
	made := clustermap.New(clustermap.Settings{PartitionCount: 1, FormatVersion: wire.Version})
	made.Epoch = uint64(memberCount)
	for range memberCount {
		made.LastIncarnation++
		made.Members = append(made.Members, clustermap.Member{Incarnation: made.LastIncarnation})
	}
	return made
}

func (s *closeScenario) confirmMap(confirmed *clustermap.Map) {
	s.timeline = presence.NewTimeline(time.Minute).WithMap(confirmed).WithGrant(presence.Grant{Epoch: confirmed.Epoch, Time: s.now.UnixMilli()})
}

func startClose() *closeScenario {
	s := &closeScenario{now: clock.Instant{Cluster: time.Hour}}
	s.confirmMap(makeMap(2))
	s.poller = NewPoller(makeMap(2), s)
	s.poller.CloseTime(time.Second, func(closure Closure, err error) { s.closures, s.err = append(s.closures, closure), err })
	return s
}

func (s *closeScenario) advanceTime(duration time.Duration) {
	s.now = s.now.Add(duration)
	s.poller.Tick()
}

func TestCloseRepeatsRequestUntilEveryMemberHasClosed(t *testing.T) {
	s := startClose()
	s.poller.HandleReply(1, &Reply{ID: 1})
	s.poller.HandleReply(2, &Reply{ID: 1, IsPending: true})
	s.advanceTime(minRetryInterval)
	require.Equal(t, []clustermap.Incarnation{1, 2, 2}, s.asked)
	require.Empty(t, s.closures)

	s.poller.HandleReply(2, &Reply{ID: 1})
	lease := makeMap(2).Settings.GetParameters().LeaseDuration
	require.Equal(t, []Closure{{Time: time.Hour.Milliseconds(), LastIncarnation: 2, JoinFloor: (time.Hour - lease).Milliseconds()}}, s.closures)
}

// F2: the grant says nothing about when the third member joined.
func TestRaceGrantIsOfLaterMapThanClose(t *testing.T) {
	s := startClose()
	s.confirmMap(makeMap(3))
	s.poller.HandleReply(1, &Reply{ID: 1})
	s.poller.HandleReply(2, &Reply{ID: 1})
	s.poller.InstallMap(makeMap(3))
	require.Empty(t, s.closures)

	s.poller.HandleReply(3, &Reply{ID: 1})
	require.EqualValues(t, 3, s.closures[0].LastIncarnation)
}

// F5: a voter's answer says nothing about the writes of a closed set that it was not in.
func TestSurveySkipsPartitionOnlyIfVoterHasEveryWrite(t *testing.T) {
	for closedMember, isSkipped := range map[clustermap.Incarnation]bool{1: true, 3: false} {
		surveyed := makeMap(3)
		surveyed.Partitions[0] = &clustermap.Partition{
			HasSets: true, Voters: []clustermap.Replica{{Incarnation: 1}, {Incarnation: 2}},
			ClosedSets: []clustermap.ReplicaSet{{Members: []clustermap.Replica{{Incarnation: closedMember}}}},
		}
		var results []bool
		poller := NewPoller(surveyed, new(closeScenario))
		poller.Survey(Range{End: 1}, 0, func(unchanged clustermap.PartitionSet) { results = append(results, unchanged.Contains(0)) })
		for _, voter := range surveyed.Partitions[0].Voters {
			poller.HandleReply(voter.Incarnation, &Reply{ID: 1, Unchanged: clustermap.MakePartitionSet([]clustermap.PartitionID{0})})
		}
		require.Equal(t, []bool{isSkipped}, results, "the closed set has member %d", closedMember)
	}
}

func TestCloseFailsAtTimeoutAndAtReset(t *testing.T) {
	late, reset, resetMap := startClose(), startClose(), makeMap(2)
	late.advanceTime(time.Second)
	require.ErrorIs(t, late.err, errCloseIncomplete)

	resetMap.Settings.FeedResetEpoch = resetMap.Epoch
	reset.poller.InstallMap(resetMap)
	require.ErrorIs(t, reset.err, errCloseIncomplete)
}

// F2: the reader's node has counted a pause that cluster time has missed.
func TestTimeFarAheadIsNotClosed(t *testing.T) {
	request := CloseRequest{Time: clustermap.WriteTimeBaseStep + time.Hour.Milliseconds()}
	require.True(t, request.IsFarAhead(clock.Instant{Cluster: time.Hour - time.Minute}))
	require.False(t, request.IsFarAhead(clock.Instant{Cluster: time.Hour - time.Second}))
	require.False(t, request.IsFarAhead(clock.Instant{}), "a member without an estimate must not stop the feed")
}
