package monitor

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// ContactTimeout is how long an election and a round of queries can interrupt HasContact, at any cluster size.
	ContactTimeout = leaselessGraceRounds * baseLivenessInterval
	// contactSampleSize bounds the queries that a node without a lease sends each second.
	contactSampleSize = 16
)

// contactSampler tells a node of a large cluster whether it is cut off or only lacks
// a leader, long before a round of Liveness has asked every member (N9).
type contactSampler struct {
	signal     wakeup.Signal
	hasContact atomic.Bool
}

// selectContactSample spreads the sample evenly over the zones, and starts it at a
// different member on each node. It omits the members that are known to be silent, and
// takes only homes, since the connections to them are open.
func selectContactSample(view *ClusterView, self clustermap.Incarnation) (sample []clustermap.Member) {
	isHome := map[clustermap.Incarnation]bool{}
	for _, partition := range view.Map.Partitions {
		isHome[partition.Home] = true
	}
	candidates := slices.DeleteFunc(slices.Clone(view.Map.Members), func(member clustermap.Member) bool {
		return member.Incarnation == self || !isHome[member.Incarnation] || !view.SilentSince[member.Incarnation].IsZero()
	})
	slices.SortStableFunc(candidates, func(a, b clustermap.Member) int { return cmp.Compare(a.Zone, b.Zone) })
	count := min(contactSampleSize, len(candidates))
	for index := range count {
		sample = append(sample, candidates[(int(self)+index*len(candidates)/count)%len(candidates)])
	}
	return sample
}

// impliesMajority must hold after the loss of one of three zones, or every client would fail over
// during that election. A round of Liveness corrects a sample that is wrong.
func impliesMajority(answerCount, sampleSize int) bool { return 2*answerCount > sampleSize }

// needsContactSample is false in a small cluster, whose full rounds are as fast.
func (l *Liveness) needsContactSample() bool {
	return l.getLivenessInterval() > baseLivenessInterval && l.source.Core.Self() != 0 && l.getTimeWithoutLease() > baseLivenessInterval
}

func (l *Liveness) runContactLoop() {
	for {
		select {
		case <-l.sampler.signal:
		case <-l.source.Closed:
			return
		}
		if l.needsContactSample() {
			l.runContactRound()
		}
	}
}

// runContactRound takes baseLivenessInterval, however soon the members answer.
func (l *Liveness) runContactRound() {
	ctx, cancel := context.WithTimeout(context.Background(), baseLivenessInterval)
	defer cancel()
	self := l.source.Core.Self()
	sample := selectContactSample(l.GetClusterView(), self)
	request := query.Request{Topic: livenessTopic, Argument: strconv.FormatUint(uint64(self), 10)}
	for _, member := range sample {
		request.Addresses = append(request.Addresses, member.Address)
	}
	replies, answerCount := l.queryLiveness(ctx, request), 0
	for _, member := range sample {
		if replies[member.Address].isFrom(member) {
			answerCount++
		}
	}
	l.sampler.hasContact.Store(impliesMajority(answerCount, len(sample)))
	select {
	case <-ctx.Done():
	case <-l.source.Closed:
	}
}

// checkContactSample runs on the control loop.
func (l *Liveness) checkContactSample() {
	if l.needsContactSample() {
		l.sampler.signal.Raise()
	} else {
		l.sampler.hasContact.Store(false)
	}
}

// HasContact reports whether the leader confirms the node's membership, or else most members do,
// and the silent coordinators are too few to elect a leader that could expel it (N9).
func (l *Liveness) HasContact() bool {
	return l.source.Core.HasRecentGrant() || l.HasMemberContact() && !l.areMostCoordinatorsSilent()
}

// areMostCoordinatorsSilent reports whether the Raft voters that do not answer are a quorum.
func (l *Liveness) areMostCoordinatorsSilent() bool {
	raftVoters, current, silentCount := l.source.Core.ListRaftVoters(), l.source.Core.Map(), 0
	for _, raftVoter := range raftVoters {
		if member := current.FindMemberByName(raftVoter.Name); member == nil || l.isSilent(member, current) {
			silentCount++
		}
	}
	return silentCount >= clustermap.WriteQuorumSize(len(raftVoters))
}

// isSilent reports whether member has answered neither recently nor in the latest round. In a large
// cluster, a member counts as answering until the end of the first round.
func (l *Liveness) isSilent(member *clustermap.Member, current *clustermap.Map) bool {
	if member.Incarnation == l.source.Core.Self() || l.replies.findReply(member.Address, l.source.GetElapsed()-baseLivenessInterval).isFrom(*member) {
		return false
	}
	round := l.lastRound.Load()
	if round == nil || round.leaseLostAt.IsZero() || !current.IsMember(round.self) {
		return !l.needsContactSample()
	}
	return !round.silentSince[member.Incarnation].IsZero()
}

// HasMemberContact reports whether the leader, or else most members, confirm the node's membership.
// The control loop calls it, so it must not build a ClusterView, which visits every partition.
func (l *Liveness) HasMemberContact() bool {
	if l.source.Core.HasRecentGrant() {
		return true
	}
	round, current := l.lastRound.Load(), l.source.Core.Map()
	// A round that waits for late replies would end too late.
	if l.getTimeWithoutLease() > baseLivenessInterval && l.hasRecentReplies(current) {
		return true
	}
	if round == nil || round.leaseLostAt.IsZero() || !current.IsMember(round.self) {
		return l.sampler.hasContact.Load()
	}
	return isMinority(len(round.silentSince), current) && (!l.needsContactSample() || l.sampler.hasContact.Load())
}
