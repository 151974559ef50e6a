package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// L2: the voter answers everything else, so no map shows that it is late.
func TestLateVoterDelaysNoWriteOfOwnerWithLog(t *testing.T) {
	for name, adjustSettings := range map[string]func(*settings){
		"unbatched":           func(chosen *settings) { chosen.config.Commit.OverlapTimeout = chosen.leaseDuration },
		"record at its limit": func(chosen *settings) { chosen.config.Commit.MaxRecordBytes = 1 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			const writeCount = 30
			chosen := newLogSettings()
			adjustSettings(&chosen)
			runLogScript(t, chosen, func(s *logScript) {
				s.acquireAndIncrement(s.owner, s.key)
				resumeWrites := s.dropMessagesTo(replication.KindWriteRequest, s.voters[2])
				for range writeCount {
					startedAt := s.now
					s.incrementValue(s.owner)
					require.Less(t, s.now-startedAt, 5*tickInterval)
				}
				s.cutPower(s.owner)
				resumeWrites()
				s.requireValue(1 + writeCount)
			})
		})
	}
}
