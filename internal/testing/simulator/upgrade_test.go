package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestMixedReleasesServeAndOldOneIsThenRefused(t *testing.T) {
	chosen := newQuietSettings(5)
	chosen.config.Membership.FormatRaiseDelay = 10 * time.Second
	runOnHealthyCluster(t, chosen, func(s *script) {
		release := &s.settings.config.Membership.MaxFormatVersion
		*release = wire.Version + 1
		var frameVersion uint32
		s.network.intercept = func(sent *packet) bool {
			if header, _, err := wire.SplitFrame(sent.frame); err == nil && header.Kind >= wire.FirstReplicationKind {
				frameVersion = max(frameVersion, header.Version)
			}
			return false
		}
		for _, n := range s.nodes {
			require.EqualValues(t, wire.Version, max(frameVersion, wire.Version))
			s.stopNode(n, false)
			s.startNode(n)
			s.awaitHealth()
			s.acquireAndIncrement(n, "key")
		}
		s.await("the new format", func() bool { return s.invariants.newest.GetFormatVersion() == *release })
		s.awaitHealth()
		s.acquireAndIncrement(s.nodes[0], "key")
		require.Equal(t, *release, frameVersion)

		*release = wire.Version
		outdated := s.nodes[4]
		s.stopNode(outdated, false)
		outdated.disk = newEmptyDisk()
		s.startNode(outdated)
		s.await("the refusal", func() bool { return outdated.process.core.Status().FatalError != nil })
		require.ErrorIs(t, outdated.process.core.Status().FatalError, wire.ErrNewerFormat)
		require.EqualValues(t, len(s.nodes)+1, s.readValue(s.nodes[1], "key"))
	})
}
