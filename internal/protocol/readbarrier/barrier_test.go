package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const owner = clustermap.Incarnation(1)

// fixture is the Barrier of owner, whose clock advances only in tick.
type fixture struct {
	*Barrier
	now  time.Duration
	sent map[clustermap.Incarnation][]Exchange
}

func (f *fixture) Now() clock.Instant { return clock.Instant{Monotonic: f.now} }

func (f *fixture) SendExchange(to clustermap.Incarnation, message *Exchange) {
	f.sent[to] = append(f.sent[to], *message)
}

func listReplicas(incarnations []clustermap.Incarnation) (replicas []clustermap.Replica) {
	for _, incarnation := range incarnations {
		replicas = append(replicas, clustermap.Replica{Incarnation: incarnation})
	}
	return replicas
}

// newMap has nine members, and one partition for each of sets.
func newMap(sets ...[]clustermap.Incarnation) *clustermap.Map {
	created := &clustermap.Map{Settings: clustermap.Settings{FormatVersion: wire.Version}}
	for incarnation := range clustermap.Incarnation(9) {
		created.Members = append(created.Members, clustermap.Member{Incarnation: incarnation + 1})
	}
	for _, set := range sets {
		created.Partitions = append(created.Partitions, &clustermap.Partition{HasSets: true, Voters: listReplicas(set)})
	}
	return created
}

func makeSet(members ...clustermap.Incarnation) []clustermap.Incarnation { return members }

func newFixture(first *clustermap.Map) *fixture {
	f := &fixture{sent: map[clustermap.Incarnation][]Exchange{}}
	f.Barrier = New(f)
	f.InstallMap(first, owner)
	return f
}

// joinAndSend is JoinRound as the node calls it.
func (f *fixture) joinAndSend(partition clustermap.PartitionID, ticket Ticket) Round {
	defer f.SendRequests(RequestSpacing)
	return f.JoinRound(partition, ticket)
}

// echoRequests answers the oldest request to each of witnesses.
func (f *fixture) echoRequests(witnesses ...clustermap.Incarnation) {
	for _, from := range witnesses {
		request := f.sent[from][0].Request
		f.sent[from] = f.sent[from][1:]
		f.Receive(from, &Exchange{Echo: request})
	}
}

func (f *fixture) tick(elapsed time.Duration) {
	f.now += elapsed
	f.Tick()
}

func (f *fixture) isConfirmed(partition clustermap.PartitionID, ticket Ticket) bool {
	return f.GetQuorums().IsConfirmed(partition, ticket)
}

func hasEnded(round Round) bool {
	select {
	case <-round:
		return true
	default:
		return false
	}
}

func TestReadsShareTheRequestThatFollowsThem(t *testing.T) {
	f := newFixture(newMap(makeSet(owner, 2, 3)))
	first := f.TakeTicket()
	firstRound := f.joinAndSend(0, first)
	second := f.TakeTicket()
	secondRound := f.joinAndSend(0, second)
	require.Equal(t, secondRound, f.joinAndSend(0, f.TakeTicket()))
	require.Len(t, f.sent[2], 1)
	require.Empty(t, f.sent[owner])

	f.echoRequests(2)
	require.False(t, f.isConfirmed(0, first) || hasEnded(firstRound))
	f.echoRequests(3)
	require.True(t, f.isConfirmed(0, first) && hasEnded(firstRound))
	require.False(t, f.isConfirmed(0, second) || hasEnded(secondRound))
	require.False(t, f.isConfirmed(0, f.TakeTicket()))

	f.echoRequests(2, 3)
	require.True(t, f.isConfirmed(0, second) && hasEnded(secondRound))
	require.False(t, f.isConfirmed(0, f.TakeTicket()))
	require.Empty(t, f.sent[2])
}

func TestLongRoundTripHasSeveralRequestsInFlight(t *testing.T) {
	f := newFixture(newMap(makeSet(2)))
	for range 10 {
		f.joinAndSend(0, f.TakeTicket())
		f.now += RequestSpacing / 2
	}
	require.Len(t, f.sent[2], 5)
	require.True(t, f.HasUnsentRequests())

	f.SendRequests(RequestSpacing)

	require.Len(t, f.sent[2], 6)
	require.False(t, f.HasUnsentRequests())
}

func TestRequestRidesOnEcho(t *testing.T) {
	f := newFixture(newMap(makeSet(owner, 2)))
	f.joinAndSend(0, f.TakeTicket())
	ticket := f.TakeTicket()
	f.joinAndSend(0, ticket)

	f.Receive(2, &Exchange{Request: 77})
	f.Receive(9, &Exchange{Request: 88})

	require.Equal(t, []Exchange{{Request: 1}, {Request: ticket, Echo: 77}}, f.sent[2])
	require.Equal(t, []Exchange{{Echo: 88}}, f.sent[9])
	f.echoRequests(2)
	require.False(t, f.isConfirmed(0, ticket), "the echo is that of the first request")
}

func TestOnlyVoterAsksItself(t *testing.T) {
	f := newFixture(newMap(makeSet(owner)))
	ticket := f.TakeTicket()
	f.joinAndSend(0, ticket)
	require.False(t, f.isConfirmed(0, ticket))

	f.echoRequests(owner)

	require.True(t, f.isConfirmed(0, ticket))
}

func TestLateWitnessDelaysOnlyItsPartitions(t *testing.T) {
	f := newFixture(newMap(makeSet(2, 3, 4), makeSet(4, 5, 6)))
	ticket := f.TakeTicket()
	blockedRound := f.joinAndSend(0, ticket)
	f.joinAndSend(1, ticket)
	f.echoRequests(3, 4, 5, 6)
	require.True(t, f.isConfirmed(1, ticket))

	f.tick(minTimeout)
	require.True(t, hasEnded(blockedRound))
	require.False(t, f.isConfirmed(0, ticket))
	require.Nil(t, f.joinAndSend(0, f.TakeTicket()))
	require.NotNil(t, f.joinAndSend(1, f.TakeTicket()))

	f.sent[2] = f.sent[2][1:] // The first request was lost.
	f.echoRequests(2)
	require.True(t, f.isConfirmed(0, ticket))
	require.NotNil(t, f.joinAndSend(0, f.TakeTicket()))
}

func TestLateRoundEndsWithItsAnswerOrAfterMaxRoundTime(t *testing.T) {
	f := newFixture(newMap(makeSet(2)))
	ticket := f.TakeTicket()
	f.joinAndSend(0, ticket)
	f.tick(minTimeout)
	require.Nil(t, f.JoinRound(0, ticket))

	round := f.JoinLateRound(0, ticket)
	f.tick(MaxRoundTime / 2)
	require.False(t, hasEnded(round))
	f.echoRequests(2)
	require.True(t, hasEnded(round) && f.isConfirmed(0, ticket))

	ticket = f.TakeTicket()
	round = f.JoinLateRound(0, ticket)
	require.NotNil(t, round)
	f.tick(MaxRoundTime)
	require.True(t, hasEnded(round))
	require.False(t, f.isConfirmed(0, ticket))
	require.Nil(t, f.JoinLateRound(0, ticket))
}

func TestWitnessWithSteadyBacklogIsLate(t *testing.T) {
	f := newFixture(newMap(makeSet(2)))
	for step := 0; f.joinAndSend(0, f.TakeTicket()) != nil; step++ {
		require.Less(t, f.now, 2*MaxRoundTime+time.Second)
		if f.tick(time.Millisecond); step%2 == 1 {
			f.echoRequests(2)
		}
	}
}

func TestRequestsToLateWitnessBackOff(t *testing.T) {
	f := newFixture(newMap(makeSet(2)))
	f.joinAndSend(0, f.TakeTicket())

	for range 1000 {
		f.tick(10 * time.Millisecond)
	}

	require.InDelta(t, int(f.now/maxRetryInterval), len(f.sent[2]), 5)
}

func TestNewMapSelectsOtherWitnesses(t *testing.T) {
	f := newFixture(newMap(makeSet(2, 3), makeSet(4, 5)))
	earlier, ticket := f.GetQuorums(), f.TakeTicket()
	round := f.joinAndSend(0, ticket)

	f.InstallMap(newMap(makeSet(4, 5), makeSet(2, 3)), owner)
	require.True(t, hasEnded(round))
	f.echoRequests(2, 3)

	require.False(t, earlier.IsConfirmed(0, ticket), "the echoes may be from the later map")
	require.False(t, f.isConfirmed(0, ticket))
	require.True(t, f.isConfirmed(1, ticket))
}

func TestEchoesDoNotOutlastIncarnation(t *testing.T) {
	f := newFixture(newMap(makeSet(2, 3)))
	ticket := f.TakeTicket()
	f.joinAndSend(0, ticket)
	f.echoRequests(2, 3)

	f.InstallMap(newMap(makeSet(2, 3)), 9)

	require.False(t, f.isConfirmed(0, ticket))
}

func TestOnlyOpenLogConfirms(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		listed := newMap(makeSet(4, 5, 6))
		listed.Logs = []clustermap.Log{{ID: clustermap.LogID{Owner: owner}, Holders: listReplicas(makeSet(owner, 2, 3)), IsClosed: isClosed}}
		f := newFixture(listed)

		f.joinAndSend(0, f.TakeTicket())

		require.Equal(t, isClosed, len(f.sent[2]) == 0)
		require.Equal(t, isClosed, len(f.sent[4]) == 1)
	}
}

func TestFormat5HasNoBarrier(t *testing.T) {
	previousFormat, unconverted := newMap(makeSet(2, 3, 4)), newMap(makeSet(2, 3, 4))
	previousFormat.Settings.FormatVersion, unconverted.Partitions[0].HasSets = 5, false
	for _, listed := range []*clustermap.Map{previousFormat, unconverted} {
		_, isCovered := newFixture(listed).GetQuorums().FindPartition("key")
		require.False(t, isCovered)
	}
}

func TestQueueKeepsConfirmationsOfBlockedPartition(t *testing.T) {
	f, queue := newFixture(newMap(makeSet(2), makeSet(3))), Queue{}
	blocked, confirmed := Confirmation{"a", 1, f.TakeTicket()}, Confirmation{"b", 2, f.TakeTicket()}
	queue.AddConfirmation(0, blocked)
	queue.AddConfirmation(1, confirmed)
	queue.RepeatRequests(f.Barrier)
	f.SendRequests(RequestSpacing)
	later := Confirmation{"c", 3, f.TakeTicket()}
	queue.AddConfirmation(1, later)

	f.echoRequests(3)
	require.Equal(t, []Confirmation{confirmed}, queue.TakeConfirmed(nil, f.GetQuorums()))

	queue.RepeatRequests(f.Barrier)
	f.SendRequests(RequestSpacing)
	f.echoRequests(2, 3)
	require.Equal(t, []Confirmation{blocked, later}, queue.TakeConfirmed(nil, f.GetQuorums()))
	require.True(t, queue.IsEmpty())
}

func TestOpenRoundIsThatOfItsTicketUntilItEnds(t *testing.T) {
	f := newFixture(newMap(makeSet(owner, 2, 3), makeSet(4, 5, 6)))
	quorums, ticket := f.GetQuorums(), f.TakeTicket()
	require.Nil(t, quorums.FindOpenRound(0, ticket))
	round := f.joinAndSend(0, ticket)
	require.Equal(t, round, quorums.FindOpenRound(0, ticket))
	require.Nil(t, quorums.FindOpenRound(0, f.TakeTicket()))
	require.Nil(t, quorums.FindOpenRound(1, ticket))

	f.tick(MaxRoundTime)
	require.True(t, hasEnded(round))
	require.Nil(t, quorums.FindOpenRound(0, ticket))
}
