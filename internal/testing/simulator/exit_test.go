package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// M13: only the revocation keeps the former owner from serving its old value.
func TestFalseExitNoticeGivesNoStaleRead(t *testing.T) {
	runOnHealthyCluster(t, newProductionSettings(5), func(s *script) {
		others := s.listOthers()
		reported, successor := others[0], others[1]
		token := s.acquireAndIncrement(reported, "key")
		_, isRead := reported.process.core.ReadFenced("key", token)
		require.True(t, isRead)

		reportedAt := s.now
		s.network.addCut(&cut{sources: s.nodes, targets: []*node{reported}})
		reported.process.reportExit()
		s.acquireAndIncrement(successor, "key")
		require.Less(t, s.now-reportedAt, s.settings.leaseDuration/2, "the lease must not have expired by itself")
		_, isRead = reported.process.core.ReadFenced("key", token)
		require.False(t, isRead)
	})
}

// M13: the watcher dies between the revocation and the notice.
func TestRevokedNodeRejoinsWithoutNotice(t *testing.T) {
	runOnHealthyCluster(t, newProductionSettings(5), func(s *script) {
		for _, n := range []*node{s.listOthers()[0], s.findLeader()} {
			p := n.process
			revoked := p.core.Self()
			p.watcher.lastRevoked = revoked
			s.await("a lease of a new incarnation", func() bool { return p.core.Self() > revoked && p.core.HasLease() })
			s.awaitHealth()
		}
	})
}

// M13: no step from an exit to the device's next write waits for a timeout.
func TestDeviceResumesSoonAfterExit(t *testing.T) {
	for _, role := range []string{"owner", "owner and home", "owner and leader"} {
		t.Run(role, func(t *testing.T) {
			chosen := newProductionSettings(6)
			chosen.immediateNoticeRate = 1
			runOnHealthyCluster(t, chosen, func(s *script) {
				key := s.findKey()
				others := s.listOthers(s.getHome(key))
				failedNode := map[string]*node{"owner": others[1], "owner and home": s.getHome(key), "owner and leader": s.findLeader()}[role]
				s.acquireAndIncrement(failedNode, key)
				s.stopNode(failedNode, false)
				acquire := s.startOperation(others[0], &operation{key: key, action: actionAcquire})
				s.runFor(60 * time.Millisecond)
				require.True(t, acquire.isDone)
				require.NoError(t, acquire.operation.err)
				require.EqualValues(t, 1, s.readValue(others[0], key))
			})
		})
	}
}

func TestIdleNodesOpenEachDataConnectionOnce(t *testing.T) {
	const nodeCount = 8
	chosen := newProductionSettings(nodeCount)
	chosen.partitionCount = 1
	runScript(t, chosen, func(s *script) {
		frameCount, pairs := 0, map[[2]string]bool{}
		s.network.intercept = func(sent *packet) bool {
			if sent.getKind() >= wire.FirstCoreKind && sent.fromAddress != sent.toAddress {
				frameCount++
				pairs[[2]string{min(sent.fromAddress, sent.toAddress), max(sent.fromAddress, sent.toAddress)}] = true
			}
			return false
		}
		s.startNodes()
		s.awaitHealth()
		s.runFor(2 * time.Second)
		require.Len(t, pairs, nodeCount*(nodeCount-1)/2)
		frameCount = 0
		s.runFor(2 * time.Second)
		require.Zero(t, frameCount)
	})
}
