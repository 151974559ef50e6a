package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

// requireDirectWriteCommitsInLog increments the clean record s.key, whose value is 1 and whose
// voters have failed. It calls afterStart once that write is direct.
func (s *logScript) requireDirectWriteCommitsInLog(token uint64, afterStart func()) {
	write := s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement, token: token})
	s.runFor(2 * tickInterval)
	require.False(s.t, s.isDirty(), "the write is direct")
	afterStart()

	require.NoError(s.t, s.awaitResult(write))

	s.cutPower(s.owner)
	s.startNodes()
	s.requireValue(2)
}

// L2: the write begins before the owner knows of the failure.
func TestUnbatchedWriteInFlightOutlastsFailureOfVoters(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.Commit.OverlapTimeout = chosen.leaseDuration
	runLogScript(t, chosen, func(s *logScript) {
		token := s.acquireAndIncrement(s.owner, s.key)
		s.cutPower(slices.Concat(s.voters, s.successors)...)

		s.requireDirectWriteCommitsInLog(token, func() {})
	})
}

// L2, L4: the direct write is logged, and then becomes a flush that completes.
func TestLoggedDirectWriteIsFlushedWithMemoryDurability(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.Commit.OverlapTimeout, chosen.memoryDurability = chosen.leaseDuration, true
	runLogScript(t, chosen, func(s *logScript) {
		token := s.acquireAndIncrement(s.owner, s.key)
		s.runFor(time.Second) // the background sync
		s.cutPower(slices.Concat(s.voters, s.successors)...)
		write := s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement, token: token})
		s.runFor(2 * tickInterval)
		require.False(s.t, s.isDirty(), "the write is direct")
		require.NoError(s.t, s.awaitResult(write))

		s.startNodes()
		s.await("the flush", func() bool { return !s.isDirty() })
		s.requireValue(2)
	})
}

// L4: the owner has no lease and no map shows a failure, so the client asks for no sync by itself.
// Every voter then gets a retransmission, whose acknowledgements make the entry obsolete.
func TestLoggedDirectWriteIsRetransmittedWithNeedsSync(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.Commit.OverlapTimeout, chosen.memoryDurability = chosen.leaseDuration, true
	runLogScript(t, chosen, func(s *logScript) {
		token := s.acquireAndIncrement(s.owner, s.key)
		// This awaits the background sync. The further tick keeps the retransmissions out of the tick that logs the write.
		s.runFor(time.Second + tickInterval)
		resumeWrites := s.dropWrites(s.key)
		write := s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement, token: token})
		s.runFor(2 * tickInterval)
		require.False(s.t, s.isDirty(), "the write is direct")
		resumeRaft := s.dropMessagesTo(new(membership.CoordinatorMessage).Kind(), s.nodes...)
		require.NoError(s.t, s.awaitResult(write))
		require.True(s.t, s.isDirty(), "the write is logged")

		resumeWrites()
		s.await("the flush", func() bool { return !s.isDirty() })

		s.cutPower(s.voters...)
		resumeRaft()
		s.startNodes()
		s.awaitHealth()
		s.requireValue(2)
	})
}

// L2: the log is full until its holders report that they have discarded its entry.
func TestWriteThatMeetsFullLogOutlastsFailureOfVoters(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.OwnerLog.MaxLogBytes = 1
	runLogScript(t, chosen, func(s *logScript) {
		resumeReplies := s.dropMessagesTo(ownerlog.KindAppendReply, s.owner)
		token := s.acquireAndIncrement(s.owner, s.key)
		s.await("the flush", func() bool { return !s.isDirty() })
		s.cutPower(slices.Concat(s.voters, s.successors)...)
		overflowCount := s.owner.process.core.Stats().OwnerLog.Overflows

		s.requireDirectWriteCommitsInLog(token, func() {
			require.Greater(t, s.owner.process.core.Stats().OwnerLog.Overflows, overflowCount)
			s.await("the end of the lease", func() bool { return !s.owner.process.core.HasLease() })
			resumeReplies()
		})
	})
}

// writeLargeRecordWithoutVoters returns the error of a write to a record of about 200 bytes, which exceeds MaxRecordBytes.
func writeLargeRecordWithoutVoters(t *testing.T, maxLogBytes int) (err error) {
	chosen := newLogSettings()
	chosen.config.Commit.MaxRecordBytes, chosen.config.OwnerLog.MaxLogBytes = 64, maxLogBytes
	runLogScript(t, chosen, func(s *logScript) {
		token := s.acquirePadded(s.owner)
		s.await("the flush", func() bool { return !s.isDirty() })
		s.cutPower(slices.Concat(s.voters, s.successors)...)

		err = s.awaitResult(s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement, token: token}))

		s.startNodes()
		s.awaitHealth()
	})
	return err
}

// L2: the record takes under a third of MaxLogBytes.
func TestLargeRecordOutlastsFailureOfVoters(t *testing.T) {
	require.NoError(t, writeLargeRecordWithoutVoters(t, 1<<10))
}

// K415: the record exceeds its share of MaxLogBytes, so its writes need the new set.
func TestOversizedRecordOutlastsFailureOfTwoVoters(t *testing.T) {
	chosen := newStaticSettings(9)
	chosen.config.Membership.Placement.MinLogMemberCount = fullCopyCount
	chosen.config.Commit.MaxRecordBytes, chosen.config.OwnerLog.MaxLogBytes = 64, 256
	runWithPlainVoters(t, chosen, func(s *script, key string, voters []*node) {
		owner := s.findLeader()
		token := s.acquireAndIncrement(owner, key)
		s.execute(owner.process, &operation{key: key, action: actionLock, token: token, holderWidth: 120, timeToLive: time.Hour})
		s.cutPower(voters[:2]...)
		startedAt := s.now

		s.execute(owner.process, &operation{key: key, action: actionIncrement, token: token})

		require.Less(t, s.now-startedAt, 3*chosen.leaseDuration)
	})
}
