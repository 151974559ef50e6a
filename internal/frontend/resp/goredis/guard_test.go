package goredis

import (
	"errors"
	"hash/maphash"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

type testPeer struct {
	*Client
	refusal                                           error
	isClosed, isReset, hasUnsentOutput, hasLostOutput bool
}

func (p *testPeer) IsDisconnected() bool  { return p.isClosed }
func (p *testPeer) IsReset() bool         { return p.isReset }
func (p *testPeer) HasUnsentOutput() bool { return p.hasUnsentOutput }
func (p *testPeer) HasLostOutput() bool   { return p.hasLostOutput }

// connectPeer returns a connection that has started a pipeline.
func connectPeer(guard *Guard, host string) *testPeer {
	p := new(testPeer)
	p.Client = guard.NewClient(host, p, defaultNodeTimeout)
	p.RecordCommand([]string{"incr"})
	p.RecordInput(Input{Size: 1, SentAfter: time.Now(), FollowsIdleTime: true})
	return p
}

func (p *testPeer) checkWrites(keys ...string) (errs []error) {
	for _, key := range keys {
		errs = append(errs, p.CheckWrite(func(hash *maphash.Hash) { maphash.WriteComparable(hash, key) }, p.refusal))
	}
	return errs
}

func TestEachAbandonedWriteRefusesOneRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := NewGuard()
		original := connectPeer(guard, "host")
		require.Equal(t, []error{nil, nil, nil}, original.checkWrites("a", "b", "a"))
		time.Sleep(minAbandonedAge)
		original.isClosed = true // which its connection has not noticed yet

		require.Equal(t, []error{nil}, connectPeer(guard, "other host").checkWrites("a"))
		resent := connectPeer(guard, "host")
		require.Equal(t, []error{errResent, errResent, errResent, nil}, resent.checkWrites("a", "b", "a", "c"))
		require.Equal(t, []error{errAbandoned}, original.checkWrites("c"))

		time.Sleep(minAbandonedAge)
		resent.isClosed = true
		require.Equal(t, []error{errResent, errResent, errResent, errResent}, connectPeer(guard, "host").checkWrites("a", "b", "a", "c"))
		require.Equal(t, []error{nil, nil, nil}, connectPeer(guard, "host").checkWrites("a", "b", "c"))
	})
}

func TestOnlyPipelineWithUnreadRepliesIsAbandoned(t *testing.T) {
	for name, test := range map[string]struct {
		duration, resendDelay                time.Duration
		isAnswered, isReset, hasUnsentOutput bool
		expected                             error
	}{
		"unanswered":       {duration: minAbandonedAge, expected: errResent},
		"unread replies":   {duration: minAbandonedAge, isAnswered: true, isReset: true, expected: errResent},
		"unsent replies":   {duration: minAbandonedAge, isAnswered: true, hasUnsentOutput: true, expected: errResent},
		"answered":         {duration: minAbandonedAge, isAnswered: true},
		"short timeout":    {duration: minAbandonedAge / 2, expected: errResent},
		"immediate close":  {},
		"after the window": {duration: minAbandonedAge, resendDelay: resendWindow},
	} {
		synctest.Test(t, func(t *testing.T) {
			guard := NewGuard()
			original := connectPeer(guard, "")
			original.checkWrites("key")
			if time.Sleep(test.duration); test.isAnswered {
				original.RecordAnswered()
			}
			original.isClosed, original.hasUnsentOutput = true, test.hasUnsentOutput
			original.RecordEndOfInput(test.isReset)
			original.Close()
			time.Sleep(test.resendDelay)

			require.Equal(t, []error{test.expected}, connectPeer(guard, "").checkWrites("key"), name)
		})
	}
}

func TestResendAfterShortestTimeoutRunsOnce(t *testing.T) {
	for _, library := range []string{"go-redis", "redis-py"} {
		synctest.Test(t, func(t *testing.T) {
			guard := NewGuard()
			started, unread := connectPeer(guard, ""), connectPeer(guard, "")
			require.NoError(t, errors.Join(started.SetLibraryName(library), unread.SetLibraryName(library)))
			require.Equal(t, []error{nil}, started.checkWrites("started"))
			started.isClosed, unread.isClosed = true, true

			require.Equal(t, []error{errResent, nil}, connectPeer(guard, "").checkWrites("started", "unread"))
			require.Equal(t, []error{errAbandoned}, unread.checkWrites("unread"))
		})
	}
}

func TestUnreadPipelineOfGoRedis8StartsNoWriteAfterShortTimeout(t *testing.T) {
	var errs []error
	synctest.Test(t, func(*testing.T) {
		guard := NewGuard()
		original := connectPeer(guard, "")
		time.Sleep(minAbandonedAge / 2)
		original.isClosed = true
		errs = append(connectPeer(guard, "").checkWrites("key"), original.checkWrites("key")...)
	})
	knownissue.ExpectFailure(t, "K1765", func(t knownissue.T) { require.Error(t, errors.Join(errs...), "both copies have run") })
}

func TestPromptReplyThatItsClientNeverReadsIsRemembered(t *testing.T) {
	for name, loseReply := range map[string]func(*testPeer){
		"stalled client":  func(p *testPeer) { p.isClosed = true; p.RecordEndOfInput(true) },
		"stalled replies": func(p *testPeer) { p.isClosed, p.hasLostOutput = true, true; p.RecordEndOfInput(false) },
		"stalled link":    func(p *testPeer) { p.hasLostOutput = true },
	} {
		synctest.Test(t, func(t *testing.T) {
			guard := NewGuard()
			original := connectPeer(guard, "")
			original.checkWrites("key")
			original.RecordAnswered()
			time.Sleep(2 * resendWindow)
			require.Equal(t, []error{nil}, connectPeer(guard, "").checkWrites("other"))

			loseReply(original)

			require.Equal(t, []error{errResent, nil}, connectPeer(guard, "").checkWrites("key", "key"), name)
		})
	}
}

// repeatAfterReset returns the error of a write that is identical to one whose connection was reset idleTime after its reply.
func repeatAfterReset(t *testing.T, level certainty, idleTime time.Duration, hasLostOutput, isResetRead bool) (err error) {
	synctest.Test(t, func(*testing.T) {
		guard := NewGuard()
		original := connectPeer(guard, "")
		original.certainty = level
		original.checkWrites("key")
		original.RecordAnswered()
		time.Sleep(idleTime)
		original.isClosed, original.isReset, original.hasLostOutput = true, true, hasLostOutput
		if isResetRead {
			original.RecordEndOfInput(true)
		}
		err = connectPeer(guard, "").checkWrites("key")[0]
	})
	return err
}

func TestResetAfterReplyCountsOnlyIfClientMayResend(t *testing.T) {
	for name, test := range map[string]struct {
		level         certainty
		idleTime      time.Duration
		hasLostOutput bool
		expected      error
	}{
		"redis-py after its reply":          {level: redisPy, idleTime: time.Second, expected: errResent},
		"idle redis-py":                     {level: redisPy, idleTime: time.Minute},
		"redis-py without its reply":        {level: redisPy, idleTime: time.Minute, hasLostOutput: true, expected: errResent},
		"unnamed client with SO_LINGER":     {level: possible, idleTime: time.Second},
		"unnamed client without its reply":  {level: possible, idleTime: time.Second, hasLostOutput: true, expected: errResent},
		"unnamed client beyond ReadTimeout": {level: possible, idleTime: earlyReadTimeout, expected: errResent},
		"paused go-redis":                   {level: named, idleTime: time.Minute, expected: errResent},
	} {
		for _, isResetRead := range []bool{false, true} {
			require.Equal(t, test.expected, repeatAfterReset(t, test.level, test.idleTime, test.hasLostOutput, isResetRead), name)
		}
	}
}

func TestResetOfIdleGoRedisConnectionRefusesNoWrite(t *testing.T) {
	err := repeatAfterReset(t, named, 10*time.Minute, false, true)
	knownissue.ExpectFailure(t, "K1842", func(t knownissue.T) { require.NoError(t, err) })
}

func TestPipelineThatWasClosedUnreadStartsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := NewGuard()
		original := connectPeer(guard, "")
		time.Sleep(minAbandonedAge)
		original.isClosed = true

		require.Equal(t, []error{errAbandoned}, original.checkWrites("key"))
		require.Equal(t, []error{nil}, connectPeer(guard, "").checkWrites("key"))
	})
}

func TestMemoryOfGuardIsBoundedAndFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := NewGuard()
		var peers []*testPeer
		for range 1 + maxFingerprintCount/maxLogLength {
			p := connectPeer(guard, "")
			p.checkWrites("key")
			for fingerprint := range uint64(maxLogLength) {
				p.writes.addWrite(fingerprint)
			}
			require.LessOrEqual(t, cap(p.writes.fingerprints), maxLogLength)
			p.RecordAnswered()
			peers = append(peers, p)
		}
		require.EqualValues(t, maxFingerprintCount, guard.fingerprintCount.Load())
		time.Sleep(minAbandonedAge)
		peers[0].isClosed, peers[0].hasUnsentOutput = true, true
		peers[0].RecordEndOfInput(false)
		time.Sleep(resendWindow)

		connectPeer(guard, "").checkWrites("key")

		require.EqualValues(t, fingerprintBlockLength, guard.fingerprintCount.Load())
		require.Empty(t, guard.abandoned)
	})
}

func TestUnnamedClientMayCloseItsOutputWhileItProgresses(t *testing.T) {
	for _, level := range []certainty{possible, probable} {
		for _, abandon := range []func(*testPeer){func(*testPeer) { time.Sleep(minAbandonedAge) }, func(p *testPeer) { p.isReset = true }} {
			synctest.Test(t, func(t *testing.T) {
				guard := NewGuard()
				original := connectPeer(guard, "")
				original.certainty, original.isClosed = level, true
				for range 20 {
					require.Equal(t, []error{nil}, original.checkWrites("key"))
					time.Sleep(minAbandonedAge / 2)
				}
				require.Equal(t, []error{nil}, connectPeer(guard, "").checkWrites("key"))
				time.Sleep(closeCheckInterval)

				abandon(original)

				require.Equal(t, []error{errResent}, connectPeer(guard, "").checkWrites("key"))
			})
		}
	}
}

func TestCloseOfUpperCaseClientIsTimeoutUnlessItFollowsInputAtOnce(t *testing.T) {
	const readTimeout = 250 * time.Millisecond
	for closeDelay, expected := range map[time.Duration]error{readTimeout: errResent, 0: nil} {
		synctest.Test(t, func(t *testing.T) {
			guard := NewGuard()
			original := connectPeer(guard, "")
			original.certainty = possible
			original.checkWrites("key")
			time.Sleep(closeDelay)
			original.isClosed = true
			original.RecordEndOfInput(false)
			time.Sleep(readTimeout - closeDelay)

			require.Equal(t, []error{expected}, connectPeer(guard, "").checkWrites("key"))
		})
	}
}

func TestRefusedWriteIsRememberedOnlyIfItWasResent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := NewGuard()
		original := connectPeer(guard, "")
		original.checkWrites("applied")
		time.Sleep(minAbandonedAge)
		original.isClosed = true
		refused := connectPeer(guard, "")
		refused.refusal = ErrBudgetExhausted
		require.Equal(t, []error{errResent, ErrBudgetExhausted}, refused.checkWrites("applied", "new"))
		time.Sleep(minAbandonedAge)
		refused.isClosed = true

		require.Equal(t, []error{errResent, nil}, connectPeer(guard, "").checkWrites("applied", "new"))
	})
}

func TestOnlyLibrariesThatResendWholePipelinesAreGuarded(t *testing.T) {
	for name, expected := range map[string]error{"redis-py": errResent, "go-redis": errResent, "ioredis": nil} {
		synctest.Test(t, func(t *testing.T) {
			guard := NewGuard()
			original, resent := connectPeer(guard, ""), connectPeer(guard, "")
			require.NoError(t, original.SetLibraryName(name))
			require.NoError(t, resent.SetLibraryName(name))
			original.checkWrites("key")
			time.Sleep(minAbandonedAge)
			original.isClosed = true

			require.Equal(t, []error{expected}, resent.checkWrites("key"), name)
		})
	}
}
