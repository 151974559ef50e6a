package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication"
)

func (s *script) isScanned(n *node, key string, filter replication.ScanFilter) (isListed bool) {
	isDone, p := false, n.process
	p.runStep(func() {
		p.core.Scan(s.invariants.newest.HashKey(key), "", replication.ScanOptions{Filter: filter}, 10*time.Second, func(page replication.ScanPage, err error) {
			require.NoError(s.t, err)
			isDone, isListed = true, len(page.Entries) > 0
		})
	})
	s.await("the scan", func() bool { return isDone })
	return isListed
}

// The voters differ, so the scan asks the owner.
func TestFilterAppliesToDoubtfulKeys(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(7), func(s *script) {
		const key = "key"
		voters := s.listVoters(key)
		others := s.listOthers(voters...)
		owner, scanner := others[0], others[1]
		token := s.acquireAndIncrement(owner, key)
		for _, test := range []struct {
			write   action
			isMatch bool
		}{
			{actionIncrement, true},
			{actionRelease, false},
		} {
			// The write reaches only one voter until the scan has read the voters.
			isRead := false
			s.network.intercept = func(sent *packet) bool {
				isRead = isRead || sent.getKind() == replication.KindScanReply
				return !isRead && sent.getKind() == replication.KindWriteRequest && sent.getRecipient() != voters[0].process.core.Self()
			}
			s.startOperation(owner, &operation{key: key, action: test.write, token: token})
			s.runFor(s.settings.leaseDuration / 10)
			require.Equal(t, test.isMatch, s.isScanned(scanner, key, replication.ScanFilter{OnlyHeld: true}), actionNames[test.write])
			s.runFor(s.settings.leaseDuration)
		}
		require.Empty(t, scanner.process.core.ListOwned())
	})
}

// The new owner has no handle until its acquire commits, and that write makes the key doubtful.
func TestRecordIsHeldDuringTakeover(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(7), func(s *script) {
		const key = "key"
		voters := s.listVoters(key)
		others := s.listOthers(voters...)
		s.acquireAndIncrement(others[0], key)
		for index, filter := range []replication.ScanFilter{{OnlyHeld: true}, {OnlyUnheld: true}} {
			var heldWrites []*packet
			s.network.intercept = func(sent *packet) bool {
				isHeld := sent.getKind() == replication.KindWriteRequest && sent.getRecipient() != voters[0].process.core.Self()
				if isHeld {
					heldWrites = append(heldWrites, sent)
				}
				return isHeld
			}
			takeover := s.startOperation(others[1+index], &operation{key: key, action: actionAcquire})
			s.runFor(s.settings.leaseDuration / 10)
			s.schedule(s.settings.leaseDuration/4, func() { s.releaseMessages(&heldWrites) })

			require.Equal(t, filter.OnlyHeld, s.isScanned(others[3], key, filter))
			require.NoError(t, s.awaitResult(takeover))
		}
	})
}
