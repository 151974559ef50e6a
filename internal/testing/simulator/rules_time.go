package simulator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// memberTimeRules asserts that only grants, jumps of the clocks and the answers that follow them change a member's
// estimate (T2, T3, T5).
type memberTimeRules struct {
	*process
	// member is the incarnation of the last renewal, to which the other fields belong.
	member      clustermap.Incarnation
	newestGrant clustertime.GrantID
	// grantedAt is the arrival of the last grant that gave the time.
	grantedAt              clock.Instant
	hasEstimate, hasJumped bool
	// sendTimes has the instant of each renewal, by its monotonic time.
	sendTimes map[time.Duration]clock.Instant
}

func newMemberTimeRules(p *process) *memberTimeRules { return &memberTimeRules{process: p} }

func hasJumped(earlier, later clock.Instant) bool {
	jump := later.Wall - earlier.Wall - (later.Slew - earlier.Slew) - (later.Monotonic - earlier.Monotonic)
	return jump > clock.MaxUnreportedJump || jump < -clock.MaxJump
}

func (r *memberTimeRules) checkStep(s *step) {
	for _, request := range listSent[*membership.LeaseRequest](s) {
		if request.Origin != "" {
			continue
		}
		if request.Incarnation != r.member {
			*r = memberTimeRules{process: r.process, member: request.Incarnation, sendTimes: map[time.Duration]clock.Instant{}}
		}
		r.sendTimes[request.SentAt.Monotonic] = s.now
	}
	// Otherwise the incarnation may have ended, and its estimate with it.
	isMember := s.after.self == r.member && !s.after.hasUninstalledMap
	if reply, isReply := s.getReceived().(*membership.LeaseReply); isReply && reply.Origin == "" && reply.Incarnation == r.member {
		r.checkGrant(s, reply)
	}
	if answer, isAnswer := s.getReceived().(*membership.ContactMessage); isAnswer && answer.IsReply && r.hasEstimate && r.hasJumped && s.now.IsSynchronized() {
		if r.grantedAt, r.hasJumped = s.now, false; s.now.Cluster < answer.Estimate {
			r.failRule("T5", "has the time %d after the answer %+v", s.now.Cluster, *answer)
		}
	}
	isJumping := r.hasEstimate && hasJumped(r.grantedAt, s.now)
	r.hasJumped = r.hasJumped || isJumping && s.tickStatus != nil
	if expected := r.hasEstimate && !isJumping && !r.hasJumped; s.now.IsSynchronized() != expected && (isMember || !expected) {
		r.failRule("T3", "has IsSynchronized %t, expected %t", !expected, expected)
	}
}

func (r *memberTimeRules) checkGrant(s *step, reply *membership.LeaseReply) {
	grant, now := &reply.Time, s.now
	isNewest := cmp.Or(cmp.Compare(grant.ID.Term, r.newestGrant.Term), cmp.Compare(grant.ID.SentAt, r.newestGrant.SentAt)) > 0
	if isNewest {
		r.newestGrant, r.hasEstimate = grant.ID, r.hasEstimate && !grant.IsStepping
	}
	earliest, latest := s.startedAt.Cluster, s.startedAt.Cluster
	if isNewest && grant.Time != 0 && now.Before(r.sendTimes[reply.SentAt.Monotonic].Add(reply.Duration)) {
		earliest, latest = grant.Time, grant.Time+max(0, now.Monotonic-reply.SentAt.Monotonic-grant.QueueDelay)
		if !r.hasEstimate && earliest <= now.Wall && now.Wall <= latest {
			earliest, latest = now.Wall, now.Wall
		}
		r.grantedAt, r.hasEstimate, r.hasJumped = now, true, false
	}
	if now.IsSynchronized() && (now.Cluster < earliest || now.Cluster > latest) {
		r.failRule("T2", "has the time %d after %+v, expected %d to %d", now.Cluster, *grant, earliest, latest)
	}
}

// leaderTimeRules asserts that a leader polls enough members before it grants a time
// that does not continue its last one (T4, T8).
type leaderTimeRules struct {
	*process
	// followerMap is the map at the last tick, if the process did not lead then.
	followerMap *clustermap.Map
	term        uint64
	// A poll can have begun only after pollMap was current, and after grantedAt, the
	// last grant with a time in term. pollMap is nil if it is unknown.
	pollMap   *clustermap.Map
	grantedAt clock.Instant
	// answers says of each member that has answered whether it was synchronized.
	answers                          map[clustermap.Incarnation]bool
	isPolling, isStepping, hasJumped bool
}

func (r *leaderTimeRules) checkStep(s *step) {
	if s.tickStatus != nil {
		if term := r.getLeaderTerm(s.tickStatus); term > r.term {
			*r = leaderTimeRules{process: r.process, term: term, pollMap: r.followerMap, isPolling: true, answers: map[clustermap.Incarnation]bool{}}
		}
		if r.followerMap = nil; !s.tickStatus.IsLeader {
			r.followerMap = r.core.Map()
		}
	}
	r.hasJumped = r.hasJumped || hasJumped(r.grantedAt, s.now)
	switch message := s.getReceived().(type) {
	case *membership.LeaseReply:
		return // The process only relays it.
	case *membership.LeaseRequest:
		if seen := message.Time.NewestGrant; r.isPolling && seen.Term == r.term && seen.SentAt > r.grantedAt.Monotonic {
			r.answers[message.Incarnation] = r.answers[message.Incarnation] || message.Time.IsSynchronized
		}
	}
	for _, reply := range listSent[*membership.LeaseReply](s) {
		switch grant := &reply.Time; {
		case reply.Duration == 0 || grant.ID.Term != r.term:
		case grant.Time == 0:
			r.isPolling, r.isStepping = true, r.isStepping || grant.IsStepping
		default:
			r.checkPoll(s)
			clear(r.answers)
			*r = leaderTimeRules{process: r.process, term: r.term, pollMap: r.core.Map(), grantedAt: s.now, answers: r.answers}
		}
	}
}

// checkPoll runs before each grant with a time.
func (r *leaderTimeRules) checkPoll(s *step) {
	isStillMember := func(member clustermap.Member) bool {
		return !member.Ephemeral && r.core.Map().IsMember(member.Incarnation)
	}
	if r.pollMap == nil || !slices.ContainsFunc(r.pollMap.Members, isStillMember) {
		return // The leader may have had nobody to poll.
	}
	// Smaller jumps can add up between two grants without exceeding clock.MaxJump.
	const certainJump = time.Minute
	if !r.isPolling {
		if jump := s.now.Wall - r.grantedAt.Wall - (s.now.Monotonic - r.grantedAt.Monotonic); jump.Abs() > certainJump {
			r.failRule("T4", "keeps granting the time after a jump of %v", jump)
		}
		return
	}
	isSame := func(a, b clustermap.Member) bool { return a.Incarnation == b.Incarnation }
	if !slices.EqualFunc(r.pollMap.Members, r.core.Map().Members, isSame) {
		return // It is not known which members had to answer.
	}
	maps.DeleteFunc(r.answers, func(incarnation clustermap.Incarnation, _ bool) bool {
		member := r.pollMap.FindMember(incarnation)
		return member != nil && member.Ephemeral
	})
	expectedCount := r.pollMap.CountStableMembers()
	for _, isSynchronized := range r.answers {
		if isSynchronized && (!r.isStepping || r.hasJumped) {
			expectedCount = r.pollMap.CountStableMembers()/2 + 1
		}
	}
	if len(r.answers) < expectedCount {
		r.failRule("T4", "set the time after the answers %v, expected %d of them", r.answers, expectedCount)
	}
}
