package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// A CloseRequest is repeated after minRetryInterval, which is about one commit, and then ever less often.
	minRetryInterval, maxRetryInterval = 20 * time.Millisecond, 500 * time.Millisecond
	// A survey ends after surveyTimeout, and the partitions of late voters are then read as if they had changed.
	surveyTimeout = 200 * time.Millisecond
)

// The errors of Poller.CloseTime, which allow a retry.
var (
	errCloseIncomplete = errors.New("a node has not finished its earlier writes")
	errNoClusterTime   = errors.New("the node has no cluster time")
)

// PollHost is the environment of a Poller.
type PollHost interface {
	clock.Clock
	// Send encodes message before it returns. The message may be lost, delayed, duplicated or reordered.
	Send(to clustermap.Incarnation, lane wire.Lane, message wire.Message)
	GetTimeline() *presence.Timeline
}

// Closure is a time up to which the members of one map have finished their writes, and will start no more (F2).
type Closure struct {
	// Time and JoinFloor are write times, and so include clustermap.Map.GetWriteTimeBase.
	Time int64
	// The writes of the incarnations above LastIncarnation have times above JoinFloor.
	LastIncarnation clustermap.Incarnation
	JoinFloor       int64
	// ResetEpoch is the map's Settings.FeedResetEpoch.
	ResetEpoch uint64
}

// Poller asks the members for one incarnation. It is a deterministic state machine, and is not safe for concurrent use.
type Poller struct {
	host       PollHost
	clusterMap *clustermap.Map
	closes     []*closePoll
	surveys    []*surveyPoll
	lastID     uint64
}

type closePoll struct {
	request                          CloseRequest
	isClosed                         map[clustermap.Incarnation]bool
	deadline, retryAt, retryInterval time.Duration
	done                             func(Closure, error)
}

type surveyPoll struct {
	id uint64
	// clusterMap is that of the requests.
	clusterMap   *clustermap.Map
	awaitedCount int
	answers      map[clustermap.Incarnation]clustermap.PartitionSet
	deadline     time.Duration
	done         func(clustermap.PartitionSet)
}

// listUnchanged returns the partitions in which no voter has a write in the window, and one of them has every commit.
// A single voter's answer would let the round pass a write that has reached only another (F8).
func (s *surveyPoll) listUnchanged(current *clustermap.Map) clustermap.PartitionSet {
	return clustermap.MakeComplementSet(len(current.Partitions), func(yield func(clustermap.PartitionID) bool) {
		for index, partition := range current.Partitions {
			id := clustermap.PartitionID(index)
			isUnchanged := partition.ConfigNumber == s.clusterMap.Partitions[id].ConfigNumber && hasSoleSource(s.clusterMap, partition) &&
				!slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool { return !s.answers[voter.Incarnation].Contains(id) })
			if !isUnchanged && !yield(id) {
				return
			}
		}
	})
}

func hasSoleSource(clusterMap *clustermap.Map, partition *clustermap.Partition) bool {
	return slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool {
		member := clusterMap.FindMember(voter.Incarnation)
		return member != nil && partition.IsSoleSource(member)
	})
}

// NewPoller returns the Poller of one incarnation.
func NewPoller(clusterMap *clustermap.Map, host PollHost) *Poller {
	return &Poller{host: host, clusterMap: clusterMap}
}

// CloseTime closes the present time at every member (F2). It calls done exactly once, which must not call the Poller.
func (p *Poller) CloseTime(timeout time.Duration, done func(Closure, error)) {
	now := p.host.Now()
	if !now.IsSynchronized() {
		done(Closure{}, errNoClusterTime)
		return
	}
	p.lastID++
	p.closes = append(p.closes, &closePoll{
		request:  CloseRequest{ID: p.lastID, Time: p.clusterMap.GetWriteTimeBase() + now.UnixMilli(), ResetEpoch: p.clusterMap.Settings.FeedResetEpoch},
		isClosed: map[clustermap.Incarnation]bool{}, deadline: now.Monotonic + timeout, done: done,
	})
	p.Tick()
}

// Survey finds partitions without a write after the given time (F5). It calls done exactly once, which must not call the Poller.
func (p *Poller) Survey(partitions Range, after int64, done func(unchanged clustermap.PartitionSet)) {
	p.lastID++
	survey := &surveyPoll{
		id: p.lastID, clusterMap: p.clusterMap, answers: map[clustermap.Incarnation]clustermap.PartitionSet{},
		deadline: p.host.Now().Monotonic + surveyTimeout, done: done,
	}
	isAsked := map[clustermap.Incarnation]bool{}
	for _, partition := range p.clusterMap.Partitions[partitions.First:partitions.End] {
		for index := range partition.Voters {
			if voter := partition.Voters[index].Incarnation; !isAsked[voter] && p.clusterMap.IsMember(voter) {
				isAsked[voter] = true
				p.host.Send(voter, wire.DataLane, &SurveyRequest{ID: survey.id, Partitions: partitions, After: after})
			}
		}
	}
	survey.awaitedCount, p.surveys = len(isAsked), append(p.surveys, survey)
	p.Tick()
}

// HandleReply takes a member's answer.
func (p *Poller) HandleReply(from clustermap.Incarnation, reply *Reply) {
	for _, poll := range p.closes {
		if poll.request.ID == reply.ID && !reply.IsPending {
			if poll.isClosed[from] = true; len(poll.isClosed) >= len(p.clusterMap.Members) {
				p.Tick()
			}
			return
		}
	}
	for _, survey := range p.surveys {
		if survey.id == reply.ID {
			if survey.answers[from] = reply.Unchanged; len(survey.answers) == survey.awaitedCount {
				p.Tick()
			}
			return
		}
	}
}

// InstallMap adopts a newer map, which may lack the members that a poll waits for.
func (p *Poller) InstallMap(clusterMap *clustermap.Map) {
	p.clusterMap = clusterMap
	p.Tick()
}

// Tick ends the polls that are complete or overdue, and repeats the requests that are due.
func (p *Poller) Tick() {
	if len(p.closes)+len(p.surveys) == 0 {
		return
	}
	now := p.host.Now().Monotonic
	p.closes = slices.DeleteFunc(p.closes, func(poll *closePoll) bool { return p.advanceClose(poll, now) })
	p.surveys = slices.DeleteFunc(p.surveys, func(survey *surveyPoll) bool {
		isFinished := len(survey.answers) == survey.awaitedCount || now >= survey.deadline
		if isFinished {
			survey.done(survey.listUnchanged(p.clusterMap))
		}
		return isFinished
	})
}

func (p *Poller) advanceClose(poll *closePoll, now time.Duration) (isFinished bool) {
	current, timeline := p.clusterMap, p.host.GetTimeline()
	if now >= poll.deadline || poll.request.ResetEpoch != current.Settings.FeedResetEpoch {
		poll.done(Closure{}, errCloseIncomplete)
		return true
	}
	isComplete, isDue := true, now >= poll.retryAt
	if isDue {
		poll.retryInterval = min(max(2*poll.retryInterval, minRetryInterval), maxRetryInterval)
		poll.retryAt = now + poll.retryInterval
	}
	for index := range current.Members {
		if member := current.Members[index].Incarnation; !poll.isClosed[member] {
			if isComplete = false; isDue {
				p.host.Send(member, wire.DataLane, &poll.request)
			}
		}
	}
	// A member that current lacks has joined after the confirmed time, unless that belongs to a later map.
	if !isComplete || timeline.GetEpoch() > current.Epoch || timeline.GetConfirmedTime() == 0 {
		return false
	}
	// An estimate of cluster time is wrong by less than a lease (T2).
	joinFloor := current.GetWriteTimeBase() + timeline.GetConfirmedTime() - current.Settings.GetParameters().LeaseDuration.Milliseconds()
	poll.done(Closure{Time: poll.request.Time, LastIncarnation: current.LastIncarnation, JoinFloor: joinFloor, ResetEpoch: poll.request.ResetEpoch}, nil)
	return true
}

// Close fails all polls.
func (p *Poller) Close() {
	for _, poll := range p.closes {
		poll.done(Closure{}, errCloseIncomplete)
	}
	for _, survey := range p.surveys {
		survey.done("")
	}
	p.closes, p.surveys = nil, nil
}
