package promises

import (
	"cmp"
	"slices"
	"time"
)

// session has the calls on one key that concern its tokens.
type session struct {
	calls []*call
	// granted has the successful acquires by token, and doubtful those with an unknown outcome.
	granted, doubtful []*call
}

func (k *checker) newSession(key string) *session {
	s := &session{calls: k.callsByKey[key]}
	for _, c := range s.calls {
		if c.Action == acquire && c.isOK() {
			s.granted = append(s.granted, c)
		} else if c.Action == acquire && c.isInDoubt() {
			s.doubtful = append(s.doubtful, c)
		}
	}
	slices.SortFunc(s.granted, func(a, b *call) int { return cmp.Compare(a.Number, b.Number) })
	return s
}

func (s *session) findAcquire(token uint64) *call {
	if index := slices.IndexFunc(s.granted, func(c *call) bool { return c.Number == token }); index >= 0 {
		return s.granted[index]
	}
	return nil
}

// findFirst returns the earliest Start and End of the matching calls, or never.
func findFirst(calls []*call, matches func(*call) bool) (start, end time.Duration) {
	start, end = never, never
	for _, c := range filterCalls(calls, matches) {
		start, end = min(start, c.Start), min(end, c.End)
	}
	return start, end
}

// findEndingStart returns when a call of one of actions may first have applied to the token of acquired.
func (s *session) findEndingStart(acquired *call, actions ...Action) time.Duration {
	start, _ := findFirst(s.calls, func(c *call) bool {
		return c.Token != 0 && c.Token == acquired.Number && slices.Contains(actions, c.Action)
	})
	return start
}

// findTakeover returns the earliest Start and End of the successful acquires after acquired.
func (s *session) findTakeover(acquired *call) (start, end time.Duration) {
	return findFirst(s.granted, func(c *call) bool { return c.Number > acquired.Number })
}

// mayFollow reports whether doubtful may have a higher token than acquired. A call
// without a reply may still run, but one that has failed never fences a later handle.
func mayFollow(doubtful, acquired *call) bool {
	return doubtful.Outcome == noReply || doubtful.End > acquired.Start
}

// findDoubtfulTakeover returns when an acquire with an unknown outcome may first have fenced acquired.
func (k *checker) findDoubtfulTakeover(s *session, acquired *call, ignoredAttemptID int64) time.Duration {
	start, _ := findFirst(s.doubtful, func(c *call) bool {
		return mayFollow(c, acquired) && (c.AttemptID == 0 || c.AttemptID != ignoredAttemptID)
	})
	return start
}

func getGracePeriod(acquired *call) time.Duration {
	return cmp.Or(acquired.Duration, defaultGracePeriod)
}

// findGraceEnd returns the earliest time at which the grace period of acquired may have ended.
func (k *checker) findGraceEnd(s *session, acquired *call, doubtfulTakeover time.Duration) time.Duration {
	period := getGracePeriod(acquired)
	// A release that fails leaves the token as a detach does.
	start, _ := findFirst(s.calls, func(c *call) bool {
		return c.Token != 0 && c.Token == acquired.Number && (c.Action == detach || c.Action == release && !c.isOK())
	})
	return k.findPeriodEnd(min(start, doubtfulTakeover, k.findAbsenceStart(acquired, period)), period)
}

func (k *checker) checkAcquires(s *session) {
	var previous *call
	for index, acquired := range s.granted {
		if index > 0 {
			previous = s.granted[index-1]
			_, takeoverEnd := s.findTakeover(previous)
			k.expect(risingToken, acquired.Number > previous.Number && takeoverEnd >= previous.Start, acquired, previous)
		}
		if index > 0 && acquired.Generation != 0 {
			k.expect(generationHolds, !slices.ContainsFunc(s.granted[:index], func(c *call) bool { return c.Generation > acquired.Generation }), acquired)
		}
		if acquired.IfToken != 0 {
			k.expect(conditionHolds, index > 0 && previous.Number == acquired.IfToken, acquired)
			_, endedAt := findFirst(s.calls, func(c *call) bool {
				return c.Token == acquired.IfToken && c.isOK() && (c.Action == release || c.Action == abandon) ||
					c.Action == pollEvents && c.Notices[0].Token == acquired.IfToken
			})
			k.expect(endIsFinal, acquired.Start <= endedAt, acquired)
		}
	}
	for _, refused := range filterCalls(s.calls, func(c *call) bool { return c.Action == acquire && c.Outcome == fenced }) {
		staleAt, _ := findFirst(s.calls, func(c *call) bool {
			return refused.Generation != 0 && c.Generation > refused.Generation && c.mayHaveApplied()
		})
		continued := s.findAcquire(refused.IfToken)
		if continued == nil {
			k.expect(generationHolds, staleAt <= refused.End, refused)
			continue
		}
		takeover, _ := s.findTakeover(continued)
		doubtfulTakeover := k.findDoubtfulTakeover(s, continued, refused.AttemptID)
		// An earlier attempt of the same client leaves the token valid for its grace period.
		graceEnd := k.findGraceEnd(s, continued, k.findDoubtfulTakeover(s, continued, 0))
		k.expect(tokenLasts, min(staleAt, takeover, doubtfulTakeover, graceEnd, s.findEndingStart(continued, release, abandon)) <= refused.End, refused, continued)
	}
}

// checkHandles checks the calls that use a handle on its own node.
func (k *checker) checkHandles(s *session) {
	for _, acquired := range s.granted {
		takeover, _ := s.findTakeover(acquired)
		period := min(getGracePeriod(acquired), defaultGracePeriod)
		mayEndAt := min(takeover, k.findDoubtfulTakeover(s, acquired, 0), s.findEndingStart(acquired, release, abandon, detach),
			addEarly(k.findAbsenceStart(acquired, period), period))
		ownCalls := filterCalls(s.calls, func(c *call) bool { return c.Token == acquired.Number && c.ProcessName == acquired.ProcessName })
		isAccess := func(c *call) bool { return c.Action == read || c.Action == enqueue && c.RequestID == "" }
		_, endedAt := findFirst(s.calls, func(c *call) bool {
			if c.Notices != nil {
				return c.Notices[0].Token == acquired.Number && c.Notices[0].Kind != changeKind
			}
			return slices.Contains(ownCalls, c) && (isAccess(c) && c.Outcome == fenced || c.Action != read && c.Action != enqueue && c.isOK())
		})
		for _, c := range filterCalls(ownCalls, isAccess) {
			if c.Outcome == fenced {
				k.expect(handleLasts, mayEndAt <= c.End || k.hasFault(c.ProcessName, acquired.Start, c.End, Drain), c, acquired)
			} else if c.isOK() {
				k.expect(endIsFinal, c.Start <= endedAt, c, acquired)
			}
		}
	}
}

func (k *checker) checkEvents(s *session) {
	for _, poll := range filterCalls(s.calls, func(c *call) bool { return c.Action == pollEvents }) {
		event := poll.Notices[0]
		index := slices.IndexFunc(s.calls, func(c *call) bool { return c.ID == event.AcquireID && c.Action == acquire && c.mayHaveApplied() })
		if index < 0 {
			k.expect(eventHasCause, false, poll)
			continue
		}
		acquired := s.calls[index]
		if !acquired.isOK() {
			// A Redis client without a reply cannot know whether its acquire was cancelled.
			graceEnd := k.findGraceEnd(s, acquired, never)
			if acquired.Outcome == noReply {
				graceEnd = addEarly(acquired.Start, acquired.Duration)
			}
			k.expect(eventHasCause, graceEnd <= poll.End, poll, acquired)
			continue
		}
		_, takeoverEnd := s.findTakeover(acquired)
		doubtfulTakeover := k.findDoubtfulTakeover(s, acquired, 0)
		_, releaseEnd := findFirst(s.calls, func(c *call) bool {
			return c.Token == acquired.Number && c.Action == release && c.isOK() && (!c.MayBeReplaced || c.End < doubtfulTakeover)
		})
		lostAt := min(k.findGraceEnd(s, acquired, doubtfulTakeover), s.findEndingStart(acquired, abandon))
		k.expect(eventHasCause, event.Token == acquired.Number && lostAt <= min(poll.End, takeoverEnd, releaseEnd), poll, acquired)
	}
}

// checkEventArrival expects an event for the last holder, because Finish detaches every handle.
func (k *checker) checkEventArrival(s *session) {
	granted := filterCalls(s.granted, func(c *call) bool { return !c.IsFinal })
	if len(granted) == 0 {
		return
	}
	last := granted[len(granted)-1]
	candidates := append(filterCalls(s.doubtful, func(c *call) bool { return mayFollow(c, last) }), last)
	isAbandoned := slices.ContainsFunc(s.calls, func(c *call) bool { return c.Token == last.Number && c.Action == abandon && c.isOK() })
	// A running node may hold a handle whose reply the client did not await.
	if s.findEndingStart(last, release) != never || slices.ContainsFunc(candidates, func(c *call) bool {
		return c.Outcome == noReply && c.Timeout != 0 || c.Duration != shortGracePeriod && (!isAbandoned || len(candidates) > 1)
	}) {
		return
	}
	k.expect(eventArrives, slices.ContainsFunc(s.calls, func(poll *call) bool {
		return poll.Action == pollEvents && slices.ContainsFunc(candidates, func(c *call) bool { return c.ID == poll.Notices[0].AcquireID })
	}), last)
}

// checkNotices checks the notices of each handle that Finish has read.
func (k *checker) checkNotices(s *session) {
	for _, probe := range filterCalls(s.calls, func(c *call) bool { return c.IsFinal && c.Action == read && c.Token != 0 && !c.isRetryable() }) {
		acquired := s.findAcquire(probe.Token)
		if acquired.Duration == 0 {
			continue
		}
		hasNotice := func(isChange bool, since time.Duration) bool {
			return slices.ContainsFunc(s.calls, func(c *call) bool {
				return c.Action == pollNotices && c.Notices[0].Token == probe.Token && (c.Notices[0].Kind == changeKind) == isChange && c.End >= since
			})
		}
		if !probe.isOK() {
			k.expect(endNotified, hasNotice(false, 0), probe, acquired)
			continue
		}
		for _, write := range filterCalls(s.calls, func(c *call) bool { return c.Action == enqueue && c.Token == 0 && c.isOK() }) {
			if start, _ := findFirst(s.calls, func(c *call) bool { return c.Value == write.Value }); start > acquired.End {
				k.expect(changeNotified, hasNotice(true, start), write, acquired)
			}
		}
	}
}
