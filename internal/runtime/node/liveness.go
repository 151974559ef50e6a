package node

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// Without a leader nobody is expelled, so the map keeps listing dead nodes. A member
// that has lost its lease therefore asks the others directly. Only readiness and the
// status use the answers. See journal/status.md.

const (
	livenessTopic Topic = "liveness"
	// baseLivenessInterval, times the map's size factor, is the time from the loss of
	// the lease to the first round of queries, and the length of each round. It outlasts
	// an election, which the queries would only delay.
	baseLivenessInterval = time.Second
	// leaselessGraceRounds is for how many intervals a node stays ready without a
	// lease, unless a round ends sooner.
	leaselessGraceRounds = 3
)

type livenessMonitor struct {
	signal wakeup.Signal
	// leaseSeenAt is the clock's elapsed time at the last tick with a lease.
	leaseSeenAt atomic.Int64
	// lastRound is nil while the map can be trusted.
	lastRound atomic.Pointer[livenessRound]
	view      atomic.Pointer[ClusterView]
}

// livenessRound is immutable.
type livenessRound struct {
	self        clustermap.Incarnation
	startedAt   time.Time
	silentSince map[clustermap.Incarnation]time.Time
	// hasFailedDisk has the members that a leader would demote for their disks.
	hasFailedDisk map[clustermap.Incarnation]bool
	// leaseLostAt is zero if the node had a lease, and so asked only the silent members.
	leaseLostAt time.Time
}

type livenessReply struct {
	Incarnation   clustermap.Incarnation
	HasFailedDisk bool
}

// ClusterView is the node's map, corrected by what it has found out itself. It is immutable.
type ClusterView struct {
	// Map is nil before the first map.
	Map *clustermap.Map
	// Health counts the partitions as if the silent members had been expelled.
	Health placement.Health
	// SilentSince has the members that do not answer, and that no leader has expelled.
	// A time is zero if it is unknown.
	SilentSince map[clustermap.Incarnation]time.Time
	// LeaseLostAt is zero unless the node has lacked a lease for longer than an election takes.
	LeaseLostAt time.Time

	round *livenessRound
}

// GetClusterView is cheap unless the view has changed since the last call.
func (n *Node) GetClusterView() *ClusterView {
	monitor := &n.monitoring.liveness
	round, current := monitor.lastRound.Load(), n.core.Map()
	if cached := monitor.view.Load(); cached != nil && cached.Map == current && cached.round == round {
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
	monitor.view.Store(view)
	return view
}

// WithFailures returns a copy of v whose Health accounts for failures that its Map lacks.
func (v *ClusterView) WithFailures(silentSince map[clustermap.Incarnation]time.Time, hasFailedDisk map[clustermap.Incarnation]bool) *ClusterView {
	view, reachable := *v, *v.Map
	view.SilentSince = silentSince
	reachable.Members = slices.DeleteFunc(slices.Clone(v.Map.Members), func(member clustermap.Member) bool { return view.IsSilent(member.Incarnation) })
	for index, member := range reachable.Members {
		if hasFailedDisk[member.Incarnation] {
			reachable.Members[index].Demotion |= clustermap.FailedDisk
		}
	}
	view.Health = placement.Diagnose(&reachable)
	view.Health.Waiting, view.Health.Warnings = v.Health.Waiting, v.Health.Warnings
	return &view
}

// IsSilent reports whether SilentSince has incarnation.
func (v *ClusterView) IsSilent(incarnation clustermap.Incarnation) bool {
	_, isSilent := v.SilentSince[incarnation]
	return isSilent
}

// ListSilentNames names the members that IsSilent reports.
func (v *ClusterView) ListSilentNames() (names []string) {
	for _, member := range v.Map.Members {
		if v.IsSilent(member.Incarnation) {
			names = append(names, member.Name)
		}
	}
	return names
}

// IsRunning reports whether the named node is a member that is not silent.
func (v *ClusterView) IsRunning(name string) bool {
	if v.Map == nil {
		return false
	}
	member := v.Map.FindMemberByName(name)
	return member != nil && !v.IsSilent(member.Incarnation)
}

func (n *Node) getLivenessInterval() time.Duration {
	return baseLivenessInterval * time.Duration(n.core.Map().GetSizeFactor())
}

func (n *Node) getTimeWithoutLease() time.Duration {
	return n.clock.getElapsed() - time.Duration(n.monitoring.liveness.leaseSeenAt.Load())
}

// checkLease runs on the control loop.
func (n *Node) checkLease(now time.Duration) {
	monitor := &n.monitoring.liveness
	if n.core.HasLease() || n.core.Self() == 0 {
		monitor.leaseSeenAt.Store(int64(now))
	} else if n.getTimeWithoutLease() > n.getLivenessInterval() {
		monitor.signal.Raise()
	}
}

func (n *Node) runLivenessLoop() {
	monitor := &n.monitoring.liveness
	for {
		select {
		case <-monitor.signal:
		case <-n.closed:
			return
		}
		round := n.runLivenessRound(monitor.lastRound.Load())
		if monitor.lastRound.Store(round); round != nil {
			monitor.signal.Raise()
		}
	}
}

// runLivenessRound returns nil once the node has a lease, and every silent member
// has answered or has been expelled.
func (n *Node) runLivenessRound(previous *livenessRound) *livenessRound {
	self, current, hadLease := n.core.Self(), n.core.Map(), n.core.HasLease()
	if self == 0 || previous == nil && n.getTimeWithoutLease() <= n.getLivenessInterval() {
		return nil
	}
	round := &livenessRound{self: self, startedAt: time.Now(), silentSince: map[clustermap.Incarnation]time.Time{}}
	leaseLostAt := round.startedAt.Add(-n.getTimeWithoutLease())
	previous = cmp.Or(previous, &livenessRound{startedAt: leaseLostAt})
	members := slices.Clone(current.Members)
	members = slices.DeleteFunc(members, func(member clustermap.Member) bool {
		return member.Incarnation == self || hadLease && previous.silentSince[member.Incarnation].IsZero()
	})
	round.hasFailedDisk = map[clustermap.Incarnation]bool{self: n.getDiskError() != nil}
	silent := n.findSilentMembers(round, members, hadLease)
	if !hadLease && !n.core.HasLease() {
		round.leaseLostAt = leaseLostAt
	}
	for _, incarnation := range silent {
		// A round that a new lease has cut short shows no new silence.
		if since := previous.silentSince[incarnation]; !since.IsZero() || !round.leaseLostAt.IsZero() {
			round.silentSince[incarnation] = cmp.Or(since, previous.startedAt)
		}
	}
	if n.core.Self() != self || round.leaseLostAt.IsZero() && len(round.silentSince) == 0 {
		return nil
	}
	return round
}

// findSilentMembers returns those of members that are still in the map, and do not
// confirm both their incarnation and that of this node. It adds the others' failed disks to round.
func (n *Node) findSilentMembers(round *livenessRound, members []clustermap.Member, hadLease bool) (silent []clustermap.Incarnation) {
	self := round.self
	ctx, cancel := context.WithTimeout(context.Background(), n.getLivenessInterval())
	defer cancel()
	isUnchanged := func() bool { return n.core.Self() == self && n.core.HasLease() == hadLease }
	incarnations := map[string]clustermap.Incarnation{}
	query := Query{Topic: livenessTopic, Argument: strconv.FormatUint(uint64(self), 10), IsAwaited: func(address string) bool {
		return isUnchanged() && n.core.Map().IsMember(incarnations[address])
	}}
	for _, member := range members {
		incarnations[member.Address], query.Addresses = member.Incarnation, append(query.Addresses, member.Address)
	}
	replies := SendQuery[livenessReply](ctx, n, query)
	for _, member := range members {
		if reply := replies[member.Address]; reply == nil || reply.Incarnation != member.Incarnation {
			silent = append(silent, member.Incarnation)
		} else if reply.HasFailedDisk {
			round.hasFailedDisk[member.Incarnation] = true
		}
	}
	_ = n.waitUntil(ctx, func() bool { // the timeout is the usual end of a round
		silent = slices.DeleteFunc(silent, func(incarnation clustermap.Incarnation) bool { return !n.core.Map().IsMember(incarnation) })
		return !isUnchanged() || hadLease && len(silent) == 0
	})
	return silent
}

// answerLiveness returns a livenessReply, unless it knows the sender's incarnation to be expelled.
func (n *Node) answerLiveness(sender string) any {
	incarnation, err := strconv.ParseUint(sender, 10, 64)
	if current := n.core.Map(); err != nil || current == nil || !current.IsMember(clustermap.Incarnation(incarnation)) {
		return nil
	}
	return livenessReply{n.core.Self(), n.getDiskError() != nil}
}

// HasJustLostLease reports whether the node is a member without a lease, and does
// not yet know whether that is more than an election or a late renewal.
func (n *Node) HasJustLostLease(view *ClusterView) bool {
	return n.core.Self() != 0 && view.LeaseLostAt.IsZero() && !n.core.HasLease() && n.isLeaseRecent()
}

// WaitForLateRenewal waits while HasJustLostLease, for at most baseLivenessInterval.
func (n *Node) WaitForLateRenewal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, baseLivenessInterval)
	defer cancel()
	_ = n.waitUntil(ctx, func() bool { return !n.HasJustLostLease(n.GetClusterView()) }) // The caller checks the lease.
}

func (n *Node) isLeaseRecent() bool {
	return n.getTimeWithoutLease() < leaselessGraceRounds*n.getLivenessInterval()
}

// reachesMajority reports whether the node has a lease, has only just lost it, or
// reaches most members without one.
func (n *Node) reachesMajority(view *ClusterView) bool {
	if view.LeaseLostAt.IsZero() {
		return n.core.HasLease() || n.isLeaseRecent()
	}
	return n.core.HasLease() || 2*len(view.SilentSince) < len(view.Map.Members)
}
