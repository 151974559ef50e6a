package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// O20: the request log has space for the ids of several retry windows, but not for all.
func TestRequestIDsExpireBesideBlockedLog(t *testing.T) {
	const writeCount, writesPerWindow, maxRequestLogBytes = 60, 4, 600
	chosen := newLogSettings()
	chosen.config.Ownership.RetryWindow, chosen.config.Ownership.MaxRequestLogBytes = shortRetryWindow, maxRequestLogBytes
	runLogScript(t, chosen, func(s *logScript) {
		owner := s.successors[0]
		token := s.acquireAndIncrement(owner, s.key)
		s.cutPower(s.holders...)
		s.await("a blocked log", func() bool { return s.countBlockedLogs() > 0 })

		for range writeCount {
			write := &operation{key: s.key, action: actionIncrement, token: token, hasID: true}
			require.NoError(t, s.awaitResult(s.startOperation(owner, write)))
			s.runFor(shortRetryWindow / writesPerWindow)
		}

		require.Positive(t, s.countBlockedLogs())
		s.startNodes()
	})
}

// O20: the record waits for one blocked log for longer than the retry window, and another stays blocked.
func TestRequestIDOutlastsOneOfTwoBlockedLogs(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.Ownership.RetryWindow, chosen.config.Ownership.MaxRequestLogBytes = shortRetryWindow, 1<<10
	runLogScript(t, chosen, func(s *logScript) {
		otherGroup := s.addGroup()
		s.acquireAndIncrement(s.owner, s.key)
		first := &operation{key: s.key, action: actionIncrement, hasID: true}
		s.execute(s.owner.process, first)
		s.cutPower(s.holders...)
		s.awaitExpulsion(s.owner)
		s.runFor(5 * s.lease)
		s.cutPower(otherGroup...)
		s.runFor(3 * shortRetryWindow)

		for _, n := range s.holders {
			s.startNode(n)
		}
		s.await("the tails", func() bool { return s.countBlockedLogs() == len(otherGroup) })
		s.runFor(shortRetryWindow / 4)
		s.incrementValue(s.successors[0])

		require.NoError(t, s.repeatOperation(s.successors[1], first))
		s.requireValue(3)
		s.startNodes()
	})
}
