package monitor

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	livenessTopic query.Topic = "liveness"
	// baseLivenessInterval, times the map's size factor, is the time from the loss of
	// the lease to the first round of queries, and the length of each round. It outlasts
	// an election, which the queries would only delay.
	baseLivenessInterval = time.Second
	// leaselessGraceRounds is for how many intervals a node stays ready without a
	// lease, unless a round ends sooner.
	leaselessGraceRounds = 3
)

// Liveness corrects the node's map. Without a leader nobody is expelled, so the map keeps
// listing dead nodes. A member that has lost its lease therefore asks the stable ones directly.
// See journal/design/status.md.
type Liveness struct {
	source *Source
	signal wakeup.Signal
	// leaseSeenAt is the clock's elapsed time at the last tick with a lease.
	leaseSeenAt atomic.Int64
	// lastRound is nil while the map can be trusted.
	lastRound atomic.Pointer[livenessRound]
	view      atomic.Pointer[ClusterView]
	sampler   contactSampler
	replies   replyLog
}

// livenessRound is immutable.
type livenessRound struct {
	self        clustermap.Incarnation
	startedAt   time.Time
	silentSince map[clustermap.Incarnation]time.Time
	// hasFailedDisk has the members that a leader would demote for their disks.
	hasFailedDisk map[clustermap.Incarnation]bool
	// isDraining has the members that a leader would mark as draining.
	isDraining map[clustermap.Incarnation]bool
	// leaseLostAt is zero if the node had a lease, and so asked only the silent members.
	leaseLostAt time.Time
}

type livenessReply struct {
	Incarnation               clustermap.Incarnation
	HasFailedDisk, IsDraining bool
}

func (r *livenessReply) isFrom(member clustermap.Member) bool {
	return r != nil && r.Incarnation == member.Incarnation
}

// GetClusterView is cheap unless the view has changed since the last call.
func (l *Liveness) GetClusterView() *ClusterView {
	round, current := l.lastRound.Load(), l.source.Core.Map()
	if cached := l.view.Load(); cached != nil && cached.Map == current && cached.round == round {
		return cached
	}
	view := &ClusterView{Map: current, round: round}
	if current != nil {
		view.Health = placement.Diagnose(current)
	}
	if round != nil && current.IsMember(round.self) {
		view.LeaseLostAt = round.leaseLostAt
		view = view.WithFailures(round.silentSince, round.hasFailedDisk)
	}
	l.view.Store(view)
	return view
}

func (l *Liveness) getLivenessInterval() time.Duration {
	return baseLivenessInterval * time.Duration(l.source.Core.Map().GetSizeFactor())
}

func (l *Liveness) getTimeWithoutLease() time.Duration {
	return l.source.GetElapsed() - time.Duration(l.leaseSeenAt.Load())
}

// CheckLease runs on the control loop. In this file, a lease counts only while its grant is recent (N9).
func (l *Liveness) CheckLease(now time.Duration) {
	if l.source.Core.HasRecentGrant() || l.source.Core.Self() == 0 {
		l.leaseSeenAt.Store(int64(now))
	} else if l.getTimeWithoutLease() > l.getLivenessInterval() {
		l.signal.Raise()
	}
	l.checkContactSample()
}

func (l *Liveness) runLivenessLoop() {
	for {
		select {
		case <-l.signal:
		case <-l.source.Closed:
			return
		}
		round := l.runLivenessRound(l.lastRound.Load())
		if l.lastRound.Store(round); round != nil {
			l.signal.Raise()
		} else {
			l.replies.discardReplies()
		}
	}
}

// runLivenessRound returns nil once the node has a lease, and every silent member
// has answered or has been expelled.
func (l *Liveness) runLivenessRound(previous *livenessRound) *livenessRound {
	self, current, hadLease := l.source.Core.Self(), l.source.Core.Map(), l.source.Core.HasRecentGrant()
	if self == 0 || previous == nil && l.getTimeWithoutLease() <= l.getLivenessInterval() {
		return nil
	}
	round := &livenessRound{self: self, startedAt: time.Now(), silentSince: map[clustermap.Incarnation]time.Time{}}
	leaseLostAt := round.startedAt.Add(-l.getTimeWithoutLease())
	previous = cmp.Or(previous, &livenessRound{startedAt: leaseLostAt})
	members := slices.Clone(current.Members)
	members = slices.DeleteFunc(members, func(member clustermap.Member) bool {
		return member.Incarnation == self || !member.IsStable() || hadLease && previous.silentSince[member.Incarnation].IsZero()
	})
	round.hasFailedDisk = map[clustermap.Incarnation]bool{self: l.source.GetDiskError() != nil}
	round.isDraining = map[clustermap.Incarnation]bool{}
	silent := l.findSilentMembers(round, members, hadLease)
	if !hadLease && !l.source.Core.HasRecentGrant() {
		round.leaseLostAt = leaseLostAt
	}
	for _, incarnation := range silent {
		// A round that a new lease has cut short shows no new silence.
		if since := previous.silentSince[incarnation]; !since.IsZero() || !round.leaseLostAt.IsZero() {
			round.silentSince[incarnation] = cmp.Or(since, previous.startedAt)
		}
	}
	if l.source.Core.Self() != self || round.leaseLostAt.IsZero() && len(round.silentSince) == 0 {
		return nil
	}
	return round
}

// findSilentMembers returns those of members that are still in the map, and do not
// confirm both their incarnation and that of this node. It adds the others' replies to round.
func (l *Liveness) findSilentMembers(round *livenessRound, members []clustermap.Member, hadLease bool) (silent []clustermap.Incarnation) {
	self := round.self
	ctx, cancel := context.WithTimeout(context.Background(), l.getLivenessInterval())
	defer cancel()
	isUnchanged := func() bool { return l.source.Core.Self() == self && l.source.Core.HasRecentGrant() == hadLease }
	incarnations := map[string]clustermap.Incarnation{}
	request := query.Request{Topic: livenessTopic, Argument: strconv.FormatUint(uint64(self), 10), IsAwaited: func(address string) bool {
		return isUnchanged() && l.source.Core.Map().IsMember(incarnations[address])
	}}
	for _, member := range members {
		incarnations[member.Address], request.Addresses = member.Incarnation, append(request.Addresses, member.Address)
	}
	replies := l.queryLiveness(ctx, request)
	for _, member := range members {
		if reply := replies[member.Address]; !reply.isFrom(member) {
			silent = append(silent, member.Incarnation)
		} else {
			round.hasFailedDisk[member.Incarnation], round.isDraining[member.Incarnation] = reply.HasFailedDisk, reply.IsDraining
		}
	}
	_ = l.source.WaitUntil(ctx, func() bool { // the timeout is the usual end of a round
		silent = slices.DeleteFunc(silent, func(incarnation clustermap.Incarnation) bool { return !l.source.Core.Map().IsMember(incarnation) })
		return !isUnchanged() || hadLease && len(silent) == 0
	})
	return silent
}

// answerLiveness returns a livenessReply, unless it knows the sender's incarnation to be expelled.
func (l *Liveness) answerLiveness(sender string) any {
	incarnation, err := strconv.ParseUint(sender, 10, 64)
	if current := l.source.Core.Map(); err != nil || current == nil || !current.IsMember(clustermap.Incarnation(incarnation)) {
		return nil
	}
	return livenessReply{l.source.Core.Self(), l.source.GetDiskError() != nil, l.source.Core.IsDraining()}
}

// LacksSuccessors reports whether the node has no leader, other members are draining too, and too few answer and are
// not draining. Its map cannot show that, because only a leader changes it (M9).
func (l *Liveness) LacksSuccessors() bool {
	view := l.GetClusterView()
	if view.LeaseLostAt.IsZero() || l.source.Core.HasRecentGrant() {
		return false
	}
	remaining, hasDrainingPeer := *view.reachable, false
	remaining.Members = slices.DeleteFunc(slices.Clone(remaining.Members), func(member clustermap.Member) bool {
		isDraining := view.round.isDraining[member.Incarnation]
		hasDrainingPeer = hasDrainingPeer || isDraining
		return isDraining
	})
	return hasDrainingPeer && !placement.CanHandOver(&remaining, l.source.Name)
}

// HasJustLostLease reports whether the node is a member without a lease, and does
// not yet know whether that is more than an election or a late renewal.
func (l *Liveness) HasJustLostLease(view *ClusterView) bool {
	return l.source.Core.Self() != 0 && view.LeaseLostAt.IsZero() && !l.source.Core.HasRecentGrant() && l.isLeaseRecent()
}

// WaitForLateRenewal waits while HasJustLostLease, for at most baseLivenessInterval.
func (l *Liveness) WaitForLateRenewal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, baseLivenessInterval)
	defer cancel()
	_ = l.source.WaitUntil(ctx, func() bool { return !l.HasJustLostLease(l.GetClusterView()) }) // The caller checks the lease.
}

func (l *Liveness) isLeaseRecent() bool {
	return l.getTimeWithoutLease() < leaselessGraceRounds*l.getLivenessInterval() && l.source.CheckIsolation() == nil
}

// reachesMajority reports whether the node has a lease, has only just lost it, or
// reaches most members without one.
func (l *Liveness) reachesMajority(view *ClusterView) bool {
	if view.LeaseLostAt.IsZero() {
		return l.source.Core.HasRecentGrant() || l.isLeaseRecent()
	}
	return l.source.Core.HasRecentGrant() || isMinority(len(view.SilentSince), view.Map)
}

func isMinority(count int, current *clustermap.Map) bool {
	return 2*count < current.CountStableMembers()
}
